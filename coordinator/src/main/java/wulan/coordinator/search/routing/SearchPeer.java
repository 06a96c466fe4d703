package wulan.coordinator.search.routing;

import java.util.concurrent.atomic.AtomicReference;
import wulan.coordinator.search.SearchTask;
import wulan.coordinator.search.protocol.SearchMessages;
import wulan.runtime.Callback;
import wulan.runtime.Nanos;
import wulan.runtime.network.Lane;
import wulan.runtime.network.Message;
import wulan.runtime.network.Request;
import wulan.runtime.network.Rpc;
import wulan.runtime.task.Scheduler;
import wulan.state.node.NodeInfo;

/** What a coordinator has observed of one data node's search service. Search loop only. */
public final class SearchPeer {

  /** How long a silent or disconnected node is avoided before one more search probes it. */
  private static final long PROBE_INTERVAL_NANOS = Nanos.ofSeconds(1);

  /** A reported queue length is ignored after this long. */
  private static final long REPORT_LIFETIME_NANOS = Nanos.ofMillis(100);

  /** A node with this many competing searches counts half of its shards. */
  private static final double HALVING_LOAD = 8;

  /** So does a node on a host with this delay. */
  private static final double HALVING_DELAY_NANOS = Nanos.ofMillis(50);

  /** A node that searches find silent for this long has stalled; a young collection is shorter. */
  private static final long MIN_STALL_NANOS = Nanos.ofMillis(200);

  /** A node is avoided for this many times its stall, so the next one delays few searches. */
  private static final int STALL_AVOIDANCE_MULTIPLE = 15;

  private static final long MAX_STALL_AVOIDANCE_NANOS = Nanos.ofSeconds(15);

  /** The share of searches that a new process gets rises over this time, while it compiles. */
  private static final long SLOW_START_NANOS = Nanos.ofSeconds(30);

  private static final double INITIAL_SHARE = 0.1;
  private static final double COPYING_SHARE = 0.5;
  private static final long COPYING_REPORT_LIFETIME_NANOS = Nanos.ofSeconds(5);

  private NodeInfo node;
  private final boolean local;
  private final HostDelay hostDelay;
  private int outstandingCount;
  private int queueLength;
  private long lastSendNanos;
  private long lastResponseNanos;
  private long silenceStartNanos;
  private boolean unreachable;

  /** When a search first and last found the node in its current silence; 0 if none has. */
  private long firstAvoidedNanos;

  private long lastAvoidedNanos;
  private long stallAvoidanceEndNanos;
  private long slowStartEndNanos;
  private long copyingEndNanos;
  private long importingEndNanos;
  private long importedNanos;
  private long congestionNanos;
  private double congestion;

  public SearchPeer(NodeInfo node, boolean local, HostDelay hostDelay) {
    this.hostDelay = hostDelay;
    this.node = node;
    this.local = local;
  }

  public NodeInfo getNode() {
    return node;
  }

  /** Takes over a later description of the same process. */
  void updateNode(NodeInfo newNode) {
    node = newNode;
  }

  void beginSlowStart(long nowNanos) {
    slowStartEndNanos = nowNanos + SLOW_START_NANOS;
  }

  /**
   * Returns the fraction of its usual searches that the node should get, if others can serve them.
   */
  public double getTrafficShare(long nowNanos) {
    double share = nowNanos < copyingEndNanos ? COPYING_SHARE : 1;
    return nowNanos < slowStartEndNanos
        ? Math.min(
            share, 1 - (1 - INITIAL_SHARE) * (slowStartEndNanos - nowNanos) / SLOW_START_NANOS)
        : share;
  }

  /** Returns whether the node has reported after {@code activeNanos} that it imports no copy. */
  boolean hasImportedSince(long activeNanos) {
    return importedNanos > activeNanos;
  }

  /**
   * Returns whether every report after {@code activeNanos} has had an import, and the last one is
   * recent. So a node's new copies enter the searches together, which suits its shared index: that
   * is fast only for subsets of its shards that recur.
   */
  boolean isImportingSince(long activeNanos, long nowNanos) {
    return nowNanos < importingEndNanos && !hasImportedSince(activeNanos);
  }

  HostDelay getHostDelay() {
    return hostDelay;
  }

  public boolean isLocal() {
    return local;
  }

  /**
   * Sends {@code request}. When {@code task} ends, the call is aborted but still awaited, since a
   * late answer shows that the node is back.
   */
  public <R extends Message> Rpc.CallHandle callPeer(
      Lane lane, SearchTask task, Request<R> request, long timeoutNanos, Callback<R> callback) {
    Scheduler scheduler = lane.scheduler();
    lastSendNanos = scheduler.getNanos();
    if (outstandingCount++ == 0) {
      firstAvoidedNanos = 0;
      lastAvoidedNanos = 0;
      silenceStartNanos = lastSendNanos;
    }
    AtomicReference<Rpc.CallHandle> call = new AtomicReference<>();
    Callback<R> recorder =
        Callback.createCallback(
            response -> {
              recordCompletion(scheduler.getNanos(), false);
              callback.onSuccess(response);
            },
            failure -> {
              recordCompletion(scheduler.getNanos(), Rpc.isTransportFailure(failure));
              callback.onFailure(failure);
            });
    Rpc.CallHandle handle =
        lane.rpc()
            .callNode(
                node.getAddress(),
                request,
                timeoutNanos,
                recorder.runBefore(() -> task.removeCall(call.get())));
    call.set(handle);
    task.addCall(handle);
    return handle;
  }

  /** {@code delayNanos} is the time that the request spent in queues and on the network. */
  public void recordResponse(
      SearchMessages.ShardsResponse response, long delayNanos, long nowNanos) {
    queueLength = response.queueLength();
    copyingEndNanos = response.copiesFiles() ? nowNanos + COPYING_REPORT_LIFETIME_NANOS : 0;
    if (response.importsCopies()) {
      importingEndNanos = nowNanos + COPYING_REPORT_LIFETIME_NANOS;
    } else {
      importingEndNanos = 0;
      importedNanos = nowNanos;
    }
    hostDelay.recordDelay(delayNanos, nowNanos);
    // A pause of this process delays responses too, but no search observes the silence then.
    long stallNanos = Math.min(delayNanos, lastAvoidedNanos - firstAvoidedNanos);
    if (stallNanos >= MIN_STALL_NANOS) {
      stallAvoidanceEndNanos =
          nowNanos + Math.min(MAX_STALL_AVOIDANCE_NANOS, STALL_AVOIDANCE_MULTIPLE * stallNanos);
    }
    firstAvoidedNanos = 0;
    lastAvoidedNanos = 0;
  }

  /** Returns 0 for an idle node, and 1 for one whose shards should count half. */
  double getCongestion(long nowNanos) {
    // A copy selection asks once for each of the node's shards.
    if (nowNanos != congestionNanos) {
      congestionNanos = nowNanos;
      int load =
          Math.max(
              outstandingCount,
              nowNanos - lastResponseNanos < REPORT_LIFETIME_NANOS ? queueLength : 0);
      congestion = load / HALVING_LOAD + hostDelay.getNanos(nowNanos) / HALVING_DELAY_NANOS;
    }
    return congestion;
  }

  /** Returns whether the node has had requests and answered none for {@code silenceNanos}. */
  public boolean isSilent(long nowNanos, long silenceNanos) {
    return outstandingCount > 0 && nowNanos - silenceStartNanos >= silenceNanos;
  }

  /** Returns whether a request would probably fail or get no response, and not only be slow. */
  boolean isUnavailable(long nowNanos) {
    return unreachable
        || isSilent(nowNanos, PROBE_INTERVAL_NANOS)
        || node.shuttingDown()
        || node.replaying();
  }

  /** Returns whether other copies should be tried first, and records that a search has asked. */
  public boolean checkAvoided(long nowNanos, long silenceNanos) {
    boolean silent = isSilent(nowNanos, silenceNanos);
    if (silent) {
      firstAvoidedNanos = firstAvoidedNanos == 0 ? nowNanos : firstAvoidedNanos;
      lastAvoidedNanos = nowNanos;
    }
    return ((unreachable || silent) && nowNanos - lastSendNanos < PROBE_INTERVAL_NANOS)
        || nowNanos < stallAvoidanceEndNanos
        || node.shuttingDown()
        || node.slow()
        || node.replaying();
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
