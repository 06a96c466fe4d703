package wulan.coordinator.search.routing;

import wulan.runtime.Nanos;

/**
 * Decides when a request counts as stalled, so that its shards are also sent to their other copies.
 * The silence that a node is allowed follows the mean latency of all nodes, so that expensive
 * searches and overload do not double the work. Performs no I/O. Search loop only.
 */
public final class HedgePolicy {
  /** The interval at which requests in flight are checked, and the shortest allowed silence. */
  public static final long CHECK_INTERVAL_NANOS = Nanos.ofMillis(50);

  private static final long MAX_SILENCE_NANOS = Nanos.ofSeconds(2);
  private static final long MAX_REQUEST_AGE_NANOS = Nanos.ofSeconds(5);
  private static final int LATENCY_MULTIPLE = 4;

  private long meanLatencyNanos;

  /** Returns how long a node with requests in flight may send no response. */
  public long getSilenceNanos() {
    return Math.max(CHECK_INTERVAL_NANOS, LATENCY_MULTIPLE * meanLatencyNanos);
  }

  /** Records the latency of a response. One outlier raises the allowed silence only a little. */
  public void recordLatency(long latencyNanos) {
    long maxSampleNanos = Math.min(2 * getSilenceNanos(), MAX_SILENCE_NANOS / LATENCY_MULTIPLE);
    meanLatencyNanos += (Math.min(latencyNanos, maxSampleNanos) - meanLatencyNanos) / 16;
  }

  /**
   * Returns whether a request to {@code peer} is stalled: the node is silent, or the request has
   * used half of its time or 5 s, although the node responds to others.
   */
  public boolean isStalled(SearchPeer peer, long sendNanos, long deadlineNanos, long nowNanos) {
    return nowNanos - sendNanos >= Math.min((deadlineNanos - sendNanos) / 2, MAX_REQUEST_AGE_NANOS)
        || peer.isSilent(nowNanos, getSilenceNanos());
  }
}
