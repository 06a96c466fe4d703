package wulan.state.mapping;

import java.math.BigDecimal;
import java.math.RoundingMode;
import java.text.ParsePosition;
import java.time.DateTimeException;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalTime;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.time.temporal.ChronoField;
import java.time.temporal.IsoFields;
import java.time.temporal.TemporalAccessor;
import java.time.temporal.TemporalField;
import java.time.temporal.TemporalQueries;
import java.time.temporal.WeekFields;
import java.util.List;
import java.util.Objects;
import wulan.runtime.WulanException;

/** One alternative of a {@link DateFormat}. */
sealed interface DateSyntax {
  long NO_MATCH = Long.MIN_VALUE;

  /** Returns epoch milliseconds or {@link #NO_MATCH}. */
  long parseMillis(String text, ZoneId zone, boolean roundUp);

  String formatMillis(long millis, ZoneId zone);

  /** Returns whether a compact date or an epoch value could be taken for this syntax's year. */
  default boolean startsWithVariableWidthYear() {
    return false;
  }

  /** A decimal count since 1970, in units of ten to the power of {@code scale} milliseconds. */
  record Epoch(int scale) implements DateSyntax {
    private static final int MAX_LENGTH = 32;

    @Override
    public long parseMillis(String text, ZoneId zone, boolean roundUp) {
      boolean fractional = false;
      for (int i = 0; i < text.length(); i++) {
        char character = text.charAt(i);
        fractional |= character == '.';
        if (i >= MAX_LENGTH
            || !((character >= '0' && character <= '9') || character == '.' || character == '-')) {
          return NO_MATCH;
        }
      }
      try {
        if (fractional || scale < 0) {
          return new BigDecimal(text)
              .movePointRight(scale)
              .setScale(0, RoundingMode.FLOOR)
              .longValueExact();
        }
        long count = Long.parseLong(text);
        return scale == 0
            ? count
            : Math.addExact(Math.multiplyExact(count, 1000), roundUp ? 999 : 0);
      } catch (NumberFormatException | ArithmeticException _) {
        return NO_MATCH;
      }
    }

    @Override
    public String formatMillis(long millis, ZoneId zone) {
      return BigDecimal.valueOf(millis, scale).stripTrailingZeros().toPlainString();
    }
  }

  /** ISO 8601 with an optional time. The common spellings bypass {@code java.time}'s parser. */
  record OptionalTime(Formatted fallback) implements DateSyntax {
    private static final int SECONDS_END = "2025-01-02T03:04:05".length();

    @Override
    public boolean startsWithVariableWidthYear() {
      return true;
    }

    @Override
    public long parseMillis(String text, ZoneId zone, boolean roundUp) {
      int length = text.length();
      if (length > 4
          && text.charAt(4) != '-'
          && parseDigits(text, 0, Math.min(length, 10)) >= 0
          && length >= 10) {
        return NO_MATCH; // An epoch value: no year has ten digits.
      }
      long millis = length > SECONDS_END && !roundUp ? parseTimestamp(text) : NO_MATCH;
      return millis != NO_MATCH ? millis : fallback.parseMillis(text, zone, roundUp);
    }

    @Override
    public String formatMillis(long millis, ZoneId zone) {
      return fallback.formatMillis(millis, zone);
    }

    /** Parses {@code uuuu-MM-ddTHH:mm:ss[.fraction]} with {@code Z} or {@code +HH:mm}. */
    private static long parseTimestamp(String text) {
      if (text.charAt(4) != '-'
          || text.charAt(7) != '-'
          || text.charAt(10) != 'T'
          || text.charAt(13) != ':'
          || text.charAt(16) != ':') {
        return NO_MATCH;
      }
      int length = text.length();
      int zoneStart = text.charAt(length - 1) == 'Z' ? length - 1 : length - 6;
      int fractionDigits = zoneStart - SECONDS_END - 1;
      long nanos = 0;
      if (zoneStart != SECONDS_END) {
        if (fractionDigits < 1 || fractionDigits > 9 || text.charAt(SECONDS_END) != '.') {
          return NO_MATCH;
        }
        nanos =
            parseDigits(text, SECONDS_END + 1, zoneStart) * Math.powExact(10L, 9 - fractionDigits);
      }
      long offsetMinutes = 0;
      if (zoneStart != length - 1) {
        char sign = text.charAt(zoneStart);
        long hours = parseDigits(text, zoneStart + 1, zoneStart + 3);
        long minutes = parseDigits(text, zoneStart + 4, length);
        if ((sign != '+' && sign != '-')
            || text.charAt(zoneStart + 3) != ':'
            || (hours | minutes) < 0
            || hours > 17
            || minutes > 59) {
          return NO_MATCH;
        }
        offsetMinutes = (hours * 60 + minutes) * (sign == '+' ? 1 : -1);
      }
      long year = parseDigits(text, 0, 4);
      if ((year | nanos) < 0) {
        return NO_MATCH;
      }
      try {
        long epochDay =
            LocalDate.of((int) year, (int) parseDigits(text, 5, 7), (int) parseDigits(text, 8, 10))
                .toEpochDay();
        long secondOfDay =
            LocalTime.of(
                    (int) parseDigits(text, 11, 13),
                    (int) parseDigits(text, 14, 16),
                    (int) parseDigits(text, 17, 19))
                .toSecondOfDay();
        return (epochDay * 86_400 + secondOfDay - offsetMinutes * 60) * 1000 + nanos / 1_000_000;
      } catch (DateTimeException _) {
        return NO_MATCH;
      }
    }

    /** Returns -1 if the range holds anything but ASCII digits. */
    private static long parseDigits(String text, int start, int end) {
      long value = 0;
      for (int i = start; i < end; i++) {
        int digit = text.charAt(i) - '0';
        if (digit < 0 || digit > 9) {
          return -1;
        }
        value = value * 10 + digit;
      }
      return value;
    }
  }

  /**
   * A {@code java.time} pattern. Omitted date fields default to those of 1970-01-01.
   *
   * @param prefersOffset whether an offset decides if a text also has a zone, as in {@code +07:00Z}
   */
  record Formatted(
      DateTimeFormatter parser,
      DateTimeFormatter printer,
      boolean startsWithVariableWidthYear,
      boolean prefersOffset)
      implements DateSyntax {
    @Override
    public long parseMillis(String text, ZoneId zone, boolean roundUp) {
      try {
        ParsePosition position = new ParsePosition(0);
        // Unlike parse(), this reports a mismatch without the cost of an exception.
        TemporalAccessor unresolved = parser.parseUnresolved(text, position);
        if (unresolved == null || position.getIndex() != text.length()) {
          return NO_MATCH;
        }
        TemporalAccessor fields = parser.parse(text);
        ZoneId offset = prefersOffset ? fields.query(TemporalQueries.offset()) : null;
        ZoneId parsedZone = offset != null ? offset : fields.query(TemporalQueries.zone());
        LocalTime time =
            Objects.requireNonNullElse(
                fields.query(TemporalQueries.localTime()), LocalTime.MIDNIGHT);
        return resolveDate(fields)
            .atTime(roundUp ? fillOmittedFields(time, unresolved, fields) : time)
            .atZone(parsedZone == null ? zone : parsedZone)
            .toInstant()
            .toEpochMilli();
      } catch (DateTimeException | ArithmeticException | IndexOutOfBoundsException _) {
        return NO_MATCH;
      }
    }

    @Override
    public String formatMillis(long millis, ZoneId zone) {
      try {
        return printer.format(
            Instant.ofEpochMilli(millis)
                .atZone(zone.normalized().equals(ZoneOffset.UTC) ? ZoneOffset.UTC : zone));
      } catch (DateTimeException exception) {
        throw WulanException.createIllegalArgument(
            "failed to format date [" + millis + "]: " + exception.getMessage());
      }
    }

    private static LocalDate resolveDate(TemporalAccessor fields) {
      LocalDate date = fields.query(TemporalQueries.localDate());
      if (date != null) {
        return date;
      }
      if (fields.isSupported(IsoFields.WEEK_BASED_YEAR)) {
        return resolveWeek(fields, IsoFields.WEEK_BASED_YEAR, IsoFields.WEEK_OF_WEEK_BASED_YEAR);
      }
      for (WeekFields weeks : List.of(WeekFields.ISO, WeekFields.SUNDAY_START)) {
        if (fields.isSupported(weeks.weekBasedYear())) {
          return resolveWeek(fields, weeks.weekBasedYear(), weeks.weekOfWeekBasedYear());
        }
      }
      int year =
          getField(fields, ChronoField.YEAR, getField(fields, ChronoField.YEAR_OF_ERA, 1970));
      return fields.isSupported(ChronoField.DAY_OF_YEAR)
          ? LocalDate.ofYearDay(year, fields.get(ChronoField.DAY_OF_YEAR))
          : LocalDate.of(
              year,
              getField(fields, ChronoField.MONTH_OF_YEAR, 1),
              getField(fields, ChronoField.DAY_OF_MONTH, 1));
    }

    /** Returns the Monday of the week, or of the first week if the text names none. */
    private static LocalDate resolveWeek(
        TemporalAccessor fields, TemporalField yearField, TemporalField weekField) {
      return LocalDate.of(getField(fields, yearField, 1970), 7, 1)
          .with(IsoFields.WEEK_OF_WEEK_BASED_YEAR, getField(fields, weekField, 1))
          .with(ChronoField.DAY_OF_WEEK, 1);
    }

    private static LocalTime fillOmittedFields(
        LocalTime time, TemporalAccessor unresolved, TemporalAccessor fields) {
      LocalTime filled = fields.isSupported(ChronoField.HOUR_OF_DAY) ? time : time.withHour(23);
      for (ChronoField field :
          List.of(
              ChronoField.MINUTE_OF_HOUR,
              ChronoField.SECOND_OF_MINUTE,
              ChronoField.NANO_OF_SECOND)) {
        if (!unresolved.isSupported(field)) {
          filled = filled.with(field, field.range().getMaximum());
        }
      }
      return filled;
    }

    private static int getField(TemporalAccessor fields, TemporalField field, int defaultValue) {
      return fields.isSupported(field) ? Math.toIntExact(fields.getLong(field)) : defaultValue;
    }
  }
}
