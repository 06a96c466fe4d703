package wulan.replication.write;

import java.util.ArrayList;
import java.util.List;
import wulan.replication.ReplicationContext;
import wulan.runtime.task.Scheduler;
import wulan.state.ClusterState;
import wulan.state.settings.ClusterSettings;

/**
 * Starts the small writes of all shards of a node together, once per interval, so that they share
 * fsyncs, frames and thread wake-ups. The node's replicas wait for the same fsync. See
 * journal/decisions/write-path-cpu.md. Data loop only.
 *
 * <p>Pacing would throttle clients that send a write only after the previous answer. To tell them
 * from an independent stream of writes, each cycle begins with a short probe at another interval:
 * the full one while pacing is off, and half of it while pacing is on. Pacing is on only while the
 * arrival rate does not depend on the delay. Cycles follow the wall clock, so that the nodes of a
 * cluster probe together; a wrong clock costs only speed.
 */
public final class WritePacer {
  private static final long CYCLE_MILLIS = 2000;
  private static final long PROBE_MILLIS = 150;

  /** Below this many requests in a cycle, too few would share an interval. */
  private static final int MIN_CYCLE_WRITE_COUNT = 120;

  private static final double MIN_RELATIVE_DIFFERENCE = 0.15;
  private static final double MIN_STANDARD_DEVIATIONS = 2.5;

  /** The first operations of a batch wait for the others for at most this part of the interval. */
  private static final int RESOLVE_DIVISOR = 4;

  private final Scheduler scheduler;
  private List<Runnable> tasks = new ArrayList<>();
  private long maxIntervalNanos;

  /**
   * The tasks of the last batch that have not appended to the log, and how long those are awaited.
   */
  private int resolvingCount;

  private long resolveDeadlineNanos;

  private int inFlightCount;
  private boolean pacing;

  // The measurements of the current cycle.
  private long cycle;
  private int probeWriteCount;
  private int otherWriteCount;
  private boolean concurrent;

  /** Whether the previous cycle had enough concurrent writes for a probe. */
  private boolean probing;

  public WritePacer(Scheduler scheduler) {
    this.scheduler = scheduler;
  }

  public void applySettings(ClusterState state) {
    maxIntervalNanos =
        Math.clamp(
            ClusterSettings.MAX_WRITE_BATCH_DELAY.getValue(state),
            0,
            ReplicationContext.TICK_NANOS);
  }

  void recordArrival() {
    if (advanceCycle()) {
      probeWriteCount++;
    } else {
      otherWriteCount++;
    }
    concurrent |= inFlightCount > 0;
    inFlightCount++;
  }

  void recordCompletion() {
    inFlightCount--;
  }

  /** Returns how long a replica's fsync waits: until the next batch is resolved. */
  public long getReplicaSyncDelayNanos() {
    long intervalNanos = getIntervalNanos();
    return computeStartDelay(intervalNanos) + intervalNanos / RESOLVE_DIVISOR;
  }

  /** Records that a primary appends, and returns how long its fsync waits for the other shards. */
  public long recordAppend() {
    resolvingCount = Math.max(0, resolvingCount - 1);
    return resolvingCount == 0 ? 0 : Math.max(0, resolveDeadlineNanos - scheduler.getNanos());
  }

  /**
   * Batches start at the multiples of the interval, so that replicas know when the next one does.
   */
  private long computeStartDelay(long intervalNanos) {
    return intervalNanos == 0 ? 0 : intervalNanos - scheduler.getNanos() % intervalNanos;
  }

  private long getIntervalNanos() {
    if (advanceCycle() && probing) {
      // Half the interval would not delay clients whose writes take about that long unpaced.
      return pacing ? maxIntervalNanos / 2 : maxIntervalNanos;
    }
    return pacing ? maxIntervalNanos : 0;
  }

  /** Runs {@code task} with the next batch. */
  void scheduleTask(Runnable task) {
    tasks.add(task);
    if (tasks.size() == 1) {
      long delayNanos = computeStartDelay(getIntervalNanos());
      if (delayNanos > 0) {
        scheduler.scheduleTask(delayNanos, this::startBatch);
      } else {
        startBatch();
      }
    }
  }

  /** Evaluates a cycle that has ended; returns whether the current one is in its probe. */
  private boolean advanceCycle() {
    long wallMillis = scheduler.getWallMillis();
    long currentCycle = Math.floorDiv(wallMillis, CYCLE_MILLIS);
    if (currentCycle != cycle) {
      boolean busy =
          currentCycle == cycle + 1
              && concurrent
              && probeWriteCount + otherWriteCount >= MIN_CYCLE_WRITE_COUNT;
      pacing = busy && probing && !isRateDelayed();
      probing = busy;
      cycle = currentCycle;
      probeWriteCount = 0;
      otherWriteCount = 0;
      concurrent = false;
    }
    return Math.floorMod(wallMillis, CYCLE_MILLIS) < PROBE_MILLIS;
  }

  /** Returns whether significantly more writes arrived while the interval was shorter. */
  private boolean isRateDelayed() {
    double expectedCount = (double) otherWriteCount * PROBE_MILLIS / (CYCLE_MILLIS - PROBE_MILLIS);
    double gain = pacing ? probeWriteCount - expectedCount : expectedCount - probeWriteCount;
    return gain
        > Math.max(
            MIN_RELATIVE_DIFFERENCE * expectedCount,
            MIN_STANDARD_DEVIATIONS * Math.sqrt(expectedCount));
  }

  private void startBatch() {
    List<Runnable> batch = tasks;
    tasks = new ArrayList<>();
    resolvingCount = batch.size();
    resolveDeadlineNanos = scheduler.getNanos() + getIntervalNanos() / RESOLVE_DIVISOR;
    batch.forEach(Runnable::run);
  }
}
