package wulan.coordinator.search;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import wulan.api.query.Query;
import wulan.api.search.FetchOptions;
import wulan.api.search.Hit;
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
import wulan.engineapi.search.NodeSearcher;
import wulan.engineapi.search.NodeSearcher.Shard;
import wulan.engineapi.search.PartialResult;
import wulan.engineapi.search.ScoreStatistics;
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
  /** A searcher that splits the shards of {@code node} into parts, as if they shared an index. */
  private record PartSearcher(NodeSearcher node, int maxPartCount) implements NodeSearcher {
    @Override
    public PreparedSearch prepareSearch(ShardSearchRequest request) {
      return new PreparedSearch() {
        @Override
        public int countParts(List<Shard> shards, int maxCount) {
          return Math.min(maxCount, maxPartCount);
        }

        @Override
        public PartialResult trySearchPart(
            List<Shard> shards, int part, int partCount, Runnable checkDeadline) {
          try {
            return searchShards(
                shards.stream().filter(shard -> shard.ordinal() % partCount == part).toList(),
                checkDeadline);
          } catch (IOException | RuntimeException _) {
            return null;
          }
        }

        @Override
        public PartialResult searchShards(List<Shard> shards, Runnable checkDeadline)
            throws IOException {
          return node.searchShards(request, shards, checkDeadline);
        }
      };
    }

    @Override
    public ShardReader acquireReader(ShardId shardId) {
      return node.acquireReader(shardId);
    }

    @Override
    public PartialResult searchShards(
        ShardSearchRequest job, List<Shard> shards, Runnable checkDeadline) throws IOException {
      return node.searchShards(job, shards, checkDeadline);
    }

    @Override
    public List<Hit> fetchHits(
        ShardSearchRequest job, List<Shard> shards, List<Hit> hits, Runnable checkDeadline)
        throws IOException {
      return node.fetchHits(job, shards, hits, checkDeadline);
    }

    @Override
    public ScoreStatistics collectStatistics(
        ShardSearchRequest job, List<Shard> shards, Runnable checkDeadline) throws IOException {
      return node.collectStatistics(job, shards, checkDeadline);
    }
  }

  @ParameterizedTest
  @CsvSource({"0, true", "1, true", "3, true", "1, false", "3, false"})
  void givesTheSameResultAndFailuresHoweverTheSearchIsSplit(int maxPartCount, boolean failsShard) {
    Set<Integer> failingShards = failsShard ? Set.of(4) : Set.of();
    SimulatedSearchCluster cluster = new SimulatedSearchCluster(1);
    SimulatedSearchCluster.Node node = cluster.nodes.getFirst();
    node.failingShards.addAll(failingShards);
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
            HitQuota.createFullQuota(body, 20));
    List<String> expectedIds =
        cluster.listExpectedIds(
            failingShards.stream()
                .map(
                    shard ->
                        new ShardFailure("listings", shard, null, SearchFailures.createTimeout()))
                .toList(),
            0,
            20);
    for (int taskCount : List.of(1, 2, 5, 12)) {
      node.searchedRequests.clear();
      ShardsWork work =
          new ShardsWork(
              scheduler, new MemoryBudgets(), queue, index.uuid(), () -> false, Long.MAX_VALUE);
      NodeQuery.Outcome outcome =
          cluster.simulation.awaitResult(
              callback ->
                  new NodeQuery(
                          new PartSearcher(node, maxPartCount),
                          query,
                          shards,
                          work,
                          -1,
                          EncodedMessage::encodeMessage)
                      .runQuery(taskCount, callback),
              Nanos.ofSeconds(1));
      Hits hits = PartialResult.decodeResult(outcome.encodedResult()).hits();
      assertThat(hits.hits()).extracting(hit -> hit.content().id()).isEqualTo(expectedIds);
      assertThat(hits.totalCount())
          .isEqualTo(
              (long) (shards.size() - failingShards.size())
                  * SimulatedSearchCluster.DOCUMENTS_PER_SHARD);
      assertThat(work.getFailures().keySet()).isEqualTo(failingShards);
      assertThat(node.searchedRequests).as("decoded requests").hasSize(1);
    }
  }
}
