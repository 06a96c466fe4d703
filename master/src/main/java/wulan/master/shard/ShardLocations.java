package wulan.master.shard;

import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Stream;
import wulan.runtime.IndexUuid;
import wulan.runtime.NodeId;
import wulan.runtime.ShardId;
import wulan.state.ClusterState;
import wulan.state.node.RetainedFiles;
import wulan.state.shard.ShardCopy;
import wulan.state.shard.ShardRouting;

/** Finds the shards that have files on a node, without a scan of the routing table. */
final class ShardLocations {
  private final Map<NodeId, Set<ShardId>> shardsByNode = new TreeMap<>();

  /** Returns the nodes that have a copy or an entry of retained files in {@code routing}. */
  static List<NodeId> listNodesWithFiles(ShardRouting routing) {
    return Stream.concat(
            routing.copies().stream().map(ShardCopy::nodeId),
            routing.retainedFiles().stream().map(RetainedFiles::nodeId))
        .toList();
  }

  void addShard(ShardId shardId, ShardRouting routing) {
    for (NodeId nodeId : listNodesWithFiles(routing)) {
      shardsByNode.computeIfAbsent(nodeId, _ -> new TreeSet<>()).add(shardId);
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
          return routing == null || !listNodesWithFiles(routing).contains(nodeId);
        });
    return shards;
  }
}
