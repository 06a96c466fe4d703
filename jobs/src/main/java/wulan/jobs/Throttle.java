package wulan.jobs;

import wulan.runtime.Units;
import wulan.runtime.task.Scheduler;

/**
 * Spaces the batches of one job so that it writes {@code rate} documents a second. Data loop only.
 */
final class Throttle {
  private final Scheduler scheduler;
  private double rate;
  private long nextStartNanos;
  private long delayedNanos;

  Throttle(Scheduler scheduler, double rate) {
    this.scheduler = scheduler;
    this.rate = rate;
  }

  /** The current delay shrinks or grows with the rate. Returns whether the rate has changed. */
  boolean changeRate(double newRate) {
    if (newRate == rate) {
      return false;
    }
    double owedCount = Double.isInfinite(rate) ? 0 : getDelayNanos() / 1e9 * rate;
    delayedNanos -= getDelayNanos();
    rate = newRate;
    nextStartNanos = 0;
    chargeDocuments(owedCount);
    return true;
  }

  /** Delays the next batch. A negative count returns a part of an earlier charge. */
  void chargeDocuments(double count) {
    long before = getDelayNanos();
    long nanos = (long) Math.clamp(before + count * 1e9 / rate, 0, (double) Units.MAX_NANOS / 2);
    nextStartNanos = scheduler.getNanos() + nanos;
    delayedNanos += nanos - before;
  }

  boolean isLimited() {
    return Double.isFinite(rate);
  }

  long getDelayNanos() {
    return Math.max(0, nextStartNanos - scheduler.getNanos());
  }

  /** Returns for how long the throttle has kept the next batch from starting. */
  long getThrottledNanos() {
    return Math.max(0, delayedNanos - getDelayNanos());
  }
}
