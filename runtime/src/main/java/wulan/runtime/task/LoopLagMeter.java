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

  /** A task or a message counts as at least this much CPU time, for the work that it causes. */
  private static final long MIN_TASK_NANOS = 250_000;

  private final Scheduler scheduler;
  private LongConsumer listener = _ -> {};
  private boolean probeScheduled;
  private long backlogNanos;
  private long previousBacklogNanos;
  private long measuredNanos;

  public LoopLagMeter(Scheduler scheduler) {
    this.scheduler = scheduler;
  }

  /** Passes each lag to {@code newListener}, which replaces the previous listener. */
  public void setListener(LongConsumer newListener) {
    listener = newListener;
  }

  /**
   * Returns the part of the lag that the loop's own work can explain, and starts the next
   * measurement. The rest is the wait for a core, which fewer requests would not shorten. The value
   * is the smaller of the last two, which ignores a pause.
   */
  public long sampleBacklogNanos() {
    if (!probeScheduled) {
      probeScheduled = true;
      long nowNanos = scheduler.getNanos();
      if (nowNanos - measuredNanos > MAX_AGE_NANOS) {
        backlogNanos = 0;
      }
      long taskCount = scheduler.getStartedTaskCount();
      long cpuNanos = scheduler.getCpuNanos();
      scheduler.scheduleTask(
          PROBE_NANOS, () -> finishProbe(nowNanos + PROBE_NANOS, taskCount, cpuNanos));
    }
    return Math.min(backlogNanos, previousBacklogNanos);
  }

  private void finishProbe(long dueNanos, long startTaskCount, long startCpuNanos) {
    probeScheduled = false;
    measuredNanos = scheduler.getNanos();
    previousBacklogNanos = backlogNanos;
    long lagNanos = Math.max(0, measuredNanos - dueNanos);
    double workNanos =
        (double)
            Math.max(
                (scheduler.getStartedTaskCount() - startTaskCount) * MIN_TASK_NANOS,
                scheduler.getCpuNanos() - startCpuNanos);
    backlogNanos = (long) (lagNanos * Math.min(1, workNanos / (PROBE_NANOS + lagNanos)));
    listener.accept(lagNanos);
  }
}
