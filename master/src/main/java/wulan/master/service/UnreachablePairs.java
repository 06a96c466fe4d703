package wulan.master.service;

import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import wulan.runtime.Nanos;
import wulan.runtime.NodeId;
import wulan.runtime.NodeIdentity;
import wulan.state.ClusterState;
import wulan.state.node.NodeInfo;

/**
 * Finds the data nodes that reach the master but not several of their peers, for one term. Control
 * loop only. All times are on the clock of {@link FailureDetector}, which excludes the master's
 * pauses.
 *
 * <p>A report that one process cannot reach another counts only while this master hears both on
 * time, because a failure or a pause of either explains it otherwise. Only the latest heartbeats
 * count, so nothing is decided on a partition that has ended.
 */
final class UnreachablePairs {
  private static final int FAULTY_NODE_PAIR_COUNT = 3;

  /**
   * The reports of one partition arrive within this time. The first of them can make a healthy node
   * the one with the most unreachable peers.
   */
  private static final long REPORT_COLLECTION_NANOS = Nanos.ofMillis(600);

  /** For this long, a pause explains why peers could not reach a process. */
  private static final long PAUSE_MEMORY_NANOS = Nanos.ofSeconds(5);

  /** After a partition, TCP's backoff keeps connections between other nodes down for this long. */
  private static final long RECONNECT_NANOS = Nanos.ofSeconds(12);

  /** What this master has heard from one process. */
  private static final class Reporter {
    long heartbeatNanos;
    List<NodeIdentity> unreachablePeers = List.of();

    /** The process's last observed status version, or 0 before it has joined. */
    long statusVersion;

    /** Until then, the pairs of this process have another explanation. */
    long graceEndNanos;

    /** Whether this class has evicted the process since its last join. */
    boolean evicted;

    /** Whether the pairs for which it was evicted are still unreachable. */
    boolean quarantined;
  }

  private final long overdueNanos;
  private final long startNanos;
  private final Map<NodeIdentity, Reporter> reporters = new HashMap<>();

  /** The latest check that found no faulty node. */
  private long faultlessNanos;

  /** {@code overdueNanos} is the silence from which a process has missed a heartbeat. */
  UnreachablePairs(long overdueNanos, long nowNanos) {
    this.overdueNanos = overdueNanos;
    startNanos = nowNanos;
    faultlessNanos = nowNanos;
  }

  void recordHeartbeat(
      ClusterState state, NodeIdentity sender, List<NodeIdentity> unreachablePeers, long nowNanos) {
    Reporter reporter = reporters.computeIfAbsent(sender, _ -> new Reporter());
    NodeInfo node = state.findProcess(sender);
    if (node != null) {
      recordStatus(reporter, node, nowNanos);
      if (node.online()
          && nowNanos - Math.max(startNanos, reporter.heartbeatNanos) > overdueNanos) {
        reporter.graceEndNanos = Math.max(reporter.graceEndNanos, nowNanos + PAUSE_MEMORY_NANOS);
      }
    }
    reporter.heartbeatNanos = nowNanos;
    reporter.unreachablePeers = unreachablePeers;
  }

  /** Returns whether {@code process} must stay offline, because its peers still cannot reach it. */
  boolean isQuarantined(NodeIdentity process) {
    Reporter reporter = reporters.get(process);
    return reporter != null && reporter.quarantined;
  }

  /**
   * Releases the quarantined processes that their peers reach again. Then quarantines and returns
   * the node that is cut off from the most others, if that is several, or returns null. The caller
   * evicts that node.
   *
   * @param suspected whether an online node is about to be marked offline
   */
  @Nullable NodeInfo quarantineFaultyNode(
      ClusterState state, Predicate<NodeInfo> suspected, long nowNanos) {
    updateReporters(state, nowNanos);
    Map<NodeId, Set<NodeId>> peersByNode = listPairs(nowNanos);
    List<NodeInfo> servingNodes =
        state.nodes().values().stream()
            .filter(node -> node.online() && node.dataNode() && !suspected.test(node))
            .toList();
    Set<NodeId> servingIds = servingNodes.stream().map(NodeInfo::getId).collect(Collectors.toSet());
    peersByNode.values().forEach(peers -> peers.retainAll(servingIds));
    reporters.forEach(
        (process, reporter) ->
            reporter.quarantined =
                reporter.quarantined && isFaulty(process.id(), peersByNode, servingIds));
    NodeInfo faultyNode =
        servingNodes.stream()
            .filter(node -> isFaulty(node.getId(), peersByNode, servingIds))
            .max(Comparator.comparingInt(node -> countPeers(node.getId(), peersByNode)))
            .orElse(null);
    if (faultyNode == null) {
      faultlessNanos = nowNanos;
      return null;
    } else if (nowNanos - faultlessNanos < REPORT_COLLECTION_NANOS) {
      return null;
    }
    Reporter reporter = reporters.computeIfAbsent(faultyNode.identity(), _ -> new Reporter());
    reporter.evicted = true;
    reporter.quarantined = true;
    return faultyNode;
  }

  private void updateReporters(ClusterState state, long nowNanos) {
    reporters
        .entrySet()
        .removeIf(
            entry ->
                nowNanos - entry.getValue().heartbeatNanos > overdueNanos
                    && state.findProcess(entry.getKey()) == null);
    for (NodeInfo node : state.nodes().values()) {
      Reporter reporter = reporters.get(node.identity());
      if (reporter != null) {
        recordStatus(reporter, node, nowNanos);
      }
    }
  }

  /**
   * Starts the grace period of a process that rejoins, also if an earlier master has marked it
   * offline. A process that was quarantined needs none, because its peers have reached it.
   */
  private static void recordStatus(Reporter reporter, NodeInfo node, long nowNanos) {
    if (node.online() && reporter.statusVersion != node.statusVersion()) {
      if (reporter.statusVersion != 0 && !reporter.evicted) {
        reporter.graceEndNanos = nowNanos + RECONNECT_NANOS;
      }
      reporter.evicted = false;
    }
    reporter.statusVersion = node.statusVersion();
  }

  /** Returns, for each node, the peers that it cannot reach or that cannot reach it. */
  private Map<NodeId, Set<NodeId>> listPairs(long nowNanos) {
    Map<NodeId, Set<NodeId>> peersByNode = new HashMap<>();
    reporters.forEach(
        (process, reporter) -> {
          for (NodeIdentity peer : reporter.unreachablePeers) {
            if (isTimely(process, nowNanos) && isTimely(peer, nowNanos)) {
              peersByNode.computeIfAbsent(process.id(), _ -> new HashSet<>()).add(peer.id());
              peersByNode.computeIfAbsent(peer.id(), _ -> new HashSet<>()).add(process.id());
            }
          }
        });
    return peersByNode;
  }

  /** A process that this master has never heard is not timely, however recent the election is. */
  private boolean isTimely(NodeIdentity process, long nowNanos) {
    Reporter reporter = reporters.get(process);
    return reporter != null
        && nowNanos - reporter.heartbeatNanos <= overdueNanos
        && nowNanos >= reporter.graceEndNanos;
  }

  private static boolean isFaulty(
      NodeId nodeId, Map<NodeId, Set<NodeId>> peersByNode, Set<NodeId> servingIds) {
    int otherCount = servingIds.size() - (servingIds.contains(nodeId) ? 1 : 0);
    return countPeers(nodeId, peersByNode) >= Math.clamp(otherCount, 2, FAULTY_NODE_PAIR_COUNT);
  }

  private static int countPeers(NodeId nodeId, Map<NodeId, Set<NodeId>> peersByNode) {
    return peersByNode.getOrDefault(nodeId, Set.of()).size();
  }
}
