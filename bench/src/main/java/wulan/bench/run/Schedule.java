package wulan.bench.run;

import java.time.Duration;
import java.time.Instant;

/**
 * One run: a warm-up that begins at {@code start}, then the measured interval.
 *
 * @param rate this process's operations per second
 * @param stopsOnOverload whether to stop early once two seconds' worth of requests are unanswered
 */
public record Schedule(
    double rate, Instant start, Duration warmup, Duration duration, boolean stopsOnOverload) {
  public Schedule {
    if (!(rate > 0 && Double.isFinite(rate)) || warmup.isNegative() || !duration.isPositive()) {
      throw new IllegalArgumentException(
          "rate and duration must be positive and warmup not negative, but were %s, %s and %s"
              .formatted(rate, duration, warmup));
    }
  }

  /** Returns a run that starts now and lasts its whole duration. */
  public static Schedule createSchedule(double rate, Duration warmup, Duration duration) {
    return new Schedule(rate, Instant.now(), warmup, duration, false);
  }
}
