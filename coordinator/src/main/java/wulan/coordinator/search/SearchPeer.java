package wulan.coordinator.search;

import wulan.runtime.Callback;
import wulan.runtime.Lane;
import wulan.runtime.Message;
import wulan.runtime.Nanos;
import wulan.runtime.Request;
import wulan.runtime.Rpc;
import wulan.runtime.Scheduler;
import wulan.state.NodeInfo;

/** What a coordinator has observed of one data node's search service. Data loop only. */
final class SearchPeer {

  /** How long a silent or disconnected node is avoided before one more search probes it. */
  private static final long PROBE_INTERVAL_NANOS = Nanos.ofSeconds(1);

  /** A reported queue length is ignored after this long. */
  private static final long REPORT_LIFETIME_NANOS = Nanos.ofMillis(100);

  private final NodeInfo node;
  private final boolean local;
  private final HostDelay hostDelay;
  private int outstandingCount;
  private int queueLength;
  private long lastSendNanos;
  private long lastResponseNanos;
  private long silenceStartNanos;
  private boolean unreachable;

  SearchPeer(NodeInfo node, boolean local, HostDelay hostDelay) {
    this.hostDelay = hostDelay;
    this.node = node;
    this.local = local;
  }

  NodeInfo getNode() {
    return node;
  }

  HostDelay getHostDelay() {
    return hostDelay;
  }

  boolean isLocal() {
    return local;
  }

  /**
   * Sends {@code request}. It is never cancelled, since a late answer shows that the node is back.
   */
  <R extends Message> void callPeer(
      Lane lane, Request<R> request, long timeoutNanos, Callback<R> callback) {
    Scheduler scheduler = lane.scheduler();
    lastSendNanos = scheduler.getNanos();
    if (outstandingCount++ == 0) {
      silenceStartNanos = lastSendNanos;
    }
    lane.rpc()
        .callNode(
            node.getAddress(),
            request,
            timeoutNanos,
            Callback.createCallback(
                response -> {
                  recordCompletion(scheduler.getNanos(), false);
                  callback.onSuccess(response);
                },
                failure -> {
                  recordCompletion(scheduler.getNanos(), Rpc.isTransportFailure(failure));
                  callback.onFailure(failure);
                }));
  }

  void recordQueueLength(int reportedLength) {
    queueLength = reportedLength;
  }

  /** Returns the number of searches that a new one would compete with. */
  int getLoad(long nowNanos) {
    return Math.max(
        outstandingCount, nowNanos - lastResponseNanos < REPORT_LIFETIME_NANOS ? queueLength : 0);
  }

  /** Returns whether the node has had requests and answered none for {@code silenceNanos}. */
  boolean isSilent(long nowNanos, long silenceNanos) {
    return outstandingCount > 0 && nowNanos - silenceStartNanos >= silenceNanos;
  }

  /** Returns whether other copies should be tried first. */
  boolean isAvoided(long nowNanos, long silenceNanos) {
    return (unreachable || isSilent(nowNanos, silenceNanos))
        && nowNanos - lastSendNanos < PROBE_INTERVAL_NANOS;
  }

  private void recordCompletion(long nowNanos, boolean transportFailure) {
    outstandingCount--;
    unreachable = transportFailure;
    if (!transportFailure) {
      lastResponseNanos = nowNanos;
      silenceStartNanos = nowNanos;
    }
  }
}
