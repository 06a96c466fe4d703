package wulan.master.service;

import java.util.Collections;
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
 *
 * <p>A faulty node is evicted, unless it has a shard's last active copy, or is late and has been
 * faulty only briefly, as on a congested machine. It then stays online as <em>isolated</em>, and
 * {@link SlowNodeDetector} lets its other shards fail over.
 */
final class UnreachablePairs {
  private static final int FAULTY_NODE_PAIR_COUNT = 3;

  /**
   * The reports of one partition arrive within this time. The first of them can make a healthy node
   * the one with the most unreachable peers.
   */
  private static final long REPORT_COLLECTION_NANOS = Nanos.ofMillis(600);

  /** Congestion interrupts the pings of a late node for less than this time. */
  private static final long MAX_CONGESTION_NANOS = Nanos.ofSeconds(10);

  /** For this long, a pause explains why peers could not reach a process. */
  private static final long PAUSE_MEMORY_NANOS = Nanos.ofSeconds(5);

  /** After a partition, TCP's backoff keeps connections between other nodes down for this long. */
  private static final long RECONNECT_NANOS = Nanos.ofSeconds(12);

  /** The second quarantine of a process lasts at least this long, and each further one twice. */
  private static final long REPEATED_QUARANTINE_NANOS = Nanos.ofSeconds(5);

  /** Stays below the default delay of a rebuild. */
  private static final long MAX_QUARANTINE_NANOS = Nanos.ofSeconds(40);

  /** An eviction counts as repeated for this long after the minimum of the previous quarantine. */
  private static final long EVICTION_MEMORY_NANOS = Nanos.ofSeconds(60);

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

    /** Whether it has to stay offline after that eviction. */
    boolean quarantined;

    /** The earliest end of its latest quarantine, or 0 if it has had none. */
    long releaseNanos;

    /** The minimum duration of its latest quarantine. */
    long quarantineNanos;
  }

  private final long overdueNanos;
  private final long startNanos;
  private final Map<NodeIdentity, Reporter> reporters = new HashMap<>();

  /** Since when each isolated process has been faulty in every check. */
  private final Map<NodeIdentity, Long> isolationNanos = new HashMap<>();

  /** The latest check that found no faulty node except isolated ones. */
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

  /**
   * Returns whether {@code process} must stay offline, because its peers still cannot reach it or
   * it has been evicted repeatedly.
   */
  boolean isQuarantined(NodeIdentity process) {
    Reporter reporter = reporters.get(process);
    return reporter != null && reporter.quarantined;
  }

  /** Returns the faulty processes that the latest check has left online. */
  Set<NodeIdentity> listIsolatedProcesses() {
    return Set.copyOf(isolationNanos.keySet());
  }

  /**
   * Releases the quarantined processes that their peers reach again. Then quarantines and returns
   * the node that is cut off from the most others, if that is several, or returns null. The caller
   * evicts that node.
   *
   * @param suspected whether an online node is about to be marked offline
   * @param late whether a node reports a delay from which it can be marked as slow
   */
  @Nullable NodeInfo quarantineFaultyNode(
      ClusterState state, Predicate<NodeInfo> suspected, Predicate<NodeInfo> late, long nowNanos) {
    updateReporters(state, nowNanos);
    Map<NodeId, Set<NodeId>> peersByNode = listPairs(nowNanos);
    List<NodeInfo> servingNodes =
        state.nodes().values().stream()
            .filter(node -> node.online() && node.dataNode() && !suspected.test(node))
            .toList();
    Set<NodeId> servingIds = collectIds(servingNodes);
    peersByNode.values().forEach(peers -> peers.retainAll(servingIds));
    Set<NodeId> heldIds = listHeldNodes(state, nowNanos);
    reporters.forEach(
        (process, reporter) ->
            reporter.quarantined &=
                heldIds.contains(process.id()) || isFaulty(process.id(), peersByNode, servingIds));
    Predicate<NodeInfo> congested =
        node ->
            (node.slow() || late.test(node))
                && nowNanos - isolationNanos.getOrDefault(node.identity(), nowNanos)
                    < MAX_CONGESTION_NANOS;
    Set<NodeIdentity> isolated = new HashSet<>();
    NodeInfo faultyNode = selectFaultyNode(state, servingNodes, peersByNode, congested, isolated);
    boolean collected = faultyNode != null && isolationNanos.containsKey(faultyNode.identity());
    isolationNanos.keySet().retainAll(isolated);
    if (faultyNode == null && isolated.size() == isolationNanos.size()) {
      faultlessNanos = nowNanos;
      return null;
    } else if (!collected && nowNanos - faultlessNanos < REPORT_COLLECTION_NANOS) {
      return null;
    }
    isolated.forEach(process -> isolationNanos.putIfAbsent(process, nowNanos));
    if (faultyNode == null) {
      return null;
    }
    Reporter reporter = reporters.computeIfAbsent(faultyNode.identity(), _ -> new Reporter());
    reporter.evicted = true;
    reporter.quarantined = true;
    boolean repeated =
        reporter.releaseNanos != 0 && nowNanos - reporter.releaseNanos < EVICTION_MEMORY_NANOS;
    reporter.quarantineNanos =
        repeated
            ? Math.clamp(
                2 * reporter.quarantineNanos, REPEATED_QUARANTINE_NANOS, MAX_QUARANTINE_NANOS)
            : 0;
    reporter.releaseNanos = nowNanos + reporter.quarantineNanos;
    return faultyNode;
  }

  /**
   * Returns the nodes whose quarantine has not reached its minimum, and that no shard waits for.
   */
  private Set<NodeId> listHeldNodes(ClusterState state, long nowNanos) {
    Set<NodeId> nodeIds = new HashSet<>();
    reporters.forEach(
        (process, reporter) -> {
          if (reporter.quarantined && nowNanos < reporter.releaseNanos) {
            nodeIds.add(process.id());
          }
        });
    if (!nodeIds.isEmpty()) {
      nodeIds.removeAll(ShardDependencies.findAwaitedNodes(state, nodeIds));
    }
    return nodeIds;
  }

  /**
   * Returns the faulty node with the most unreachable peers that may be evicted, or null. The
   * faulty nodes with more of them are added to {@code isolated}. They explain their pairs, so
   * those are removed from {@code peersByNode}.
   */
  private static @Nullable NodeInfo selectFaultyNode(
      ClusterState state,
      List<NodeInfo> servingNodes,
      Map<NodeId, Set<NodeId>> peersByNode,
      Predicate<NodeInfo> congested,
      Set<NodeIdentity> isolated) {
    Set<NodeId> servingIds = collectIds(servingNodes);
    List<NodeInfo> faultyNodes =
        servingNodes.stream()
            .filter(node -> isFaulty(node.getId(), peersByNode, servingIds))
            .toList();
    if (faultyNodes.isEmpty()) {
      return null;
    }
    Map<NodeId, Boolean> replaceable =
        ShardDependencies.findReplaceableNodes(state, collectIds(faultyNodes), servingIds);
    while (true) {
      NodeInfo node =
          Collections.max(
              faultyNodes,
              Comparator.comparingInt(other -> countPeers(other.getId(), peersByNode)));
      if (!isFaulty(node.getId(), peersByNode, servingIds)) {
        return null;
      } else if (replaceable.getOrDefault(node.getId(), true) && !congested.test(node)) {
        return node;
      }
      isolated.add(node.identity());
      peersByNode.remove(node.getId());
      peersByNode.values().forEach(peers -> peers.remove(node.getId()));
    }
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

  private static Set<NodeId> collectIds(List<NodeInfo> nodes) {
    return nodes.stream().map(NodeInfo::getId).collect(Collectors.toSet());
  }

  private static int countPeers(NodeId nodeId, Map<NodeId, Set<NodeId>> peersByNode) {
    return peersByNode.getOrDefault(nodeId, Set.of()).size();
  }
}
