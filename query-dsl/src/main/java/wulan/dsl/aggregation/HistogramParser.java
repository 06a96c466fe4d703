package wulan.dsl.aggregation;

import com.fasterxml.jackson.databind.JsonNode;
import java.time.DateTimeException;
import java.time.ZoneId;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import wulan.api.aggregation.Aggregation;
import wulan.api.aggregation.AggregationType.Bounds;
import wulan.api.aggregation.AggregationType.Histogram;
import wulan.api.aggregation.BucketOrder;
import wulan.api.aggregation.Rounding;
import wulan.api.aggregation.Rounding.CalendarUnit;
import wulan.dsl.json.JsonOptions;
import wulan.runtime.Units;
import wulan.runtime.WulanException;

/** Parses {@code histogram} and {@code date_histogram}. */
final class HistogramParser {
  private HistogramParser() {}

  static Rounding parseNumericRounding(JsonOptions options) {
    double interval = options.getDouble("interval", 0);
    if (interval <= 0) {
      throw options.createFailure("[interval] must be greater than 0, but was [" + interval + "]");
    }
    return new Rounding.Numeric(interval, options.getDouble("offset", 0));
  }

  static Rounding parseDateRounding(JsonOptions options) {
    String calendar = options.findString("calendar_interval");
    String fixed = options.findString("fixed_interval");
    String either = options.findString("interval");
    List<String> intervals = Stream.of(calendar, fixed, either).filter(Objects::nonNull).toList();
    if (intervals.size() != 1) {
      throw WulanException.createIllegalArgument(
          "[date_histogram] requires exactly one of [calendar_interval] and [fixed_interval]");
    }
    String interval = intervals.getFirst();
    CalendarUnit unit = fixed == null ? findCalendarUnit(interval) : null;
    long intervalMillis = 0;
    if (unit == null) {
      String duration = fixed == null ? findTimeUnit(interval) : null;
      if (duration == null && calendar != null) {
        throw options.createFailure(
            "The supplied interval [" + calendar + "] could not be parsed as a calendar interval.");
      }
      intervalMillis =
          parseMillis("fixed_interval", Objects.requireNonNullElse(duration, interval));
      if (intervalMillis <= 0) {
        throw WulanException.createIllegalArgument(
            "[fixed_interval] must be at least 1ms, but was [" + interval + "]");
      }
    }
    String timeZone = options.getString("time_zone", "Z");
    try {
      timeZone = ZoneId.of(timeZone).normalized().getId();
    } catch (DateTimeException _) {
      throw options.createFailure("[time_zone] is not a time zone: [" + timeZone + "]");
    }
    return new Rounding.Date(unit, intervalMillis, parseOffset(options), timeZone);
  }

  static Histogram parseHistogram(
      JsonOptions options, Rounding rounding, List<Aggregation> children) {
    return new Histogram(
        AggregationParser.parseValueSource(options),
        rounding,
        options.getInt("min_doc_count", 0, 0),
        AggregationParser.parseOrder(options, BucketOrder.KEY_ASCENDING, children),
        parseBounds(options, "extended_bounds"),
        parseBounds(options, "hard_bounds"),
        options.getBoolean("keyed", false));
  }

  private static Bounds parseBounds(JsonOptions options, String key) {
    JsonNode json = options.findNode(key);
    if (json == null) {
      return new Bounds(null, null);
    }
    JsonOptions boundOptions = new JsonOptions(key, json);
    Bounds bounds = new Bounds(boundOptions.findScalar("min"), boundOptions.findScalar("max"));
    boundOptions.checkFullyRead();
    return bounds;
  }

  private static long parseOffset(JsonOptions options) {
    Object offset = options.findScalar("offset");
    if (offset == null || offset instanceof Long) {
      return options.getInt("offset", 0, Integer.MIN_VALUE);
    }
    String text = offset.toString();
    long millis = parseMillis("offset", text.replaceFirst("^[+-]", ""));
    return text.startsWith("-") ? -millis : millis;
  }

  private static long parseMillis(String key, String text) {
    return TimeUnit.NANOSECONDS.toMillis(Units.parseNanos(key, text));
  }

  private static @Nullable CalendarUnit findCalendarUnit(String interval) {
    return switch (interval) {
      case "day", "1d" -> CalendarUnit.DAY;
      case "week", "1w" -> CalendarUnit.WEEK;
      case "month", "1M" -> CalendarUnit.MONTH;
      case "quarter", "1q" -> CalendarUnit.QUARTER;
      case "year", "1y" -> CalendarUnit.YEAR;
      default -> null;
    };
  }

  private static @Nullable String findTimeUnit(String interval) {
    return switch (interval) {
      case "second", "1s" -> "1s";
      case "minute", "1m" -> "1m";
      case "hour", "1h" -> "1h";
      default -> null;
    };
  }
}
