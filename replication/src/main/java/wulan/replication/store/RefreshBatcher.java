package wulan.replication.store;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import wulan.runtime.Cancellable;
import wulan.runtime.Nanos;
import wulan.runtime.task.Scheduler;

/**
 * Refreshes the searched copies of a node together, shortly before the coordinators start their
 * next batch of requests at a multiple of the interval on the wall clock. The refreshes then share
 * one task and warm caches, and no search waits for them. A search that arrives earlier starts them
 * at once, so a wrong clock costs only speed. While most batches end like that, no refresh is
 * deferred. See journal/decisions/refresh-batches.md. Data loop only.
 */
public final class RefreshBatcher {
  /** A batch starts this long before the next requests, because its timer waits for a tick. */
  static final long LEAD_MILLIS = 5;

  /** A larger batch would gain little, and would not end within {@link #LEAD_MILLIS}. */
  static final int MAX_BATCH_SIZE = 16;

  /** Deferral pauses once searches have started this many batches more than the timer. */
  static final int MAX_BLOCKED_EXCESS = 16;

  /** After a pause, this many batches that searches start lead to the next one. */
  static final int PROBE_BATCH_COUNT = 4;

  static final long PAUSE_NANOS = Nanos.ofSeconds(1);

  private static final long MAX_INTERVAL_MILLIS = 100;

  private final Scheduler scheduler;
  private List<Runnable> refreshes = new ArrayList<>();
  private @Nullable Cancellable timer;
  private long intervalMillis;
  private int blockedExcess;
  private long pauseEndNanos;

  public RefreshBatcher(Scheduler scheduler) {
    this.scheduler = scheduler;
  }

  /** Sets the longest interval between two batches of requests. With 0, nothing is deferred. */
  public void setInterval(long intervalNanos) {
    intervalMillis = Math.min(Nanos.toMillis(intervalNanos), MAX_INTERVAL_MILLIS);
  }

  /** Returns false if the caller must refresh at once. Never runs {@code refresh} inline. */
  boolean tryDeferRefresh(Runnable refresh) {
    if (refreshes.isEmpty()) {
      long delayMillis = computeDelayMillis();
      if (delayMillis <= 0 || scheduler.getNanos() < pauseEndNanos) {
        return false;
      }
      timer = scheduler.scheduleTask(Nanos.ofMillis(delayMillis), this::runDueBatch);
    }
    refreshes.add(refresh);
    if (refreshes.size() == MAX_BATCH_SIZE) {
      scheduler.executeTask(this::runBatch);
    }
    return true;
  }

  /** Runs the deferred refreshes, because a search needs one of them. */
  void handleBlockedSearch() {
    if (++blockedExcess == MAX_BLOCKED_EXCESS) {
      blockedExcess -= PROBE_BATCH_COUNT;
      pauseEndNanos = scheduler.getNanos() + PAUSE_NANOS;
    }
    runBatch();
  }

  private long computeDelayMillis() {
    return intervalMillis <= 0
        ? 0
        : intervalMillis - Math.floorMod(scheduler.getWallMillis(), intervalMillis) - LEAD_MILLIS;
  }

  private void runDueBatch() {
    blockedExcess = Math.max(0, blockedExcess - 1);
    runBatch();
  }

  private void runBatch() {
    if (timer != null) {
      timer.cancelTask();
      timer = null;
    }
    List<Runnable> batch = refreshes;
    refreshes = new ArrayList<>();
    batch.forEach(Runnable::run);
  }
}
