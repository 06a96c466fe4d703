package wulan.master;

import wulan.runtime.WulanException;
import wulan.state.ClusterState;
import wulan.state.index.IndexMetadata;
import wulan.state.index.IndexSettings;
import wulan.state.index.ReplicaRange;
import wulan.state.node.NodeInfo;
import wulan.state.settings.ClusterSettings;

/** Enforces {@link ClusterSettings#MAX_SHARDS_PER_NODE}. */
public final class CopyLimit {
  private CopyLimit() {}

  /** Counts the copies of {@code index}, with those that its automatic expansion must add. */
  public static long countCopies(IndexMetadata index) {
    int minReplicaCount =
        IndexSettings.AUTO_EXPAND_REPLICAS
            .getValue(index.settings())
            .map(ReplicaRange::minCount)
            .orElse(0);
    return index.shardCount() * (1L + Math.max(index.replicaCount(), minReplicaCount));
  }

  /** Returns how many more copies fit, which is negative above the limit. */
  public static long countFreeCopies(ClusterState state) {
    return computeLimit(state) - countCopies(state);
  }

  /** Throws a 400 if {@code addedCopyCount} more copies exceed the limit. */
  public static void checkAddition(ClusterState state, long addedCopyCount) {
    if (addedCopyCount > 0 && addedCopyCount > countFreeCopies(state)) {
      throw new WulanException(
          400,
          "validation_exception",
          ("Validation Failed: 1: this action would add [%s] total shards, but this cluster"
                  + " currently has [%s]/[%s] maximum shards open; see [%s];")
              .formatted(
                  addedCopyCount,
                  countCopies(state),
                  computeLimit(state),
                  ClusterSettings.MAX_SHARDS_PER_NODE.key()));
    }
  }

  private static long countCopies(ClusterState state) {
    return state.indices().values().stream()
        .mapToLong(index -> countCopies(index.metadata()))
        .sum();
  }

  private static long computeLimit(ClusterState state) {
    long dataNodeCount = state.nodes().values().stream().filter(NodeInfo::dataNode).count();
    return Math.max(1, dataNodeCount) * ClusterSettings.MAX_SHARDS_PER_NODE.getValue(state);
  }
}
