package wulan.coordinator.search;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static wulan.coordinator.search.SimulatedSearchCluster.SHARD_COUNT;
import static wulan.coordinator.search.SimulatedSearchCluster.createFacetRequest;
import static wulan.coordinator.search.SimulatedSearchCluster.createPageRequest;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import wulan.api.document.DocumentRead;
import wulan.api.search.SearchResponse;
import wulan.coordinator.document.RefreshedReader;
import wulan.coordinator.search.SimulatedSearchCluster.Node;
import wulan.coordinator.search.routing.Preference;
import wulan.runtime.Callback;
import wulan.runtime.Json;
import wulan.runtime.Limit;
import wulan.runtime.Nanos;
import wulan.runtime.WulanException;
import wulan.runtime.network.Lane;

/** What a search holds counts against the node's limits, and a limit fails the whole search. */
class SearchMemoryTest {
  private static final int MEBIBYTE = 1 << 20;

  private final SimulatedSearchCluster cluster = new SimulatedSearchCluster(1);

  @AfterEach
  void resetLimits() {
    Limit.listLimits().forEach(limit -> limit.setValue(limit.parseValue(limit.getDefaultText())));
  }

  @Test
  void countsTheResultsOfShardsThatAreSearchedOneAtATime() {
    Limit.AGGREGATION_MEMORY.setValue(MEBIBYTE);
    cluster.maxSearchedShardCount = 1;
    cluster.bucketKey = "x".repeat(MEBIBYTE * 3 / 4);
    assertStatus(429, createFacetRequest(0));
    cluster.simulation.runFor(Nanos.ofSeconds(10));
    assertThat(cluster.nodes).allMatch(node -> node.runtime.getMemory().heap.getUsedBytes() == 0);
  }

  @Test
  void doesNotRepeatARejectedSearchForHitsOnEachShard() {
    cluster.maxSearchedShardCount = 0;
    assertStatus(429, createPageRequest(5));
    // Each of the two copies of a shard is tried once.
    assertThat(cluster.nodes.stream().mapToInt(node -> node.mappingVersions.size()).sum())
        .isEqualTo(2 * SHARD_COUNT);
  }

  @Test
  void failsTheWholeSearchIfTheResultsOfTheNodesExceedTheResponseSize() {
    Limit.RESPONSE_SIZE.setValue(MEBIBYTE);
    cluster.bucketKey = "x".repeat(MEBIBYTE * 3 / 4);
    assertThatThrownBy(() -> cluster.getClientNode().searchShards(createFacetRequest(0)))
        .hasMessageContaining("http.max_response_size");
  }

  @Test
  void stopsASlowSearchThatPinsSegmentsWhileTheNodeIsOverItsLimit() {
    cluster.nodes.forEach(node -> node.searchNanos = Nanos.ofMillis(30));
    cluster.getClientNode().searchShards(createPageRequest(5));
    cluster.simulation.runFor(Nanos.ofSeconds(1));
    Runnable check = cluster.deadlineChecks.getFirst();
    long excessBytes = Limit.RESERVED_MEMORY.getValue() + 1;
    cluster.nodes.forEach(node -> node.runtime.getMemory().heap.addBytes(excessBytes));
    try {
      check.run();
      cluster.nodes.forEach(node -> node.readersPinMemory = true);
      assertThatThrownBy(check::run).hasMessageContaining("node.max_reserved_memory");
    } finally {
      cluster.nodes.forEach(node -> node.runtime.getMemory().heap.addBytes(-excessBytes));
    }
    assertThatThrownBy(check::run).hasMessageContaining("node.max_reserved_memory");
  }

  @Test
  void countsTheSearchOfAnOpenScrollUntilItEnds() {
    Limit.RESPONSE_MEMORY.setValue(MEBIBYTE);
    SearchRequest page = createPageRequest(5);
    SearchRequest request =
        new SearchRequest(
            page.scope(),
            page.body(),
            page.timeoutNanos(),
            false,
            false,
            Json.createObject().put("query", "x".repeat(MEBIBYTE * 3 / 4)),
            null,
            false);
    Runnable openScroll =
        () ->
            cluster
                .getClientNode()
                .<SearchResponse>callCoordinator(
                    (coordinator, callback) ->
                        coordinator.openScroll(request, Nanos.ofSeconds(60), callback));
    for (int i = 0; i < 2; i++) {
      openScroll.run();
      assertThatThrownBy(openScroll::run).hasMessageContaining("http.max_response_memory");
      cluster.simulation.runFor(Nanos.ofSeconds(61));
    }
  }

  @Test
  void countsTheReadersOfOpenScrollsUntilTheyEnd() {
    Limit.RESPONSE_MEMORY.setValue(MEBIBYTE);
    cluster.nodes.forEach(node -> node.readerBytes = MEBIBYTE / 10);
    SearchRequest request = createPageRequest(5);
    Runnable openScroll =
        () ->
            cluster
                .getClientNode()
                .<SearchResponse>callCoordinator(
                    (coordinator, callback) ->
                        coordinator.openScroll(request, Nanos.ofSeconds(60), callback));

    openScroll.run();
    assertThatThrownBy(() -> IntStream.range(0, 5).forEach(_ -> openScroll.run()))
        .isInstanceOfSatisfying(
            WulanException.class,
            failure ->
                assertThat(failure.getFailure().toString()).contains("http.max_response_memory"));

    cluster.simulation.runFor(Nanos.ofSeconds(300));
    assertThat(cluster.nodes).allMatch(node -> node.runtime.getMemory().heap.getUsedBytes() == 0);
  }

  @Test
  void completesSeveralLargeSearchesThatEachFitAlone() {
    Limit.RESPONSE_MEMORY.setValue(MEBIBYTE);
    cluster.bucketKey = "x".repeat(200_000);
    Node node = cluster.getClientNode();
    node.searchShards(createFacetRequest(0));

    assertThat(runSearches(Collections.nCopies(16, node))).hasSize(16).containsOnly(200);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void completesLargeSearchesOfDifferentCoordinators(boolean limitsWholeNode) {
    if (limitsWholeNode) {
      Limit.RESERVED_MEMORY.setValue(MEBIBYTE);
    } else {
      Limit.RESPONSE_MEMORY.setValue(MEBIBYTE);
    }
    cluster.bucketKey = "x".repeat(150_000);

    assertThat(runSearches(cluster.nodes)).hasSize(cluster.nodes.size()).containsOnly(200);
  }

  @Test
  void rejectedSearchEndsAMultiGetThatIsNotRealtime() {
    cluster.maxSearchedShardCount = 0;
    Node node = cluster.getClientNode();
    String index = node.getState().indices().values().iterator().next().metadata().name();
    List<DocumentRead> reads = Collections.nCopies(25, new DocumentRead(index, "1", null, true));
    List<Integer> statuses = new ArrayList<>();
    node.runtime
        .getLane(Lane.Kind.DATA)
        .scheduler()
        .executeTask(
            () ->
                new RefreshedReader(node.runtime, node, node.coordinator)
                    .readDocuments(
                        reads,
                        Preference.NONE,
                        Callback.createCallback(
                            _ -> statuses.add(200),
                            failure -> statuses.add(failure.getFailure().status()))));

    cluster.simulation.runFor(Nanos.ofSeconds(20));

    assertThat(statuses).containsExactly(429);
  }

  /** Starts one search on each of {@code coordinators} at once, and returns the statuses. */
  private List<Integer> runSearches(List<Node> coordinators) {
    List<Integer> statuses = new ArrayList<>();
    for (Node node : coordinators) {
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
    return statuses;
  }

  private void assertStatus(int expectedStatus, SearchRequest request) {
    assertThatThrownBy(() -> cluster.getClientNode().searchShards(request))
        .isInstanceOfSatisfying(
            WulanException.class,
            failure -> assertThat(failure.getFailure().status()).isEqualTo(expectedStatus));
  }
}
