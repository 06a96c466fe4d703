package wulan.master.service;

import static java.util.Objects.requireNonNull;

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
   * Returns whether {@code nodeId} has the primary of a shard with another active copy on a node
   * that is not stopping.
   */
  static boolean hasReplaceablePrimary(ClusterState state, NodeId nodeId) {
    for (IndexState index : state.indices().values()) {
      for (ShardRouting routing : index.shards()) {
        ShardCopy copy = routing.findCopy(nodeId);
        if (copy != null
            && copy.allocationId() == routing.primaryAllocationId()
            && routing.listActiveCopies(state).stream()
                .map(other -> requireNonNull(state.getNode(other.nodeId())))
                .anyMatch(node -> !node.getId().equals(nodeId) && !node.shuttingDown())) {
          return true;
        }
      }
    }
    return false;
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
