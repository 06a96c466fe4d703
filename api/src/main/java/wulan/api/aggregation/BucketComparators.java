package wulan.api.aggregation;

import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.function.ToDoubleFunction;
import wulan.api.aggregation.AggregationResult.DistinctValues;
import wulan.api.aggregation.AggregationResult.FixedBuckets;
import wulan.api.aggregation.AggregationResult.Stats;
import wulan.runtime.WulanException;

/** Orders buckets by key, count or the value of a sub-aggregation. */
public final class BucketComparators {
  private static final List<String> STATS_METRICS = List.of("count", "sum", "min", "max", "avg");

  private BucketComparators() {}

  /** Returns the comparator for {@code order}; a path that {@code children} lack is a 400. */
  public static Comparator<Bucket> createComparator(
      List<BucketOrder> order, List<Aggregation> children) {
    Comparator<Bucket> comparator = createComparator(order.getFirst(), children);
    for (BucketOrder next : order.subList(1, order.size())) {
      comparator = comparator.thenComparing(createComparator(next, children));
    }
    return comparator;
  }

  /** Compares keys of one type; strings compare by code point, as their UTF-8 bytes do. */
  public static int compareKeys(Object left, Object right) {
    return switch (left) {
      case Long value -> value.compareTo((Long) right);
      case Double value -> value.compareTo((Double) right);
      default -> compareByCodePoint((String) left, (String) right);
    };
  }

  private static int compareByCodePoint(String left, String right) {
    int commonLength = Math.min(left.length(), right.length());
    for (int i = 0; i < commonLength; i++) {
      if (left.charAt(i) != right.charAt(i)) {
        return left.codePointAt(i) - right.codePointAt(i);
      }
    }
    return left.length() - right.length();
  }

  private static Comparator<Bucket> createComparator(
      BucketOrder order, List<Aggregation> children) {
    int sign = order.ascending() ? 1 : -1;
    if (order.path().equals(BucketOrder.KEY)) {
      return (left, right) -> sign * compareKeys(left.key(), right.key());
    } else if (order.path().equals(BucketOrder.COUNT)) {
      return (left, right) -> sign * Long.compare(left.docCount(), right.docCount());
    }
    ToDoubleFunction<Bucket> getter = resolvePath(order.path(), order.path(), children);
    return (left, right) -> {
      double leftValue = getter.applyAsDouble(left);
      double rightValue = getter.applyAsDouble(right);
      // NaN, the average of no values, sorts last in both directions.
      boolean hasNan = Double.isNaN(leftValue) || Double.isNaN(rightValue);
      return (hasNan ? 1 : sign) * Double.compare(leftValue, rightValue);
    };
  }

  private static ToDoubleFunction<Bucket> resolvePath(
      String fullPath, String path, List<Aggregation> children) {
    String[] parts = path.split(">", 2);
    String head = parts[0];
    int separatorIndex = head.endsWith("]") ? head.indexOf('[') : head.lastIndexOf('.');
    boolean hasMetric = parts.length == 1 && separatorIndex > 0;
    String name = hasMetric ? head.substring(0, separatorIndex) : head;
    String metric = hasMetric ? head.substring(separatorIndex + 1).replace("]", "") : "";
    int index = children.stream().map(Aggregation::name).toList().indexOf(name);
    if (index < 0) {
      throw createInvalidPathFailure(fullPath, "there is no sub-aggregation [" + name + "]");
    }
    Aggregation child = children.get(index);
    boolean isSingleValue = parts.length == 1 && (metric.isEmpty() || metric.equals("value"));
    switch (child.type()) {
      case AggregationType.Metric(var kind, _)
          when kind == AggregationType.MetricKind.STATS
              ? STATS_METRICS.contains(metric)
              : isSingleValue -> {
        String metricName = isSingleValue ? kind.name().toLowerCase(Locale.ROOT) : metric;
        return bucket -> ((Stats) bucket.children().get(index)).getMetric(metricName);
      }
      case AggregationType.Cardinality _ when isSingleValue -> {
        return bucket ->
            (double) DistinctCounter.estimateCount((DistinctValues) bucket.children().get(index));
      }
      case AggregationType.Filter _,
          AggregationType.Missing _,
          AggregationType.Nested _,
          AggregationType.ReverseNested _
          when metric.isEmpty() || metric.equals("doc_count") -> {
        ToDoubleFunction<Bucket> getter =
            parts.length == 1
                ? bucket -> (double) bucket.docCount()
                : resolvePath(fullPath, parts[1], child.children());
        return bucket ->
            getter.applyAsDouble(
                ((FixedBuckets) bucket.children().get(index)).buckets().getFirst());
      }
      default ->
          throw createInvalidPathFailure(
              fullPath, "it must lead through single-bucket aggregations to one metric value");
    }
  }

  private static WulanException createInvalidPathFailure(String path, String reason) {
    return WulanException.createIllegalArgument(
        "Invalid aggregation order path [" + path + "]: " + reason);
  }
}
