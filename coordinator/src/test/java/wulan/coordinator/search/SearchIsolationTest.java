package wulan.coordinator.search;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.fail;
import static org.assertj.core.api.Assertions.tuple;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import wulan.api.query.Query;
import wulan.api.search.FetchOptions;
import wulan.api.search.HitsRequest;
import wulan.api.search.SearchBody;
import wulan.api.search.SearchResponse;
import wulan.coordinator.search.SimulatedSearchCluster.Node;
import wulan.coordinator.search.protocol.ContextMessages;
import wulan.runtime.Callback;
import wulan.runtime.Failure;
import wulan.runtime.Nanos;

/** Cancellation, the division of the count limit, and the steering of searches away from nodes. */
class SearchIsolationTest {
  private final SimulatedSearchCluster cluster = new SimulatedSearchCluster(1);
  private final Node client = cluster.getClientNode();
  private final List<Failure> failures = new ArrayList<>();
  private final Callback<SearchResponse> failureRecorder =
      Callback.createCallback(
          _ -> fail("the search must fail"), failure -> failures.add(failure.getFailure()));

  private static SearchRequest createRequest(int totalHitsLimit) {
    HitsRequest hits = new HitsRequest(0, 20, List.of(), false, FetchOptions.DEFAULT);
    return SearchRequest.createRequest(
        List.of("listings"),
        SearchBody.createBody(new Query.MatchAll(), hits).withLimits(20, totalHitsLimit));
  }

  private void assertStopsWithin100Millis(Runnable cancellation, int expectedStatus) {
    cluster.simulation.runFor(Nanos.ofMillis(30));
    assertThat(cluster.deadlineChecks).isNotEmpty().allSatisfy(Runnable::run);

    cancellation.run();
    cluster.simulation.runFor(Nanos.ofMillis(100));

    assertThat(cluster.deadlineChecks)
        .allSatisfy(check -> assertThatThrownBy(check::run).hasMessageContaining("cancelled"));
    assertThat(failures)
        .extracting(Failure::status, Failure::type)
        .containsExactly(tuple(expectedStatus, "task_cancelled_exception"));
    int searchCount = cluster.deadlineChecks.size();
    cluster.simulation.runFor(Nanos.ofSeconds(30));
    assertThat(cluster.deadlineChecks).hasSize(searchCount);
    assertThat(client.callCoordinator(SearchCoordinator::listSearches)).isEmpty();
  }

  private void slowDownSearches() {
    cluster.nodes.forEach(node -> node.searchNanos = Nanos.ofSeconds(4));
  }

  @Test
  void stopsTheShardSearchesOfAClientThatHasDisconnected() {
    slowDownSearches();
    AtomicBoolean disconnected = new AtomicBoolean();
    client.coordinator.executeSearch(createRequest(100), disconnected::get, failureRecorder);

    assertStopsWithin100Millis(() -> disconnected.set(true), 499);
    assertThat(cluster.nodes).allMatch(node -> node.readerReferenceCount == 0);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void listsAndCancelsASearch(boolean usesPointInTime) {
    slowDownSearches();
    if (usesPointInTime) {
      ContextMessages.ContextInfo context =
          cluster
              .nodes
              .getFirst()
              .callCoordinator(
                  (coordinator, callback) ->
                      coordinator.openPointInTime(
                          SearchScope.createScope(List.of("listings")),
                          Nanos.ofSeconds(60),
                          callback));
      client.coordinator.searchPointInTime(
          context.id(), -1, createRequest(100), () -> false, failureRecorder);
    } else {
      client.coordinator.executeSearch(createRequest(100), failureRecorder);
    }
    List<RunningSearch> searches = client.callCoordinator(SearchCoordinator::listSearches);
    assertThat(searches)
        .extracting(RunningSearch::indexExpression, RunningSearch::cancelled)
        .containsExactly(tuple("listings", false));
    long id = searches.getFirst().id();
    assertThat(cancelSearch(id + 1)).isEmpty();

    assertStopsWithin100Millis(
        () -> assertThat(cancelSearch(id)).singleElement().matches(RunningSearch::cancelled), 400);
  }

  private List<RunningSearch> cancelSearch(long id) {
    return client.callCoordinator(
        (coordinator, callback) -> coordinator.cancelSearch(id, callback));
  }

  @Test
  void dividesTheCountLimitAmongTheNodes() {
    cluster.matchCounts = _ -> 5_000;

    assertThat(client.searchShards(createRequest(10_000)).hits().totalCount())
        .isGreaterThan(10_000);
    assertThat(cluster.countLimits).hasSizeBetween(2, 4).allMatch(limit -> limit < 6_000);
  }

  @ParameterizedTest
  @CsvSource({"9000, 9110", "9890, 10000", "9891, 10001"})
  void countsExactlyUpToTheLimitIfOneShardHasMostMatches(long firstShardCount, long expectedCount) {
    cluster.matchCounts = shard -> shard == 0 ? firstShardCount : 10;

    assertThat(client.searchShards(createRequest(10_000)).hits().totalCount())
        .isEqualTo(expectedCount);
  }

  /** Returns how many of 200 searches within two seconds reach {@code node}. */
  private int countSearches(Node node) {
    int initialCount = node.searchCount;
    for (int i = 0; i < 200; i++) {
      assertThat(client.searchShards(createRequest(100)).failures()).isEmpty();
    }
    return node.searchCount - initialCount;
  }

  @Test
  void raisesTheShareOfARestartedNodeGradually() {
    int usualCount = countSearches(cluster.nodes.get(1));
    Node restarted = cluster.restartNode(cluster.nodes.get(1));

    assertThat(countSearches(restarted)).isBetween(1, usualCount / 3);
    cluster.simulation.runFor(Nanos.ofSeconds(30));
    assertThat(countSearches(restarted)).isGreaterThan(usualCount * 3 / 4);
  }

  @Test
  void halvesTheShareOfANodeThatCopiesFiles() {
    Node node = cluster.nodes.get(1);
    int usualCount = countSearches(node);
    node.copiedBytes++;

    assertThat(countSearches(node)).isBetween(usualCount / 4, usualCount * 3 / 4);
    cluster.simulation.runFor(Nanos.ofSeconds(10));
    assertThat(countSearches(node)).isGreaterThan(usualCount * 3 / 4);
  }

  @Test
  void avoidsANodeThatIsStoppedMostOfTheTime() {
    List<Long> tookMillis = new ArrayList<>();
    for (int tick = 0; tick < 3_000; tick++) {
      cluster.nodes.get(1).machine.setPaused(tick % 70 >= 10);
      client.coordinator.executeSearch(
          createRequest(100),
          Callback.createCallback(
              response -> tookMillis.add(response.tookMillis()), failure -> fail(failure)));
      cluster.simulation.runFor(Nanos.ofMillis(10));
    }

    assertThat(tookMillis).hasSizeGreaterThan(2_990);
    assertThat(tookMillis.stream().filter(millis -> millis >= 50).count()).isLessThan(30);
  }

  /** The node stays online, as without a master, and no other response refills the budget. */
  @Test
  void hedgesAroundAStoppedNodeAfterTheBudgetIsExhausted() {
    int clientCount = 60;
    for (int pause = 0; pause < 12; pause++) {
      List<SearchResponse> responses = new ArrayList<>();
      cluster.nodes.get(1).machine.setPaused(true);
      for (int clientIndex = 0; clientIndex < clientCount; clientIndex++) {
        client.coordinator.executeSearch(
            createRequest(100), Callback.createCallback(responses::add, failure -> fail(failure)));
      }
      cluster.simulation.runFor(Nanos.ofSeconds(2));

      assertThat(responses).hasSize(clientCount).allMatch(each -> each.failures().isEmpty());
      cluster.nodes.get(1).machine.setPaused(false);
      cluster.simulation.runFor(Nanos.ofSeconds(20));
    }
  }
}
