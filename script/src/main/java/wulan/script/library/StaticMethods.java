package wulan.script.library;

import static java.lang.annotation.ElementType.METHOD;
import static java.lang.annotation.RetentionPolicy.RUNTIME;
import static wulan.script.library.DateMethods.countDate;

import java.lang.annotation.Retention;
import java.lang.annotation.Target;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.time.ZoneId;
import java.time.ZonedDateTime;
import java.time.format.DateTimeFormatter;
import java.time.temporal.Temporal;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/** The static methods that take or return objects. */
public final class StaticMethods {
  /** The names by which a script calls a method, such as {@code Integer.parseInt}. */
  @Retention(RUNTIME)
  @Target(METHOD)
  public @interface ScriptName {
    String[] value();
  }

  /** The longest text that is parsed as a number, a date, a zone or a pattern of dates. */
  private static final int MAX_PARSED_LENGTH = 1024;

  /** The steps for each character that is parsed. */
  private static final int STEPS_PER_CHARACTER = 16;

  private StaticMethods() {}

  static String checkParsedText(Execution execution, String text) {
    if (text.length() > MAX_PARSED_LENGTH) {
      throw new IllegalArgumentException(
          "a parsed text can have at most %d characters, but had %d"
              .formatted(MAX_PARSED_LENGTH, text.length()));
    }
    execution.countSteps((long) STEPS_PER_CHARACTER * text.length());
    return text;
  }

  @ScriptName("Integer.parseInt")
  public static int parseInt(Execution execution, String text) {
    return Integer.parseInt(checkParsedText(execution, text));
  }

  @ScriptName("Long.parseLong")
  public static long parseLong(Execution execution, String text) {
    return Long.parseLong(checkParsedText(execution, text));
  }

  @ScriptName("Float.parseFloat")
  public static float parseFloat(Execution execution, String text) {
    return Float.parseFloat(checkParsedText(execution, text));
  }

  @ScriptName("Double.parseDouble")
  public static double parseDouble(Execution execution, String text) {
    return Double.parseDouble(checkParsedText(execution, text));
  }

  @ScriptName("Boolean.parseBoolean")
  public static boolean parseBoolean(@Nullable String text) {
    return Boolean.parseBoolean(text);
  }

  @ScriptName("Integer.toString")
  public static String formatInt(Execution execution, int value) {
    return Values.formatValue(execution, value);
  }

  @ScriptName("Long.toString")
  public static String formatLong(Execution execution, long value) {
    return Values.formatValue(execution, value);
  }

  @ScriptName("Double.toString")
  public static String formatDouble(Execution execution, double value) {
    return Values.formatValue(execution, value);
  }

  @ScriptName({"String.valueOf", "Objects.toString"})
  public static String formatValue(Execution execution, @Nullable Object value) {
    return Values.formatValue(execution, value);
  }

  @ScriptName("String.join")
  public static String joinElements(Execution execution, String separator, Collection<?> elements) {
    return CollectionMethods.join(execution, elements, separator);
  }

  @ScriptName("Objects.equals")
  public static boolean areEqual(
      Execution execution, @Nullable Object left, @Nullable Object right) {
    return Values.areEqual(execution, left, right);
  }

  @ScriptName("Arrays.asList")
  public static Object viewAsList(TypedArray array) {
    return array;
  }

  @ScriptName("Collections.sort")
  public static void sortList(Execution execution, List<?> list) {
    CollectionMethods.sort(execution, list, null);
  }

  @ScriptName("Collections.sort")
  public static void sortList(Execution execution, List<?> list, Lambda comparator) {
    CollectionMethods.sort(execution, list, comparator);
  }

  @ScriptName("Collections.reverse")
  public static void reverseList(Execution execution, List<?> list) {
    execution.countSteps(list.size());
    Collections.reverse(list);
  }

  @ScriptName("Collections.min")
  public static @Nullable Object findMinimum(Execution execution, Collection<?> elements) {
    return Collections.min(elements, (left, right) -> Values.compareValues(execution, left, right));
  }

  @ScriptName("Collections.max")
  public static @Nullable Object findMaximum(Execution execution, Collection<?> elements) {
    return Collections.max(elements, (left, right) -> Values.compareValues(execution, left, right));
  }

  @ScriptName("System.currentTimeMillis")
  public static long getNowMillis(Execution execution) {
    return execution.getNowMillis();
  }

  @ScriptName("Instant.ofEpochMilli")
  public static Object convertMillis(Execution execution, long millis) {
    return countDate(execution, Instant.ofEpochMilli(millis));
  }

  @ScriptName("Instant.ofEpochSecond")
  public static Object convertSeconds(Execution execution, long seconds) {
    return countDate(execution, Instant.ofEpochSecond(seconds));
  }

  @ScriptName("Instant.parse")
  public static Object parseInstant(Execution execution, String text) {
    return countDate(execution, Instant.parse(checkParsedText(execution, text)));
  }

  @ScriptName("ZonedDateTime.parse")
  public static Object parseDateTime(Execution execution, String text) {
    return countDate(execution, ZonedDateTime.parse(checkParsedText(execution, text)));
  }

  @ScriptName("ZonedDateTime.parse")
  public static Object parseDateTime(
      Execution execution, String text, DateMethods.DateFormat format) {
    execution.countSteps(format.stepCount());
    return countDate(
        execution, ZonedDateTime.parse(checkParsedText(execution, text), format.formatter()));
  }

  @ScriptName("LocalDate.parse")
  public static Object parseDate(Execution execution, String text) {
    return countDate(execution, LocalDate.parse(checkParsedText(execution, text)));
  }

  @ScriptName("ZonedDateTime.ofInstant")
  public static Object convertInstant(Execution execution, Instant instant, ZoneId zone) {
    return DateMethods.atZone(execution, instant, zone);
  }

  @ScriptName("ZoneId.of")
  public static Object parseZone(Execution execution, String text) {
    return countDate(execution, ZoneId.of(checkParsedText(execution, text)));
  }

  @ScriptName("Duration.between")
  public static Object computeDuration(Execution execution, Temporal start, Temporal end) {
    return countDate(execution, Duration.between(start, end));
  }

  @ScriptName("DateTimeFormatter.ofPattern")
  public static Object parseFormat(Execution execution, String pattern) {
    execution.allocateBytes(Values.OBJECT_BYTES * checkParsedText(execution, pattern).length());
    return execution.parseOnce(
        DateMethods.DateFormat.class,
        pattern,
        _ ->
            new DateMethods.DateFormat(
                DateTimeFormatter.ofPattern(pattern, Locale.ENGLISH),
                (long) STEPS_PER_CHARACTER * pattern.length()));
  }

  @ScriptName("Collectors.toList")
  public static Object getListCollector() {
    return StreamMethods.Collector.TO_LIST;
  }

  @ScriptName("Collectors.toSet")
  public static Object getSetCollector() {
    return StreamMethods.Collector.TO_SET;
  }
}
