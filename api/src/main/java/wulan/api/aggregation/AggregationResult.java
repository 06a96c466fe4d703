package wulan.api.aggregation;

import java.util.List;
import org.jspecify.annotations.Nullable;
import wulan.api.search.Hits;
import wulan.runtime.codec.Since;
import wulan.runtime.codec.TypeId;

/** The immutable result of one aggregation over some shards; see {@link AggregationReducer}. */
public sealed interface AggregationResult {
  /** Returns the buckets; a metric has none. */
  default List<Bucket> buckets() {
    return List.of();
  }

  /**
   * Returns this result with {@code buckets}, which are parallel to its own unless they are
   * finished.
   */
  default AggregationResult withBuckets(List<Bucket> buckets) {
    return switch (this) {
      case TermBuckets terms ->
          new TermBuckets(
              terms.format(),
              buckets,
              terms.otherDocCount(),
              terms.countError(),
              terms.omittedCounts(),
              terms.omission(),
              terms.hashedCounts());
      case HistogramBuckets(var format, _, var emptyChildren, var minBound, var maxBound) ->
          new HistogramBuckets(format, buckets, emptyChildren, minBound, maxBound);
      case RangeBuckets(var format, _, var from, var to) ->
          new RangeBuckets(format, buckets, from, to);
      case FixedBuckets _ -> new FixedBuckets(buckets);
      case CompositeBuckets(var formats, var keys, _) ->
          new CompositeBuckets(formats, keys, buckets);
      default -> this;
    };
  }

  /**
   * @param otherDocCount the sum of the counts of the omitted buckets
   * @param countError an upper bound on the count of a key that has no bucket. With an order that
   *     the counts do not bound, it is positive if any bucket was omitted
   * @param omittedCounts with a {@code min_doc_count} above 1, the keys and counts that make up
   *     {@code otherDocCount}, in key order and without sub-aggregations. A part of the result that
   *     has more than {@link TermsRefinement#getMaxNodeSize} of them lists none
   * @param omission null if {@code countError} is 0, or if a part was in format version 1
   * @param hashedCounts null unless the aggregation has a {@code countedPartition}
   */
  @TypeId(1)
  record TermBuckets(
      ValueFormat format,
      List<Bucket> buckets,
      long otherDocCount,
      long countError,
      List<Bucket> omittedCounts,
      @Since(value = 2, droppable = true) @Nullable Omission omission,
      @Since(3) @Nullable HashedCounts hashedCounts)
      implements AggregationResult {
    public TermBuckets(
        ValueFormat format, List<Bucket> buckets, long otherDocCount, long countError) {
      this(format, buckets, otherDocCount, countError, List.of(), null, null);
    }

    /** Returns the part of {@code otherDocCount} whose terms are not in {@code omittedCounts}. */
    long countUnlistedDocuments() {
      long docCount = otherDocCount;
      for (Bucket bucket : omittedCounts) {
        docCount -= bucket.docCount();
      }
      return docCount;
    }
  }

  /**
   * The buckets that the parts of a terms result omit.
   *
   * @param partCount the number of parts that omit any
   * @param maxBucketCount the most that one part omits
   * @param bestRank with a {@link MetricOrder}, an upper bound on the rank of one key's omitted
   *     documents
   */
  record Omission(int partCount, long maxBucketCount, double bestRank) {}

  /**
   * @param emptyChildren the results of the sub-aggregations for a bucket without documents
   * @param minBound the lower extended bound, or positive infinity
   * @param maxBound the upper extended bound, or negative infinity
   */
  @TypeId(2)
  record HistogramBuckets(
      ValueFormat format,
      List<Bucket> buckets,
      List<AggregationResult> emptyChildren,
      double minBound,
      double maxBound)
      implements AggregationResult {}

  /** One bucket for each interval in request order, with the intervals' parsed bounds. */
  @TypeId(3)
  record RangeBuckets(ValueFormat format, List<Bucket> buckets, double[] from, double[] to)
      implements AggregationResult {}

  /** One bucket for each filter in request order, or the one bucket of a single-bucket type. */
  @TypeId(4)
  record FixedBuckets(List<Bucket> buckets) implements AggregationResult {}

  /**
   * The buckets in the order of their {@code keys}, which have one value for each of {@code
   * formats}. Once finished, a bucket has the index of its key, and a pipeline can reorder or omit
   * it.
   */
  @TypeId(5)
  record CompositeBuckets(
      List<ValueFormat> formats, List<List<@Nullable Object>> keys, List<Bucket> buckets)
      implements AggregationResult {}

  /** Weighted means of neighboring values, ascending; see {@link Quantiles}. */
  @TypeId(6)
  record Centroids(ValueFormat format, double[] means, long[] weights)
      implements AggregationResult {}

  /**
   * The coordinates of geo points. Longitudes are split at 0, so that bounds can cross the date
   * line.
   */
  @TypeId(7)
  record GeoStats(Stats latitudes, Stats westLongitudes, Stats eastLongitudes)
      implements AggregationResult {}

  /**
   * The value of a pipeline, or NaN. {@code bucketIndices} are the sibling's buckets that have a
   * minimum or maximum.
   */
  @TypeId(8)
  record PipelineValue(double value, List<Integer> bucketIndices) implements AggregationResult {}

  /** The result of a pipeline on a node, and wherever the response omits it. */
  @TypeId(9)
  record Omitted() implements AggregationResult {}

  /**
   * The sums are correctly rounded.
   *
   * @param sumResiduals see {@link ExactSum#computeResiduals}
   * @param squareResiduals the same for {@code sumOfSquares}
   */
  @TypeId(10)
  record Stats(
      ValueFormat format,
      long count,
      double sum,
      double min,
      double max,
      double sumOfSquares,
      @Since(value = 4, droppable = true) List<Double> sumResiduals,
      @Since(value = 4, droppable = true) List<Double> squareResiduals)
      implements AggregationResult {
    public Stats(
        ValueFormat format, long count, ExactSum sum, double min, double max, ExactSum squares) {
      this(
          format,
          count,
          sum.roundSum(),
          min,
          max,
          squares.roundSum(),
          sum.computeResiduals(),
          squares.computeResiduals());
    }

    public static Stats createEmpty(ValueFormat format) {
      return new Stats(
          format,
          0,
          0,
          Double.POSITIVE_INFINITY,
          Double.NEGATIVE_INFINITY,
          0,
          List.of(),
          List.of());
    }

    public Stats addValue(double value) {
      return addStats(
          new Stats(format, 1, value, value, value, value * value, List.of(), List.of()));
    }

    public Stats addStats(Stats other) {
      return new Stats(
          AggregationReducer.chooseFormat(format, other.format),
          count + other.count,
          new ExactSum()
              .addValues(sumResiduals)
              .addValues(other.sumResiduals)
              .addValue(sum)
              .addValue(other.sum),
          Math.min(min, other.min),
          Math.max(max, other.max),
          new ExactSum()
              .addValues(squareResiduals)
              .addValues(other.squareResiduals)
              .addValue(sumOfSquares)
              .addValue(other.sumOfSquares));
    }

    /** Returns the metric {@code name}, such as {@code avg}; NaN or infinite if it has no value. */
    public double getMetric(String name) {
      return switch (name) {
        case "count", "value_count" -> (double) count;
        case "sum" -> sum;
        case "min" -> min;
        case "max" -> max;
        case "avg" -> sum / (double) count;
        case "sum_of_squares" -> sumOfSquares;
        case "variance", "variance_population" -> computeVariance(count);
        case "variance_sampling" -> computeVariance(count - 1);
        case "std_deviation", "std_deviation_population" -> Math.sqrt(computeVariance(count));
        case "std_deviation_sampling" -> Math.sqrt(computeVariance(count - 1));
        default -> throw new IllegalArgumentException("unknown metric " + name);
      };
    }

    private double computeVariance(long divisor) {
      return Math.max(0, sumOfSquares - sum * sum / (double) count) / (double) divisor;
    }
  }

  /**
   * A count of distinct values; see {@link DistinctCounter}.
   *
   * @param hashes the values' hashes while they are few
   * @param registers HyperLogLog registers afterwards, and empty before
   */
  @TypeId(11)
  record DistinctValues(long[] hashes, byte[] registers) implements AggregationResult {}

  /** Fetched hits; until the result is finished, also those before {@code from}. */
  @TypeId(12)
  record TopHits(Hits hits) implements AggregationResult {}
}
