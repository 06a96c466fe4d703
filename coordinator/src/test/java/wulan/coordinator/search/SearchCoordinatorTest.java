package wulan.coordinator.search;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.fail;
import static org.assertj.core.api.Assertions.tuple;
import static wulan.coordinator.search.SimulatedSearchCluster.DOCUMENTS_PER_SHARD;
import static wulan.coordinator.search.SimulatedSearchCluster.SHARD_COUNT;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import wulan.api.aggregation.Aggregation;
import wulan.api.aggregation.AggregationResult;
import wulan.api.aggregation.AggregationType;
import wulan.api.aggregation.Bucket;
import wulan.api.aggregation.BucketOrder;
import wulan.api.aggregation.ValueSource;
import wulan.api.query.Query;
import wulan.api.search.FetchOptions;
import wulan.api.search.HitsRequest;
import wulan.api.search.SearchBody;
import wulan.api.search.SearchResponse;
import wulan.api.search.ShardFailure;
import wulan.coordinator.search.SimulatedSearchCluster.Node;
import wulan.coordinator.search.protocol.SearchMessages;
import wulan.runtime.Callback;
import wulan.runtime.Failure;
import wulan.runtime.Json;
import wulan.runtime.Nanos;
import wulan.runtime.network.Lane;
import wulan.runtime.network.NodeAddress;
import wulan.runtime.network.Rpc;
import wulan.simulation.SimulatedNetwork;

class SearchCoordinatorTest extends SearchCoordinatorFixture {
  @Test
  void sendsAtMostOneRequestToEachNodeOfACover() {
    assertThat(searchAndCheck(cluster.nodes.getFirst(), 40, 20).failures()).isEmpty();
    assertThat(cluster.nodes.getFirst().searchCount).isEqualTo(1);
    assertThat(cluster.nodes.stream().mapToInt(node -> node.searchCount).sum()).isEqualTo(3);
    assertThat(cluster.nodes.stream().mapToInt(node -> node.fetchedCount).sum())
        .isLessThan(3 * 60 / 2);
    assertAllReadersReleased();
  }

  @Test
  void searchesAgainANodeWhoseQuotaCutOffHitsOfThePage() {
    cluster.tiedScores = true;
    cluster.moveShardToClientNode(0);
    assertThat(searchAndCheck(cluster.nodes.getFirst(), 5, 20).failures()).isEmpty();
    assertThat(cluster.getClientNode().searchCount).isEqualTo(2);
    cluster.tiedScores = false;
    assertThat(searchAndCheck(cluster.nodes.getFirst(), 5, 20).failures()).isEmpty();
    assertThat(cluster.getClientNode().searchCount).isEqualTo(3);
  }

  @Test
  void omitsHitsOfShardThatFailsOnlyInTermsRefinement() {
    cluster.shardsFailingInRefinement.add(3);
    AggregationType terms =
        new AggregationType.Terms(
            new ValueSource("category"),
            1,
            1,
            List.of(BucketOrder.COUNT_DESCENDING),
            null,
            false,
            1,
            Set.of());
    SearchRequest page = createRequest(0, 100, null);
    SearchBody body =
        new SearchBody(
            Query.MATCH_ALL,
            null,
            null,
            page.body().hits(),
            null,
            null,
            SearchBody.COUNT_ALL,
            0,
            List.of(new Aggregation("categories", terms, List.of(), null)),
            null);

    SearchResponse response =
        cluster
            .getClientNode()
            .searchShards(new SearchRequest(page.scope(), body, page.timeoutNanos(), true, false));

    long expectedCount = (SHARD_COUNT - 1L) * DOCUMENTS_PER_SHARD;
    assertThat(response.failures()).extracting(ShardFailure::shard).containsExactly(3);
    assertThat(response.hits().totalCount()).isEqualTo(expectedCount);
    assertThat(listIds(response)).isEqualTo(cluster.listExpectedIds(response.failures(), 0, 100));
    assertThat(((AggregationResult.TermBuckets) response.aggregations().getFirst()).buckets())
        .extracting(Bucket::docCount)
        .containsExactly(expectedCount);
    assertAllReadersReleased();
  }

  @Test
  void reportsEachUnassignedShardAsFailed() {
    cluster.unassignShard(2);
    cluster.unassignShard(7);
    assertThat(searchAndCheck().failures())
        .extracting(ShardFailure::shard, failure -> failure.reason().type())
        .containsExactly(
            tuple(2, "no_shard_available_action_exception"),
            tuple(7, "no_shard_available_action_exception"));
    assertThatThrownBy(
            () ->
                cluster
                    .getClientNode()
                    .searchShards(
                        SearchRequest.createRequest(
                            List.of("listings"), createRequest(0, 1, null).body())))
        .hasMessageContaining("2 of 12 shards failed");
  }

  @Test
  void movesOnlyAFailingOrUnreadableShardToItsOtherCopy() {
    for (int copy = 0; copy < 2; copy++) {
      cluster = new SimulatedSearchCluster(copy);
      cluster.listHolders(3).get(copy).failingShards.add(3);
      cluster.listHolders(5).get(copy).unreadableShards.add(5);
      assertThat(searchAndCheck().failures()).isEmpty();
      cluster.listHolders(3).get(1 - copy).failingShards.add(3);
      cluster.listHolders(5).get(1 - copy).unreadableShards.add(5);
      assertThat(searchAndCheck().failures())
          .extracting(ShardFailure::shard, failure -> failure.reason().type())
          .containsExactly(
              tuple(3, "io_exception"), tuple(5, "no_shard_available_action_exception"));
      assertAllReadersReleased();
    }
  }

  @ParameterizedTest
  @CsvSource({"true, 0", "false, 1"})
  void waitsForAnUnreadableCopyOnlyWhileAMasterIsKnown(boolean masterKnown, int failedCount) {
    cluster.masterKnown = masterKnown;
    for (Node node : cluster.listHolders(0)) {
      node.unreadableShards.add(0);
      cluster.simulation.scheduleEvent(Nanos.ofSeconds(20), node.unreadableShards::clear);
    }
    SearchRequest page = createRequest(0, 20, null);
    SearchResponse response =
        cluster
            .getClientNode()
            .searchShards(
                new SearchRequest(page.scope(), page.body(), Nanos.ofSeconds(60), true, false));
    assertThat(response.failures()).as("after %d ms", response.tookMillis()).hasSize(failedCount);
  }

  @Test
  void hedgesAroundAFrozenNodeAndThenAvoidsIt() {
    cluster.nodes.get(1).machine.setPaused(true);
    List<Long> tookMillis = new ArrayList<>();
    for (int i = 0; i < 20; i++) {
      SearchResponse response = searchAndCheck();
      assertThat(response.failures()).isEmpty();
      tookMillis.add(response.tookMillis());
    }
    assertThat(tookMillis)
        .allMatch(millis -> millis < 200)
        .filteredOn(millis -> millis >= 50)
        .hasSize(1);
    cluster.nodes.get(1).machine.setPaused(false);
    assertAllReadersReleased();
  }

  @Test
  void retriesACopyThatBecomesReadableWhileTheOtherIsFrozen() {
    Node promotedNode = cluster.listHolders(0).getLast();
    cluster.listHolders(0).getFirst().machine.setPaused(true);
    promotedNode.unreadableShards.add(0);
    cluster.simulation.scheduleEvent(Nanos.ofMillis(300), promotedNode.unreadableShards::clear);
    SearchResponse response = searchAndCheck();
    assertThat(response.failures()).isEmpty();
    assertThat(response.tookMillis()).isLessThan(450);
  }

  @Test
  void backsOffWhileOneCopyIsFrozenAndTheOtherRefuses() {
    Node refusingNode = cluster.listHolders(0).getLast();
    cluster.listHolders(0).getFirst().machine.setPaused(true);
    refusingNode.unreadableShards.add(0);
    cluster.simulation.scheduleEvent(Nanos.ofSeconds(3), refusingNode.unreadableShards::clear);

    assertThat(searchAndCheck().failures()).isEmpty();
    assertThat(refusingNode.readWaitCount).isBetween(5, 25);
  }

  @Test
  void rejectsSearchesOnceTooManyWaitForReadableCopies() {
    List<Failure> failures =
        startSearchesOnUnreadableCopies(Nanos.ofSeconds(1), _ -> fail("no copy is readable"));

    // Until three quarters of its timeout, a search that is not rejected waits for a copy.
    cluster.simulation.runFor(Nanos.ofMillis(749));
    assertThat(failures).extracting(Failure::status).containsOnly(429);
    cluster.simulation.runFor(Nanos.ofMillis(151));
    assertThat(failures)
        .filteredOn(failure -> failure.status() != 429)
        .hasSizeLessThan(SearchCoordinator.MAX_RUNNING_COUNT)
        .allSatisfy(
            failure -> {
              assertThat(failure.status()).isEqualTo(503);
              assertThat(failure.toString()).contains("not readable");
            });
    assertThat(failures)
        .filteredOn(failure -> failure.toString().contains("already wait for a copy"))
        .hasSizeGreaterThan(SearchCoordinator.MAX_RUNNING_COUNT)
        .allMatch(failure -> failure.status() == 429);

    cluster.simulation.runFor(Nanos.ofSeconds(20));
    assertThat(searchAndCheck().failures()).isEmpty();
    assertAllReadersReleased();
  }

  @Test
  void failsOnlyTheRejectedSearchesIfTheCopiesBecomeReadableInTime() {
    List<SearchResponse> responses = new ArrayList<>();
    List<Failure> failures = startSearchesOnUnreadableCopies(Nanos.ofMillis(500), responses::add);

    cluster.simulation.runFor(Nanos.ofSeconds(20));

    assertThat(failures).extracting(Failure::status).containsOnly(429);
    assertThat(responses)
        .hasSize(cluster.nodes.size() * SearchCoordinator.MAX_RUNNING_COUNT - failures.size())
        .isNotEmpty()
        .allMatch(response -> response.failures().isEmpty() && !response.timedOut());
    assertAllReadersReleased();
  }

  /** Starts the maximum of searches on each node, and returns the list that gets their failures. */
  private List<Failure> startSearchesOnUnreadableCopies(
      long unreadableNanos, Consumer<SearchResponse> onResponse) {
    // With a longer timeout, the searches would wait on their coordinators instead.
    SearchRequest base = createRequest(0, 1, null);
    SearchRequest request =
        new SearchRequest(
            base.scope(), base.body(), Nanos.ofMillis(999), base.allowPartialResults(), false);
    List<Failure> failures = new ArrayList<>();
    for (Node node : cluster.nodes) {
      IntStream.range(0, SHARD_COUNT).forEach(node.unreadableShards::add);
      cluster.simulation.scheduleEvent(unreadableNanos, node.unreadableShards::clear);
      for (int i = 0; i < SearchCoordinator.MAX_RUNNING_COUNT; i++) {
        node.runtime
            .getLane(Lane.Kind.DATA)
            .scheduler()
            .executeTask(
                () ->
                    node.coordinator.executeSearch(
                        request,
                        Callback.createCallback(
                            onResponse, failure -> failures.add(failure.getFailure()))));
      }
    }
    return failures;
  }

  @Test
  void stopsWaitingForFrozenNodesOnceTheyAreMarkedOffline() {
    cluster.listHolders(0).forEach(node -> node.machine.setPaused(true));
    cluster.simulation.scheduleEvent(
        Nanos.ofMillis(1_500), () -> cluster.listHolders(0).forEach(cluster::markOffline));
    SearchResponse response = searchAndCheck();
    assertThat(response.failures()).extracting(ShardFailure::shard).contains(0);
    assertThat(response.timedOut()).isFalse();
    // The coordinator probes an offline node once, with a timeout of 500 ms.
    assertThat(response.tookMillis()).isLessThan(1_700 + 500);
  }

  @Test
  void reportsATimeoutWhenBothCopiesAreFrozen() {
    cluster.listHolders(0).forEach(node -> node.machine.setPaused(true));
    SearchResponse response = searchAndCheck();
    assertThat(response.timedOut()).isTrue();
    assertThat(response.failures()).extracting(ShardFailure::shard).contains(0);
  }

  @Test
  void searchesAnotherCopyWhenANodeDiesBetweenQueryAndFetch() {
    assertThat(searchWhileKillingTheFetchedNode().failures()).isEmpty();
  }

  @Test
  void reportsAShardThatIsLostBetweenQueryAndFetch() {
    cluster.listHolders(0).getLast().machine.killProcess();
    assertThat(searchWhileKillingTheFetchedNode().failures())
        .extracting(ShardFailure::shard)
        .contains(0);
  }

  private SearchResponse searchWhileKillingTheFetchedNode() {
    cluster.tiedScores = true;
    explain = true;
    List<NodeAddress> killedNodes = new ArrayList<>();
    cluster
        .simulation
        .getNetwork()
        .addFilter(
            (_, destination, message) -> {
              if (killedNodes.isEmpty()
                  && message instanceof Rpc.Call call
                  && call.request() instanceof SearchMessages.FetchRequest) {
                killedNodes.add(destination);
                cluster.simulation.scheduleEvent(
                    0, cluster.simulation.findMachine(destination)::killProcess);
                return false;
              }
              return true;
            });
    SearchResponse response = searchAndCheck(cluster.getClientNode(), 1, 29);
    assertThat(killedNodes).hasSize(1);
    return response;
  }

  @ParameterizedTest
  @CsvSource({"false", "true"})
  void accountsForEveryShardUnderRandomFaults(boolean isGrid) {
    for (int seed = 0; seed < 150; seed++) {
      cluster =
          isGrid
              ? new SimulatedSearchCluster(seed, 4, shard -> List.of(shard / 6, 2 + shard % 2))
              : new SimulatedSearchCluster(seed);
      SplittableRandom random = new SplittableRandom(seed);
      cluster.tiedScores = random.nextBoolean();
      explain = seed % 4 == 0;
      cluster
          .simulation
          .getNetwork()
          .setConditions(
              new SimulatedNetwork.Conditions(
                  Nanos.ofMillis(random.nextInt(1, 80)), 0.03, 0.05, 0.05));
      for (int i = 0; i < 10; i++) {
        Node node = cluster.nodes.get(random.nextInt(SimulatedSearchCluster.DATA_NODE_COUNT));
        (random.nextBoolean() ? node.failingShards : node.unreadableShards)
            .add(random.nextInt(SHARD_COUNT));
        cluster.simulation.scheduleEvent(
            Nanos.ofMillis(random.nextInt(100)), () -> node.machine.setPaused(true));
        cluster.simulation.scheduleEvent(
            Nanos.ofMillis(random.nextInt(100, 2_000)), () -> node.machine.setPaused(false));
        searchAndCheck(cluster.getClientNode(), random.nextInt(50), random.nextInt(1, 40));
      }
      assertAllReadersReleased();
    }
  }

  @Test
  void sendsAPreferenceStringToTheSameCopiesFromEveryCoordinator() {
    cluster.nodes.forEach(node -> node.searchShards(createRequest(0, 5, "session-17")));
    assertThat(cluster.nodes)
        .allSatisfy(node -> assertThat(node.searchCount).isIn(0, cluster.nodes.size()));
  }

  @Test
  void sendsEveryPageOfAKnnQueryToTheSameCopies() {
    // The simulated network encodes in a format version that has no knn query.
    cluster.simulation.getNetwork().setEncodingMessages(false);
    int from = 0;
    for (Node node : cluster.nodes) {
      HitsRequest page = new HitsRequest(from++, 1, List.of(), false, FetchOptions.DEFAULT);
      node.searchShards(
          new SearchRequest(
              SearchScope.createScope(List.of()),
              SearchBody.createBody(
                  new Query.Knn("photo", new float[] {1}, 10, null, null, null, 0, false), page),
              Nanos.ofSeconds(10),
              false,
              false,
              Json.parseJson(
                  "{\"query\":{\"knn\":{\"photo\":{\"vector\":[1]}}},\"from\":" + from + "}"),
              null,
              false));
    }
    assertThat(cluster.nodes)
        .allSatisfy(node -> assertThat(node.searchCount).isIn(0, cluster.nodes.size()));
  }

  @Test
  void restrictsShardsAndNodesByPreference() {
    SearchResponse response =
        cluster
            .getClientNode()
            .searchShards(createRequest(0, 5, "_shards:0,1,2|_only_nodes:node-1"));
    assertThat(response.shardCount()).isEqualTo(3);
    assertThat(response.failures()).extracting(ShardFailure::shard).containsExactly(2);
    assertThat(cluster.nodes).extracting(node -> node.searchCount).containsExactly(0, 1, 0, 0, 0);
  }

  @Test
  void rejectsSearchesBeyondTheQueueBounds() {
    List<Integer> statuses = new ArrayList<>();
    for (Node node : cluster.nodes) {
      node.runtime
          .getLane(Lane.Kind.DATA)
          .scheduler()
          .executeTask(
              () -> {
                for (int i = 0; i < 2_100; i++) {
                  node.coordinator.executeSearch(
                      createRequest(0, 1, null),
                      Callback.createCallback(
                          response -> statuses.add(response.failures().isEmpty() ? 200 : 206),
                          failure -> statuses.add(failure.getFailure().status())));
                }
              });
    }
    cluster.simulation.runUntil(
        () -> statuses.size() == 2_100 * cluster.nodes.size(), Nanos.ofSeconds(60));
    assertThat(statuses).containsOnly(200, 429);
    assertAllReadersReleased();
  }
}
