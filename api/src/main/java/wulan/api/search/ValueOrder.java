package wulan.api.search;

import java.math.BigDecimal;
import org.jspecify.annotations.Nullable;

/** The ascending order of sort values and bucket keys. */
public final class ValueOrder {
  private ValueOrder() {}

  /** Compares exactly, also a {@code Long} above 2^53 with a floating-point number. */
  public static int compareNumbers(Number left, Number right) {
    if (left instanceof Long leftLong && right instanceof Long rightLong) {
      return Long.compare(leftLong, rightLong);
    }
    int order = Double.compare(left.doubleValue(), right.doubleValue());
    return order == 0 && (left instanceof Long || right instanceof Long)
        ? toDecimal(left).compareTo(toDecimal(right))
        : order;
  }

  /**
   * As {@link #compareNumbers}, but {@code missingLong}, the extreme long that stands for a missing
   * value, lies beyond every finite number.
   */
  public static int compareSortValues(Number left, Number right, @Nullable Long missingLong) {
    if (missingLong != null && (left instanceof Long) != (right instanceof Long)) {
      if (missingLong.equals(left) && Double.isFinite(right.doubleValue())) {
        return Long.signum(missingLong);
      } else if (missingLong.equals(right) && Double.isFinite(left.doubleValue())) {
        return -Long.signum(missingLong);
      }
    }
    return compareNumbers(left, right);
  }

  /**
   * Returns whether a long equals {@code value} under {@link #compareNumbers}, as none does -0.0.
   */
  public static boolean isLong(double value) {
    return value < 0x1p63 && Double.compare((double) (long) value, value) == 0;
  }

  /** Compares in code point order, which is Lucene's UTF-8 byte order. */
  public static int compareStrings(String left, String right) {
    int commonLength = Math.min(left.length(), right.length());
    for (int i = 0; i < commonLength; i++) {
      if (left.charAt(i) != right.charAt(i)) {
        return Integer.compare(left.codePointAt(i), right.codePointAt(i));
      }
    }
    return Integer.compare(left.length(), right.length());
  }

  private static BigDecimal toDecimal(Number number) {
    return number instanceof Long integer
        ? BigDecimal.valueOf(integer)
        : new BigDecimal(number.doubleValue());
  }
}
