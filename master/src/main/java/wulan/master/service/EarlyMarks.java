package wulan.master.service;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import wulan.runtime.Nanos;
import wulan.runtime.NodeId;
import wulan.runtime.NodeIdentity;
import wulan.state.ClusterState;
import wulan.state.node.NodeInfo;
import wulan.state.node.NodeReport;

/**
 * Chooses the failed data nodes that are marked offline before the usual timeout, for one term. A
 * wrong mark costs a catch-up, so it is limited to a few nodes whose shards all fail over. Control
 * loop only.
 */
final class EarlyMarks {
  private static final int SILENCE_TICKS = 5;

  /** The longest silence after which writes still resume within 1.2 s. */
  private static final int STARVED_SILENCE_TICKS = 8;

  private static final int WINDOW_TICKS = 300;
  private static final int MIN_MARK_COUNT = 2;
  private static final int MAX_MARKED_PERCENT = 3;

  /** A node with this delay is short of CPU time, so a silence is probably a long collection. */
  private static final long STARVED_NODE_DELAY_NANOS = Nanos.ofMillis(100);

  /** The same for the delay that half of the nodes of a host have reported. */
  private static final long STARVED_HOST_DELAY_NANOS = Nanos.ofMillis(50);

  private static final int DELAY_MEMORY_TICKS = 80;

  private final NodeContacts contacts;

  // The latest tick in which each process has reported each of the two delays.
  private final Map<NodeIdentity, Long> nodeDelayTicks = new HashMap<>();
  private final Map<NodeIdentity, Long> hostDelayTicks = new HashMap<>();

  /** The ticks of the marks in the last {@link #WINDOW_TICKS}. */
  private final Deque<Long> markTicks = new ArrayDeque<>();

  EarlyMarks(NodeContacts contacts) {
    this.contacts = contacts;
  }

  /** Takes the {@link NodeReport#delayNanos} of a heartbeat. */
  void recordDelay(NodeIdentity process, long delayNanos, long tick) {
    if (delayNanos >= STARVED_HOST_DELAY_NANOS) {
      hostDelayTicks.put(process, tick);
    }
    if (delayNanos >= STARVED_NODE_DELAY_NANOS) {
      nodeDelayTicks.put(process, tick);
    }
  }

  /**
   * Returns those of the online and unsuspected {@code nodes} that the caller marks at {@code
   * tick}.
   *
   * @param overdue whether a node seems to have failed
   */
  List<NodeInfo> selectNodes(
      ClusterState state, List<NodeInfo> nodes, Predicate<NodeInfo> overdue, long tick) {
    nodeDelayTicks.values().removeIf(delayTick -> tick - delayTick > DELAY_MEMORY_TICKS);
    hostDelayTicks.values().removeIf(delayTick -> tick - delayTick > DELAY_MEMORY_TICKS);
    // Short pauses are expected of a slow node, and its copies could not rejoin after a mark.
    List<NodeInfo> failedNodes =
        nodes.stream()
            .filter(node -> node.dataNode() && !node.slow())
            .filter(overdue)
            .filter(node -> !isBriefPause(node, nodes))
            .toList();
    Set<NodeId> failedIds = failedNodes.stream().map(NodeInfo::getId).collect(Collectors.toSet());
    markTicks.removeIf(markTick -> tick - markTick > WINDOW_TICKS);
    int maxMarkCount = Math.max(MIN_MARK_COUNT, nodes.size() * MAX_MARKED_PERCENT / 100);
    if (failedIds.isEmpty() || markTicks.size() + failedIds.size() > maxMarkCount) {
      return List.of();
    }
    Set<NodeId> timelyIds =
        nodes.stream()
            .filter(node -> contacts.isTimely(node.identity()) && !failedIds.contains(node.getId()))
            .map(NodeInfo::getId)
            .collect(Collectors.toSet());
    Map<NodeId, Boolean> replaceable =
        ShardDependencies.findReplaceableNodes(state, failedIds, timelyIds);
    List<NodeInfo> selected =
        failedNodes.stream().filter(node -> replaceable.getOrDefault(node.getId(), false)).toList();
    selected.forEach(_ -> markTicks.add(tick));
    return selected;
  }

  /** Returns whether a shortage of CPU time explains the silence of {@code node} so far. */
  private boolean isBriefPause(NodeInfo node, List<NodeInfo> nodes) {
    long silenceTicks = contacts.getSilenceTicks(node.identity());
    if (silenceTicks <= SILENCE_TICKS || silenceTicks > STARVED_SILENCE_TICKS) {
      return false;
    }
    List<NodeInfo> hostNodes =
        nodes.stream()
            .filter(other -> other.getAddress().host().equals(node.getAddress().host()))
            .toList();
    long delayedCount =
        hostNodes.stream().map(NodeInfo::identity).filter(hostDelayTicks::containsKey).count();
    return nodeDelayTicks.containsKey(node.identity())
        || (delayedCount >= 2 && 2 * delayedCount >= hostNodes.size());
  }

  /** Returns whether the lease requests of {@code node} have stopped. */
  boolean isSilent(NodeInfo node, double latenessTicks) {
    return contacts.getSilenceTicks(node.identity()) > SILENCE_TICKS + (long) (2 * latenessTicks);
  }
}
