package wulan.runtime.network;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class ProbeBudgetTest {
  private static final int PEER_COUNT = 400;
  private static final int ROUTE_COUNT = 5;

  /** A token arrives every 25 ticks, which is a multiple of the interval of the repetitions. */
  @Test
  void silentRoutesOfALargeClusterShareTheTokens() {
    ProbeBudget budget = new ProbeBudget();
    List<PeerRoute> routes = new ArrayList<>();
    Map<PeerRoute, Integer> lateProbeCounts = new HashMap<>();
    for (int tick = 0; tick < 2000; tick++) {
      if (tick < ROUTE_COUNT) {
        routes.add(new PeerRoute());
      }
      budget.countTick(PEER_COUNT);
      for (PeerRoute route : List.copyOf(routes)) {
        route.recordSuspicion();
        if (!route.countTick(budget).isEmpty()) {
          // The router also advances its routes in the order of their last probes.
          routes.remove(route);
          routes.add(route);
          lateProbeCounts.merge(route, tick < 1000 ? 0 : 1, Integer::sum);
        }
      }
    }

    assertThat(lateProbeCounts.values())
        .hasSize(ROUTE_COUNT)
        .allMatch(count -> count >= 7 && count <= 9);
  }
}
