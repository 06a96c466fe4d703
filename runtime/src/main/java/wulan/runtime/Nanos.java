package wulan.runtime;

import java.util.concurrent.TimeUnit;
import wulan.runtime.task.Scheduler;

/** Durations as {@code long} nanoseconds, the unit of {@link Scheduler}. */
public final class Nanos {
  private Nanos() {}

  public static long ofMillis(long millis) {
    return TimeUnit.MILLISECONDS.toNanos(millis);
  }

  public static long ofSeconds(long seconds) {
    return TimeUnit.SECONDS.toNanos(seconds);
  }

  public static long toMillis(long nanos) {
    return TimeUnit.NANOSECONDS.toMillis(nanos);
  }

  /**
   * Returns a bound on what another node's clock measures while this one measures {@code duration},
   * in the same unit. The rates of two clocks differ by at most 10%.
   */
  public static long addClockDrift(long duration) {
    return duration + duration / 8;
  }
}
