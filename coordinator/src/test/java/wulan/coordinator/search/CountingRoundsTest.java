package wulan.coordinator.search;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static wulan.coordinator.search.SimulatedSearchCluster.SHARD_COUNT;
import static wulan.coordinator.search.SimulatedSearchCluster.createFacetRequest;

import java.util.ArrayList;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import wulan.api.aggregation.Aggregation;
import wulan.api.aggregation.AggregationResult.PipelineValue;
import wulan.api.aggregation.AggregationResult.TermBuckets;
import wulan.api.aggregation.AggregationType;
import wulan.api.aggregation.Bucket;
import wulan.api.aggregation.HashedCounts;
import wulan.api.aggregation.ValueFormat;
import wulan.api.script.Script;
import wulan.api.search.SearchResponse;
import wulan.engineapi.search.NodeSearcher.Shard;
import wulan.runtime.Limit;
import wulan.runtime.Nanos;
import wulan.runtime.NodeRuntime;
import wulan.runtime.WulanException;
import wulan.runtime.memory.MemoryBudgets;
import wulan.simulation.SimulatedMachine;

/**
 * A {@code sum_other_doc_count} that takes several rounds is exact, or the search says otherwise.
 */
class CountingRoundsTest {
  /** The terms that every shard has and no node lists. */
  private static final int TERM_COUNT = 2000;

  private final SimulatedSearchCluster cluster = new SimulatedSearchCluster(1);
  private final IdentityHashMap<Object, Long> termDocCountsByReader = new IdentityHashMap<>();

  /** The count of each of those terms in a reader that is acquired now. */
  private long termDocCount = 1;

  private Consumer<HashedCounts.Partition> roundListener = _ -> {};

  @BeforeEach
  void configureCluster() {
    Limit.AGGREGATION_MEMORY.setValue(1 << 20);
    // The simulated network encodes in a format version without counting rounds.
    cluster.simulation.getNetwork().setEncodingMessages(false);
    cluster.getClientNode().runtime.getFormat().raiseVersion(1, 3);
    cluster.aggregator = this::countTerms;
  }

  @AfterEach
  void checkReleases() {
    Limit limit = Limit.AGGREGATION_MEMORY;
    limit.setValue(limit.parseValue(limit.getDefaultText()));
    cluster.simulation.runFor(Nanos.ofSeconds(10));
    assertThat(cluster.nodes).allMatch(node -> node.runtime.getMemory().heap.getUsedBytes() == 0);
    assertThat(cluster.nodes).allMatch(node -> node.readerReferenceCount == 0);
  }

  @Test
  void countsOneStateUnderContinuousWrites() {
    roundListener = _ -> termDocCount = termDocCount % 3 + 1;

    assertExactSum(runSearch());
  }

  @Test
  void countsOnOtherCopiesAfterAPinnedCopyFails() {
    roundListener = _ -> termDocCount = termDocCount % 3 + 1;
    List<SimulatedSearchCluster.Node> failedNodes = new ArrayList<>();
    cluster.aggregator =
        (aggregation, shards) -> {
          // Only a pinned reader is searched twice.
          if (failedNodes.isEmpty()
              && termDocCountsByReader.containsKey(shards.getFirst().reader())) {
            failedNodes.add(
                cluster.nodes.stream()
                    .filter(node -> node.readerReferenceCount > 0)
                    .findFirst()
                    .orElseThrow());
            IntStream.range(0, SHARD_COUNT).forEach(failedNodes.getFirst().failingShards::add);
          }
          return countTerms(aggregation, shards);
        };

    SearchResponse response = runSearch();

    assertThat(failedNodes).hasSize(1);
    assertThat(response.failures()).isEmpty();
    assertExactSum(response);
  }

  @Test
  void countsOnlyTheShardsThatAnswerEveryRound() {
    roundListener =
        partition -> {
          if (partition.index() == 1) {
            cluster.nodes.forEach(node -> node.failingShards.add(0));
          }
        };

    SearchResponse response = runSearch();

    assertThat(response.failures()).hasSize(1);
    assertThat(response.shardCount()).isEqualTo(SHARD_COUNT);
    assertExactSum(response);
  }

  @Test
  void countsInSmallerPartitionsAfterARejection() {
    roundListener =
        partition -> {
          if (partition.count() < 20) {
            throw new MemoryBudgets().heap.createRejection(0);
          }
        };

    assertExactSum(runSearch());
  }

  @Test
  void failsIfTheSmallestPartitionIsRejected() {
    roundListener =
        _ -> {
          throw new MemoryBudgets().heap.createRejection(0);
        };

    assertThatThrownBy(this::runSearch)
        .isInstanceOfSatisfying(
            WulanException.class,
            failure -> assertThat(failure.getFailure().status()).isEqualTo(429));
  }

  @Test
  void reportsATimeoutIfTheRoundsAreIncomplete() {
    termDocCount = 100;
    cluster.nodes.forEach(node -> node.searchNanos = Nanos.ofMillis(200));

    SearchResponse response = runSearch();

    assertThat(response.timedOut()).isTrue();
    assertThat(response.failures()).isEmpty();
    assertThat(((TermBuckets) response.aggregations().getFirst()).countError()).isNotZero();
  }

  @Test
  void stopsABucketScriptAtTheTimeout() {
    SearchRequest facet = createFacetRequest(0, 1);
    Aggregation terms = facet.body().aggregations().getFirst();
    Aggregation selector =
        new Aggregation(
            "endless",
            new AggregationType.BucketScript(
                new Script("int i = 0; while (i >= 0) { i = 1 } return true", null),
                Map.of(),
                true,
                false,
                null),
            List.of(),
            null);
    cluster.aggregator =
        (_, _) ->
            new TermBuckets(
                ValueFormat.UNMAPPED,
                List.of(
                    new Bucket("cars", 1, 0, List.of(new PipelineValue(Double.NaN, List.of())))),
                0,
                0,
                List.of(),
                null,
                null);
    // The simulated clock stands still during a script, so the timeout passes before it starts.
    SimulatedMachine machine = cluster.getClientNode().machine;
    machine.setPoolStalled(NodeRuntime.Pool.REQUEST, true);
    cluster.simulation.scheduleEvent(
        2 * facet.timeoutNanos(), () -> machine.setPoolStalled(NodeRuntime.Pool.REQUEST, false));

    SearchResponse response =
        cluster
            .getClientNode()
            .searchShards(
                facet.withBody(
                    facet
                        .body()
                        .withAggregations(
                            List.of(
                                new Aggregation(
                                    terms.name(), terms.type(), List.of(selector), null)))));

    assertThat(response.timedOut()).isTrue();
    assertThat(response.failures()).isEmpty();
    assertThat(response.aggregations()).isEmpty();
  }

  private SearchResponse runSearch() {
    return cluster.getClientNode().searchShards(createFacetRequest(0, 2));
  }

  private static void assertExactSum(SearchResponse response) {
    TermBuckets terms = (TermBuckets) response.aggregations().getFirst();
    assertThat(terms.otherDocCount()).isEqualTo(terms.buckets().getFirst().docCount());
    assertThat(terms.countError()).isZero();
    assertThat(response.timedOut()).isFalse();
  }

  /**
   * Returns one bucket with as many documents as the shared terms have together. Each shard also
   * has a term of its own, which is below {@code min_doc_count}.
   */
  private TermBuckets countTerms(Aggregation aggregation, List<Shard> shards) {
    long docCount =
        shards.stream()
            .mapToLong(
                shard -> termDocCountsByReader.computeIfAbsent(shard.reader(), _ -> termDocCount))
            .sum();
    HashedCounts.Partition partition =
        ((AggregationType.Terms) aggregation.type()).countedPartition();
    HashedCounts counts = null;
    if (partition != null) {
      roundListener.accept(partition);
      counts =
          HashedCounts.mergeCounts(
              createCounts(partition, -1, 1, TERM_COUNT * docCount),
              createCounts(partition, 0, TERM_COUNT, docCount));
      for (Shard shard : shards) {
        counts =
            HashedCounts.mergeCounts(
                counts, createCounts(partition, TERM_COUNT + shard.ordinal(), 1, 1));
      }
    }
    return new TermBuckets(
        ValueFormat.UNMAPPED,
        List.of(new Bucket("cars", TERM_COUNT * docCount, docCount, List.of())),
        TERM_COUNT * docCount + shards.size(),
        docCount,
        List.of(),
        null,
        counts);
  }

  private static HashedCounts createCounts(
      HashedCounts.Partition partition, int firstHash, int hashCount, long docCount) {
    long[] allHashes = LongStream.range(firstHash, (long) firstHash + hashCount).toArray();
    long[] hashes = LongStream.of(allHashes).filter(partition::containsHash).toArray();
    return new HashedCounts(
        hashes,
        LongStream.of(hashes).map(_ -> docCount).toArray(),
        LongStream.of(allHashes).sum() * docCount);
  }
}
