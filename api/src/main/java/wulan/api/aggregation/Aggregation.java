package wulan.api.aggregation;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.List;
import org.jspecify.annotations.Nullable;
import wulan.runtime.WulanException;

/**
 * One named aggregation of a search, with its sub-aggregations.
 *
 * @param meta an object that the response repeats
 */
public record Aggregation(
    String name, AggregationType type, List<Aggregation> children, @Nullable JsonNode meta) {
  /** The maximum number of buckets in a response. */
  public static final int MAX_BUCKET_COUNT = Integer.getInteger("wulan.search.max_buckets", 65_535);

  /** Returns the failure of an aggregation that needs {@code bucketCount} or more buckets. */
  public static WulanException createTooManyBucketsFailure(long bucketCount) {
    return new WulanException(
        400,
        "too_many_buckets_exception",
        "Trying to create too many buckets. Must be less than or equal to: ["
            + MAX_BUCKET_COUNT
            + "] but was ["
            + bucketCount
            + "]. This limit can be set by changing the [wulan.search.max_buckets] setting.");
  }
}
