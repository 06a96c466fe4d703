package wulan.api.aggregation;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.List;
import org.jspecify.annotations.Nullable;
import wulan.runtime.Limit;
import wulan.runtime.WulanException;

/**
 * One named aggregation of a search, with its sub-aggregations.
 *
 * @param meta an object that the response repeats
 */
public record Aggregation(
    String name, AggregationType type, List<Aggregation> children, @Nullable JsonNode meta) {

  /** Returns the failure of an aggregation that needs {@code bucketCount} or more buckets. */
  public static WulanException createTooManyBucketsFailure(long bucketCount) {
    return new WulanException(
        400,
        "too_many_buckets_exception",
        "Trying to create too many buckets. Must be less than or equal to: ["
            + Limit.BUCKET_COUNT.getCount()
            + "] but was ["
            + bucketCount
            + "]. This limit can be set by changing the "
            + Limit.BUCKET_COUNT
            + " setting.");
  }

  /** Returns the nested path of the children's documents, given this one's; null is the top. */
  public @Nullable String findChildLevel(@Nullable String nestedPath) {
    return switch (type) {
      case AggregationType.Nested(var path) -> path;
      case AggregationType.ReverseNested(var path) -> path;
      default -> nestedPath;
    };
  }
}
