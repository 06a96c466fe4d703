package wulan.coordinator.search;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import wulan.runtime.Nanos;

/** The number of node requests, with 3 rows on the nodes 0 to 2 and 4 columns on 3 to 6. */
class FanOutTest extends SearchCoordinatorFixture {
  private static final int SEARCH_COUNT = 1_000;

  @Test
  void keepsToOneCopySetIfAShardHasOnlySlowCopies() {
    cluster = new SimulatedSearchCluster(1, 7, shard -> List.of(shard / 4, 3 + shard % 4));
    cluster.markSlow(cluster.nodes.get(0));
    cluster.markSlow(cluster.nodes.get(3));

    assertThat(measureFanOut(100)).isBetween(3.0, 4.0);
  }

  @Test
  void avoidsSlowNodesOfBothCopySetsWithinABudget() {
    createRaggedGrid();
    cluster.markSlow(cluster.nodes.get(0));
    cluster.markSlow(cluster.nodes.get(3));

    assertThat(measureFanOut(50)).isEqualTo(5);
    assertThat(cluster.nodes.get(0).searchCount + cluster.nodes.get(3).searchCount).isZero();
    measureFanOut(SEARCH_COUNT);
    assertThat(measureFanOut(SEARCH_COUNT)).isBetween(3.5, 1.1 * 4);
  }

  @Test
  void avoidsFrozenNodesOfBothCopySetsBeyondThatBudget() {
    createRaggedGrid();
    cluster.nodes.get(0).machine.setPaused(true);
    cluster.nodes.get(3).machine.setPaused(true);
    measureFanOut(20);
    cluster.simulation.runFor(Nanos.ofSeconds(1));

    int hedgedCount = 0;
    long startNanos = cluster.simulation.getNanos();
    for (int i = 0; i < SEARCH_COUNT; i++) {
      hedgedCount += searchAndCheck().tookMillis() >= 50 ? 1 : 0;
    }

    // One search in each second probes each of the two nodes.
    long seconds = (cluster.simulation.getNanos() - startNanos) / Nanos.ofSeconds(1);
    assertThat((long) hedgedCount).isLessThanOrEqualTo(2 * (seconds + 1));
  }

  /** The first row and the first column share no shard, as when they are in one zone. */
  private void createRaggedGrid() {
    cluster =
        new SimulatedSearchCluster(
            1, 7, shard -> List.of(shard / 4, 3 + (shard < 4 ? 1 + shard % 3 : shard % 4)));
  }

  private double measureFanOut(int searchCount) {
    int previousCount = countNodeSearches();
    for (int i = 0; i < searchCount; i++) {
      assertThat(searchAndCheck(cluster.getClientNode(), 0, 1).failures()).isEmpty();
    }
    return (double) (countNodeSearches() - previousCount) / searchCount;
  }

  private int countNodeSearches() {
    return cluster.nodes.stream().mapToInt(node -> node.searchCount).sum();
  }
}
