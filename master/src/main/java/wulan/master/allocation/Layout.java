package wulan.master.allocation;

import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;
import wulan.state.ClusterState;
import wulan.state.index.IndexMetadata;
import wulan.state.index.IndexSettings;
import wulan.state.settings.ClusterSettings;

/**
 * How the copies of an index are arranged on nodes. See journal/decisions/placement.md for the
 * figures.
 */
enum Layout {
  /** Rows of shards in one copy set and columns in the next: low fan-out and spread failover. */
  GRID,

  /**
   * Every copy set has the same groups. Not the default, because one node takes over all the load
   * of a lost group. Use it when fewer node pairs that share shards matter more than that.
   */
  MIRRORED,

  /**
   * Every copy is placed by itself. Not the default, because a search then needs a request for
   * almost every shard. Use it when single shard searches are long enough to need the parallelism.
   */
  SPREAD;

  /** The fan-out of a new index on a large cluster, and the largest group formed by merging. */
  static final int GRID_SIDE = 10;

  static Layout readLayout(ClusterState state) {
    return valueOf(ClusterSettings.LAYOUT.getValue(state).toUpperCase(Locale.ROOT));
  }

  /**
   * Returns on how many of {@code nodeCount} nodes an index is placed while its load is unknown.
   */
  int countInitialNodes(IndexMetadata index, int nodeCount) {
    int shardCount = index.shardCount();
    int groupSize = IndexSettings.GROUP_SIZE.getValue(index.settings());
    int groupsPerCopySet;
    if (groupSize > 0) {
      groupsPerCopySet = Math.ceilDiv(shardCount, groupSize);
    } else if (this == SPREAD) {
      groupsPerCopySet = shardCount;
    } else {
      groupsPerCopySet = Math.max(GRID_SIDE, (int) Math.sqrt(shardCount));
    }
    groupsPerCopySet =
        Math.max(
            groupsPerCopySet,
            Math.ceilDiv(shardCount, IndexSettings.getNodeCopyLimit(index.settings())));
    return Math.min(nodeCount, Math.min(shardCount, groupsPerCopySet) * (1 + index.replicaCount()));
  }

  /** Returns the shard numbers of a copy set, ordered so that consecutive ones form its groups. */
  List<Integer> orderShards(int shardCount, int copySet) {
    int side = (int) Math.ceil(Math.sqrt(shardCount));
    IntUnaryOperator column =
        number ->
            this != GRID || copySet == 0 ? 0 : (number + (copySet - 1) * (number / side)) % side;
    return IntStream.range(0, shardCount)
        .boxed()
        .sorted(Comparator.comparingInt(column::applyAsInt))
        .toList();
  }
}
