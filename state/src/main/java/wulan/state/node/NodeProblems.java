package wulan.state.node;

import java.util.List;
import wulan.runtime.ShardId;
import wulan.runtime.codec.Since;

/**
 * The conditions that only a node itself can observe, and that health reports on every node. No
 * guarantee depends on them.
 *
 * @param cannotVote whether this master-eligible node takes no part in elections and commits
 * @param damagedShards the shards whose copy on this node has a lost or corrupt document
 * @param stalledComponents see {@link wulan.runtime.NodeRuntime#listStalledComponents}; the master
 *     marks a data node that has any as slow
 */
@Since(4)
public record NodeProblems(
    boolean cannotVote,
    List<ShardId> damagedShards,
    @Since(value = 5, droppable = true) List<String> stalledComponents) {
  public static final NodeProblems NONE = new NodeProblems(false, List.of());

  public NodeProblems {
    damagedShards = List.copyOf(damagedShards);
    stalledComponents = List.copyOf(stalledComponents);
  }

  /** Describes a node without a stalled component. */
  public NodeProblems(boolean cannotVote, List<ShardId> damagedShards) {
    this(cannotVote, damagedShards, List.of());
  }

  public boolean isStalled() {
    return !stalledComponents.isEmpty();
  }
}
