package wulan.coordinator.search.routing;

import wulan.runtime.Nanos;

/**
 * How long a node may stay silent before its shards are also sent to their other copies. It follows
 * the mean latency of all nodes, so that expensive searches and overload do not double the work.
 * Search loop only.
 */
public final class HedgeDelay {
  public static final long MIN_NANOS = Nanos.ofMillis(50);
  private static final long MAX_NANOS = Nanos.ofSeconds(2);
  private static final int LATENCY_MULTIPLE = 4;

  private long meanLatencyNanos;

  public long getNanos() {
    return Math.max(MIN_NANOS, LATENCY_MULTIPLE * meanLatencyNanos);
  }

  public void recordLatency(long nanos) {
    // One outlier raises the delay only a little.
    long sampleNanos = Math.min(nanos, Math.min(2 * getNanos(), MAX_NANOS / LATENCY_MULTIPLE));
    meanLatencyNanos += (sampleNanos - meanLatencyNanos) / 16;
  }
}
