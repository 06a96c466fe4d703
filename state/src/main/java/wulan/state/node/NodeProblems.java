package wulan.state.node;

import java.util.List;
import wulan.runtime.ShardId;
import wulan.runtime.codec.Since;

/**
 * The conditions that only a node itself can observe, and that health reports on every node. No
 * protocol depends on them.
 *
 * @param cannotVote whether this master-eligible node takes no part in elections and commits
 * @param damagedShards the shards whose copy on this node has a lost or corrupt document
 */
@Since(4)
public record NodeProblems(boolean cannotVote, List<ShardId> damagedShards) {
  public static final NodeProblems NONE = new NodeProblems(false, List.of());

  public NodeProblems {
    damagedShards = List.copyOf(damagedShards);
  }
}
