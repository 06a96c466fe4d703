package wulan.replication.group;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import wulan.runtime.Callback;
import wulan.runtime.Nanos;
import wulan.runtime.NodeIdentity;
import wulan.runtime.NodeRuntime;
import wulan.runtime.network.Lane;
import wulan.runtime.task.Scheduler;
import wulan.state.node.Ping;

/**
 * Finds out why a replica does not answer, by pings on the control lane, which do not queue behind
 * data. All primaries of the node share the pings to one peer. Data loop only.
 */
public final class PeerProber {
  private static final long PING_INTERVAL_NANOS = Nanos.ofMillis(200);
  private static final long PING_TIMEOUT_NANOS = Nanos.ofSeconds(3);
  private static final long UNREACHABLE_NANOS = Nanos.ofMillis(800);

  /** A peer whose lateness is known gets fewer pings, because all its partners send them. */
  private static final long LATE_PING_INTERVAL_NANOS = Nanos.ofMillis(600);

  /** No pause of a late peer's host is expected to last this long. */
  private static final long LASTING_SILENCE_NANOS = Nanos.ofMillis(2500);

  /** A round trip or a delay of the peer's data loop from which the peer is late. */
  private static final long LATE_NANOS = Nanos.ofMillis(300);

  /** How long a late answer explains silence, and how long an unused peer is remembered. */
  private static final long MEMORY_NANOS = Nanos.ofSeconds(5);

  private static final long UNREACHABLE_MEMORY_NANOS = Nanos.ofSeconds(60);

  /** What the pings say of a peer. */
  enum Status {
    /** The peer answers on time, or has not been pinged for long. */
    RESPONSIVE,
    /** The peer runs, but is short of CPU time. Removing its copies would add to the load. */
    LATE,
    UNREACHABLE
  }

  private static final class Peer {
    Status status = Status.RESPONSIVE;
    long useNanos;
    long pingNanos;

    // The control loop writes these too.
    volatile long silenceStartNanos;
    volatile long lateAnswerNanos;
  }

  private final Lane controlLane;
  private final Scheduler dataLoop;
  private final Map<NodeIdentity, Peer> peers = new LinkedHashMap<>();

  public PeerProber(NodeRuntime runtime) {
    this.controlLane = runtime.getLane(Lane.Kind.CONTROL);
    this.dataLoop = runtime.getLane(Lane.Kind.DATA).scheduler();
  }

  /**
   * Pings {@code node} if that is due. Call it in every tick in which a replica there is silent.
   */
  Status probePeer(NodeIdentity node) {
    Peer peer = peers.computeIfAbsent(node, _ -> new Peer());
    peer.useNanos = dataLoop.getNanos();
    return updateStatus(node, peer);
  }

  /**
   * Returns whether {@code node} has answered no ping for longer than its lateness explains. Call
   * {@link #probePeer} first.
   */
  boolean isLastinglySilent(NodeIdentity node) {
    Peer peer = peers.get(node);
    return peer != null && dataLoop.getNanos() - peer.silenceStartNanos >= LASTING_SILENCE_NANOS;
  }

  /**
   * Returns the peers that are unreachable now. These are pinged on after their replicas have been
   * removed, so that the master learns when a partition has ended. Call it once a ping interval.
   */
  public List<NodeIdentity> listUnreachablePeers() {
    long nowNanos = dataLoop.getNanos();
    peers
        .values()
        .removeIf(
            peer ->
                nowNanos - peer.useNanos
                    > (peer.status == Status.UNREACHABLE
                        ? UNREACHABLE_MEMORY_NANOS
                        : MEMORY_NANOS));
    return peers.entrySet().stream()
        .filter(
            entry ->
                entry.getValue().status == Status.UNREACHABLE
                    && updateStatus(entry.getKey(), entry.getValue()) == Status.UNREACHABLE)
        .map(Map.Entry::getKey)
        .toList();
  }

  private Status updateStatus(NodeIdentity node, Peer peer) {
    long nowNanos = dataLoop.getNanos();
    if (nowNanos - peer.pingNanos >= UNREACHABLE_NANOS) {
      peer.silenceStartNanos = nowNanos; // The peer has had no ping to answer.
    } else if (peer.silenceStartNanos > peer.pingNanos) {
      // It has answered the last ping, and a longer interval until the next one is no silence.
      peer.silenceStartNanos = Math.max(peer.silenceStartNanos, nowNanos - PING_INTERVAL_NANOS);
    }
    boolean recentlyLate = nowNanos - peer.lateAnswerNanos < MEMORY_NANOS / 2;
    if (nowNanos - peer.pingNanos
        >= (recentlyLate ? LATE_PING_INTERVAL_NANOS : PING_INTERVAL_NANOS)) {
      peer.pingNanos = nowNanos;
      controlLane.scheduler().executeTask(() -> sendPing(node, peer));
    }
    if (nowNanos - peer.lateAnswerNanos < MEMORY_NANOS) {
      peer.status = Status.LATE;
    } else {
      peer.status =
          nowNanos - peer.silenceStartNanos >= UNREACHABLE_NANOS
              ? Status.UNREACHABLE
              : Status.RESPONSIVE;
    }
    return peer.status;
  }

  /** Control loop only. */
  private void sendPing(NodeIdentity node, Peer peer) {
    Scheduler controlLoop = controlLane.scheduler();
    long sentNanos = controlLoop.getNanos();
    controlLane
        .rpc()
        .callNode(
            node.address(),
            new Ping(),
            PING_TIMEOUT_NANOS,
            Callback.createCallback(
                response -> {
                  long nowNanos = controlLoop.getNanos();
                  peer.silenceStartNanos = nowNanos;
                  if (Math.max(response.loopDelayNanos(), nowNanos - sentNanos) >= LATE_NANOS) {
                    peer.lateAnswerNanos = nowNanos;
                  }
                },
                _ -> {}));
  }
}
