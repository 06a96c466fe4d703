package wulan.coordinator.document;

import wulan.runtime.task.Scheduler;

/**
 * Gives each write request its {@code requestTime}, in microseconds. The clock starts at the wall
 * time, advances with the monotonic clock, and adopts any later time that a primary reports, so the
 * clocks of all coordinators converge.
 *
 * <p>No guarantee depends on the value. A primary refuses a retry whose time is not above that of
 * every request that it has forgotten, so a wrong clock can only leave an outcome unknown. Data
 * loop only.
 */
final class RequestClock {
  private final Scheduler scheduler;
  private long offsetMicros;

  RequestClock(Scheduler scheduler) {
    this.scheduler = scheduler;
    offsetMicros = Math.max(1, scheduler.getWallMillis()) * 1000 - readMonotonicMicros();
  }

  /** Returns a positive time. */
  long readTime() {
    return offsetMicros + readMonotonicMicros();
  }

  /** Makes every later {@link #readTime} at least {@code requestTime}. */
  void advanceTo(long requestTime) {
    offsetMicros = Math.max(offsetMicros, requestTime - readMonotonicMicros());
  }

  private long readMonotonicMicros() {
    return scheduler.getNanos() / 1000;
  }
}
