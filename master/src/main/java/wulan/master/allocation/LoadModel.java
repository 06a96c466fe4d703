package wulan.master.allocation;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import wulan.runtime.IndexUuid;
import wulan.state.admin.ReplicaAdviceRequest.Advice;
import wulan.state.index.IndexMetadata;
import wulan.state.index.IndexSettings;
import wulan.state.index.IndexState;

/**
 * Derives the group sizes, the load of each node and the advice on replicas from the measured
 * loads. The sizes do not depend on the current groups, so no move changes them.
 */
final class LoadModel {
  /** One group may take this multiple of the mean load, so that its node can stay below 1.5. */
  private static final double MAX_GROUP_LOAD = 1.25;

  /** A node's loss may add this multiple to a group, so that the group's node stays below 2. */
  private static final double MAX_FAILOVER_LOAD = 0.8;

  /** While one group is too busy and cannot be split, others may have this share of its load. */
  static final double MAX_SHARE_OF_BUSIEST_GROUP = 0.7;

  /** Larger groups are worth their moves from this multiple of the mean load of a shard. */
  private static final double MIN_GROWING_SHARD_LOAD = 0.5;

  /** The mean load depends on the sizes and the reverse; this many rounds approximate both. */
  private static final int SIZING_ROUND_COUNT = 3;

  /** A node above this multiple of its share of the load is busy. */
  static final double MAX_RELATIVE_TARGET_LOAD = 1.1;

  private final PlacementTracker tracker;
  private final PlacementRules rules;
  private final SearchLoads searchLoads;
  private final Map<IndexUuid, GroupSizing> sizings = new TreeMap<>();
  private Layout layout = Layout.GRID;
  private int nodeCount = 1;

  /** The mean load once all groups have their target sizes. */
  private double settledMeanLoad;

  private double meanLoad;
  private double meanCopyCount;

  LoadModel(PlacementTracker tracker, PlacementRules rules, SearchLoads searchLoads) {
    this.tracker = tracker;
    this.rules = rules;
    this.searchLoads = searchLoads;
  }

  /**
   * Takes time linear in the group count, and clears all reservations. Groups are sized as if the
   * {@code vacancyCount} lost nodes had been replaced.
   */
  void updateModel(int vacancyCount) {
    List<TrackedNode> nodes = rules.getAvailableNodes();
    layout = Layout.readLayout(tracker.getState());
    nodeCount = Math.max(1, nodes.size() + vacancyCount);
    updateSizings(listIndices());
    for (TrackedNode node : nodes) {
      node.reservedCounts.clear();
      node.reservedCopyCount = 0;
      node.load = 0;
      node.groups.forEach(
          (index, group) -> node.load += getSizing(index).computeLoad(group.cardinality()));
    }
    meanCopyCount = nodes.stream().mapToInt(node -> node.copyCount).average().orElse(0);
    meanLoad = nodes.stream().mapToDouble(node -> node.load).average().orElse(0);
    for (TrackedNode node : nodes) {
      node.busy = node.load > MAX_RELATIVE_TARGET_LOAD * meanLoad * node.loadWeight;
    }
  }

  /** Adds one copy of {@code index} that has yet to start to the load of {@code node}. */
  void reserveCopy(TrackedNode node, IndexUuid index) {
    GroupSizing sizing = getSizing(index);
    int groupSize = node.getGroupSize(index) + node.reservedCounts.merge(index, 1, Integer::sum);
    node.reservedCopyCount++;
    node.load += sizing.computeLoad(groupSize) - sizing.computeLoad(groupSize - 1);
  }

  Map<IndexUuid, GroupSizing> getSizings() {
    return sizings;
  }

  /** An index that is newer than the last update has no load. */
  GroupSizing getSizing(IndexUuid index) {
    return sizings.computeIfAbsent(
        index,
        _ ->
            GroupSizing.computeSizing(
                tracker.getMetadata(index), layout, nodeCount, null, 0, 0, false));
  }

  double getMeanLoad() {
    return meanLoad;
  }

  double getMeanCopyCount() {
    return meanCopyCount;
  }

  /** Returns the indices whose smallest groups are too busy, the busiest first. */
  List<Advice> listAdvice() {
    List<Advice> advice = new ArrayList<>();
    for (IndexMetadata index : listIndices()) {
      int copyCount = 1 + index.replicaCount();
      // Once an index is on half of the nodes, further copies hardly spread its load.
      int groupCount = Math.ceilDiv(index.shardCount(), computeSmallestSize(index));
      int neededCount = copyCount;
      while (2 * neededCount * groupCount <= nodeCount
          && computeSmallestLoad(index, neededCount) > computeMaxLoad(neededCount)) {
        neededCount++;
      }
      if (neededCount > copyCount) {
        advice.add(
            new Advice(
                index.uuid(),
                computeSmallestLoad(index, copyCount) / settledMeanLoad,
                neededCount - 1));
      }
    }
    advice.sort(Comparator.comparingDouble(Advice::relativeLoad).reversed());
    return advice;
  }

  private List<IndexMetadata> listIndices() {
    return tracker.getState().indices().values().stream().map(IndexState::metadata).toList();
  }

  private void updateSizings(List<IndexMetadata> indices) {
    sizings.clear();
    double meanShardLoad = 1.0 / indices.stream().mapToLong(IndexMetadata::shardCount).sum();
    double busiestLoad =
        indices.stream()
            .mapToDouble(index -> computeSmallestLoad(index, 1 + index.replicaCount()))
            .max()
            .orElse(0);
    double toleratedLoad = MAX_SHARE_OF_BUSIEST_GROUP * busiestLoad;
    settledMeanLoad = 1.0 / nodeCount;
    for (int round = 0; round < SIZING_ROUND_COUNT; round++) {
      double totalLoad = 0;
      for (IndexMetadata index : indices) {
        SearchLoads.IndexLoad load = searchLoads.findLoad(index.uuid());
        GroupSizing sizing =
            GroupSizing.computeSizing(
                index,
                layout,
                nodeCount,
                load,
                Math.max(computeMaxLoad(1 + index.replicaCount()), toleratedLoad),
                // A node rarely has room for a group near the limit of three copy sets.
                Math.max(computeMaxLoad(2), toleratedLoad),
                load != null
                    && load.share() >= MIN_GROWING_SHARD_LOAD * meanShardLoad * index.shardCount());
        sizings.put(index.uuid(), sizing);
        int size = Math.min(index.shardCount(), sizing.getTargetSize());
        totalLoad += sizing.computeLoad(size) * index.getCopyCount() / size;
      }
      settledMeanLoad = Math.max(1, totalLoad) / nodeCount;
    }
  }

  /** A lost group's searches are shared by the {@code copyCount - 1} other copy sets. */
  private double computeMaxLoad(int copyCount) {
    return settledMeanLoad
        * Math.min(MAX_GROUP_LOAD, MAX_FAILOVER_LOAD * Math.max(1, copyCount - 1));
  }

  /**
   * Returns the load of the smallest group of {@code index}, if its shards had that many copies.
   */
  private double computeSmallestLoad(IndexMetadata index, int copyCount) {
    SearchLoads.IndexLoad load = searchLoads.findLoad(index.uuid());
    return load == null || layout == Layout.SPREAD
        ? 0
        : load.share()
            / (index.shardCount() * copyCount)
            * (computeSmallestSize(index) + load.requestCost());
  }

  private int computeSmallestSize(IndexMetadata index) {
    SearchLoads.IndexLoad load = searchLoads.findLoad(index.uuid());
    int initialSize = index.getCopyCount() / layout.countInitialNodes(index, nodeCount);
    return load == null || IndexSettings.GROUP_SIZE.getValue(index.settings()) > 0
        ? initialSize
        : Math.min(initialSize, GroupSizing.computeMinSize(load.requestCost()));
  }
}
