package wulan.engine.document;

import java.math.BigInteger;
import java.util.HashSet;
import java.util.Set;
import java.util.regex.Pattern;
import wulan.state.mapping.FieldType;

/**
 * The kinds of numbers that one document has in each of its new fields, so that the field's type
 * holds all of them and not only the first. It is kept across the walks of the document.
 */
final class NumberKinds {
  private static final Pattern INTEGER = Pattern.compile("[+-]?\\d++");
  private static final Pattern DECIMAL =
      Pattern.compile("[+-]?(?:\\d++\\.?\\d*+|\\.\\d++)(?:[eE][+-]?\\d++)?");

  /** A {@code float} holds every integer of this many digits. */
  private static final int FLOAT_DIGIT_COUNT = 7;

  /** Longer than any spelling of a {@code long} without padding. */
  private static final int MAX_LONG_LENGTH = 40;

  private final Set<String> fractionPaths = new HashSet<>();
  private final Set<String> largeIntegerPaths = new HashSet<>();

  static boolean isNumber(String text) {
    return DECIMAL.matcher(text).matches();
  }

  /** Returns whether {@code text} is an integer beyond 64 bits, which no numeric type holds. */
  static boolean isOversizedInteger(String text) {
    return INTEGER.matcher(text).matches()
        && (text.length() > MAX_LONG_LENGTH || new BigInteger(text).bitLength() >= Long.SIZE);
  }

  /** Records a value of the new field at {@code path}. Values that are not numbers are ignored. */
  void recordValue(String path, String text) {
    if (INTEGER.matcher(text).matches()) {
      if (text.length() > FLOAT_DIGIT_COUNT) {
        largeIntegerPaths.add(path);
      }
    } else if (isNumber(text)) {
      fractionPaths.add(path);
    }
  }

  /** Returns the type for the values recorded so far. */
  FieldType inferType(String path) {
    if (!fractionPaths.contains(path)) {
      return FieldType.LONG;
    }
    return largeIntegerPaths.contains(path) ? FieldType.DOUBLE : FieldType.FLOAT;
  }
}
