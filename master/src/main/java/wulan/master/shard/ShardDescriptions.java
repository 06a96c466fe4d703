package wulan.master.shard;

import java.util.ArrayList;
import java.util.List;
import wulan.runtime.Nanos;
import wulan.runtime.NodeId;
import wulan.runtime.ShardId;
import wulan.state.ClusterState;
import wulan.state.IndexState;
import wulan.state.NodeInfo;
import wulan.state.ShardCopy;
import wulan.state.ShardRouting;

/** Describes shards to operators, in API responses and in the log. */
public final class ShardDescriptions {
  private ShardDescriptions() {}

  /** Returns what a shard without an active primary waits for. */
  public static String explainMissingPrimary(ClusterState state, ShardId shardId) {
    ShardRouting routing = state.getShard(shardId);
    if (routing == null || routing.primaryTerm() == 0) {
      return "the shard is new and waits for a data node to be allocated";
    }
    List<String> waits = new ArrayList<>();
    for (ShardCopy copy : routing.copies()) {
      NodeInfo node = state.getNode(copy.nodeId());
      if (copy.isInSync() && node != null) {
        waits.add("node [" + node.name() + "] (" + node.getId() + ")" + describeWait(copy, node));
      }
    }
    String override = "Promoting any other copy needs _cluster/reroute with accept_data_loss.";
    if (waits.isEmpty()) {
      return "no in-sync copy remains: each was damaged, on an old disk or on a forgotten node. "
          + override;
    }
    return "the shard waits for an in-sync copy: for "
        + String.join(", or for ", waits)
        + ". A restarted copy waits up to "
        + Nanos.toMillis(RestartElection.ABSENT_COPY_TIMEOUT_NANOS) / 1000
        + " s for the other in-sync copies. "
        + override;
  }

  /** Returns the name that operators see, and the ID that data nodes log. */
  static String describeShard(ClusterState state, ShardId shardId) {
    IndexState index = state.getIndex(shardId.index());
    return index == null
        ? shardId.toString()
        : "[" + index.metadata().name() + "][" + shardId.number() + "] (" + shardId + ")";
  }

  static String describeNode(ClusterState state, NodeId nodeId) {
    NodeInfo node = state.getNode(nodeId);
    return node == null ? nodeId.toString() : node.name();
  }

  private static String describeWait(ShardCopy copy, NodeInfo node) {
    if (!node.online()) {
      return " to return";
    }
    return copy.isInSyncSince(node.identity().bootId())
        ? " to reopen its failed copy (see that node's log)"
        : " to open and report its copy";
  }
}
