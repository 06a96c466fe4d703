package wulan.coordinator.search;

import static org.assertj.core.api.Assertions.assertThat;
import static wulan.coordinator.search.SimulatedSearchCluster.createPageRequest;

import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import wulan.api.search.SearchResponse;
import wulan.runtime.Nanos;

/** Searches of shards whose in-sync copies are on nodes that are offline or have restarted. */
class InactiveCopyTest {
  private final SimulatedSearchCluster cluster = new SimulatedSearchCluster(1);

  @Test
  void searchesRunningCopiesThatOnlyTheMasterCannotReach() {
    cluster.listHolders(0).forEach(node -> node.leaseExpired = true);
    cluster.listHolders(0).forEach(cluster::markOffline);
    assertThat(runSearch().failures()).isEmpty();
  }

  @Test
  void refusesAnOfflineCopyThatLacksAField() {
    for (SimulatedSearchCluster.Node node : cluster.listHolders(0)) {
      node.outdatedState = node.getState();
      node.leaseExpired = true;
      cluster.markOffline(node);
    }
    cluster.addField("color");
    assertThat(runSearch().failures())
        .isNotEmpty()
        .allMatch(failure -> failure.reason().reason().contains("latest mapping"));
  }

  @Test
  void waitsOnlyOnceForOfflineNodesThatDoNotAnswer() {
    cluster.listHolders(0).forEach(node -> node.machine.losePower());
    cluster.listHolders(0).forEach(cluster::markOffline);
    assertThatOnlyTheFirstSearchWaits();
  }

  @Test
  void waitsUntilRestartedCopiesAreActive() {
    cluster.listHolders(0).forEach(cluster::restartProcess);
    cluster
        .getClientNode()
        .coordinator
        .getSearchLoop()
        .scheduleTask(Nanos.ofSeconds(2), cluster::putShards);
    assertThat(runSearch().failures()).isEmpty();
  }

  @Test
  void stopsWaitingForRestartedCopiesThatStayInactive() {
    cluster.listHolders(0).forEach(cluster::restartProcess);
    assertThatOnlyTheFirstSearchWaits();
  }

  private void assertThatOnlyTheFirstSearchWaits() {
    assertThat(runSearch().failures()).isNotEmpty();
    cluster.simulation.runFor(Nanos.ofSeconds(30));
    long startNanos = cluster.simulation.getNanos();
    assertThat(runSearch().failures()).isNotEmpty();
    assertThat(cluster.simulation.getNanos() - startNanos).isLessThan(Nanos.ofMillis(100));
  }

  @BeforeEach
  void finalizeUpgrade() {
    cluster.nodes.forEach(node -> node.runtime.getFormat().raiseVersion(1, 3));
  }

  private SearchResponse runSearch() {
    return cluster.getClientNode().searchShards(createPageRequest(5));
  }
}
