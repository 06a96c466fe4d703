package wulan.coordinator.admission;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import wulan.runtime.Nanos;
import wulan.state.ClusterState;

class RequestFlowTest {
  @ParameterizedTest
  @ValueSource(ints = {3, 100, 192, 193, 400})
  void limitedPoolsTogetherRunTheirMinimum(int nodeCount) {
    ClusterState state = new QueueModel(nodeCount, RequestKind.SEARCH, 1, 1).getState();
    RequestFlow pool =
        new RequestFlow(new RequestFlow.Key(RequestKind.SEARCH, null), new SurgeDetector(0), 0);
    List<Permit> permits = Stream.generate(() -> pool.acquirePermit(1, 0, 0)).limit(50).toList();
    long nowNanos = Nanos.ofSeconds(10);
    for (Permit permit : permits) {
      permit.recordDelay(nowNanos - Nanos.ofMillis(100));
      pool.releasePermit(permit, nowNanos, state, false);
    }
    assertThat(pool.isCongested()).as("the pool has a limit").isTrue();
    AdmissionController.Request request =
        new AdmissionController.Request(RequestKind.SEARCH, "listings", 1, 1, 1, nowNanos);

    int startedCount = 0;
    while (pool.hasFreePermit(request, nowNanos, state)) {
      var _ = pool.acquirePermit(1, nowNanos, nowNanos);
      startedCount++;
    }

    assertThat(startedCount * nodeCount).isBetween(192, 192 + nodeCount - 1);
  }
}
