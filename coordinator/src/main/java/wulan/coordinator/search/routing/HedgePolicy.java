package wulan.coordinator.search.routing;

import wulan.runtime.Nanos;

/**
 * Decides when a request counts as stalled, so that its shards are also sent to their other copies.
 * The silence that a node is allowed follows the mean latency of all nodes, so that expensive
 * searches and overload do not double the work. Latency rises later than an overload begins, so
 * hedges also have a budget. Performs no I/O. Search loop only.
 */
public final class HedgePolicy {
  /** The interval at which requests in flight are checked, and the shortest allowed silence. */
  public static final long CHECK_INTERVAL_NANOS = Nanos.ofMillis(50);

  private static final long MAX_SILENCE_NANOS = Nanos.ofSeconds(2);
  private static final long MAX_REQUEST_AGE_NANOS = Nanos.ofSeconds(5);
  private static final int LATENCY_MULTIPLE = 4;

  /** A node that is silent for this multiple of the allowed silence counts as stopped. */
  private static final int STOPPED_SILENCE_MULTIPLE = 10;

  private final RequestBudget hedgeBudget = new RequestBudget();

  /** Separate, so that the avoidance of slow nodes leaves hedges for a node that stops. */
  private final RequestBudget avoidanceBudget = new RequestBudget();

  private long meanLatencyNanos;

  /** Returns how long a node with requests in flight may send no response. */
  public long getSilenceNanos() {
    return Math.max(CHECK_INTERVAL_NANOS, LATENCY_MULTIPLE * meanLatencyNanos);
  }

  /** Records the latency of a response. One outlier raises the allowed silence only a little. */
  public void recordLatency(long latencyNanos) {
    long maxSampleNanos = Math.min(2 * getSilenceNanos(), MAX_SILENCE_NANOS / LATENCY_MULTIPLE);
    meanLatencyNanos += (Math.min(latencyNanos, maxSampleNanos) - meanLatencyNanos) / 16;
    hedgeBudget.recordResponse();
    avoidanceBudget.recordResponse();
  }

  /**
   * Returns whether a request to {@code peer} is to be hedged now. It is if it has used half of its
   * time. Within the budget, it also is if the node is silent, or after 5 s although the node
   * responds to others. The caller asks no more after true.
   */
  public boolean tryStartHedge(SearchPeer peer, long sendNanos, long deadlineNanos, long nowNanos) {
    long ageNanos = nowNanos - sendNanos;
    return ageNanos >= (deadlineNanos - sendNanos) / 2
        || ((ageNanos >= MAX_REQUEST_AGE_NANOS || peer.isSilent(nowNanos, getSilenceNanos()))
            && tryChargeHedge(peer, nowNanos));
  }

  /**
   * Charges one hedge of a request to {@code peer} to the budget, or returns false if that is
   * exhausted. The hedges of a stopped node are free: if all clients wait for it, no response
   * refills the budget, and without a master no offline mark ends their wait.
   */
  public boolean tryChargeHedge(SearchPeer peer, long nowNanos) {
    return peer.isSilent(nowNanos, STOPPED_SILENCE_MULTIPLE * getSilenceNanos())
        || hedgeBudget.tryChargeRequests(1);
  }

  /**
   * Charges the requests beyond the first that a hedge or a retry has needed. The other copies of
   * one node's shards are usually on as many nodes.
   */
  public void chargeFurtherRequests(int requestCount) {
    hedgeBudget.chargeRequests(requestCount);
  }

  /** Returns whether a search may send {@code requestCount} more requests to avoid slow nodes. */
  boolean tryChargeAvoidance(int requestCount) {
    return avoidanceBudget.tryChargeRequests(requestCount);
  }
}
