package wulan.api.aggregation;

import java.util.List;

/**
 * One bucket of a result.
 *
 * @param key see {@link ValueFormat.Kind}; a histogram's keys are {@code Double}, and buckets in a
 *     fixed order have their index as a {@code Long}
 * @param resolvedError the part of the terms result's {@code countError} that does not apply to
 *     this bucket, because those nodes reported its count
 * @param children the results of the sub-aggregations, in request order
 */
public record Bucket(
    Object key, long docCount, long resolvedError, List<AggregationResult> children) {
  /** Returns the key of a bucket in a fixed order, or of a finished composite bucket. */
  public int getIndex() {
    return Math.toIntExact((Long) key);
  }
}
