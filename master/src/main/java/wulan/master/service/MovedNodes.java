package wulan.master.service;

import java.util.HashMap;
import java.util.Map;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import wulan.master.protocol.Leases;
import wulan.runtime.Nanos;
import wulan.runtime.NodeId;
import wulan.runtime.task.Scheduler;
import wulan.state.ClusterState;
import wulan.state.node.NodeInfo;

/**
 * Decides when an offline node may join at a new address. The new process can run on a copy of the
 * data directory, so the state lease of the previous one must have ended. For one term, on the
 * state loop.
 *
 * <p>If most data nodes move at once, their offline marks are never acknowledged. Each join
 * therefore assumes that the other joining nodes have really moved, which tolerates one copied
 * directory.
 */
final class MovedNodes {
  private static final long LEASE_WAIT_NANOS = Nanos.addClockDrift(Leases.STATE_LEASE_NANOS);
  private static final long ATTEMPT_RETENTION_NANOS = Nanos.ofSeconds(30);

  /**
   * A node's latest attempt to join, and the end of the lease of the process that went offline in
   * {@code statusVersion}.
   */
  private record Attempt(long nanos, long statusVersion, long leaseEndNanos) {}

  private final Scheduler scheduler;
  private final AcknowledgementTracker acknowledgements;
  private final NodeProgressTable nodeProgress;
  private final Map<NodeId, Attempt> attempts = new HashMap<>();

  MovedNodes(
      Scheduler scheduler,
      AcknowledgementTracker acknowledgements,
      NodeProgressTable nodeProgress) {
    this.scheduler = scheduler;
    this.acknowledgements = acknowledgements;
    this.nodeProgress = nodeProgress;
  }

  /**
   * Records an attempt to replace the process of {@code registered}, and returns whether it may
   * succeed.
   */
  boolean tryAdmitNode(ClusterState state, NodeInfo registered) {
    if (registered.cleanShutdown() != null
        || registered.statusVersion() <= nodeProgress.getAcknowledgedVersion()) {
      return true;
    }
    long nowNanos = scheduler.getNanos();
    attempts.values().removeIf(attempt -> nowNanos - attempt.nanos() > ATTEMPT_RETENTION_NANOS);
    Attempt previous = findAttempt(registered);
    long leaseEndNanos = previous == null ? Long.MAX_VALUE : previous.leaseEndNanos();
    if (leaseEndNanos == Long.MAX_VALUE && !needsMoreDataNodes(state, registered)) {
      leaseEndNanos = nowNanos + LEASE_WAIT_NANOS;
    }
    attempts.put(
        registered.getId(), new Attempt(nowNanos, registered.statusVersion(), leaseEndNanos));
    return nowNanos >= leaseEndNanos;
  }

  /**
   * Returns whether the data nodes that lack the offline mark of {@code registered} can renew its
   * lease. No wait ends the lease of a cluster's only data node. A node without data counts toward
   * no acknowledgement, so its join ends no wait.
   */
  private boolean needsMoreDataNodes(ClusterState state, NodeInfo registered) {
    Predicate<NodeInfo> stopped =
        node ->
            node.cleanShutdown() != null
                || (!node.getId().equals(registered.getId()) && findAttempt(node) != null);
    return registered.dataNode()
        && state.nodes().values().stream().filter(NodeInfo::dataNode).count() > 1
        && acknowledgements.computeWitnessedVersion(stopped) < registered.statusVersion();
  }

  private @Nullable Attempt findAttempt(NodeInfo node) {
    Attempt attempt = attempts.get(node.getId());
    return attempt != null && attempt.statusVersion() == node.statusVersion() ? attempt : null;
  }
}
