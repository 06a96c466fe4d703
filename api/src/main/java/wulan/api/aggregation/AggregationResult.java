package wulan.api.aggregation;

import java.util.List;
import wulan.api.search.Hits;

/** The immutable result of one aggregation over some shards; see {@link AggregationReducer}. */
public sealed interface AggregationResult {
  /** Returns the buckets; a metric has none. */
  default List<Bucket> buckets() {
    return List.of();
  }

  /**
   * @param otherDocCount the sum of the counts of the omitted buckets
   * @param countError an upper bound on the count of a key that has no bucket. With an order that
   *     the counts do not bound, it is positive if any bucket was omitted
   */
  record TermBuckets(ValueFormat format, List<Bucket> buckets, long otherDocCount, long countError)
      implements AggregationResult {}

  /**
   * @param emptyChildren the results of the sub-aggregations for a bucket without documents
   * @param minBound the lower extended bound, or positive infinity
   * @param maxBound the upper extended bound, or negative infinity
   */
  record HistogramBuckets(
      ValueFormat format,
      List<Bucket> buckets,
      List<AggregationResult> emptyChildren,
      double minBound,
      double maxBound)
      implements AggregationResult {}

  /** One bucket for each interval in request order, with the intervals' parsed bounds. */
  record RangeBuckets(ValueFormat format, List<Bucket> buckets, double[] from, double[] to)
      implements AggregationResult {}

  /** One bucket for each filter in request order, or the one bucket of a single-bucket type. */
  record FixedBuckets(List<Bucket> buckets) implements AggregationResult {}

  record Stats(ValueFormat format, long count, double sum, double min, double max)
      implements AggregationResult {
    /** Returns the metric {@code name}, such as {@code avg}; NaN or infinite if it has no value. */
    public double getMetric(String name) {
      return switch (name) {
        case "count", "value_count" -> (double) count;
        case "sum" -> sum;
        case "min" -> min;
        case "max" -> max;
        case "avg" -> sum / (double) count;
        default -> throw new IllegalArgumentException("unknown metric " + name);
      };
    }
  }

  /**
   * A count of distinct values; see {@link DistinctCounter}.
   *
   * @param hashes the values' hashes while they are few
   * @param registers HyperLogLog registers afterwards, and empty before
   */
  record DistinctValues(long[] hashes, byte[] registers) implements AggregationResult {}

  /** Fetched hits; until the result is finished, also those before {@code from}. */
  record TopHits(Hits hits) implements AggregationResult {}
}
