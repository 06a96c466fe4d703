package wulan.script.library;

import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Converts values whose types are known only at run time. A mismatch throws. */
public final class Conversions {
  /** The numeric types, each of which widens to the later ones. */
  private static final List<Class<?>> NUMERIC_TYPES =
      List.of(byte.class, short.class, int.class, long.class, float.class, double.class);

  private Conversions() {}

  /** Returns whether the primitive {@code source} converts to {@code target} without a cast. */
  public static boolean isWidening(Class<?> source, Class<?> target) {
    int sourceIndex = NUMERIC_TYPES.indexOf(source == char.class ? int.class : source);
    return source == target || (sourceIndex >= 0 && NUMERIC_TYPES.indexOf(target) >= sourceIndex);
  }

  public static boolean toBoolean(@Nullable Object value) {
    if (value instanceof Boolean bool) {
      return bool;
    }
    throw createMismatch(value, boolean.class);
  }

  public static int toInt(@Nullable Object value) {
    return value instanceof Integer number ? number : toNumber(value, int.class).intValue();
  }

  public static long toLong(@Nullable Object value) {
    return value instanceof Long number ? number : toNumber(value, long.class).longValue();
  }

  public static double toDouble(@Nullable Object value) {
    if (value instanceof Double number) {
      return number;
    } else if (value instanceof Long number) {
      return (double) number;
    }
    return value instanceof Integer number ? number : castToNumber(value).doubleValue();
  }

  /** Returns {@code value}, which must widen to the primitive {@code type}. */
  public static Number toNumber(@Nullable Object value, Class<?> type) {
    if (!isWidening(getUnboxedType(value), type)) {
      throw createMismatch(value, type);
    }
    return castToNumber(value);
  }

  /** Returns any number, or the code of a character. */
  public static Number castToNumber(@Nullable Object value) {
    if (value instanceof Number number) {
      return number;
    } else if (value instanceof Character character) {
      return (int) character;
    }
    throw createMismatch(value, Number.class);
  }

  /** Like {@link #castToNumber}, but also takes a string of one character. */
  public static Number castToCharacterCode(@Nullable Object value) {
    return castToNumber(
        value instanceof String text && text.length() == 1 ? text.charAt(0) : value);
  }

  public static @Nullable Object castToString(@Nullable Object value) {
    return value instanceof Character character
        ? character.toString()
        : checkType(value, String.class);
  }

  /** Returns {@code value}, which must be null or of {@code type}. */
  public static @Nullable Object checkType(@Nullable Object value, Class<?> type) {
    return value == null ? null : requireType(value, type);
  }

  public static <T> T requireType(@Nullable Object value, Class<T> type) {
    if (value == null || !type.isInstance(value)) {
      throw createMismatch(value, type);
    }
    return type.cast(value);
  }

  /** Returns {@code receiver}, which must not be null, of a call of {@code method}. */
  public static Object checkReceiver(@Nullable Object receiver, String method) {
    if (receiver == null) {
      throw createUnsupported("the method [" + method + "]", null);
    }
    return receiver;
  }

  static @Nullable Object convertImplicitly(@Nullable Object value, Class<?> type) {
    if (!type.isPrimitive()) {
      return checkType(value, type);
    }
    return type == boolean.class ? toBoolean(value) : castNumber(toNumber(value, type), type);
  }

  /** A compound assignment to a variable of type {@code def} keeps its type, unless it was null. */
  public static @Nullable Object castLike(@Nullable Object value, @Nullable Object previous) {
    if (previous == null || (value != null && value.getClass() == previous.getClass())) {
      return value;
    }
    Class<?> type = getUnboxedType(previous);
    if (!type.isPrimitive()) {
      throw new ClassCastException(
          "a compound assignment cannot replace a [%s] with a [%s]"
              .formatted(describeType(previous), describeType(value)));
    }
    return castNumber(castToNumber(value), type);
  }

  private static Object castNumber(Number number, Class<?> type) {
    return switch (type.getName()) {
      case "byte" -> number.byteValue();
      case "short" -> number.shortValue();
      case "char" -> (char) number.intValue();
      case "int" -> number.intValue();
      case "long" -> number.longValue();
      case "float" -> number.floatValue();
      case "double" -> number.doubleValue();
      default -> throw createMismatch(number, type);
    };
  }

  /** Returns the primitive type of a boxed value, and {@code Object} for any other one. */
  public static Class<?> getUnboxedType(@Nullable Object value) {
    return switch (value) {
      case Integer _ -> int.class;
      case Long _ -> long.class;
      case Double _ -> double.class;
      case Float _ -> float.class;
      case Boolean _ -> boolean.class;
      case Character _ -> char.class;
      case Short _ -> short.class;
      case Byte _ -> byte.class;
      case null, default -> Object.class;
    };
  }

  static RuntimeException createMismatch(@Nullable Object value, Class<?> expectedType) {
    String reason =
        "expected [" + expectedType.getSimpleName() + "], but found [" + describeType(value) + "]";
    return value == null ? new NullPointerException(reason) : new ClassCastException(reason);
  }

  /** Returns the failure of {@code operation} on a value whose type lacks it. */
  public static RuntimeException createUnsupported(String operation, @Nullable Object value) {
    String reason = operation + " is not supported on [" + describeType(value) + "]";
    return value == null ? new NullPointerException(reason) : new IllegalArgumentException(reason);
  }

  static String describeType(@Nullable Object value) {
    return switch (value) {
      case null -> "null";
      case List<?> _ -> "List";
      case Set<?> _ -> "Set";
      case Map<?, ?> _ -> "Map";
      default ->
          (getUnboxedType(value).isPrimitive() ? getUnboxedType(value) : value.getClass())
              .getSimpleName();
    };
  }
}
