package wulan.master.service;

import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import wulan.runtime.NodeId;
import wulan.state.ClusterState;
import wulan.state.index.IndexState;
import wulan.state.shard.ShardCopy;
import wulan.state.shard.ShardRouting;

/** Finds the nodes without which a shard is unavailable. Each method scans the routing table. */
final class ShardDependencies {
  private ShardDependencies() {}

  /**
   * Returns, for each of {@code nodeIds} that has an active copy, whether all of its shards have
   * another one on {@code successorIds}.
   */
  static Map<NodeId, Boolean> findReplaceableNodes(
      ClusterState state, Set<NodeId> nodeIds, Set<NodeId> successorIds) {
    Map<NodeId, Boolean> replaceable = new HashMap<>();
    for (IndexState index : state.indices().values()) {
      for (ShardRouting routing : index.shards()) {
        for (ShardCopy copy : routing.copies()) {
          if (nodeIds.contains(copy.nodeId()) && copy.isActive(state)) {
            boolean hasSuccessor =
                routing.listActiveCopies(state).stream()
                    .map(ShardCopy::nodeId)
                    .anyMatch(
                        other -> !other.equals(copy.nodeId()) && successorIds.contains(other));
            replaceable.merge(copy.nodeId(), hasSuccessor, Boolean::logicalAnd);
          }
        }
      }
    }
    return replaceable;
  }

  /**
   * Returns those of {@code nodeIds} that have an in-sync copy of a shard without an active one.
   */
  static Set<NodeId> findAwaitedNodes(ClusterState state, Set<NodeId> nodeIds) {
    Set<NodeId> awaitedIds = new HashSet<>();
    for (IndexState index : state.indices().values()) {
      for (ShardRouting routing : index.shards()) {
        for (ShardCopy copy : routing.copies()) {
          if (nodeIds.contains(copy.nodeId())
              && copy.isInSync()
              && routing.listActiveCopies(state).isEmpty()) {
            awaitedIds.add(copy.nodeId());
          }
        }
      }
    }
    return awaitedIds;
  }
}
