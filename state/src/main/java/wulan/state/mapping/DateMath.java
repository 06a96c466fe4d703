package wulan.state.mapping;

import java.time.DateTimeException;
import java.time.DayOfWeek;
import java.time.Instant;
import java.time.ZoneId;
import java.time.ZonedDateTime;
import java.time.temporal.ChronoUnit;
import wulan.runtime.Failure;
import wulan.runtime.WulanException;

/** Evaluates expressions such as {@code now-7d/d} and {@code 2025-01-01||+1M}. */
public final class DateMath {
  private DateMath() {}

  /** Returns whether the value of {@code text} depends on the current time. */
  public static boolean usesNow(String text) {
    return text.startsWith("now");
  }

  /** Parses a zone ID or an offset; throws a 400 if it is invalid. */
  public static ZoneId parseZone(String text) {
    try {
      return ZoneId.of(text);
    } catch (DateTimeException exception) {
      throw WulanException.createIllegalArgument(
          "invalid time_zone [" + text + "]: " + exception.getMessage());
    }
  }

  /**
   * Returns the epoch milliseconds of a date or an expression, or throws a 400.
   *
   * @param roundUp whether rounding goes to the unit's last millisecond, for {@code gt} and {@code
   *     lte}
   */
  public static long parseMillis(
      String text, DateFormat format, long nowMillis, ZoneId zone, boolean roundUp) {
    if (usesNow(text)) {
      return applyOperators(text.substring("now".length()), nowMillis, zone, roundUp);
    }
    int separator = text.indexOf("||");
    long anchorMillis;
    try {
      anchorMillis =
          separator < 0
              ? format.parseMillis(text, zone, roundUp)
              : format.parseMillis(text.substring(0, separator), zone, false);
    } catch (WulanException cause) {
      throw new Failure(400, "parse_exception", cause.getFailure().reason())
          .withCause(cause.getFailure())
          .toException();
    }
    return separator < 0
        ? anchorMillis
        : applyOperators(text.substring(separator + 2), anchorMillis, zone, roundUp);
  }

  private static long applyOperators(
      String expression, long anchorMillis, ZoneId zone, boolean roundUp) {
    try {
      ZonedDateTime time = Instant.ofEpochMilli(anchorMillis).atZone(zone);
      int offset = 0;
      while (offset < expression.length()) {
        char operator = expression.charAt(offset++);
        if (operator != '+' && operator != '-' && operator != '/') {
          throw createParseError("operator not supported for date math [" + expression + "]");
        }
        int digitsStart = offset;
        while (offset < expression.length()
            && expression.charAt(offset) >= '0'
            && expression.charAt(offset) <= '9') {
          offset++;
        }
        if (offset == expression.length()) {
          throw createParseError("truncated date math [" + expression + "]");
        }
        int amount =
            offset == digitsStart ? 1 : Integer.parseInt(expression, digitsStart, offset, 10);
        ChronoUnit unit = parseUnit(expression, offset++);
        if (operator != '/') {
          time = time.plus(operator == '+' ? amount : -amount, unit);
        } else if (amount != 1) {
          throw createParseError(
              "rounding `/` can only be used on single unit types [" + expression + "]");
        } else {
          time =
              roundUp
                  ? roundDown(time, unit).plus(1, unit).minus(1, ChronoUnit.MILLIS)
                  : roundDown(time, unit);
        }
      }
      return time.toInstant().toEpochMilli();
    } catch (DateTimeException | ArithmeticException | NumberFormatException _) {
      throw createParseError("date math [" + expression + "] is out of range");
    }
  }

  private static ChronoUnit parseUnit(String expression, int offset) {
    return switch (expression.charAt(offset)) {
      case 'y' -> ChronoUnit.YEARS;
      case 'M' -> ChronoUnit.MONTHS;
      case 'w' -> ChronoUnit.WEEKS;
      case 'd' -> ChronoUnit.DAYS;
      case 'h', 'H' -> ChronoUnit.HOURS;
      case 'm' -> ChronoUnit.MINUTES;
      case 's' -> ChronoUnit.SECONDS;
      default ->
          throw createParseError(
              "unit ["
                  + expression.charAt(offset)
                  + "] not supported for date math ["
                  + expression
                  + "]");
    };
  }

  private static ZonedDateTime roundDown(ZonedDateTime time, ChronoUnit unit) {
    return switch (unit) {
      case YEARS -> time.withDayOfYear(1).truncatedTo(ChronoUnit.DAYS);
      case MONTHS -> time.withDayOfMonth(1).truncatedTo(ChronoUnit.DAYS);
      case WEEKS -> time.with(DayOfWeek.MONDAY).truncatedTo(ChronoUnit.DAYS);
      default -> time.truncatedTo(unit);
    };
  }

  private static WulanException createParseError(String reason) {
    return new WulanException(400, "parse_exception", reason);
  }
}
