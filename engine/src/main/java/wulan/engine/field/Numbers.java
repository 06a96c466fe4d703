package wulan.engine.field;

import java.math.BigDecimal;
import java.util.function.Function;
import java.util.regex.Pattern;
import org.apache.lucene.util.NumericUtils;
import wulan.runtime.WulanException;
import wulan.state.mapping.FieldType;

/** Converts numbers to the sortable longs of their field types. Invalid values are a 400. */
public final class Numbers {
  private static final int MAX_TEXT_LENGTH = 1000;

  /** Digits in groups of three, as in {@code 15.000}, {@code 1,500,000} and {@code 1.500,50}. */
  private static final Pattern DIGIT_GROUPS =
      Pattern.compile(
          "[+-]?[1-9]\\d{0,2}(?:(?:\\.\\d{3})++(?:,\\d*+)?|(?:,\\d{3})++(?:\\.\\d*+)?)");

  private Numbers() {}

  /** Returns whether a separator in {@code text} may be a thousands separator. */
  public static boolean hasDigitGroups(String text) {
    return text.length() <= MAX_TEXT_LENGTH && DIGIT_GROUPS.matcher(text.strip()).matches();
  }

  public static WulanException createAmbiguityError(String text) {
    return WulanException.createIllegalArgument(
        "Value [\""
            + text
            + "\"] is ambiguous, because its separator marks thousands in some locales and decimals in others; send the number without thousands separators, or as a JSON number");
  }

  /** {@code truncate} allows a fraction in a value of an integral type, and drops it. */
  static long parseSortableLong(FieldType type, String text, boolean truncate) {
    if (!type.isFloatingPoint()) {
      return checkRange(type, parseText(text, _ -> parseIntegral(type, text, truncate)));
    }
    double rounded = parseFloatingPoint(type, text);
    if (!Double.isFinite(rounded)) {
      throw WulanException.createIllegalArgument(
          "[" + type.getTypeName() + "] supports only finite values, but got [" + text + "]");
    }
    return toSortableBits(type, rounded);
  }

  /** Returns the nearest number that {@code type} holds, which can be infinite or NaN. */
  static double parseFloatingPoint(FieldType type, String text) {
    return type.roundValue(
        parseText(
            text,
            _ -> type == FieldType.DOUBLE ? Double.parseDouble(text) : Float.parseFloat(text)));
  }

  private static <T> T parseText(String text, Function<String, T> parser) {
    if (text.length() > MAX_TEXT_LENGTH) {
      throw WulanException.createIllegalArgument(
          "a number must have at most "
              + MAX_TEXT_LENGTH
              + " characters, but had "
              + text.length());
    }
    try {
      return parser.apply(text);
    } catch (NumberFormatException _) {
      throw hasDigitGroups(text)
          ? createAmbiguityError(text)
          : WulanException.createIllegalArgument("For input string: \"" + text + "\"");
    }
  }

  static long checkRange(FieldType type, long value) {
    int unusedBitCount = Long.SIZE - type.getBitCount();
    if ((value << unusedBitCount) >> unusedBitCount != value) {
      throw createRangeError(type, Long.toString(value));
    }
    return value;
  }

  static long toSortableBits(FieldType type, double rounded) {
    return type == FieldType.DOUBLE
        ? NumericUtils.doubleToSortableLong(rounded)
        : NumericUtils.floatToSortableInt((float) rounded);
  }

  private static long parseIntegral(FieldType type, String text, boolean truncate) {
    BigDecimal value = new BigDecimal(text.strip());
    // The digit count is checked first, because an extreme exponent makes rounding very slow.
    long integerDigits = value.signum() == 0 ? 0 : (long) value.precision() - value.scale();
    if (integerDigits > 19 || (integerDigits == 19 && value.toBigInteger().bitLength() > 63)) {
      throw createRangeError(type, text);
    }
    if (!truncate && value.stripTrailingZeros().scale() > 0) {
      throw WulanException.createIllegalArgument("Value [" + text + "] has a decimal part");
    }
    return integerDigits <= 0 ? 0 : value.longValue();
  }

  private static WulanException createRangeError(FieldType type, String text) {
    return WulanException.createIllegalArgument(
        "Value [" + text + "] is out of range for type [" + type.getTypeName() + "]");
  }
}
