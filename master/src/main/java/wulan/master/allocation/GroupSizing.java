package wulan.master.allocation;

import org.jspecify.annotations.Nullable;
import wulan.state.index.IndexMetadata;
import wulan.state.index.IndexSettings;

/**
 * The bounds on the size of one index's groups. Nothing merges above a size that splits, so
 * regrouping ends. Loads are in cores.
 *
 * @param copyLoad the load that one copy serves; 0 if unknown
 * @param requestCost the load of the requests to a group, in copies
 * @param splitAbove the largest part of a group that {@link #needsSplit}
 * @param mergeUpTo groups are merged while their combined size is at most this
 * @param keepWholeUpTo a group up to this size is not divided just to even out copy counts
 * @param explicit whether the index sets the size, which then holds whatever the load
 * @param compact if not null, {@link IndexRegrouper} resizes the groups, and nothing else does
 */
record GroupSizing(
    double copyLoad,
    double requestCost,
    int splitAbove,
    int mergeUpTo,
    int keepWholeUpTo,
    boolean explicit,
    @Nullable CompactSizing compact) {
  /** Groups merge only up to their load limit divided by this. */
  private static final double HYSTERESIS = 1.25;

  /** Up to this fan-out, merging saves too little to be worth moving copies. */
  private static final int SMALL_FAN_OUT = 4;

  /** A group is split at this factor above the size of the grid's groups. */
  private static final double MAX_OVERSIZE = 1.5;

  static GroupSizing createCompact(
      IndexMetadata index, @Nullable IndexLoad load, CompactSizing compact) {
    int copyCount = 1 + index.replicaCount();
    return new GroupSizing(
        load == null ? 0 : load.computeCopyLoad(copyCount),
        load == null ? 0 : load.computeRequestCost(copyCount),
        index.shardCount(),
        0,
        Math.ceilDiv(index.shardCount(), compact.minGroupCount()),
        false,
        compact);
  }

  /**
   * Returns the sizing of {@code index}, which is not compact.
   *
   * @param maxGroupLoad the load above which a group is split, down to {@link #computeMinSize}
   * @param maxMergedLoad at most {@code maxGroupLoad}; divided by the hysteresis, it limits merges
   * @param mayGrow whether the index has enough load for groups beyond their initial size
   */
  static GroupSizing computeSizing(
      IndexMetadata index,
      Layout layout,
      int nodeCount,
      @Nullable IndexLoad load,
      double maxGroupLoad,
      double maxMergedLoad,
      boolean mayGrow) {
    int copyCount = 1 + index.replicaCount();
    double copyLoad = load == null || layout == Layout.SPREAD ? 0 : load.computeCopyLoad(copyCount);
    double requestCost = load == null ? 0 : load.computeRequestCost(copyCount);
    int explicitSize = IndexSettings.GROUP_SIZE.getValue(index.settings());
    if (explicitSize > 0) {
      int size = Math.max(explicitSize, Math.ceilDiv(index.getCopyCount(), nodeCount));
      return new GroupSizing(copyLoad, requestCost, size, size, size, true, null);
    }
    int initialNodeCount = layout.countInitialNodes(index, nodeCount);
    int initialSize = index.getCopyCount() / initialNodeCount;
    if (load == null || layout == Layout.SPREAD) {
      return new GroupSizing(0, 0, index.shardCount(), 0, initialSize, false, null);
    }
    int minSize = computeMinSize(requestCost);
    int gridSize = Math.max(initialSize, Layout.GRID_SIDE);
    double loadSize = copyLoad == 0 ? Double.POSITIVE_INFINITY : maxGroupLoad / copyLoad;
    double mergedSize = copyLoad == 0 ? Double.POSITIVE_INFINITY : maxMergedLoad / copyLoad;
    int mergeSize =
        Math.max(
            Math.min(minSize, initialSize),
            roundGroupSize(
                Math.min(mergedSize / HYSTERESIS - requestCost, mayGrow ? gridSize : initialSize),
                gridSize));
    int splitSize =
        requestCost == 0
            ? index.shardCount()
            : Math.max(
                minSize,
                roundGroupSize(
                    Math.min(loadSize - requestCost, gridSize * MAX_OVERSIZE), gridSize));
    if (initialNodeCount <= SMALL_FAN_OUT * (1 + index.replicaCount())) {
      mergeSize = 0;
    }
    return new GroupSizing(
        copyLoad, requestCost, splitSize, mergeSize, Math.max(initialSize, mergeSize), false, null);
  }

  /**
   * Splitting leaves the node request on every part, so below this size it multiplies the total
   * load and relieves a node by less than a quarter.
   */
  static int computeMinSize(double requestCost) {
    return roundGroupSize(Math.min(Math.ceil(requestCost / 2), Layout.GRID_SIDE), Layout.GRID_SIDE);
  }

  /**
   * Small groups divide the grid's side evenly, because a search always prefers the larger of two
   * unequal groups, which then gets the load of both. Large ones are multiples of {@code gridSize}.
   */
  private static int roundGroupSize(double size, int gridSize) {
    int roundedSize = Math.max(1, (int) size);
    if (roundedSize > gridSize) {
      return roundedSize / gridSize * gridSize;
    }
    while (roundedSize < Layout.GRID_SIDE && Layout.GRID_SIDE % roundedSize != 0) {
      roundedSize--;
    }
    return roundedSize;
  }

  /** A group that has taken in a few rebuilt copies stays whole. */
  boolean needsSplit(int groupSize) {
    return groupSize > (explicit ? splitAbove : HYSTERESIS * splitAbove);
  }

  /** Returns whether the index is compact, and a group of {@code groupSize} has too much load. */
  boolean isOversizedCompactGroup(int groupSize) {
    return compact != null && groupSize >= MAX_OVERSIZE * getTargetSize();
  }

  /** Returns the size of the equal parts into which a group of {@code groupSize} is split. */
  int computePieceSize(int groupSize) {
    return Math.ceilDiv(groupSize, Math.ceilDiv(groupSize, splitAbove));
  }

  /** Returns the size of a group that is neither split nor merged. */
  int getTargetSize() {
    return Math.min(splitAbove, keepWholeUpTo);
  }

  /** Returns the load of a group, its node request included. */
  double computeLoad(int groupSize) {
    return groupSize == 0 ? 0 : copyLoad * (groupSize + requestCost);
  }
}
