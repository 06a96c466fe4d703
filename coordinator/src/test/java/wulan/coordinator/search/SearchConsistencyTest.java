package wulan.coordinator.search;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static wulan.coordinator.search.SimulatedSearchCluster.DOCUMENTS_PER_SHARD;
import static wulan.coordinator.search.SimulatedSearchCluster.SHARD_COUNT;
import static wulan.coordinator.search.SimulatedSearchCluster.createFacetRequest;
import static wulan.coordinator.search.SimulatedSearchCluster.createPageRequest;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import wulan.api.search.Collapse;
import wulan.api.search.HitsRequest;
import wulan.api.search.SearchBody;
import wulan.api.search.SearchResponse;
import wulan.api.search.ShardFailure;
import wulan.coordinator.search.SimulatedSearchCluster.Node;
import wulan.coordinator.search.protocol.ContextMessages;
import wulan.coordinator.search.routing.Preference;
import wulan.runtime.Json;
import wulan.runtime.Nanos;
import wulan.runtime.NodeRuntime;
import wulan.runtime.WulanException;
import wulan.runtime.network.Lane;
import wulan.state.index.IndexOptions;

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
  void searchesAlignedReadersWithAMappingThatIsAppliedDuringTheirAcquisition() {
    cluster.nodes.getFirst().alignedStore = new Object();

    searchesAllShardsWithAMappingThatIsAppliedBetweenTheirReaders();
  }

  @Test
  void keepsAMappingInAPointInTimeThatIsAppliedBeforeItsReadersAreReplaced() {
    Node node = cluster.nodes.getFirst();
    node.acquisitionListener =
        () -> {
          node.machine.setPoolStalled(NodeRuntime.Pool.SEARCH, true);
          node.acquisitionListener = () -> {};
          node.runtime
              .getLane(Lane.Kind.DATA)
              .scheduler()
              .scheduleTask(
                  Nanos.ofMillis(1),
                  () -> {
                    cluster.addField("color");
                    node.machine.setPoolStalled(NodeRuntime.Pool.SEARCH, false);
                  });
        };
    ContextMessages.ContextInfo context =
        node.callCoordinator(
            (coordinator, callback) ->
                coordinator.openPointInTime(
                    SearchScope.createScope(List.of()), Nanos.ofSeconds(60), callback));

    node.<SearchResponse>callCoordinator(
        (coordinator, callback) ->
            coordinator.searchPointInTime(
                context.id(), Nanos.ofSeconds(60), createPageRequest(5), () -> false, callback));

    assertThat(node.mappingVersions).containsOnly(1L);
  }

  @Test
  void discardsAlignedReadersIfAStoreIsReopenedDuringTheirAcquisition() {
    Node node = cluster.nodes.getFirst();
    node.alignedStore = new Object();
    node.acquisitionListener =
        () -> {
          node.alignedStore = new Object();
          IntStream.range(0, SimulatedSearchCluster.SHARD_COUNT)
              .forEach(node.unreadableShards::add);
        };

    assertThat(node.searchShards(createPageRequest(5)).failures()).isEmpty();

    assertThat(node.readWaitCount).isPositive();
    assertThat(node.searchCount).isZero();
    assertThat(node.readerReferenceCount).isZero();
  }

  @Test
  void acquiresNoReaderUntilEveryShardIsReadable() {
    Node node = cluster.nodes.getFirst();
    node.alignedStore = new Object();
    IntStream.range(1, SimulatedSearchCluster.SHARD_COUNT).forEach(node.unreadableShards::add);
    node.runtime
        .getLane(Lane.Kind.DATA)
        .scheduler()
        .scheduleTask(Nanos.ofMillis(1), node.unreadableShards::clear);
    List<Integer> unreadableCounts = new ArrayList<>();
    node.acquisitionListener = () -> unreadableCounts.add(node.unreadableShards.size());

    assertThat(node.searchShards(createPageRequest(5)).failures()).isEmpty();

    assertThat(node.readWaitCount).isPositive();
    assertThat(unreadableCounts).containsOnly(0);
  }

  @Test
  void discardsTheReaderOfAStoreThatIsReopenedWhileAnotherShardIsAwaited() {
    Node node = cluster.nodes.getFirst();
    node.alignedStore = new Object();
    IntStream.range(1, SimulatedSearchCluster.SHARD_COUNT).forEach(node.unreadableShards::add);
    node.runtime
        .getLane(Lane.Kind.DATA)
        .scheduler()
        .scheduleTask(
            Nanos.ofMillis(1),
            () -> {
              node.alignedStore = new Object();
              node.unreadableShards.clear();
              node.unreadableShards.add(0);
            });
    Set<Integer> searchedOrdinals = new HashSet<>();
    node.shardsListener = shards -> shards.forEach(shard -> searchedOrdinals.add(shard.ordinal()));

    assertThat(node.searchShards(createPageRequest(5)).failures()).isEmpty();

    assertThat(searchedOrdinals).isNotEmpty().doesNotContain(0);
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
  void repeatsARefusedSearchAfterAnotherNodeHasAppliedTheMappingDuringItsWait() {
    cluster.simulation.getNetwork().setEncodingMessages(false);
    cluster.addField("title");
    cluster.nodes.forEach(node -> node.outdatedState = node.getState());
    cluster.addField("color");
    cluster.nodes.forEach(node -> node.sortField = "color");
    Node waitingNode = cluster.nodes.getFirst();
    waitingNode.acquisitionListener = () -> waitingNode.outdatedState = null;
    cluster.simulation.scheduleEvent(
        Nanos.ofMillis(5), () -> cluster.nodes.forEach(node -> node.outdatedState = null));

    assertThat(waitingNode.searchShards(createPageRequest(5)).failures()).isEmpty();
  }

  @Test
  void searchesTheInnerHitsOfACollapseOnTheReadersOfTheirHits() {
    List<Integer> searchCountsAtAcquisition = new ArrayList<>();
    cluster.nodes.forEach(
        node ->
            node.acquisitionListener =
                () -> searchCountsAtAcquisition.add(cluster.countLimits.size()));

    SearchResponse response = cluster.getClientNode().searchShards(createCollapseRequest());

    assertThat(response.innerHits().getFirst().get("more").hits()).isNotEmpty();
    assertThat(searchCountsAtAcquisition).containsOnly(0);
    cluster.simulation.runFor(Nanos.ofSeconds(1));
    assertThat(cluster.nodes).allSatisfy(node -> assertThat(node.readerReferenceCount).isZero());
  }

  @Test
  void releasesThePinnedReadersOfANodeThatAnswersAfterTheHedge() {
    for (int i = 0; i < 20; i++) {
      cluster.getClientNode().searchShards(createCollapseRequest());
    }
    for (var slowNode : cluster.nodes.subList(0, SimulatedSearchCluster.DATA_NODE_COUNT)) {
      slowNode.machine.setPaused(true);

      cluster.getClientNode().searchShards(createCollapseRequest());

      slowNode.machine.setPaused(false);
      cluster.simulation.runFor(Nanos.ofSeconds(10));
      assertThat(cluster.nodes).allSatisfy(node -> assertThat(node.readerReferenceCount).isZero());
    }
  }

  @Test
  void repeatsACollapseOnOtherCopiesIfANodeFailsBeforeItsInnerHits() {
    cluster.nodes.forEach(
        node ->
            node.searchListener =
                () -> {
                  if (node.searchCount == 2
                      && cluster.nodes.stream().allMatch(each -> each.failingShards.isEmpty())) {
                    IntStream.range(0, SHARD_COUNT).forEach(node.failingShards::add);
                    cluster.markSlow(node);
                  }
                });

    SearchResponse response = cluster.getClientNode().searchShards(createCollapseRequest());

    assertThat(cluster.nodes).anyMatch(node -> !node.failingShards.isEmpty());
    assertThat(response.failures()).isEmpty();
    assertThat(response.innerHits().getFirst().get("more").hits()).isNotEmpty();
  }

  @Test
  void reportsAnUnassignedShardOfACollapseWithInnerHits() {
    cluster.unassignShard(4);

    SearchResponse response = cluster.getClientNode().searchShards(createCollapseRequest());

    assertThat(response.failures()).map(ShardFailure::shard).containsExactly(4);
    assertThat(response.innerHits().getFirst().get("more").hits()).isNotEmpty();
  }

  private static SearchRequest createCollapseRequest() {
    SearchRequest page = createPageRequest(5);
    HitsRequest hits = page.body().hits();
    Collapse collapse = new Collapse("seller", Map.of("more", hits), Map.of(), 1, 1);
    return page.withBody(
        new SearchBody(
            page.body().query(),
            null,
            null,
            hits,
            null,
            collapse,
            SearchBody.COUNT_ALL,
            0,
            List.of(),
            null));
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
  void reportsAnUnavailableShardInsteadOfAFieldThatItsWriteMayHaveAdded() {
    cluster.addField("title");
    cluster.nodes.forEach(node -> node.sortField = "color");
    cluster.listHolders(0).forEach(node -> node.machine.killProcess());

    assertThatThrownBy(() -> cluster.getClientNode().searchShards(createPageRequest(5)))
        .isInstanceOfSatisfying(
            WulanException.class,
            failure -> assertThat(failure.getFailure().status()).isEqualTo(503));
  }

  @ParameterizedTest
  @CsvSource({
    "invalid value [x], 400",
    "[_geo_distance] needs a geo_point field with doc values, 503",
    "a score function needs a mapped field, 503"
  })
  void ranksAnUnavailableShardBetweenAnInvalidValueAndAnUnmappedField(
      String reason, int expectedStatus) {
    List<ShardFailure> failures =
        List.of(
            new ShardFailure("listings", 0, null, SearchFailures.createNoCopy("no copy")),
            new ShardFailure(
                "listings", 1, null, WulanException.createIllegalArgument(reason).getFailure()));

    assertThat(SearchFailures.createSearchFailure(failures, 2).getFailure().status())
        .isEqualTo(expectedStatus);
  }

  @Test
  void choosesCopiesByTheQueryOnlyIfItCanHaveAKnnClause() {
    assertThat(
            Stream.of(
                    "{'query':{'match':{'title':'sofa'}}}",
                    "{'query':{'bool':{'must':[{'knn':{}}]}}}",
                    "{'rescore':{'query':{'rescore_query':{'knn':{}}}}}",
                    "{'query':{'wrapper':{'query':'e30='}}}")
                .map(
                    json ->
                        Preference.NONE
                            .adaptToSearch(Json.parseJson(json.replace('\'', '"')))
                            .rule()))
        .containsExactly(
            Preference.Rule.NONE,
            Preference.Rule.BY_QUERY,
            Preference.Rule.BY_QUERY,
            Preference.Rule.BY_QUERY);
  }

  @Test
  void repeatsTheSearchOfANodeOnTheSameCopies() {
    // Only the first shard has matches, so its node counts more than its share and is asked again.
    cluster.matchCounts = shard -> shard == 0 ? 9_000 : 0;
    SearchRequest page = createPageRequest(0);
    for (int i = 0; i < 20; i++) {
      cluster.nodes.forEach(node -> node.searchCount = 0);
      SearchScope scope =
          new SearchScope(
              List.of(), IndexOptions.DEFAULT, List.of(), Preference.parsePreference("user" + i));
      cluster
          .getClientNode()
          .searchShards(
              new SearchRequest(
                  scope, page.body().withLimits(0, 10_000), page.timeoutNanos(), false, false));
      assertThat(cluster.listHolders(0)).anyMatch(node -> node.searchCount == 2);
      assertThat(cluster.nodes.stream().mapToInt(node -> node.searchCount).sum()).isEqualTo(4);
    }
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
