package wulan.runtime;

import java.util.Locale;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Parses OpenSearch's time and byte-size values. An invalid value is a 400 that names it. */
public final class Units {
  /** Durations are capped here, so that adding one to a clock value cannot overflow. */
  public static final long MAX_NANOS = TimeUnit.DAYS.toNanos(36_500);

  private static final Pattern QUANTITY = Pattern.compile("(\\d+(?:\\.\\d+)?)\\s*([a-z]+)");
  private static final Map<String, Long> NANOS_BY_UNIT =
      Map.of(
          "nanos",
          1L,
          "micros",
          1_000L,
          "ms",
          1_000_000L,
          "s",
          1_000_000_000L,
          "m",
          60_000_000_000L,
          "h",
          3_600_000_000_000L,
          "d",
          86_400_000_000_000L);
  private static final Map<String, Long> BYTES_BY_UNIT =
      Map.of(
          "b", 1L, "k", 1L << 10, "kb", 1L << 10, "m", 1L << 20, "mb", 1L << 20, "g", 1L << 30,
          "gb", 1L << 30, "t", 1L << 40, "tb", 1L << 40, "pb", 1L << 50);

  private Units() {}

  /**
   * Returns the nanoseconds of a value such as {@code 30s}, or -1 for {@code -1}. The unit {@code
   * M} is refused, because it is a month in date math, while {@code m} is a minute.
   */
  public static long parseNanos(String name, String text) {
    if (text.strip().endsWith("M")) {
      throw WulanException.createIllegalArgument(
          "failed to parse setting [%s] with value [%s] as a time value: the unit [M] is ambiguous; use [m] for minutes, or [d] for days"
              .formatted(name, text));
    }
    return parseStoredNanos(name, text);
  }

  /** As {@link #parseNanos}, for a stored setting. Its unit can be {@code M}, which is a minute. */
  public static long parseStoredNanos(String name, String text) {
    return Math.min(
        MAX_NANOS, parseQuantity(name, text, NANOS_BY_UNIT, "a time value such as 30s"));
  }

  /** Returns the bytes of a value such as {@code 40mb}, or -1 for {@code -1}. */
  public static long parseBytes(String name, String text) {
    return parseQuantity(name, text, BYTES_BY_UNIT, "a size such as 40mb");
  }

  private static long parseQuantity(
      String name, String text, Map<String, Long> factors, String expected) {
    String normalized = text.strip().toLowerCase(Locale.ROOT);
    if (normalized.equals("0") || normalized.equals("-1")) {
      return Long.parseLong(normalized);
    }
    Matcher matcher = QUANTITY.matcher(normalized);
    Long factor = matcher.matches() ? factors.get(matcher.group(2)) : null;
    if (factor == null) {
      throw WulanException.createIllegalArgument(
          "failed to parse setting ["
              + name
              + "] with value ["
              + text
              + "] as "
              + expected
              + ": unit is missing or unrecognized");
    }
    return (long) (Double.parseDouble(matcher.group(1)) * factor);
  }
}
