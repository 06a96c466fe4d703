package wulan.runtime.task;

import java.util.function.LongConsumer;
import wulan.runtime.Nanos;

/**
 * Measures how late the timers of a loop run. That is how long a message waits in its socket, while
 * the loop handles others or its thread waits for a core. An idle loop runs no timer for this. That
 * loop only.
 */
public final class LoopLagMeter {
  private static final long PROBE_NANOS = Nanos.ofMillis(20);

  /** An older measurement belongs to traffic that has ended. */
  private static final long MAX_AGE_NANOS = Nanos.ofSeconds(1);

  private final Scheduler scheduler;
  private LongConsumer listener = _ -> {};
  private boolean probeScheduled;
  private long lagNanos;
  private long previousLagNanos;
  private long measuredNanos;

  public LoopLagMeter(Scheduler scheduler) {
    this.scheduler = scheduler;
  }

  /** Passes each measurement to {@code newListener}, which replaces the previous listener. */
  public void setListener(LongConsumer newListener) {
    listener = newListener;
  }

  /**
   * Returns the smaller of the last two measurements, which ignores a pause, and starts the next.
   */
  public long sampleLagNanos() {
    if (!probeScheduled) {
      probeScheduled = true;
      long nowNanos = scheduler.getNanos();
      if (nowNanos - measuredNanos > MAX_AGE_NANOS) {
        lagNanos = 0;
      }
      scheduler.scheduleTask(PROBE_NANOS, () -> finishProbe(nowNanos + PROBE_NANOS));
    }
    return Math.min(lagNanos, previousLagNanos);
  }

  private void finishProbe(long dueNanos) {
    probeScheduled = false;
    measuredNanos = scheduler.getNanos();
    previousLagNanos = lagNanos;
    lagNanos = Math.max(0, measuredNanos - dueNanos);
    listener.accept(lagNanos);
  }
}
