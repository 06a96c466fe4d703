package wulan.api.aggregation;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class AggregationReducerTest {
  /** A node's result is written as its buckets, a slash, and the counts that it omits. */
  @ParameterizedTest
  @CsvSource(
      textBlock =
          """
          # min_doc_count, two nodes,      top bucket, sum_other_doc_count
          1, a5 b1/,    a4 c1/,    a9, 2
          2, a5 b1/,    a4 c1/,    a9, 0
          2, a5 b1/c1,  a4 d1/e1,  a9, 0
          2, a5 b1/c1,  a4 d1/c1,  a9, 2
          2, a5 b1/c1,  a4 c1/b1,  a9, 4
          3, a5 b2/c2,  a4 c1/d1,  a9, 3
          """)
  void otherTermsCountOnlyIfTheyReachMinDocCountOverAllNodes(
      long minDocCount, String left, String right, String expectedBucket, long expectedOtherCount) {
    List<Aggregation> aggregations = createAggregations(minDocCount);
    List<AggregationResult> merged =
        AggregationReducer.mergeParts(aggregations, parseResult(left), parseResult(right));

    assertThat(AggregationReducer.planRefinement(aggregations, merged)).isNull();
    var terms =
        (AggregationResult.TermBuckets)
            AggregationReducer.finishResults(aggregations, merged, KeyFormatter.RAW).getFirst();
    assertThat(terms.buckets())
        .map(bucket -> bucket.key().toString() + bucket.docCount())
        .containsExactly(expectedBucket);
    assertThat(terms.otherDocCount()).isEqualTo(expectedOtherCount);
  }

  /** Beside the bucket a9, each partition has one term of 2 documents and one of 1. */
  @ParameterizedTest
  @CsvSource(
      textBlock =
          """
          # rounds, change of the checksum in each, sum_other_doc_count, error bound
          2, 0, 4, 0
          2, 1, 4, 2
          1, 0, 6, 2
          """)
  void reportsAnErrorBoundUnlessAllCountingRoundsReadTheSameCounts(
      int roundCount, long checksumChange, long expectedOtherCount, long expectedError) {
    var type = (AggregationType.Terms) createAggregations(2).getFirst().type();
    List<Aggregation> aggregations =
        List.of(
            new Aggregation(
                "sellers",
                type.withCountedPartition(new HashedCounts.Partition(0, 2)),
                List.of(),
                null));
    List<HashedCounts> partitions =
        List.of(
            new HashedCounts(new long[] {0, 2, 4}, new long[] {9, 2, 1}, 0),
            new HashedCounts(new long[] {1, 3}, new long[] {2, 1}, checksumChange));
    CountingRounds rounds = new CountingRounds();
    List<AggregationResult> merged = List.of();
    for (int round = 0; round < roundCount; round++) {
      merged =
          List.of(
              new AggregationResult.TermBuckets(
                  new ValueFormat(ValueFormat.Kind.STRING, null, null),
                  parseBuckets("a9", 2),
                  6,
                  2,
                  List.of(),
                  null,
                  partitions.get(round)));
      aggregations =
          Objects.requireNonNullElse(rounds.planRound(aggregations, merged), aggregations);
      assertThat(rounds.getRemainingRoundCount()).isEqualTo(1 - round);
    }

    var terms =
        (AggregationResult.TermBuckets)
            rounds.finishResults(aggregations, merged, KeyFormatter.RAW, () -> {}).getFirst();
    assertThat(terms.otherDocCount()).isEqualTo(expectedOtherCount);
    assertThat(terms.countError()).isEqualTo(expectedError);
  }

  private static List<Aggregation> createAggregations(long minDocCount) {
    AggregationType type =
        new AggregationType.Terms(
            new ValueSource("seller"),
            1,
            minDocCount,
            List.of(BucketOrder.COUNT_DESCENDING, BucketOrder.KEY_ASCENDING),
            null,
            false,
            2,
            Set.of());
    return List.of(new Aggregation("sellers", type, List.of(), null));
  }

  private static List<AggregationResult> parseResult(String text) {
    String[] parts = text.split("/", -1);
    List<Bucket> omitted = parseBuckets(parts[1], 0);
    LongSummaryStatistics counts = omitted.stream().mapToLong(Bucket::docCount).summaryStatistics();
    long countError = Math.max(0, counts.getMax());
    return List.of(
        new AggregationResult.TermBuckets(
            new ValueFormat(ValueFormat.Kind.STRING, null, null),
            parseBuckets(parts[0], countError),
            counts.getSum(),
            countError,
            omitted,
            null,
            null));
  }

  private static List<Bucket> parseBuckets(String text, long countError) {
    return Stream.of(text.split(" "))
        .filter(bucket -> !bucket.isEmpty())
        .map(
            bucket ->
                new Bucket(
                    bucket.substring(0, 1),
                    Long.parseLong(bucket.substring(1)),
                    countError,
                    List.of()))
        .toList();
  }
}
