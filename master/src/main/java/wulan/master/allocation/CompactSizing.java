package wulan.master.allocation;

import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;
import wulan.state.index.IndexMetadata;
import wulan.state.index.IndexSettings;

/**
 * The bounds on the number of groups in each copy set of a compact index: one whose shards are so
 * small that a large group is quickly rebuilt from one source. The count starts at its minimum, and
 * doubles with the load. See journal/decisions/compact-layout.md.
 *
 * @param minGroupCount with fewer groups, one of them has too much load
 * @param maxGroupCount with this many groups, each has less load than a mean node
 */
record CompactSizing(int minGroupCount, int maxGroupCount) {
  /** One source sends this in 73 s, which is under a third of the deadline of a rebuild. */
  static final long MAX_GROUP_BYTES = 8L << 30;

  /** About the copies of a whole node, so that the nodes' copy counts can still be evened out. */
  static final int MAX_GROUP_SIZE = 50;

  private static final int MIN_GROUP_COUNT = 2;

  /** Load multiplies the group count by at most this. */
  private static final int MAX_SPLIT_FACTOR = 8;

  /** Slow searches lead to this many groups, even if the estimate says that none would help. */
  private static final int SATURATED_GROUP_COUNT = 8;

  /** With fewer nodes than this for each copy set, an index is spread over all of them. */
  private static final int MIN_NODES_PER_COPY_SET = 5;

  /** Returns whether {@code index} is compact on {@code nodeCount} nodes if it is small enough. */
  static boolean isApplicable(IndexMetadata index, Layout layout, int nodeCount) {
    int initialCount = computeInitialGroupCount(index);
    int copySetCount = 1 + index.replicaCount();
    return layout == Layout.GRID
        && IndexSettings.GROUP_SIZE.getValue(index.settings()) == 0
        && nodeCount > (MIN_NODES_PER_COPY_SET - 1) * copySetCount
        && initialCount * copySetCount < layout.countInitialNodes(index, nodeCount);
  }

  static int computeInitialGroupCount(IndexMetadata index) {
    int maxSize = Math.min(MAX_GROUP_SIZE, IndexSettings.getNodeCopyLimit(index.settings()));
    return Math.max(MIN_GROUP_COUNT, Math.ceilDiv(index.shardCount(), maxSize));
  }

  /**
   * Returns the sizing of {@code index}. Loads are in cores.
   *
   * @param maxGroupLoad the load above which groups are halved, while that relieves their nodes
   * @param maxMergedLoad the load up to which groups are merged; below {@code maxGroupLoad}
   * @param saturated whether the nodes' latency shows that the shards cost more than estimated
   */
  static CompactSizing computeSizing(
      IndexMetadata index,
      int nodeCount,
      @Nullable IndexLoad load,
      double maxGroupLoad,
      double maxMergedLoad,
      boolean saturated) {
    if (load == null) {
      return new CompactSizing(computeInitialGroupCount(index), index.shardCount());
    }
    int copyCount = 1 + index.replicaCount();
    double shardCount = index.shardCount();
    // Halving a group whose requests cost more than its copies relieves its node by under a
    // quarter, and doubles those requests.
    double minSplitSize = load.computeRequestCost(copyCount);
    int minCount =
        findGroupCount(
            index,
            nodeCount,
            count ->
                (shardCount / count < minSplitSize && !(saturated && count < SATURATED_GROUP_COUNT))
                    || load.computeGroupLoad(shardCount / count, copyCount) <= maxGroupLoad);
    int maxCount =
        findGroupCount(
            index,
            nodeCount,
            count -> load.computeGroupLoad(shardCount / count, copyCount) <= maxMergedLoad);
    return new CompactSizing(minCount, Math.max(minCount, maxCount));
  }

  /** Doubles the initial count until it {@code isSufficient}, or has reached its limit. */
  private static int findGroupCount(IndexMetadata index, int nodeCount, IntPredicate isSufficient) {
    int count = computeInitialGroupCount(index);
    int limit =
        Math.min(
            Math.min(MAX_SPLIT_FACTOR * count, index.shardCount()),
            nodeCount / (1 + index.replicaCount()));
    while (count < limit && !isSufficient.test(count)) {
      count = Math.min(limit, 2 * count);
    }
    return count;
  }
}
