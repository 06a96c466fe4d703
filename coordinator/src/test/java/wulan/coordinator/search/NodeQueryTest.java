package wulan.coordinator.search;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import wulan.api.query.Query;
import wulan.api.search.FetchOptions;
import wulan.api.search.Hits;
import wulan.api.search.HitsRequest;
import wulan.api.search.SearchBody;
import wulan.api.search.ShardFailure;
import wulan.coordinator.search.admission.SearchQueue;
import wulan.coordinator.search.protocol.EncodedShardRequest;
import wulan.coordinator.search.protocol.HitQuota;
import wulan.coordinator.search.protocol.SearchMessages;
import wulan.coordinator.search.shard.NodeQuery;
import wulan.coordinator.search.shard.ShardsWork;
import wulan.engineapi.search.NodeSearcher.Shard;
import wulan.engineapi.search.PartialResult;
import wulan.engineapi.search.ShardSearchRequest;
import wulan.runtime.Nanos;
import wulan.runtime.ShardId;
import wulan.runtime.codec.EncodedMessage;
import wulan.runtime.codec.FormatVersions;
import wulan.runtime.memory.MemoryBudgets;
import wulan.runtime.network.Lane;
import wulan.runtime.task.Scheduler;
import wulan.state.index.IndexMetadata;

class NodeQueryTest {
  @Test
  void givesTheSameResultAndFailuresHoweverTheShardsAreSplit() {
    SimulatedSearchCluster cluster = new SimulatedSearchCluster(1);
    SimulatedSearchCluster.Node node = cluster.nodes.getFirst();
    node.failingShards.add(4);
    Scheduler scheduler = node.runtime.getLane(Lane.Kind.SEARCH).scheduler();
    SearchQueue queue = new SearchQueue(scheduler, node.runtime.getSearchExecutor());
    IndexMetadata index = node.getState().getIndex("listings").metadata();
    List<Shard> shards =
        IntStream.range(0, SimulatedSearchCluster.SHARD_COUNT)
            .mapToObj(number -> new ShardId(index.uuid(), number))
            .map(id -> new Shard(id.number(), id, index, null, node.acquireReader(id)))
            .toList();
    SearchBody body =
        SearchBody.createBody(
            new Query.MatchAll(), new HitsRequest(0, 20, List.of(), false, FetchOptions.DEFAULT));
    SearchMessages.RunQuery query =
        new SearchMessages.RunQuery(
            new EncodedShardRequest(
                EncodedMessage.encodeNow(
                    new ShardSearchRequest(body, 0, null), FormatVersions.getLatest(), 64),
                0),
            HitQuota.createFullQuota(body.hits(), 20));
    List<String> expectedIds =
        cluster.listExpectedIds(
            List.of(new ShardFailure("listings", 4, null, SearchFailures.createTimeout())), 0, 20);
    for (int taskCount : List.of(1, 2, 5, 12)) {
      node.searchedRequests.clear();
      ShardsWork work =
          new ShardsWork(
              scheduler, new MemoryBudgets(), queue, index.uuid(), () -> false, Long.MAX_VALUE);
      NodeQuery.Outcome outcome =
          cluster.simulation.awaitResult(
              callback ->
                  new NodeQuery(node, query, shards, work, -1, EncodedMessage::encodeMessage)
                      .runQuery(taskCount, callback),
              Nanos.ofSeconds(1));
      Hits hits = PartialResult.decodeResult(outcome.encodedResult()).hits();
      assertThat(hits.hits()).extracting(hit -> hit.content().id()).isEqualTo(expectedIds);
      assertThat(hits.totalCount()).isEqualTo(11 * SimulatedSearchCluster.DOCUMENTS_PER_SHARD);
      assertThat(work.getFailures()).containsOnlyKeys(4);
      assertThat(node.searchedRequests).as("decoded requests").hasSize(1);
    }
  }
}
