package wulan.coordinator.search;

import static org.assertj.core.api.Assertions.assertThat;
import static wulan.coordinator.search.SimulatedSearchCluster.createFacetRequest;
import static wulan.coordinator.search.SimulatedSearchCluster.createPageRequest;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;
import wulan.coordinator.search.SimulatedSearchCluster.Node;
import wulan.runtime.Callback;
import wulan.runtime.Lane;
import wulan.runtime.Limit;
import wulan.runtime.Nanos;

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

  @Test
  @ExpectedToFail(
      value = "Large searches reserve memory part by part, so they can all reject each other.",
      withExceptions = AssertionError.class)
  void completesOneOfSeveralLargeSearchesThatEachFitAlone() {
    Limit limit = Limit.RESPONSE_MEMORY;
    long originalBytes = limit.getValue();
    limit.setValue(1 << 20);
    try {
      cluster.bucketKey = "x".repeat(200_000);
      Node node = cluster.getClientNode();
      node.searchShards(createFacetRequest(0));
      List<Integer> statuses = new ArrayList<>();
      for (int i = 0; i < 16; i++) {
        node.runtime
            .getLane(Lane.Kind.DATA)
            .scheduler()
            .executeTask(
                () ->
                    node.coordinator.executeSearch(
                        createFacetRequest(0),
                        Callback.createCallback(
                            _ -> statuses.add(200),
                            failure -> statuses.add(failure.getFailure().status()))));
      }
      cluster.simulation.runFor(Nanos.ofSeconds(20));
      assertThat(statuses).contains(200);
    } finally {
      limit.setValue(originalBytes);
    }
  }
}
