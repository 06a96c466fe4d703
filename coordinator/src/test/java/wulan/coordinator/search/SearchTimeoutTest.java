package wulan.coordinator.search;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static wulan.coordinator.search.SimulatedSearchCluster.DOCUMENTS_PER_SHARD;
import static wulan.coordinator.search.SimulatedSearchCluster.SHARD_COUNT;
import static wulan.coordinator.search.SimulatedSearchCluster.createPageRequest;

import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import wulan.api.query.Query;
import wulan.api.search.Collapse;
import wulan.api.search.HitsRequest;
import wulan.api.search.SearchBody;
import wulan.api.search.SearchResponse;
import wulan.coordinator.search.SimulatedSearchCluster.Node;
import wulan.runtime.Nanos;
import wulan.runtime.WulanException;

/** A timeout bounds all rounds of a search together. */
class SearchTimeoutTest {
  private static final int GROUP_COUNT = 100;

  private final SimulatedSearchCluster cluster = new SimulatedSearchCluster(1);

  @Test
  void returnsTheGroupsThatWereSearchedWithinTheTimeout() {
    SearchResponse response = searchGroups(true);
    assertThat(response.timedOut()).isTrue();
    assertThat(response.tookMillis()).isLessThan(3_000);
    assertThat(response.innerHits().getFirst()).hasSizeBetween(1, GROUP_COUNT - 1);
  }

  @Test
  void failsAfterTheTimeoutIfPartialResultsAreNotAllowed() {
    assertThatThrownBy(() -> searchGroups(false))
        .isInstanceOfSatisfying(
            WulanException.class,
            failure -> assertThat(failure.getFailure().status()).isEqualTo(504));
  }

  @Test
  void keepsATimelyAnswerOfWhichAHedgeHasAnsweredAPart() {
    // The slow node has the only working copy of shard 0, and its other shards are hedged.
    Node slowNode = cluster.listHolders(0).getFirst();
    cluster.listHolders(0).getLast().failingShards.add(0);
    slowNode.searchNanos = Nanos.ofMillis(700);
    SearchRequest page = createPageRequest(20);
    SearchResponse response =
        slowNode.searchShards(
            new SearchRequest(page.scope(), page.body(), Nanos.ofSeconds(1), true, false));

    assertThat(response.failures()).isEmpty();
    assertThat(response.hits().totalCount()).isEqualTo(SHARD_COUNT * DOCUMENTS_PER_SHARD);
    assertThat(response.hits().hits())
        .map(hit -> hit.content().id())
        .isEqualTo(cluster.listExpectedIds(List.of(), 0, 20));
  }

  @Test
  void reportsItsOwnTimeoutButNoUnassignedShardWithoutPartialResults() {
    SearchRequest page = createPageRequest(5);
    SearchRequest request =
        new SearchRequest(
            page.scope(), page.body(), Nanos.ofSeconds(1), false, false, null, null, true);
    cluster.listHolders(0).forEach(node -> node.machine.setPaused(true));
    assertThat(cluster.getClientNode().searchShards(request).timedOut()).isTrue();

    cluster.unassignShard(2);
    assertThatThrownBy(() -> cluster.getClientNode().searchShards(request))
        .hasMessageContaining("Partial shards failure");
  }

  private SearchResponse searchGroups(boolean allowPartialResults) {
    cluster.nodes.forEach(node -> node.searchNanos = Nanos.ofMillis(40));
    SearchRequest page = createPageRequest(1);
    SortedMap<String, HitsRequest> innerHits = new TreeMap<>();
    IntStream.range(0, GROUP_COUNT).forEach(i -> innerHits.put("group" + i, page.body().hits()));
    SearchBody body =
        new SearchBody(
            Query.MATCH_ALL,
            null,
            null,
            page.body().hits(),
            null,
            new Collapse("seller", innerHits, Map.of(), 1, 1),
            SearchBody.COUNT_ALL,
            0,
            List.of(),
            null);
    return cluster
        .getClientNode()
        .searchShards(
            new SearchRequest(page.scope(), body, Nanos.ofSeconds(1), allowPartialResults, false));
  }
}
