package wulan.api.aggregation;

import java.util.Comparator;
import java.util.List;
import java.util.function.ToDoubleFunction;
import wulan.api.search.ValueOrder;

/** Orders buckets by key, count or the value of a sub-aggregation. */
public final class BucketComparators {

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

  /** Compares two numbers or two strings. */
  public static int compareKeys(Object left, Object right) {
    return left instanceof Number number
        ? ValueOrder.compareNumbers(number, (Number) right)
        : ValueOrder.compareStrings((String) left, (String) right);
  }

  private static Comparator<Bucket> createComparator(
      BucketOrder order, List<Aggregation> children) {
    int sign = order.ascending() ? 1 : -1;
    if (order.path().equals(BucketOrder.KEY)) {
      return (left, right) -> sign * compareKeys(left.key(), right.key());
    } else if (order.path().equals(BucketOrder.COUNT)) {
      return (left, right) -> sign * Long.compare(left.docCount(), right.docCount());
    }
    ToDoubleFunction<Bucket> getter = BucketPaths.resolvePath(order.path(), children, null);
    return (left, right) -> {
      double leftValue = getter.applyAsDouble(left);
      double rightValue = getter.applyAsDouble(right);
      // NaN, the average of no values, sorts last in both directions.
      boolean hasNan = Double.isNaN(leftValue) || Double.isNaN(rightValue);
      return (hasNan ? 1 : sign) * Double.compare(leftValue, rightValue);
    };
  }
}
