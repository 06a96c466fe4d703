package wulan.coordinator.admission;

import wulan.runtime.Nanos;

/**
 * Tells overload from a backlog that ends by itself. Under overload, the backlog keeps reaching new
 * maxima although requests complete. It does not after a pause or a failover, when it shrinks, nor
 * with a fixed pool of clients, when it is constant.
 */
final class OverloadDetector {
  private static final int MIN_MAXIMUM_COUNT = 3;
  private static final long MIN_GROWTH_NANOS = Nanos.ofMillis(500);

  /** A refused pool of clients that retries at once would otherwise look like overload forever. */
  private static final long MAX_OVERLOAD_NANOS = Nanos.ofSeconds(30);

  private int maxBacklog;
  private int maximumCount;
  private long firstMaximumNanos;
  private boolean growing;
  private boolean overloaded;
  private long overloadEndNanos;

  boolean isOverloaded() {
    return overloaded;
  }

  /** Returns whether the backlog has reached a new maximum in the last round, without overload. */
  boolean isGrowing() {
    return growing;
  }

  /**
   * Records the end of a round in which requests have completed and others still wait.
   *
   * @param backlog the number of running and waiting requests
   * @param isExcessive whether the backlog and the longest wait are beyond what is tolerated
   */
  void recordRound(long nowNanos, int backlog, boolean isExcessive) {
    growing = !overloaded && backlog > maxBacklog;
    if (overloaded) {
      if (nowNanos >= overloadEndNanos) {
        // The growth stays proven, so an excessive backlog is overload again at its next maximum.
        overloaded = false;
        maxBacklog = backlog;
      }
    } else if (growing) {
      maxBacklog = backlog;
      if (maximumCount++ == 0) {
        firstMaximumNanos = nowNanos;
      }
      overloaded =
          isExcessive
              && maximumCount >= MIN_MAXIMUM_COUNT
              && nowNanos - firstMaximumNanos >= MIN_GROWTH_NANOS;
      overloadEndNanos = nowNanos + MAX_OVERLOAD_NANOS;
    }
  }

  /** Starts an overload that a {@link Slowdown} has found. */
  void startOverload(long nowNanos) {
    overloaded = true;
    overloadEndNanos = nowNanos + MAX_OVERLOAD_NANOS;
  }

  /** Forgets the growth so far, unless it has already shown overload. */
  void forgetGrowth() {
    growing = false;
    if (!overloaded) {
      maxBacklog = 0;
      maximumCount = 0;
    }
  }

  void endOverload() {
    overloaded = false;
    forgetGrowth();
  }
}
