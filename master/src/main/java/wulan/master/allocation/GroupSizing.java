package wulan.master.allocation;

import org.jspecify.annotations.Nullable;
import wulan.state.IndexMetadata;
import wulan.state.IndexSettings;

/**
 * The bounds on the size of one index's groups. Nothing merges above a size that splits, so
 * regrouping ends.
 *
 * @param copyLoad the share of the cluster's shard searches that one copy serves; 0 if unknown
 * @param splitAbove a larger group is split
 * @param mergeUpTo groups are merged while their combined size is at most this
 * @param keepWholeUpTo a group up to this size is not divided just to even out copy counts
 * @param explicit whether the index sets the size, which then holds whatever the load
 */
record GroupSizing(
    double copyLoad, int splitAbove, int mergeUpTo, int keepWholeUpTo, boolean explicit) {
  /** A group may take this much of the mean node's load. */
  private static final double MAX_GROUP_LOAD = 0.5;

  /** Groups split at this factor above that load, and merge up to this factor below it. */
  private static final double HYSTERESIS = 1.25;

  /** Up to this fan-out, merging saves too little to be worth moving copies. */
  private static final int SMALL_FAN_OUT = 4;

  /**
   * What a node request costs, in shard searches. Splitting a group leaves the request on every
   * part, so groups are not split below this size. See journal/request-cost.md.
   */
  static final int REQUEST_COST = 5;

  static GroupSizing computeSizing(
      IndexMetadata index, Layout layout, int nodeCount, @Nullable Double share) {
    double copyLoad = share == null || layout == Layout.SPREAD ? 0 : share / index.getCopyCount();
    int explicitSize = IndexSettings.GROUP_SIZE.getValue(index.settings());
    if (explicitSize > 0) {
      int size = Math.max(explicitSize, Math.ceilDiv(index.getCopyCount(), nodeCount));
      return new GroupSizing(copyLoad, size, size, size, true);
    }
    int initialNodeCount = layout.countInitialNodes(index, nodeCount);
    int initialSize = index.getCopyCount() / initialNodeCount;
    if (share == null || layout == Layout.SPREAD) {
      return new GroupSizing(0, index.shardCount(), 0, initialSize, false);
    }
    double loadSize = MAX_GROUP_LOAD / nodeCount / copyLoad;
    int mergeSize =
        initialNodeCount > SMALL_FAN_OUT * (1 + index.replicaCount())
            ? Math.min(
                roundGroupSize(loadSize / HYSTERESIS), Math.max(initialSize, Layout.GRID_SIDE))
            : 0;
    return new GroupSizing(
        copyLoad,
        Math.max(REQUEST_COST, roundGroupSize(loadSize * HYSTERESIS)),
        mergeSize,
        Math.max(initialSize, mergeSize),
        false);
  }

  /**
   * Small groups divide the grid's side evenly, because a search always prefers the larger of two
   * unequal groups, which then gets the load of both.
   */
  private static int roundGroupSize(double size) {
    int roundedSize = Math.max(1, (int) size);
    while (roundedSize < Layout.GRID_SIDE && Layout.GRID_SIDE % roundedSize != 0) {
      roundedSize--;
    }
    return roundedSize;
  }

  /** Returns the load of a group, its node request included. */
  double computeLoad(int groupSize) {
    return groupSize == 0 ? 0 : copyLoad * (groupSize + REQUEST_COST);
  }
}
