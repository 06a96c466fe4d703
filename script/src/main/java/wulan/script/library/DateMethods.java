package wulan.script.library;

import java.time.DayOfWeek;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.time.Month;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.time.ZonedDateTime;
import java.time.format.DateTimeFormatter;
import java.time.temporal.ChronoField;
import java.time.temporal.ChronoUnit;
import java.time.temporal.Temporal;
import java.time.temporal.TemporalAccessor;
import java.util.Locale;

/** The methods of dates, instants, durations, units and formats. */
public final class DateMethods {
  /** The steps and bytes of a new date. */
  private static final long DATE_BYTES = 128;

  /** The value of {@code new Date()}. */
  public record LegacyDate(long millis) {
    private static final DateTimeFormatter FORMAT =
        DateTimeFormatter.ofPattern("EEE MMM dd HH:mm:ss 'UTC' y", Locale.US)
            .withZone(ZoneOffset.UTC);

    /** Returns the text of a {@code java.util.Date} in UTC. */
    @Override
    public String toString() {
      return FORMAT.format(Instant.ofEpochMilli(millis));
    }
  }

  /** A {@code DateTimeFormatter} and the steps of one use. */
  public record DateFormat(DateTimeFormatter formatter, long stepCount) {}

  private DateMethods() {}

  static <T> T countDate(Execution execution, T date) {
    execution.allocateBytes(DATE_BYTES);
    return date;
  }

  public static long getTime(LegacyDate target) {
    return target.millis();
  }

  public static Instant toInstant(Execution execution, Object target) {
    return countDate(
        execution,
        target instanceof LegacyDate(long millis)
            ? Instant.ofEpochMilli(millis)
            : Conversions.requireType(target, ZonedDateTime.class).toInstant());
  }

  public static long toEpochMilli(Instant target) {
    return target.toEpochMilli();
  }

  /** Scripts for Elasticsearch 7 and OpenSearch 2 read {@code millis} of a date. */
  public static long getMillis(ZonedDateTime target) {
    return target.toInstant().toEpochMilli();
  }

  public static long getEpochSecond(Instant target) {
    return target.getEpochSecond();
  }

  public static long toEpochSecond(ZonedDateTime target) {
    return target.toEpochSecond();
  }

  public static int getYear(Temporal target) {
    return target.get(ChronoField.YEAR);
  }

  public static Object getMonth(Temporal target) {
    return Month.from(target);
  }

  public static int getMonthValue(Temporal target) {
    return target.get(ChronoField.MONTH_OF_YEAR);
  }

  public static int getDayOfMonth(Temporal target) {
    return target.get(ChronoField.DAY_OF_MONTH);
  }

  public static int getDayOfYear(Temporal target) {
    return target.get(ChronoField.DAY_OF_YEAR);
  }

  public static Object getDayOfWeek(Temporal target) {
    return DayOfWeek.from(target);
  }

  public static Object getDayOfWeekEnum(Temporal target) {
    return getDayOfWeek(target);
  }

  public static int getHour(ZonedDateTime target) {
    return target.getHour();
  }

  public static int getMinute(ZonedDateTime target) {
    return target.getMinute();
  }

  public static int getSecond(ZonedDateTime target) {
    return target.getSecond();
  }

  public static boolean isBefore(Temporal target, Temporal other) {
    return compareTimes(target, other) < 0;
  }

  public static boolean isAfter(Temporal target, Temporal other) {
    return compareTimes(target, other) > 0;
  }

  public static boolean isEqual(Temporal target, Temporal other) {
    return compareTimes(target, other) == 0;
  }

  private static int compareTimes(Temporal left, Temporal right) {
    return left instanceof LocalDate date
        ? date.compareTo(LocalDate.from(right))
        : Instant.from(left).compareTo(Instant.from(right));
  }

  public static Object plus(Execution execution, Temporal target, long amount, ChronoUnit unit) {
    return countDate(execution, target.plus(amount, unit));
  }

  public static Object minus(Execution execution, Temporal target, long amount, ChronoUnit unit) {
    return countDate(execution, target.minus(amount, unit));
  }

  public static Object plusYears(Execution execution, Temporal target, long amount) {
    return plus(execution, target, amount, ChronoUnit.YEARS);
  }

  public static Object minusYears(Execution execution, Temporal target, long amount) {
    return minus(execution, target, amount, ChronoUnit.YEARS);
  }

  public static Object plusMonths(Execution execution, Temporal target, long amount) {
    return plus(execution, target, amount, ChronoUnit.MONTHS);
  }

  public static Object minusMonths(Execution execution, Temporal target, long amount) {
    return minus(execution, target, amount, ChronoUnit.MONTHS);
  }

  public static Object plusWeeks(Execution execution, Temporal target, long amount) {
    return plus(execution, target, amount, ChronoUnit.WEEKS);
  }

  public static Object minusWeeks(Execution execution, Temporal target, long amount) {
    return minus(execution, target, amount, ChronoUnit.WEEKS);
  }

  public static Object plusDays(Execution execution, Temporal target, long amount) {
    return plus(execution, target, amount, ChronoUnit.DAYS);
  }

  public static Object minusDays(Execution execution, Temporal target, long amount) {
    return minus(execution, target, amount, ChronoUnit.DAYS);
  }

  public static Object plusHours(Execution execution, Temporal target, long amount) {
    return plus(execution, target, amount, ChronoUnit.HOURS);
  }

  public static Object minusHours(Execution execution, Temporal target, long amount) {
    return minus(execution, target, amount, ChronoUnit.HOURS);
  }

  public static Object plusMinutes(Execution execution, Temporal target, long amount) {
    return plus(execution, target, amount, ChronoUnit.MINUTES);
  }

  public static Object minusMinutes(Execution execution, Temporal target, long amount) {
    return minus(execution, target, amount, ChronoUnit.MINUTES);
  }

  public static Object plusSeconds(Execution execution, Temporal target, long amount) {
    return plus(execution, target, amount, ChronoUnit.SECONDS);
  }

  public static Object minusSeconds(Execution execution, Temporal target, long amount) {
    return minus(execution, target, amount, ChronoUnit.SECONDS);
  }

  public static Object truncatedTo(Execution execution, Temporal target, ChronoUnit unit) {
    return countDate(
        execution,
        target instanceof Instant instant
            ? instant.truncatedTo(unit)
            : Conversions.requireType(target, ZonedDateTime.class).truncatedTo(unit));
  }

  public static Object toLocalDate(Execution execution, ZonedDateTime target) {
    return countDate(execution, target.toLocalDate());
  }

  public static Object atZone(Execution execution, Instant target, ZoneId zone) {
    return countDate(execution, target.atZone(zone));
  }

  public static Object withZoneSameInstant(Execution execution, ZonedDateTime target, ZoneId zone) {
    return countDate(execution, target.withZoneSameInstant(zone));
  }

  public static long between(ChronoUnit target, Temporal start, Temporal end) {
    return target.between(start, end);
  }

  public static long until(Temporal target, Temporal end, ChronoUnit unit) {
    return target.until(end, unit);
  }

  public static long toDays(Duration target) {
    return target.toDays();
  }

  public static long toHours(Duration target) {
    return target.toHours();
  }

  public static long toMinutes(Duration target) {
    return target.toMinutes();
  }

  public static long getSeconds(Duration target) {
    return target.toSeconds();
  }

  public static long toMillis(Duration target) {
    return target.toMillis();
  }

  /** Both {@code date.format(formatter)} and {@code formatter.format(date)}. */
  public static String format(Execution execution, Object target, Object argument) {
    boolean isFormatFirst = target instanceof DateFormat;
    DateFormat format =
        Conversions.requireType(isFormatFirst ? target : argument, DateFormat.class);
    execution.countSteps(format.stepCount());
    return Values.countString(
        execution,
        format
            .formatter()
            .format(
                Conversions.requireType(
                    isFormatFirst ? argument : target, TemporalAccessor.class)));
  }
}
