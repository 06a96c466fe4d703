package wulan.master.shard;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import wulan.runtime.NodeId;
import wulan.runtime.ShardId;
import wulan.state.ClusterState;
import wulan.state.index.IndexState;
import wulan.state.node.RetainedFiles;
import wulan.state.shard.ShardCopy;
import wulan.state.shard.ShardRouting;

/** Finds the shards that have files on a node. */
final class ShardLocations {
  private ShardLocations() {}

  /** Returns the nodes that have a copy or an entry of retained files in {@code routing}. */
  static List<NodeId> listNodesWithFiles(ShardRouting routing) {
    return Stream.concat(
            routing.copies().stream().map(ShardCopy::nodeId),
            routing.retainedFiles().stream().map(RetainedFiles::nodeId))
        .toList();
  }

  /**
   * Returns the shards with files on any of {@code nodeIds}. It scans the routing table, because a
   * new master would have to build an index by node before its first failover.
   */
  static List<ShardId> listShards(ClusterState state, Set<NodeId> nodeIds) {
    List<ShardId> shardIds = new ArrayList<>();
    if (nodeIds.isEmpty()) {
      return shardIds;
    }
    for (IndexState index : state.indices().values()) {
      for (int number = 0; number < index.shards().size(); number++) {
        if (hasFilesOn(index.shards().get(number), nodeIds)) {
          shardIds.add(new ShardId(index.metadata().uuid(), number));
        }
      }
    }
    return shardIds;
  }

  private static boolean hasFilesOn(ShardRouting routing, Set<NodeId> nodeIds) {
    for (ShardCopy copy : routing.copies()) {
      if (nodeIds.contains(copy.nodeId())) {
        return true;
      }
    }
    for (RetainedFiles files : routing.retainedFiles()) {
      if (nodeIds.contains(files.nodeId())) {
        return true;
      }
    }
    return false;
  }
}
