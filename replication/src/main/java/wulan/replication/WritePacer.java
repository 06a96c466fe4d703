package wulan.replication;

import java.util.ArrayList;
import java.util.List;
import wulan.runtime.Nanos;
import wulan.runtime.Scheduler;
import wulan.state.ClusterSettings;
import wulan.state.ClusterState;

/**
 * Starts the small writes of all shards of a node together, so that they share fsyncs, frames and
 * thread wake-ups. The interval grows with the number of concurrent writes, so a client that sends
 * one write at a time never waits. See journal/write-path-cpu.md. Data loop only.
 */
final class WritePacer {
  private static final long INTERVAL_PER_WRITE_NANOS = 500_000;
  private static final long PEAK_WINDOW_NANOS = Nanos.ofSeconds(1);

  private final Scheduler scheduler;
  private List<Runnable> tasks = new ArrayList<>();
  private long maxIntervalNanos;
  private long lastStartNanos;
  private int inFlightCount;
  private int peakCount;
  private int previousPeakCount;
  private long windowEndNanos;

  WritePacer(Scheduler scheduler) {
    this.scheduler = scheduler;
  }

  void applySettings(ClusterState state) {
    maxIntervalNanos =
        Math.clamp(
            ClusterSettings.MAX_WRITE_BATCH_DELAY.get(state), 0, ReplicationContext.TICK_NANOS);
  }

  /** Counts a write that arrives (1) or is acknowledged or refused (-1). */
  void addInFlight(int delta) {
    inFlightCount += delta;
    peakCount = Math.max(peakCount, inFlightCount);
  }

  long getIntervalNanos() {
    return Math.clamp(
        (Math.max(peakCount, previousPeakCount) - 1) * INTERVAL_PER_WRITE_NANOS,
        0,
        maxIntervalNanos);
  }

  /** Runs {@code task} with the next batch, which starts one interval after the previous one. */
  void schedule(Runnable task) {
    tasks.add(task);
    if (tasks.size() == 1) {
      long delayNanos = lastStartNanos + getIntervalNanos() - scheduler.getNanos();
      if (delayNanos > 0) {
        scheduler.schedule(delayNanos, this::startBatch);
      } else {
        startBatch();
      }
    }
  }

  void tick() {
    long nowNanos = scheduler.getNanos();
    if (nowNanos >= windowEndNanos) {
      windowEndNanos = nowNanos + PEAK_WINDOW_NANOS;
      previousPeakCount = peakCount;
      peakCount = inFlightCount;
    }
  }

  private void startBatch() {
    List<Runnable> batch = tasks;
    tasks = new ArrayList<>();
    lastStartNanos = scheduler.getNanos();
    batch.forEach(Runnable::run);
  }
}
