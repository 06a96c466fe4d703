package wulan.script.library;

import static wulan.script.library.Conversions.castToNumber;
import static wulan.script.library.Conversions.toLong;

import java.math.BigInteger;
import org.jspecify.annotations.Nullable;

/**
 * Java's operators on values whose types are known only at run time. An operator is passed as its
 * character, so that the JIT compiler removes the other cases.
 */
public final class Operators {
  public static final char SHIFT_LEFT = 'L';
  public static final char SHIFT_RIGHT = 'R';
  public static final char SHIFT_UNSIGNED = 'U';

  /** What {@link #compareNumbers} returns if an operand is NaN. */
  private static final int UNORDERED = 2;

  private static final int INT_RANK = 0;
  private static final int LONG_RANK = 1;
  private static final int FLOAT_RANK = 2;
  private static final int DOUBLE_RANK = 3;

  private Operators() {}

  /** Returns the rank of the type that binary numeric promotion gives {@code number}. */
  private static int getRank(Number number) {
    if (number instanceof Double) {
      return DOUBLE_RANK;
    } else if (number instanceof Long) {
      return LONG_RANK;
    } else if (number instanceof Integer) {
      return INT_RANK;
    } else if (number instanceof BigInteger) {
      throw Conversions.createUnsupported("arithmetic", number);
    }
    return number instanceof Float ? FLOAT_RANK : INT_RANK;
  }

  public static Object addValues(
      Execution execution, @Nullable Object left, @Nullable Object right) {
    if (left instanceof String || right instanceof String) {
      String prefix = Values.formatValue(execution, left);
      String suffix = Values.formatValue(execution, right);
      Values.allocateString(execution, (long) prefix.length() + suffix.length());
      return prefix.concat(suffix);
    }
    return computeArithmetic('+', left, right);
  }

  public static Object computeArithmetic(
      char operator, @Nullable Object left, @Nullable Object right) {
    Number first = castToNumber(left);
    Number second = castToNumber(right);
    int rank = Math.max(getRank(first), getRank(second));
    if (rank == DOUBLE_RANK) {
      return computeDouble(operator, Conversions.toDouble(first), Conversions.toDouble(second));
    } else if (rank == FLOAT_RANK) {
      // A double has enough bits for the rounding of its result to equal that of float arithmetic.
      return (float) computeDouble(operator, first.floatValue(), second.floatValue());
    }
    long result = computeLong(operator, first.longValue(), second.longValue());
    return rank == LONG_RANK ? (Object) result : (Object) (int) result;
  }

  private static double computeDouble(char operator, double left, double right) {
    return switch (operator) {
      case '+' -> left + right;
      case '-' -> left - right;
      case '*' -> left * right;
      case '/' -> left / right;
      default -> left % right;
    };
  }

  private static long computeLong(char operator, long left, long right) {
    return switch (operator) {
      case '+' -> left + right;
      case '-' -> left - right;
      case '*' -> left * right;
      case '/' -> left / right;
      case '%' -> left % right;
      case '&' -> left & right;
      case '|' -> left | right;
      default -> left ^ right;
    };
  }

  public static Object computeBitwise(
      char operator, @Nullable Object left, @Nullable Object right) {
    if (left instanceof Boolean first && right instanceof Boolean second) {
      return computeLong(operator, first ? 1 : 0, second ? 1 : 0) != 0;
    }
    long result = computeLong(operator, toLong(left), toLong(right));
    return left instanceof Long || right instanceof Long ? (Object) result : (Object) (int) result;
  }

  public static Object computeShift(char operator, @Nullable Object left, @Nullable Object right) {
    int distance = (int) toLong(right);
    if (left instanceof Long bits) {
      return operator == SHIFT_LEFT
          ? bits << distance
          : operator == SHIFT_RIGHT ? bits >> distance : bits >>> distance;
    }
    int bits = Conversions.toInt(left);
    return operator == SHIFT_LEFT
        ? bits << distance
        : operator == SHIFT_RIGHT ? bits >> distance : bits >>> distance;
  }

  /** Returns whether {@link #compareNumbers} is from {@code minOrder} to {@code maxOrder}. */
  public static boolean isOrdered(
      @Nullable Object left, @Nullable Object right, int minOrder, int maxOrder) {
    int order = compareNumbers(castToNumber(left), castToNumber(right));
    return order >= minOrder && order <= maxOrder;
  }

  /** Returns -1, 0, 1 or {@link #UNORDERED}. */
  private static int compareNumbers(Number left, Number right) {
    int rank = Math.max(getRank(left), getRank(right));
    if (rank <= LONG_RANK) {
      return Long.compare(left.longValue(), right.longValue());
    }
    double first = rank == FLOAT_RANK ? left.floatValue() : Conversions.toDouble(left);
    double second = rank == FLOAT_RANK ? right.floatValue() : Conversions.toDouble(right);
    return first < second ? -1 : first > second ? 1 : first == second ? 0 : UNORDERED;
  }

  /** The operator {@code ==}, which promotes numbers and compares other values by content. */
  public static boolean areEqual(
      Execution execution, @Nullable Object left, @Nullable Object right) {
    return (isNumeric(left) && isNumeric(right))
        ? isOrdered(left, right, 0, 0)
        : Values.areEqual(execution, left, right);
  }

  public static boolean areIdentical(@Nullable Object left, @Nullable Object right) {
    return (isNumeric(left) && isNumeric(right)) ? isOrdered(left, right, 0, 0) : left == right;
  }

  private static boolean isNumeric(@Nullable Object value) {
    return (value instanceof Number && !(value instanceof BigInteger))
        || value instanceof Character;
  }
}
