package wulan.coordinator.admission;

import wulan.runtime.Nanos;

/**
 * Bounds the running requests of a flow that has no {@link ConcurrencyLimit} yet. The first delayed
 * responses of a tenfold overload arrive after about 100 ms, by when a second of work would have
 * started.
 *
 * <p>While requests wait for it, the window grows by one with each response that was not delayed,
 * so it doubles in each round trip. Except for searches, which avoid a silent node, it also grows
 * with time unless responses are delayed: requests for a frozen node get no response.
 */
final class StartWindow {
  private static final double INITIAL_ITEM_COUNT = 512;
  private static final double MIN_REQUEST_COUNT = 4;

  /** While half of the window is in use, it grows by a factor of e in this time. */
  private static final double GROWTH_NANOS = Nanos.ofMillis(200);

  /** A request that cannot wait this long ignores the window, which therefore refuses none. */
  private static final long MIN_WAIT_NANOS = Nanos.ofSeconds(1);

  private static final double ROUND_DECAY_FACTOR = 0.9;

  /** The number of requests beyond the initial size. */
  private double growth;

  private long updateNanos;

  /** Returns whether {@code request} may start beside {@code runningCount} others. */
  boolean admitsRequest(
      AdmissionController.Request request,
      int runningCount,
      double meanItemCount,
      boolean isDelayed,
      long nowNanos) {
    double initialSize =
        Math.max(MIN_REQUEST_COUNT, INITIAL_ITEM_COUNT / Math.max(1, meanItemCount));
    double size = initialSize + growth;
    if (request.kind() != RequestKind.SEARCH && !isDelayed && 2 * runningCount >= size) {
      growth += size * Math.min(1, (double) (nowNanos - updateNanos) / GROWTH_NANOS);
    }
    updateNanos = nowNanos;
    return runningCount < initialSize + growth || request.maxWaitNanos() < MIN_WAIT_NANOS;
  }

  void recordUndelayedResponse() {
    growth++;
  }

  /** Shrinks the window toward its initial size plus twice the {@code runningCount}. */
  void recordRoundWithoutWaiters(int runningCount) {
    growth = Math.max(2.0 * runningCount, growth * ROUND_DECAY_FACTOR);
  }
}
