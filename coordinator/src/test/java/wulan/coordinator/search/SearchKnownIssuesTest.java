package wulan.coordinator.search;

import static org.assertj.core.api.Assertions.assertThat;
import static wulan.coordinator.search.SimulatedSearchCluster.createPageRequest;

import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

class SearchKnownIssuesTest {
  private final SimulatedSearchCluster cluster = new SimulatedSearchCluster(1);

  @Test
  @ExpectedToFail(
      value = "A shard fails if the master has marked the nodes of its running copies offline.",
      withExceptions = AssertionError.class)
  void searchesRunningCopiesThatOnlyTheMasterCannotReach() {
    cluster.listHolders(0).forEach(cluster::markOffline);
    assertThat(cluster.getClientNode().searchShards(createPageRequest(5)).failures()).isEmpty();
  }
}
