package wulan.master.shard;

import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import wulan.runtime.IndexUuid;
import wulan.runtime.NodeId;
import wulan.runtime.ShardId;
import wulan.state.ClusterState;
import wulan.state.ShardCopy;
import wulan.state.ShardRouting;

/** Finds the shards that have a copy on a node, without a scan of the routing table. */
final class ShardLocations {
  private final Map<NodeId, Set<ShardId>> shardsByNode = new TreeMap<>();

  void addShard(ShardId shardId, ShardRouting routing) {
    for (ShardCopy copy : routing.copies()) {
      shardsByNode.computeIfAbsent(copy.nodeId(), _ -> new TreeSet<>()).add(shardId);
    }
  }

  void removeIndex(IndexUuid index) {
    shardsByNode.values().forEach(shards -> shards.removeIf(shard -> shard.index().equals(index)));
  }

  /** Returns the shards on a node, and forgets those that have left it. */
  Set<ShardId> listShards(ClusterState state, NodeId nodeId) {
    Set<ShardId> shards = shardsByNode.getOrDefault(nodeId, new TreeSet<>());
    shards.removeIf(
        shardId -> {
          ShardRouting routing = state.getShard(shardId);
          return routing == null || routing.findCopy(nodeId) == null;
        });
    return shards;
  }
}
