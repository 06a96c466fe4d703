package wulan.script.library;

import static wulan.script.library.Values.countString;

import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/** The methods of strings and string builders. */
public final class StringMethods {
  private StringMethods() {}

  /** Counts the worst case of a search for {@code part}, which compares it at every offset. */
  static void countSearch(Execution execution, String text, String part) {
    execution.countSteps(text.length() * (8L + part.length()) / 32);
  }

  /** Counts a method that reads {@code text} once. */
  private static String countRead(Execution execution, String text) {
    execution.countSteps(text.length() >> 2);
    return text;
  }

  public static int length(CharSequence target) {
    return target.length();
  }

  public static char charAt(CharSequence target, int index) {
    return target.charAt(index);
  }

  public static int indexOf(Execution execution, String target, String part, int from) {
    int index = from;
    // The steps are counted as the search proceeds, so that a loop over all matches is linear.
    for (int window = 64; index <= target.length() - part.length(); window *= 2) {
      index = Math.max(0, index);
      int end = (int) Math.min(target.length(), (long) index + window + part.length());
      execution.countSteps(window * (8L + part.length()) / 32);
      int found = target.indexOf(part, index, end);
      if (found >= 0) {
        return found;
      }
      index += window;
    }
    return part.isEmpty() ? target.length() : -1;
  }

  public static boolean startsWith(Execution execution, String target, String prefix) {
    return target.startsWith(countRead(execution, prefix));
  }

  public static boolean endsWith(Execution execution, String target, String suffix) {
    return target.endsWith(countRead(execution, suffix));
  }

  public static boolean equalsIgnoreCase(
      Execution execution, String target, @Nullable String other) {
    return countRead(execution, target).equalsIgnoreCase(other);
  }

  public static int compareToIgnoreCase(Execution execution, String target, String other) {
    return countRead(execution, target).compareToIgnoreCase(other);
  }

  public static String substring(Execution execution, CharSequence target, int start) {
    return substring(execution, target, start, target.length());
  }

  public static String substring(Execution execution, CharSequence target, int start, int end) {
    return countString(execution, target.subSequence(start, end).toString());
  }

  public static String toLowerCase(Execution execution, String target) {
    countCaseMapping(execution, target, '\u03A3');
    countCaseMapping(execution, target, '\u0130');
    return countString(execution, target.toLowerCase(Locale.ROOT));
  }

  public static String toUpperCase(Execution execution, String target) {
    // The JDK copies its whole buffer for each character whose upper case is longer, such as
    // U+00DF.
    long expandingCount =
        countRead(execution, target)
            .chars()
            .filter(
                code ->
                    code > 0x7F && Character.toString(code).toUpperCase(Locale.ROOT).length() > 1)
            .count();
    execution.countSteps(expandingCount * target.length() / 8);
    return countString(execution, target.toUpperCase(Locale.ROOT));
  }

  /** The JDK reads or copies all of {@code text} to find the lower case of {@code character}. */
  private static void countCaseMapping(Execution execution, String text, char character) {
    for (int i = countRead(execution, text).indexOf(character);
        i >= 0;
        i = text.indexOf(character, i + 1)) {
      execution.countSteps(text.length());
    }
  }

  public static String trim(Execution execution, String target) {
    return countString(execution, countRead(execution, target).trim());
  }

  public static String concat(Execution execution, String target, String suffix) {
    return (String)
        Operators.addValues(execution, target, Conversions.requireType(suffix, String.class));
  }

  public static String replace(
      Execution execution, String target, String part, String replacement) {
    long matchCount = part.isEmpty() ? target.length() + 1L : 0;
    for (int index = part.isEmpty() ? -1 : indexOf(execution, target, part, 0);
        index >= 0;
        index = indexOf(execution, target, part, index + part.length())) {
      matchCount++;
    }
    Values.allocateString(execution, target.length() + matchCount * replacement.length());
    return target.replace(part, replacement);
  }

  public static Object splitOnToken(Execution execution, String target, String separator) {
    return splitOnToken(execution, target, separator, -1);
  }

  /** Returns at most {@code limit} parts, or all of them if it is not positive. */
  public static Object splitOnToken(
      Execution execution, String target, String separator, int limit) {
    List<String> parts = new ArrayList<>();
    int start = 0;
    while (!separator.isEmpty() && parts.size() + 1 != limit) {
      int end = indexOf(execution, target, separator, start);
      if (end < 0) {
        break;
      }
      parts.add(substring(execution, target, start, end));
      start = end + separator.length();
    }
    parts.add(substring(execution, target, start));
    return TypedArray.copyElements(execution, String.class, parts);
  }

  public static Object append(Execution execution, StringBuilder target, @Nullable Object value) {
    Values.appendValue(execution, target, value);
    return target;
  }
}
