package wulan.script.library;

import java.time.ZoneId;
import java.time.temporal.TemporalAccessor;
import java.time.temporal.TemporalAmount;
import java.time.temporal.TemporalUnit;
import java.util.Collection;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Compares, hashes and prints values as Java does. A collection can contain itself, or one part
 * exponentially often, so the JDK's recursive methods are never called on one.
 */
public final class Values {
  /** The estimated heap of an empty collection, or of a string without its characters. */
  static final long OBJECT_BYTES = 48;

  /** The estimated heap of an element of a list, with a boxed number. */
  static final long ELEMENT_BYTES = 24;

  /** The estimated heap of an entry of a map or a set, with a boxed key and value. */
  static final long ENTRY_BYTES = 80;

  private Values() {}

  static void allocateString(Execution execution, long length) {
    execution.allocateBytes(OBJECT_BYTES + length);
  }

  /** Counts a new string whose length is at most a small multiple of that of an existing one. */
  static String countString(Execution execution, String text) {
    allocateString(execution, text.length());
    return text;
  }

  /**
   * Counts a lookup among {@code entryCount} entries, and returns {@code key}, which must be a
   * value whose hash code takes no recursion.
   */
  static @Nullable Object checkKey(Execution execution, int entryCount, @Nullable Object key) {
    execution.countLookup(entryCount);
    if (key instanceof String text) {
      execution.countSteps(text.length() >> 3);
    } else if (isContainer(key)) {
      throw new IllegalArgumentException(
          "the key of a map or a set cannot be a [" + Conversions.describeType(key) + "]");
    }
    return key;
  }

  private static boolean isContainer(@Nullable Object value) {
    return !(value instanceof String || value instanceof Number)
        && (value instanceof Collection || value instanceof Map || value instanceof Map.Entry);
  }

  /** Java's {@code Objects.equals}. */
  static boolean areEqual(Execution execution, @Nullable Object left, @Nullable Object right) {
    execution.countSteps(left instanceof String text ? 1 + (text.length() >> 3) : 1);
    if (left == right || !isContainer(left)) {
      return Objects.equals(left, right);
    }
    execution.enterLevel(1);
    boolean isEqual =
        switch (left) {
          case List<?> first when right instanceof List<?> second ->
              first.size() == second.size() && areElementsEqual(execution, first, second);
          case Set<?> first when right instanceof Set<?> second ->
              first.size() == second.size()
                  && first.stream()
                      .allMatch(key -> second.contains(checkKey(execution, second.size(), key)));
          case Map<?, ?> first when right instanceof Map<?, ?> second ->
              first.size() == second.size()
                  && first.entrySet().stream()
                      .allMatch(
                          entry ->
                              second.containsKey(checkKey(execution, second.size(), entry.getKey()))
                                  && areEqual(
                                      execution, entry.getValue(), second.get(entry.getKey())));
          case Map.Entry<?, ?> first when right instanceof Map.Entry<?, ?> second ->
              areEqual(execution, first.getKey(), second.getKey())
                  && areEqual(execution, first.getValue(), second.getValue());
          case null, default -> false;
        };
    execution.leaveLevel();
    return isEqual;
  }

  private static boolean areElementsEqual(Execution execution, List<?> left, List<?> right) {
    Iterator<?> others = right.iterator();
    for (Object element : left) {
      if (!areEqual(execution, element, others.next())) {
        return false;
      }
    }
    return true;
  }

  /** The natural order of two numbers, strings or dates of one type. */
  @SuppressWarnings("unchecked") // The types of both operands are checked to be equal.
  static int compareValues(Execution execution, @Nullable Object left, @Nullable Object right) {
    if (!(left instanceof Comparable<?> comparable)) {
      throw Conversions.createUnsupported("[compareTo]", left);
    }
    execution.countSteps(left instanceof String text ? 4 + (text.length() >> 3) : 4);
    return ((Comparable<Object>) comparable)
        .compareTo(Conversions.requireType(right, left.getClass()));
  }

  /** Java's {@code String.valueOf}. */
  public static String formatValue(Execution execution, @Nullable Object value) {
    if (value instanceof String text) {
      return text;
    } else if (!isContainer(value)) {
      // Printing a double or a date takes as long as many other steps.
      execution.countSteps(32);
      return countString(execution, String.valueOf(checkPrintable(value)));
    }
    StringBuilder text = new StringBuilder();
    appendValue(execution, text, value);
    return text.toString();
  }

  /** The text of any other object has an address or a class name, which differ from Painless. */
  private static @Nullable Object checkPrintable(@Nullable Object value) {
    return switch (value) {
      case null -> null;
      case Number _,
          Boolean _,
          Character _,
          CharSequence _,
          TemporalAccessor _,
          TemporalAmount _,
          TemporalUnit _,
          ZoneId _,
          DateMethods.LegacyDate _,
          Point _,
          Regex _ ->
          value;
      default -> throw Conversions.createUnsupported("the conversion to a string", value);
    };
  }

  static void appendValue(Execution execution, StringBuilder text, @Nullable Object value) {
    if (!isContainer(value)) {
      String part = formatValue(execution, value);
      execution.allocateBytes(2L * part.length() + 4);
      text.append(part);
      return;
    }
    execution.enterLevel(1);
    if (value instanceof Map.Entry<?, ?> entry) {
      appendValue(execution, text, entry.getKey());
      appendValue(execution, text.append('='), entry.getValue());
    } else {
      boolean isMap = value instanceof Map;
      text.append(isMap ? '{' : '[');
      appendElements(
          execution,
          text,
          value instanceof Map<?, ?> map
              ? map.entrySet()
              : Conversions.requireType(value, Collection.class),
          ", ");
      text.append(isMap ? '}' : ']');
    }
    execution.leaveLevel();
  }

  static void appendElements(
      Execution execution, StringBuilder text, Collection<?> elements, String separator) {
    execution.allocateBytes(2L * (separator.length() + 2L) * (elements.size() + 1L));
    String prefix = "";
    for (Object element : elements) {
      appendValue(execution, text.append(prefix), element);
      prefix = separator;
    }
  }
}
