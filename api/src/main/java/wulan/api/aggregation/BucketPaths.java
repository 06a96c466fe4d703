package wulan.api.aggregation;

import java.util.List;
import java.util.Locale;
import java.util.function.ToDoubleFunction;
import org.jspecify.annotations.Nullable;
import wulan.api.aggregation.AggregationResult.Stats;
import wulan.api.aggregation.AggregationType.Pipeline;
import wulan.runtime.WulanException;

/** Resolves paths such as {@code a>b.max} from a bucket to one number. An invalid path is a 400. */
public final class BucketPaths {
  private static final List<String> STATS_METRICS = List.of("count", "sum", "min", "max", "avg");

  private BucketPaths() {}

  /** Returns the name of the first aggregation in {@code path}. */
  public static String getFirstName(String path, List<Aggregation> children) {
    String head = path.split(">", 2)[0];
    return children.stream().anyMatch(child -> child.name().equals(head))
        ? head
        : head.replaceFirst("\\[.*]$|\\.[^.]*$", "");
  }

  /** Returns the getter of the number, which is NaN or infinite in a bucket without a value. */
  public static ToDoubleFunction<Bucket> resolvePath(
      String path, List<Aggregation> children, boolean allowsPipelines) {
    if (path.equals(BucketOrder.COUNT)) {
      return bucket -> (double) bucket.docCount();
    }
    String[] parts = path.split(">", 2);
    String name = getFirstName(path, children);
    int index = findIndex(children, name);
    if (index < 0) {
      throw createInvalidPathFailure(path, "there is no sub-aggregation [" + name + "]");
    }
    String metric = getMetricName(parts[0], name);
    Aggregation child = children.get(index);
    if (isSingleBucket(child.type())
        && (metric.isEmpty() || metric.equals("doc_count") || metric.equals(BucketOrder.COUNT))) {
      ToDoubleFunction<Bucket> getter =
          resolvePath(
              parts.length == 1 ? BucketOrder.COUNT : parts[1], child.children(), allowsPipelines);
      return bucket -> getter.applyAsDouble(bucket.children().get(index).buckets().getFirst());
    }
    ToDoubleFunction<AggregationResult> getter = findMetric(child.type(), metric);
    if (getter == null
        || parts.length > 1
        || (child.type() instanceof Pipeline && !allowsPipelines)) {
      throw createInvalidPathFailure(
          path, "it must lead through single-bucket aggregations to one metric value");
    }
    return bucket -> getter.applyAsDouble(bucket.children().get(index));
  }

  /** Returns what follows the aggregation {@code name} in {@code step}, such as {@code b.max}. */
  static String getMetricName(String step, String name) {
    return step.substring(name.length()).replaceAll("^[.\\[]|]$", "");
  }

  /** Returns the index of the aggregation {@code name}, or -1. */
  public static int findIndex(List<Aggregation> aggregations, String name) {
    return aggregations.stream().map(Aggregation::name).toList().indexOf(name);
  }

  public static boolean isSingleBucket(AggregationType type) {
    return type instanceof AggregationType.Filter
        || type instanceof AggregationType.Global
        || type instanceof AggregationType.Missing
        || type instanceof AggregationType.Nested
        || type instanceof AggregationType.ReverseNested;
  }

  private static @Nullable ToDoubleFunction<AggregationResult> findMetric(
      AggregationType type, String metric) {
    boolean isSingleValue = metric.isEmpty() || metric.equals("value");
    ToDoubleFunction<AggregationResult> statsGetter = result -> ((Stats) result).getMetric(metric);
    return switch (type) {
      case AggregationType.Metric(var kind, _) when kind == AggregationType.MetricKind.STATS ->
          STATS_METRICS.contains(metric) ? statsGetter : null;
      case Pipeline pipeline when pipeline.kind() == AggregationType.PipelineKind.STATS_BUCKET ->
          STATS_METRICS.contains(metric) ? statsGetter : null;
      case AggregationType.ExtendedStats _
          when STATS_METRICS.contains(metric)
              || metric.matches(
                  "sum_of_squares|(variance|std_deviation)(_population|_sampling)?") ->
          statsGetter;
      case AggregationType.Metric(var kind, _) when isSingleValue -> {
        String metricName = kind.name().toLowerCase(Locale.ROOT);
        yield result -> ((Stats) result).getMetric(metricName);
      }
      case AggregationType.Cardinality _ when isSingleValue ->
          result ->
              (double) DistinctCounter.estimateCount((AggregationResult.DistinctValues) result);
      case AggregationType.Percentiles percentiles
          when metric.matches("\\d+(\\.\\d+)?")
              && percentiles.keys().contains(Double.valueOf(metric)) ->
          result ->
              Quantiles.computeValue(
                  percentiles, (AggregationResult.Centroids) result, Double.parseDouble(metric));
      case Pipeline _ when isSingleValue ->
          result ->
              result instanceof AggregationResult.PipelineValue value ? value.value() : Double.NaN;
      default -> null;
    };
  }

  private static WulanException createInvalidPathFailure(String path, String reason) {
    return WulanException.createIllegalArgument(
        "Invalid aggregation order path or buckets_path [" + path + "]: " + reason);
  }
}
