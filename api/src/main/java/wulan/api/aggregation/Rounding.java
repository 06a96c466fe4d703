package wulan.api.aggregation;

import java.time.DayOfWeek;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.time.temporal.ChronoUnit;
import java.time.temporal.IsoFields;
import java.time.zone.ZoneOffsetTransition;
import java.time.zone.ZoneRules;
import org.jspecify.annotations.Nullable;
import wulan.runtime.codec.TypeId;

/** Maps values to the keys of histogram buckets. Dates are epoch milliseconds. */
public sealed interface Rounding {
  /** Returns the key of the bucket that contains {@code value}. */
  double getKey(double value);

  /** Returns the key of the bucket after the one with {@code key}. */
  double getNextKey(double key);

  /**
   * Returns whether the key is known never to fall as a value rises from {@code min} to {@code
   * max}.
   */
  default boolean isMonotonic(double min, double max) {
    return false;
  }

  @TypeId(1)
  record Numeric(double interval, double offset) implements Rounding {
    @Override
    public boolean isMonotonic(double min, double max) {
      return true;
    }

    @Override
    public double getKey(double value) {
      // Adding 0.0 turns -0.0 into 0.0.
      return Math.floor((value - offset) / interval) * interval + offset + 0.0;
    }

    @Override
    public double getNextKey(double key) {
      return getKey(key + interval + interval / 2);
    }
  }

  /**
   * Rounds down in the local time of {@code timeZone}.
   *
   * @param unit a calendar unit of a day or more, or null for multiples of {@code intervalMillis}
   */
  @TypeId(2)
  record Date(@Nullable CalendarUnit unit, long intervalMillis, long offsetMillis, String timeZone)
      implements Rounding {
    @Override
    public double getKey(double value) {
      long millis = (long) value - offsetMillis;
      ZoneId zone = ZoneId.of(timeZone);
      long start =
          unit == null
              ? roundToInterval(millis, zone.getRules())
              : unit.getFirstDay(LocalDate.ofInstant(Instant.ofEpochMilli(millis), zone))
                  .atStartOfDay(zone)
                  .toInstant()
                  .toEpochMilli();
      return (double) (start + offsetMillis);
    }

    /**
     * The key of a fixed interval is the last of a fixed set of instants. That of a calendar unit
     * falls where the zone sets its clocks back across the start of a bucket.
     */
    @Override
    public boolean isMonotonic(double min, double max) {
      if (unit == null) {
        return true;
      }
      ZoneRules rules = ZoneId.of(timeZone).getRules();
      for (ZoneOffsetTransition transition =
              rules.nextTransition(Instant.ofEpochMilli((long) min - offsetMillis));
          transition != null;
          transition = rules.nextTransition(transition.getInstant())) {
        double value = (double) (transition.getInstant().toEpochMilli() + offsetMillis);
        if (value > max) {
          break;
        } else if (transition.isOverlap() && getKey(value) < getKey(value - 1)) {
          return false;
        }
      }
      return true;
    }

    /**
     * Returns the length of the shortest bucket, apart from unusual changes of the zone's offset.
     */
    public long getMinMillis() {
      return unit == null ? intervalMillis : unit.minMillis;
    }

    @Override
    public double getNextKey(double key) {
      // No bucket is shorter than one step, except at a change of the zone's offset.
      double step = (double) (unit == null ? Math.max(1, intervalMillis / 2) : unit.minMillis);
      double value = key + step;
      for (int i = 0; i < 1000 && getKey(value) <= key; i++) {
        value += step;
      }
      double nextKey = getKey(value);
      // The last step can have passed a bucket that such a change has shortened.
      for (double earlier = getKey(nextKey - 1);
          earlier > key && earlier < nextKey;
          earlier = getKey(nextKey - 1)) {
        nextKey = earlier;
      }
      return nextKey;
    }

    private long roundToInterval(long millis, ZoneRules rules) {
      long instant = millis;
      while (true) {
        long zoneMillis = rules.getOffset(Instant.ofEpochMilli(instant)).getTotalSeconds() * 1000L;
        long start = instant - Math.floorMod(instant + zoneMillis, intervalMillis);
        ZoneOffsetTransition transition =
            rules.previousTransition(Instant.ofEpochMilli(instant + 1));
        if (transition == null || transition.getInstant().toEpochMilli() <= start) {
          return start;
        }
        long transitionMillis = transition.getInstant().toEpochMilli();
        if (transition.isGap() && toMillis(transition.getDateTimeBefore()) <= start + zoneMillis) {
          return transitionMillis;
        }
        instant = transitionMillis - 1;
      }
    }

    private static long toMillis(LocalDateTime localTime) {
      return localTime.toInstant(ZoneOffset.UTC).toEpochMilli();
    }
  }

  enum CalendarUnit {
    @TypeId(0)
    DAY(1),
    @TypeId(1)
    WEEK(7),
    @TypeId(2)
    MONTH(28),
    @TypeId(3)
    QUARTER(89),
    @TypeId(4)
    YEAR(365);

    private final long minMillis;

    CalendarUnit(int minDayCount) {
      this.minMillis = Duration.ofDays(minDayCount).minus(2, ChronoUnit.HOURS).toMillis();
    }

    private LocalDate getFirstDay(LocalDate date) {
      return switch (this) {
        case DAY -> date;
        case WEEK -> date.with(DayOfWeek.MONDAY);
        case MONTH -> date.withDayOfMonth(1);
        case QUARTER -> date.with(IsoFields.DAY_OF_QUARTER, 1);
        case YEAR -> date.withDayOfYear(1);
      };
    }
  }
}
