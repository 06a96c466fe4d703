package wulan.api.aggregation;

/** Prints the key of a finished bucket as the response does. Pipelines refer to buckets by it. */
@FunctionalInterface
public interface KeyFormatter {
  /** For a node without the REST layer, as in a simulation. */
  KeyFormatter RAW = (_, _, bucket) -> bucket.key().toString();

  String formatKey(AggregationType type, AggregationResult result, Bucket bucket);
}
