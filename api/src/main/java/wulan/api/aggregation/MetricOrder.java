package wulan.api.aggregation;

import java.util.Locale;
import org.jspecify.annotations.Nullable;
import wulan.api.aggregation.AggregationResult.Stats;

/**
 * The first order of a {@code terms} aggregation, if it is a statistic of a direct child. A
 * bucket's <em>rank</em> is that statistic, with the sign by which higher is better.
 */
public record MetricOrder(int childIndex, String metric, boolean ascending) {
  /** Returns null if the first order is the count, the key or any other sub-aggregation. */
  public static @Nullable MetricOrder findOrder(Aggregation aggregation) {
    BucketOrder order = ((AggregationType.Terms) aggregation.type()).order().getFirst();
    if (order.path().equals(BucketOrder.COUNT) || order.path().equals(BucketOrder.KEY)) {
      return null;
    }
    String name = BucketPaths.getFirstName(order.path(), aggregation.children());
    int index = BucketPaths.findIndex(aggregation.children(), name);
    String metric = BucketPaths.getMetricName(order.path(), name);
    return switch (aggregation.children().get(index).type()) {
      case AggregationType.Metric(var kind, _) when kind != AggregationType.MetricKind.STATS ->
          new MetricOrder(index, kind.name().toLowerCase(Locale.ROOT), order.ascending());
      case AggregationType.ExtendedStats _ when BucketPaths.isDeviationBound(metric) -> null;
      case AggregationType.Metric _, AggregationType.ExtendedStats _ ->
          new MetricOrder(index, metric, order.ascending());
      default -> null;
    };
  }

  public double computeRank(Stats stats) {
    double value = stats.getMetric(metric);
    return Double.isNaN(value) ? Double.NEGATIVE_INFINITY : ascending ? -value : value;
  }

  /**
   * Returns an upper bound on the rank of the union of two disjoint parts of a bucket, either of
   * which can be empty, from upper bounds on their ranks.
   */
  double combineBounds(double left, double right) {
    return switch (metric) {
      case "min", "max", "avg" -> Math.max(left, right);
      case "sum", "sum_of_squares", "count", "value_count" ->
          Math.max(left + right, Math.max(left, right));
      default -> Double.POSITIVE_INFINITY;
    };
  }
}
