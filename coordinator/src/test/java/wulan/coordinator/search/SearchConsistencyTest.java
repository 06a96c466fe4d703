package wulan.coordinator.search;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static wulan.coordinator.search.SimulatedSearchCluster.DOCUMENTS_PER_SHARD;
import static wulan.coordinator.search.SimulatedSearchCluster.SHARD_COUNT;
import static wulan.coordinator.search.SimulatedSearchCluster.createFacetRequest;
import static wulan.coordinator.search.SimulatedSearchCluster.createPageRequest;

import java.util.List;
import org.junit.jupiter.api.Test;
import wulan.api.search.SearchResponse;
import wulan.coordinator.search.SimulatedSearchCluster.Node;
import wulan.runtime.Nanos;

/** One response describes one set of documents, under a mapping that has all their fields. */
class SearchConsistencyTest {
  private final SimulatedSearchCluster cluster = new SimulatedSearchCluster(1);

  @Test
  void searchesAllShardsWithAMappingThatIsAppliedBetweenTheirReaders() {
    Node node = cluster.nodes.getFirst();
    node.acquisitionListener =
        () -> {
          if (node.readerReferenceCount == 2) {
            cluster.addField("color");
          }
        };
    node.searchShards(createPageRequest(5));
    assertThat(node.mappingVersions).hasSizeGreaterThan(1).containsOnly(1L);
  }

  @Test
  void repeatsASearchThatANodeRefusedWithAnOutdatedMapping() {
    // The simulated network encodes in the first format version, which has no state versions.
    cluster.simulation.getNetwork().setEncodingMessages(false);
    cluster.addField("title");
    Node lateNode = cluster.nodes.getFirst();
    lateNode.outdatedState = lateNode.getState();
    cluster.addField("color");
    cluster.nodes.forEach(node -> node.sortField = "color");

    SearchResponse response = lateNode.searchShards(createPageRequest(5));
    assertThat(lateNode.mappingVersions).containsOnly(1L);
    assertThat(response.failures()).isEmpty();
    assertThat(response.hits().totalCount()).isEqualTo(SHARD_COUNT * DOCUMENTS_PER_SHARD);
  }

  @Test
  void searchesAPointInTimeByAFieldThatItsNodeMappedAfterItWasOpened() {
    cluster.simulation.getNetwork().setEncodingMessages(false);
    cluster.addField("title");
    Node lateNode = cluster.nodes.getFirst();
    lateNode.outdatedState = lateNode.getState();
    cluster.addField("color");
    cluster.nodes.forEach(node -> node.sortField = "color");
    ContextMessages.ContextInfo context =
        lateNode.callCoordinator(
            (coordinator, callback) ->
                coordinator.openPointInTime(
                    SearchScope.createScope(List.of()), Nanos.ofSeconds(60), callback));
    lateNode.outdatedState = null;

    SearchResponse response =
        lateNode.callCoordinator(
            (coordinator, callback) ->
                coordinator.searchPointInTime(
                    context.id(),
                    Nanos.ofSeconds(60),
                    createPageRequest(5),
                    () -> false,
                    callback));
    assertThat(response.hits().totalCount()).isEqualTo(SHARD_COUNT * DOCUMENTS_PER_SHARD);
  }

  @Test
  void refusesASearchAtOnceIfNoNodeMapsItsField() {
    cluster.simulation.getNetwork().setEncodingMessages(false);
    cluster.addField("title");
    cluster.nodes.forEach(node -> node.sortField = "color");
    assertThatThrownBy(() -> cluster.getClientNode().searchShards(createPageRequest(5)))
        .hasMessageContaining("all shards failed");
    // Each shard is searched with the other ones of its node, and then by itself.
    assertThat(cluster.nodes.stream().mapToInt(node -> node.mappingVersions.size()).sum())
        .isEqualTo(2 * SHARD_COUNT);
  }

  @Test
  void countsTheSameDocumentsInTheTotalAndInARefinedFacet() {
    // Every search of a node finds one more document in each shard.
    cluster.matchCounts = _ -> DOCUMENTS_PER_SHARD + cluster.countLimits.size();
    SearchResponse response = cluster.getClientNode().searchShards(createFacetRequest(5));
    assertThat(response.aggregations().getFirst().buckets().getFirst().docCount())
        .isEqualTo(response.hits().totalCount());
  }
}
