package wulan.api.aggregation;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.LongSummaryStatistics;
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
    AggregationType type =
        new AggregationType.Terms(
            new ValueSource("seller", null, null, null, null, null),
            1,
            minDocCount,
            List.of(BucketOrder.COUNT_DESCENDING, BucketOrder.KEY_ASCENDING),
            null,
            false,
            2,
            Set.of());
    List<Aggregation> aggregations = List.of(new Aggregation("sellers", type, List.of(), null));
    List<AggregationResult> merged =
        AggregationReducer.mergeParts(aggregations, parseResult(left), parseResult(right));

    assertThat(AggregationReducer.planRefinement(aggregations, merged)).isNull();
    var terms =
        (AggregationResult.TermBuckets)
            AggregationReducer.finishResults(aggregations, merged).getFirst();
    assertThat(terms.buckets())
        .map(bucket -> bucket.key().toString() + bucket.docCount())
        .containsExactly(expectedBucket);
    assertThat(terms.otherDocCount()).isEqualTo(expectedOtherCount);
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
