package wulan.master.service;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import wulan.runtime.NodeId;
import wulan.state.ClusterState;
import wulan.state.node.NodeInfo;

/**
 * Chooses the failed data nodes that are marked offline before the usual timeout, for one term. A
 * wrong mark costs a catch-up, so it is limited to a few nodes whose shards all fail over. Control
 * loop only.
 */
final class EarlyMarks {
  private static final int SILENCE_TICKS = 5;
  private static final int WINDOW_TICKS = 300;
  private static final int MIN_MARK_COUNT = 2;
  private static final int MAX_MARKED_PERCENT = 3;

  private final NodeContacts contacts;

  /** The ticks of the marks in the last {@link #WINDOW_TICKS}. */
  private final Deque<Long> markTicks = new ArrayDeque<>();

  EarlyMarks(NodeContacts contacts) {
    this.contacts = contacts;
  }

  /**
   * Returns those of the online and unsuspected {@code nodes} that the caller marks at {@code
   * tick}.
   *
   * @param overdue whether a node seems to have failed
   */
  List<NodeInfo> selectNodes(
      ClusterState state, List<NodeInfo> nodes, Predicate<NodeInfo> overdue, long tick) {
    // Short pauses are expected of a slow node, and its copies could not rejoin after a mark.
    List<NodeInfo> failedNodes =
        nodes.stream().filter(node -> node.dataNode() && !node.slow()).filter(overdue).toList();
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

  /** Returns whether the lease requests of {@code node} have stopped. */
  boolean isSilent(NodeInfo node, double latenessTicks) {
    return contacts.getSilenceTicks(node.identity()) > SILENCE_TICKS + (long) (2 * latenessTicks);
  }
}
