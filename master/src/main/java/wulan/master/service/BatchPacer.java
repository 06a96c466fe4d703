package wulan.master.service;

/**
 * Limits the rate of state versions. Each one costs every node two messages and invalidates its
 * cached routes, so a large cluster gets fewer and larger ones. A short series, as that of a
 * failover, runs at four times the sustained rate. Not thread-safe.
 */
final class BatchPacer {
  private static final long MIN_INTERVAL_NANOS_PER_NODE = 50_000;
  private static final long SUSTAINED_INTERVAL_NANOS_PER_NODE = 200_000;
  private static final int BURST_VERSION_COUNT = 8;

  /** The time at which the versions so far would have ended at the sustained rate. */
  private long paidUntilNanos = Long.MIN_VALUE / 2;

  private long nextBatchNanos = Long.MIN_VALUE / 2;

  void recordVersion(int nodeCount, long nowNanos) {
    long intervalNanos = nodeCount * SUSTAINED_INTERVAL_NANOS_PER_NODE;
    long burstNanos = BURST_VERSION_COUNT * intervalNanos;
    paidUntilNanos =
        Math.min(Math.max(paidUntilNanos, nowNanos), nowNanos + burstNanos) + intervalNanos;
    nextBatchNanos =
        Math.max(nowNanos + nodeCount * MIN_INTERVAL_NANOS_PER_NODE, paidUntilNanos - burstNanos);
  }

  /** Allows a full series from the next version on, because writes wait for a failover. */
  void resetBurst() {
    paidUntilNanos = Long.MIN_VALUE / 2;
  }

  /** Returns how long the next batch has to wait, which is 0 if it may run now. */
  long computeDelayNanos(long nowNanos) {
    return Math.max(0, nextBatchNanos - nowNanos);
  }
}
