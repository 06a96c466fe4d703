package wulan.api.aggregation;

import java.util.List;
import java.util.Locale;
import java.util.function.ToDoubleFunction;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import wulan.api.aggregation.AggregationResult.Stats;
import wulan.api.aggregation.AggregationType.BucketScript;
import wulan.api.aggregation.AggregationType.Pipeline;
import wulan.runtime.WulanException;

/** Resolves paths such as {@code a>b.max} from a bucket to one number. An invalid path is a 400. */
public final class BucketPaths {
  private static final List<String> STATS_METRICS = List.of("count", "sum", "min", "max", "avg");

  private static final String BUCKET_COUNT = "_bucket_count";

  /** Matches a path through one bucket of an aggregation, such as {@code a['key']>b}. */
  private static final Pattern KEYED_PATH = Pattern.compile("(?s)([^\\[>]+)\\['(.*?)']>(.+)");

  private BucketPaths() {}

  /** Returns the name of the first aggregation in {@code path}. */
  public static String getFirstName(String path, List<Aggregation> children) {
    Matcher keyedPath = KEYED_PATH.matcher(path);
    if (keyedPath.matches()) {
      return keyedPath.group(1);
    }
    String head = path.split(">", 2)[0];
    return children.stream().anyMatch(child -> child.name().equals(head))
        ? head
        : head.replaceFirst("\\[.*]$|\\.[^.]*$", "");
  }

  /**
   * Returns the getter of the number, which is NaN or infinite in a bucket without a value.
   *
   * @param formatter null for the order of buckets, which cannot read pipelines or other buckets
   */
  public static ToDoubleFunction<Bucket> resolvePath(
      String path, List<Aggregation> children, @Nullable KeyFormatter formatter) {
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
    if (formatter != null && child.type().hasBuckets() && !isSingleBucket(child.type())) {
      ToDoubleFunction<AggregationResult> getter = resolveInBuckets(path, child, formatter);
      return bucket -> getter.applyAsDouble(bucket.children().get(index));
    }
    if (isSingleBucket(child.type())
        && (metric.isEmpty() || metric.equals("doc_count") || metric.equals(BucketOrder.COUNT))) {
      ToDoubleFunction<Bucket> getter =
          resolvePath(
              parts.length == 1 ? BucketOrder.COUNT : parts[1], child.children(), formatter);
      return bucket -> getter.applyAsDouble(bucket.children().get(index).buckets().getFirst());
    }
    ToDoubleFunction<AggregationResult> getter = findMetric(child.type(), metric);
    if (getter == null
        || parts.length > 1
        || ((child.type() instanceof Pipeline || child.type() instanceof BucketScript)
            && formatter == null)) {
      throw createInvalidPathFailure(
          path, "it must lead through single-bucket aggregations to one metric value");
    }
    return bucket -> getter.applyAsDouble(bucket.children().get(index));
  }

  /** Resolves a {@code path} that starts with the multi-bucket {@code aggregation}. */
  private static ToDoubleFunction<AggregationResult> resolveInBuckets(
      String path, Aggregation aggregation, KeyFormatter formatter) {
    if (getMetricName(path, aggregation.name()).equals(BUCKET_COUNT)) {
      return result -> result.buckets().size();
    }
    Matcher keyedPath = KEYED_PATH.matcher(path);
    if (!keyedPath.matches()) {
      throw createInvalidPathFailure(
          path,
          "a multi-bucket aggregation must be followed by [._bucket_count] or by [['key']>metric]");
    }
    String key = keyedPath.group(2);
    ToDoubleFunction<Bucket> getter =
        resolvePath(keyedPath.group(3), aggregation.children(), formatter);
    return result ->
        result.buckets().stream()
            .filter(bucket -> formatter.formatKey(aggregation.type(), result, bucket).equals(key))
            .mapToDouble(getter)
            .findFirst()
            .orElse(Double.NaN);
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

  static boolean isDeviationBound(String metric) {
    return metric.matches("std_(upper|lower)(_population|_sampling)?");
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
      case AggregationType.ExtendedStats(_, double sigma) when isDeviationBound(metric) -> {
        String deviation = metric.replaceFirst("upper|lower", "deviation");
        double factor = metric.startsWith("std_upper") ? sigma : -sigma;
        yield result ->
            ((Stats) result).getMetric("avg") + factor * ((Stats) result).getMetric(deviation);
      }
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
      case BucketScript script when script.isSelector() -> null;
      case Pipeline _, BucketScript _ when isSingleValue ->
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
