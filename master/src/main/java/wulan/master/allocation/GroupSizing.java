package wulan.master.allocation;

import org.jspecify.annotations.Nullable;
import wulan.state.index.IndexMetadata;
import wulan.state.index.IndexSettings;

/**
 * The bounds on the size of one index's groups. Nothing merges above a size that splits, so
 * regrouping ends.
 *
 * @param copyLoad the share of the cluster's shard search time that one copy serves; 0 if unknown
 * @param requestCost the cost of a node request, in shard searches
 * @param splitAbove a larger group is split
 * @param mergeUpTo groups are merged while their combined size is at most this
 * @param keepWholeUpTo a group up to this size is not divided just to even out copy counts
 * @param explicit whether the index sets the size, which then holds whatever the load
 */
record GroupSizing(
    double copyLoad,
    double requestCost,
    int splitAbove,
    int mergeUpTo,
    int keepWholeUpTo,
    boolean explicit) {
  /** A group may take this much of the mean node's load. */
  private static final double MAX_GROUP_LOAD = 0.5;

  /** Groups split at this factor above that load, and merge up to this factor below it. */
  private static final double HYSTERESIS = 1.25;

  /** Up to this fan-out, merging saves too little to be worth moving copies. */
  private static final int SMALL_FAN_OUT = 4;

  /** The cost of a node request in searches of a shard of 170,000 documents. */
  private static final double FULL_SHARD_REQUEST_COST = 5;

  /**
   * Groups exceed the grid's only while their shard searches cost less than this many requests. So
   * only small shards form large groups, and large ones are rebuilt from many sources.
   */
  private static final double MAX_REQUEST_COST_MULTIPLE = 2;

  /** A group whose shards have grown is split at this factor above its largest size. */
  private static final double MAX_OVERSIZE = 1.5;

  static GroupSizing computeSizing(
      IndexMetadata index, Layout layout, int nodeCount, SearchLoads.@Nullable IndexLoad load) {
    double copyLoad =
        load == null || layout == Layout.SPREAD ? 0 : load.share() / index.getCopyCount();
    double requestCost = load == null ? 0 : load.requestCost();
    int explicitSize = IndexSettings.GROUP_SIZE.getValue(index.settings());
    if (explicitSize > 0) {
      int size = Math.max(explicitSize, Math.ceilDiv(index.getCopyCount(), nodeCount));
      return new GroupSizing(copyLoad, requestCost, size, size, size, true);
    }
    int initialNodeCount = layout.countInitialNodes(index, nodeCount);
    int initialSize = index.getCopyCount() / initialNodeCount;
    if (load == null || layout == Layout.SPREAD) {
      return new GroupSizing(0, 0, index.shardCount(), 0, initialSize, false);
    }
    int gridSize = Math.max(initialSize, Layout.GRID_SIDE);
    // Splitting a group leaves the request on every part, so the more that costs, the larger the
    // load that is worth keeping together.
    double loadSize =
        MAX_GROUP_LOAD / nodeCount / copyLoad * Math.max(1, requestCost / FULL_SHARD_REQUEST_COST);
    double maxSize = Math.max(gridSize, MAX_REQUEST_COST_MULTIPLE * requestCost);
    int mergeSize =
        initialNodeCount > SMALL_FAN_OUT * (1 + index.replicaCount())
            ? roundGroupSize(Math.min(loadSize / HYSTERESIS, maxSize))
            : 0;
    double splitSize =
        requestCost == 0
            ? index.shardCount()
            : Math.min(loadSize * HYSTERESIS, maxSize * MAX_OVERSIZE);
    return new GroupSizing(
        copyLoad,
        requestCost,
        roundGroupSize(Math.max(splitSize, Math.min(Math.ceil(requestCost), Layout.GRID_SIDE))),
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
    return groupSize == 0 ? 0 : copyLoad * (groupSize + requestCost);
  }
}
