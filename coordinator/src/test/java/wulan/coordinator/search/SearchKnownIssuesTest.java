package wulan.coordinator.search;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static wulan.coordinator.search.SimulatedSearchCluster.DOCUMENTS_PER_SHARD;
import static wulan.coordinator.search.SimulatedSearchCluster.SHARD_COUNT;
import static wulan.coordinator.search.SimulatedSearchCluster.createFacetRequest;
import static wulan.coordinator.search.SimulatedSearchCluster.createPageRequest;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import wulan.api.query.Query;

import wulan.coordinator.search.SimulatedSearchCluster.Node;


import wulan.state.mapping.Mapping;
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
