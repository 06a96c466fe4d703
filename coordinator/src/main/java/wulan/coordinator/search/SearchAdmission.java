package wulan.coordinator.search;

import org.jspecify.annotations.Nullable;
import wulan.runtime.Nanos;
import wulan.runtime.Scheduler;
import wulan.runtime.WulanException;

/**
 * Limits the searches that one coordinator has in progress. Under lasting overload it refuses whole
 * searches at the start, before the data nodes' queues fill and make every search partial.
 *
 * <p>The signal is a search's <em>delay</em>: the longest time that one of its requests spent in
 * queues and on the network. Expensive searches alone, or one slow node, do not lower the limit.
 * Data loop only.
 */
final class SearchAdmission {
  static final int MAX_LIMIT = 2_000;

  /** The limit always allows this many searches, and this many requests to nodes. */
  private static final int MIN_LIMIT = 8;

  private static final int MIN_REQUEST_LIMIT = 192;

  private static final long TARGET_DELAY_NANOS = Nanos.ofMillis(40);
  private static final long WINDOW_NANOS = Nanos.ofMillis(100);

  /** Most searches are delayed for this many windows before the limit falls, unlike in a pause. */
  private static final int OVERLOADED_WINDOW_COUNT = 5;

  private final Scheduler scheduler;
  private int runningCount;
  private int limit = MAX_LIMIT;
  private long windowEndNanos;
  private int roundCount;
  private int delayedRoundCount;
  private int requestCount;
  private int overloadedWindowCount;

  SearchAdmission(Scheduler scheduler) {
    this.scheduler = scheduler;
  }

  /** Returns null and counts a search as running, or returns a 429. */
  @Nullable WulanException tryAdmit() {
    if (runningCount >= limit) {
      return WulanException.createRejection(
          "the cluster is overloaded: this node already coordinates "
              + runningCount
              + " searches, and its current limit is "
              + limit);
    }
    runningCount++;
    return null;
  }

  void releasePermit() {
    runningCount--;
  }

  /** Records a completed round that had {@code nodeCount} answers. */
  void recordRound(int nodeCount, long delayNanos) {
    roundCount++;
    requestCount += nodeCount;
    delayedRoundCount += delayNanos > TARGET_DELAY_NANOS ? 1 : 0;
    long nowNanos = scheduler.getNanos();
    if (nowNanos < windowEndNanos) {
      return;
    }
    if (2 * delayedRoundCount <= roundCount) {
      overloadedWindowCount = limit == MAX_LIMIT ? 0 : overloadedWindowCount;
      limit = Math.min(MAX_LIMIT, limit + limit / 4);
    } else if (++overloadedWindowCount >= OVERLOADED_WINDOW_COUNT) {
      int minLimit =
          Math.max(MIN_LIMIT, MIN_REQUEST_LIMIT * roundCount / Math.max(roundCount, requestCount));
      limit = Math.max(minLimit, Math.min(limit, runningCount) * 3 / 4);
    }
    windowEndNanos = nowNanos + WINDOW_NANOS;
    roundCount = 0;
    delayedRoundCount = 0;
    requestCount = 0;
  }
}
