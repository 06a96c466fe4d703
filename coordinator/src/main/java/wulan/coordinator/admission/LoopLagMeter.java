package wulan.coordinator.admission;

import wulan.runtime.Nanos;
import wulan.runtime.task.Scheduler;

/**
 * Measures how late the timers of a loop run, which is how long its other work is queued. That loop
 * only.
 */
final class LoopLagMeter {
  private static final long PROBE_NANOS = Nanos.ofMillis(20);

  private final Scheduler scheduler;
  private boolean probeScheduled;
  private long lagNanos;
  private long previousLagNanos;

  LoopLagMeter(Scheduler scheduler) {
    this.scheduler = scheduler;
  }

  /**
   * Returns the smaller of the last two measurements, which ignores a pause, and starts the next.
   */
  long sampleLagNanos() {
    if (!probeScheduled) {
      probeScheduled = true;
      long dueNanos = scheduler.getNanos() + PROBE_NANOS;
      scheduler.scheduleTask(
          PROBE_NANOS,
          () -> {
            probeScheduled = false;
            previousLagNanos = lagNanos;
            lagNanos = Math.max(0, scheduler.getNanos() - dueNanos);
          });
    }
    return Math.min(lagNanos, previousLagNanos);
  }
}
