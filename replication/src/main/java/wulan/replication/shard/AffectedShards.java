package wulan.replication.shard;

import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import wulan.runtime.NodeId;
import wulan.runtime.ShardId;
import wulan.state.ClusterState;
import wulan.state.StateChange;
import wulan.state.node.NodeInfo;
import wulan.state.shard.ShardRouting;

/**
 * The shards whose open copies one state version can affect. In a large cluster, most versions
 * change only a few routings and nodes. Any other kind of change affects every shard.
 */
final class AffectedShards {
  private final ClusterState state;
  private final Set<ShardId> shardIds = new HashSet<>();
  private final Set<NodeId> nodeIds = new HashSet<>();
  private boolean includesAll;

  /** {@code changes} lead from {@code previous} to {@code state}, and are null if unknown. */
  AffectedShards(ClusterState previous, ClusterState state, @Nullable List<StateChange> changes) {
    this.state = state;
    includesAll = changes == null;
    for (StateChange change : changes == null ? List.<StateChange>of() : changes) {
      switch (change) {
        case StateChange.PutShard(ShardId shardId, _) -> shardIds.add(shardId);
        case StateChange.PutNode(NodeInfo node) -> {
          if (!node.equalsExceptOwnWitnesses(previous.getNode(node.getId()))) {
            nodeIds.add(node.getId());
          }
        }
        case StateChange.RecordRequest _ -> {}
        default -> includesAll = true;
      }
    }
  }

  boolean containsShard(ShardId shardId) {
    if (includesAll || shardIds.contains(shardId)) {
      return true;
    } else if (nodeIds.isEmpty()) {
      return false;
    }
    ShardRouting routing = state.getShard(shardId);
    return routing == null
        || routing.copies().stream().anyMatch(copy -> nodeIds.contains(copy.nodeId()));
  }
}
