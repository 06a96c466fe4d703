package wulan.coordinator.search.admission;

import java.util.concurrent.atomic.AtomicInteger;
import wulan.runtime.Nanos;

/**
 * The adaptive limit on the searches of one index that a coordinator has in progress.
 *
 * <p>The signal is a round's <em>delay</em>: the longest time that one of its requests spent in
 * queues and on the network. Expensive searches alone, or one slow node, do not lower the limit.
 * Search loop only, unless noted.
 */
final class ConcurrencyLimit {
  /** Half of the node's limit, so that one index cannot take all of that. */
  static final int MAX_LIMIT = SearchAdmission.MAX_RUNNING_COUNT / 2;

  /** The limit always allows this many searches, and this many requests to nodes. */
  private static final int MIN_LIMIT = 8;

  private static final int MIN_REQUEST_LIMIT = 96;
  private static final long TARGET_DELAY_NANOS = Nanos.ofMillis(40);
  private static final long WINDOW_NANOS = Nanos.ofMillis(100);

  /** Most searches are delayed for this many windows before the limit falls, unlike in a pause. */
  private static final int OVERLOADED_WINDOW_COUNT = 5;

  /** The searches that {@link #tryPassPrecheck} has passed since a permit was last requested. */
  private final AtomicInteger precheckedCount = new AtomicInteger();

  private volatile int runningCount;
  private volatile int limit = MAX_LIMIT;
  private long windowEndNanos;
  private int roundCount;
  private int delayedRoundCount;
  private int requestCount;
  private int overloadedWindowCount;

  int getLimit() {
    return limit;
  }

  /** Returns whether a search that arrives now can expect a permit. Callable from any thread. */
  boolean tryPassPrecheck() {
    int count = runningCount;
    return count == 0 || count + precheckedCount.incrementAndGet() <= limit;
  }

  boolean tryAcquirePermit() {
    precheckedCount.set(0);
    int count = runningCount;
    if (count >= limit) {
      return false;
    }
    runningCount = count + 1;
    return true;
  }

  void releasePermit() {
    int count = runningCount;
    runningCount = count - 1;
  }

  /** Records a completed round that had {@code nodeCount} answers. */
  void recordRound(int nodeCount, long delayNanos, long nowNanos) {
    roundCount++;
    requestCount += nodeCount;
    delayedRoundCount += delayNanos > TARGET_DELAY_NANOS ? 1 : 0;
    if (nowNanos < windowEndNanos) {
      return;
    }
    if (2 * delayedRoundCount <= roundCount) {
      overloadedWindowCount = limit == MAX_LIMIT ? 0 : overloadedWindowCount;
      int current = limit;
      limit = Math.min(MAX_LIMIT, current + current / 4);
    } else if (++overloadedWindowCount >= OVERLOADED_WINDOW_COUNT) {
      int minLimit =
          Math.max(MIN_LIMIT, MIN_REQUEST_LIMIT * roundCount / Math.max(roundCount, requestCount));
      int usedCount = Math.min(limit, runningCount);
      limit = Math.max(minLimit, usedCount * 3 / 4);
    }
    windowEndNanos = nowNanos + WINDOW_NANOS;
    roundCount = 0;
    delayedRoundCount = 0;
    requestCount = 0;
  }
}
