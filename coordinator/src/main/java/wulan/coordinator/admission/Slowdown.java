package wulan.coordinator.admission;

import wulan.runtime.Nanos;

/**
 * The state of a flow whose backlog has grown without a {@linkplain SurgeDetector surge}. The flow
 * then ignores its {@link ConcurrencyLimit}, which can itself be the cause of the backlog: a wait
 * for a core lowers it in every round, and on hundreds of nodes it is too small to absorb the
 * variance of the arrivals. Overload is decided by the total wait of the requests instead, which
 * all coordinators observe alike.
 */
final class Slowdown {
  /**
   * A growing backlog is overload once a request has waited this long for admission. The responses
   * of a severe slowdown are too late to show that in time.
   */
  static final long MAX_ADMISSION_WAIT_NANOS = Nanos.ofMillis(1500);

  /** The items that all nodes together run, which the queues of the data nodes can hold. */
  private static final int CLUSTER_ITEM_COUNT = 6400;

  private static final int MIN_ITEM_COUNT = 512;

  /** The running requests are about this much work at the current throughput. */
  private static final double RUNNING_WORK_NANOS = Nanos.ofMillis(700);

  /** The requests beyond that work, which absorb the variance of the arrivals at a low rate. */
  private static final int MIN_REQUEST_COUNT = 16;

  private static final long WINDOW_NANOS = Nanos.ofMillis(500);
  private static final int MIN_WINDOW_REQUEST_COUNT = 4;

  /** A window is late if each of its requests has waited longer. */
  private static final long MAX_WAIT_NANOS = Nanos.ofMillis(400);

  /** Late windows are overload after this time, unless the wait is shrinking. */
  private static final long MAX_LATE_NANOS = Nanos.ofMillis(2500);

  private static final double MIN_UNSHRUNK_SHARE = 0.97;
  private static final long MIN_GROWTH_NANOS = Nanos.ofMillis(100);
  private static final long MAX_CONSTANT_WAIT_NANOS = Nanos.ofSeconds(1);

  /** A window is compared with the one that is this many earlier, which exceeds their noise. */
  private static final int COMPARISON_DISTANCE = 3;

  // Windows follow the arrival times of the requests, because their responses are late.
  private long windowStartNanos;
  private int windowRequestCount;
  private long windowWaitNanos = Long.MAX_VALUE;
  private long timelyWindowEndNanos;

  /** The shortest waits of the latest windows, as a ring buffer. */
  private final long[] earlierWaitNanos = new long[COMPARISON_DISTANCE];

  private int windowIndex;

  private double recentResponseCount;
  private long responseNanos;
  private long latestWaitNanos;
  private boolean lasting;

  Slowdown(long nowNanos) {
    windowStartNanos = nowNanos;
    timelyWindowEndNanos = nowNanos;
    responseNanos = nowNanos;
  }

  /**
   * Returns the number of requests that one node may run. A started request cannot be refused, so
   * the limit is about as many as have completed in the last {@link #RUNNING_WORK_NANOS}.
   */
  double computeLimit(int nodeCount, double meanItemCount, long nowNanos) {
    double maxItemCount = Math.max(MIN_ITEM_COUNT, CLUSTER_ITEM_COUNT / nodeCount);
    return Math.min(
        maxItemCount / Math.max(1, meanItemCount),
        MIN_REQUEST_COUNT + countRecentResponses(nowNanos));
  }

  private double countRecentResponses(long nowNanos) {
    return recentResponseCount * Math.exp((responseNanos - nowNanos) / RUNNING_WORK_NANOS);
  }

  /** {@code waitNanos} is the sum of the wait for admission and the reported delay. */
  void recordResponse(long arrivalNanos, long waitNanos, boolean hasWaiters, long nowNanos) {
    recentResponseCount = countRecentResponses(nowNanos) + 1;
    responseNanos = nowNanos;
    latestWaitNanos = waitNanos;
    windowWaitNanos = Math.min(windowWaitNanos, waitNanos);
    if (++windowRequestCount < MIN_WINDOW_REQUEST_COUNT
        || arrivalNanos - windowStartNanos < WINDOW_NANOS) {
      return;
    }
    if (windowWaitNanos <= MAX_WAIT_NANOS) {
      timelyWindowEndNanos = arrivalNanos;
    }
    // The backlogs of other nodes can keep the queues full, so a constant wait proves less.
    double minLastingNanos =
        hasWaiters || windowWaitNanos > MAX_CONSTANT_WAIT_NANOS
            ? MIN_UNSHRUNK_SHARE * earlierWaitNanos[windowIndex]
            : earlierWaitNanos[windowIndex] + MIN_GROWTH_NANOS;
    lasting =
        arrivalNanos - timelyWindowEndNanos >= MAX_LATE_NANOS && windowWaitNanos >= minLastingNanos;
    earlierWaitNanos[windowIndex] = windowWaitNanos;
    windowIndex = (windowIndex + 1) % COMPARISON_DISTANCE;
    windowStartNanos = arrivalNanos;
    windowRequestCount = 0;
    windowWaitNanos = Long.MAX_VALUE;
  }

  /** Returns whether the slowdown has turned out to be overload. */
  boolean isOverload(boolean isSurge) {
    return lasting || (isSurge && latestWaitNanos > MAX_WAIT_NANOS);
  }
}
