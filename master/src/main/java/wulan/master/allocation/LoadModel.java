package wulan.master.allocation;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import wulan.runtime.IndexUuid;
import wulan.runtime.Nanos;
import wulan.state.admin.ReplicaAdviceRequest.Advice;
import wulan.state.index.IndexMetadata;
import wulan.state.index.IndexSettings;
import wulan.state.index.IndexState;

/**
 * Derives the group sizes, the load of each node and the advice on replicas from the measured
 * loads. The sizes do not depend on the current groups, so no move changes them. Loads are in
 * cores.
 */
final class LoadModel {
  /** One group may take this multiple of the mean load, so that its node can stay below 1.5. */
  private static final double MAX_GROUP_LOAD = 1.25;

  /** Above this share of its processors, a node's searches queue enough to affect the p99. */
  private static final double MAX_UTILIZATION = 0.5;

  /**
   * Below {@link #MAX_UTILIZATION}, a node may have up to this multiple of the mean load. A busier
   * one would be overloaded at the cluster's peak, so it is relieved before.
   */
  private static final double MAX_IMBALANCE = 3;

  /**
   * Less load than this is not worth any move. A cold node is saturated at five times as much, and
   * the searches that it refuses are not measured.
   */
  private static final double NEGLIGIBLE_LOAD = 0.02;

  /** A node is saturated if half of its searches take this long. */
  private static final long MIN_SATURATED_NANOS = Nanos.ofMillis(20);

  /** They must also take this multiple of those of the median node. */
  private static final int MIN_SATURATED_FACTOR = 3;

  /** More than the nodes of an index that saturation can still split. */
  private static final int MIN_COMPARED_NODE_COUNT = 20;

  /** A compact group may take this share of the median disk. */
  private static final double MAX_GROUP_DISK_SHARE = 0.1;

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
  private double meanCompactCopyCount;
  private double meanProcessorCount = 1;

  LoadModel(PlacementTracker tracker, PlacementRules rules, SearchLoads searchLoads) {
    this.tracker = tracker;
    this.rules = rules;
    this.searchLoads = searchLoads;
  }

  /**
   * Takes time linear in the shard count, and clears all reservations. Groups are sized as if the
   * {@code vacancyCount} lost nodes had been replaced.
   */
  void updateModel(int vacancyCount) {
    List<TrackedNode> nodes = rules.getAvailableNodes();
    layout = Layout.readLayout(tracker.getState());
    nodeCount = Math.max(1, nodes.size() + vacancyCount);
    meanProcessorCount =
        nodes.stream().mapToInt(node -> node.processorCount).filter(n -> n > 0).average().orElse(1);
    List<IndexMetadata> indices = listIndices();
    long maxGroupBytes = getMaxGroupBytes();
    for (IndexMetadata index : indices) {
      tracker.setCompact(
          index.uuid(), isCompactIfSmall(index.uuid()) && isSmall(index.uuid(), maxGroupBytes));
    }
    updateSizings(indices);
    for (TrackedNode node : nodes) {
      node.reservedCounts.clear();
      node.reservedCopyCount = 0;
      node.reservedCompactCount = 0;
      node.load = 0;
      node.groups.forEach(
          (index, group) -> node.load += getSizing(index).computeLoad(group.cardinality()));
    }
    meanCopyCount = nodes.stream().mapToInt(node -> node.copyCount).average().orElse(0);
    meanCompactCopyCount =
        nodes.stream().mapToInt(node -> node.compactCopyCount).average().orElse(0);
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
    node.reservedCompactCount += tracker.isCompact(index) ? 1 : 0;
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

  double getMeanCopyCount(boolean compact) {
    return compact ? meanCompactCopyCount : meanCopyCount - meanCompactCopyCount;
  }

  /** Returns the multiple of its share of the load from which a node is worth relieving. */
  double getOverloadFactor() {
    double utilizationLimit =
        Math.min(MAX_UTILIZATION * meanProcessorCount, MAX_IMBALANCE * settledMeanLoad);
    return settledMeanLoad == 0
        ? MAX_IMBALANCE
        : Math.max(MAX_GROUP_LOAD, Math.max(NEGLIGIBLE_LOAD, utilizationLimit) / settledMeanLoad);
  }

  /** Returns the searches of one shard of {@code index} a second, or 0 if that is unknown. */
  double getSearchRate(IndexUuid index) {
    IndexLoad load = searchLoads.findLoad(index);
    return load == null ? 0 : load.searchesPerSecond();
  }

  /** Records and returns whether {@code index}, which has no copy yet, is compact. */
  boolean classifyNewIndex(IndexMetadata index) {
    boolean compact =
        CompactSizing.isApplicable(
                index, Layout.readLayout(tracker.getState()), rules.getAvailableNodes().size())
            && estimateGroupBytes(index.uuid()) <= getMaxGroupBytes();
    tracker.setCompact(index.uuid(), compact);
    return compact;
  }

  boolean isCompactIfSmall(IndexUuid index) {
    return CompactSizing.isApplicable(tracker.getMetadata(index), layout, nodeCount);
  }

  /** Returns the size of an initial compact group, from the shards whose size is known. */
  double estimateGroupBytes(IndexUuid index) {
    List<TrackedShard> shards = tracker.getShards(index);
    return shards.stream()
            .filter(shard -> shard.sizeReported || shard.sizeBytes > 0)
            .mapToLong(shard -> shard.sizeBytes)
            .average()
            .orElse(0)
        * shards.size()
        / CompactSizing.computeInitialGroupCount(tracker.getMetadata(index));
  }

  long getMaxGroupBytes() {
    long[] diskSizes =
        rules.getAvailableNodes().stream()
            .mapToLong(node -> node.disk.getTotalBytes())
            .filter(bytes -> bytes > 0)
            .sorted()
            .toArray();
    return diskSizes.length == 0
        ? CompactSizing.MAX_GROUP_BYTES
        : Math.min(
            CompactSizing.MAX_GROUP_BYTES,
            (long) (MAX_GROUP_DISK_SHARE * diskSizes[diskSizes.length / 2]));
  }

  /** Returns the indices whose smallest groups are too busy, the busiest first. */
  List<Advice> listAdvice() {
    List<Advice> advice = new ArrayList<>();
    for (IndexMetadata index : listIndices()) {
      int copyCount = 1 + index.replicaCount();
      // Once an index is on half of the nodes, further copies hardly spread its load.
      int groupCount = Math.ceilDiv(index.shardCount(), computeSmallestSize(index));
      int neededCount = copyCount;
      while (2 * neededCount * groupCount <= nodeCount && needsMoreCopies(index, neededCount)) {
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

  /** Until a new master has a report of its sizes, the groups of {@code index} are the evidence. */
  private boolean isSmall(IndexUuid index, long maxGroupBytes) {
    List<TrackedShard> shards = tracker.getShards(index);
    if (shards.stream().anyMatch(shard -> shard.sizeReported || shard.isNew())) {
      return estimateGroupBytes(index) <= maxGroupBytes;
    }
    return tracker.isCompact(index)
        || shards.getFirst().copies.stream()
            .anyMatch(copy -> copy.node().getGroupSize(index) > Layout.GRID_SIDE);
  }

  private List<IndexMetadata> listIndices() {
    return tracker.getState().indices().values().stream().map(IndexState::metadata).toList();
  }

  private void updateSizings(List<IndexMetadata> indices) {
    sizings.clear();
    double totalCopyLoad = 0;
    double busiestLoad = 0;
    for (IndexMetadata index : indices) {
      IndexLoad load = findLoad(index);
      int copyCount = 1 + index.replicaCount();
      totalCopyLoad += load == null ? 0 : load.computeCopyLoad(copyCount) * index.getCopyCount();
      busiestLoad = Math.max(busiestLoad, computeSmallestLoad(index, copyCount));
    }
    double meanShardLoad =
        totalCopyLoad / indices.stream().mapToLong(IndexMetadata::shardCount).sum();
    double toleratedLoad = MAX_SHARE_OF_BUSIEST_GROUP * busiestLoad;
    Set<IndexUuid> saturatedIndices = findSaturatedIndices();
    settledMeanLoad = totalCopyLoad / nodeCount;
    for (int round = 0; round < SIZING_ROUND_COUNT; round++) {
      double totalLoad = 0;
      for (IndexMetadata index : indices) {
        GroupSizing sizing =
            tracker.isCompact(index.uuid())
                ? computeCompactSizing(index, saturatedIndices.contains(index.uuid()))
                : computeGridSizing(index, toleratedLoad, meanShardLoad);
        sizings.put(index.uuid(), sizing);
        int size = Math.min(index.shardCount(), sizing.getTargetSize());
        totalLoad += sizing.computeLoad(size) * index.getCopyCount() / size;
      }
      settledMeanLoad = totalLoad / nodeCount;
    }
  }

  private GroupSizing computeGridSizing(
      IndexMetadata index, double toleratedLoad, double meanShardLoad) {
    IndexLoad load = findLoad(index);
    int copyCount = 1 + index.replicaCount();
    return GroupSizing.computeSizing(
        index,
        layout,
        nodeCount,
        load,
        Math.max(computeMaxLoad(copyCount), toleratedLoad),
        // A node rarely has room for a group near the limit of three copy sets.
        Math.max(MAX_FAILOVER_LOAD * settledMeanLoad, toleratedLoad),
        load != null
            && load.computeCopyLoad(copyCount) * copyCount
                >= MIN_GROWING_SHARD_LOAD * meanShardLoad);
  }

  private GroupSizing computeCompactSizing(IndexMetadata index, boolean saturated) {
    IndexLoad load = findLoad(index);
    double maxGroupLoad = settledMeanLoad * (saturated ? MAX_GROUP_LOAD : getOverloadFactor());
    if (getSearchRate(index.uuid()) == 0) {
      // A bulk load is all of an idle cluster's load, and says nothing about its peak.
      maxGroupLoad = Math.max(maxGroupLoad, MAX_UTILIZATION * meanProcessorCount);
    }
    return GroupSizing.createCompact(
        index,
        load,
        CompactSizing.computeSizing(
            index, nodeCount, load, maxGroupLoad, settledMeanLoad, saturated));
  }

  /** Returns the indices most of whose nodes search slowly, and far slower than the others. */
  private Set<IndexUuid> findSaturatedIndices() {
    List<TrackedNode> nodes = rules.getAvailableNodes();
    long[] latencies =
        nodes.stream().mapToLong(node -> node.sustainedSearchNanos).sorted().toArray();
    // A node with few searches reports 0. It stands for a fast one only if few nodes are searched.
    int idleCount = (int) Arrays.stream(latencies).filter(nanos -> nanos == 0).count();
    int first = nodes.size() - idleCount >= MIN_COMPARED_NODE_COUNT ? idleCount : 0;
    long typicalNanos = nodes.isEmpty() ? 0 : latencies[(first + nodes.size() - 1) / 2];
    long minNanos = Math.max(MIN_SATURATED_NANOS, MIN_SATURATED_FACTOR * typicalNanos);
    Map<IndexUuid, Integer> majorities = new HashMap<>();
    for (TrackedNode node : nodes) {
      int vote = node.sustainedSearchNanos >= minNanos ? 1 : -1;
      node.groups.keySet().forEach(index -> majorities.merge(index, vote, Integer::sum));
    }
    majorities.values().removeIf(majority -> majority <= 0);
    return majorities.keySet();
  }

  /** Measured writes resize only compact indices, because a bulk load ends before large moves. */
  private @Nullable IndexLoad findLoad(IndexMetadata index) {
    IndexLoad load = searchLoads.findLoad(index.uuid());
    if (load == null || tracker.isCompact(index.uuid())) {
      return load;
    }
    return searchLoads.isMeasured() ? load.withTypicalWrites() : null;
  }

  /** A lost group's searches are shared by the {@code copyCount - 1} other copy sets. */
  private double computeMaxLoad(int copyCount) {
    return settledMeanLoad
        * getOverloadFactor()
        * Math.min(1, MAX_FAILOVER_LOAD * Math.max(1, copyCount - 1) / MAX_GROUP_LOAD);
  }

  private boolean needsMoreCopies(IndexMetadata index, int copyCount) {
    IndexLoad load = findLoad(index);
    if (load == null || !tracker.isCompact(index.uuid())) {
      return computeSmallestLoad(index, copyCount) > computeMaxLoad(copyCount);
    }
    // Further copies take none of a group's writes.
    return new IndexLoad(load.searchesPerSecond(), load.documentsPerShard(), 0)
            .computeGroupLoad(computeSmallestSize(index), copyCount)
        > settledMeanLoad * getOverloadFactor();
  }

  /**
   * Returns the load of the smallest group of {@code index}, if its shards had that many copies.
   */
  private double computeSmallestLoad(IndexMetadata index, int copyCount) {
    IndexLoad load = findLoad(index);
    return load == null || layout == Layout.SPREAD
        ? 0
        : load.computeGroupLoad(computeSmallestSize(index), copyCount);
  }

  private int computeSmallestSize(IndexMetadata index) {
    IndexLoad load = findLoad(index);
    if (tracker.isCompact(index.uuid())) {
      return Math.ceilDiv(
          index.shardCount(),
          CompactSizing.computeSizing(index, nodeCount, load, 0, 0, false).minGroupCount());
    }
    int initialSize = index.getCopyCount() / layout.countInitialNodes(index, nodeCount);
    return load == null || IndexSettings.GROUP_SIZE.getValue(index.settings()) > 0
        ? initialSize
        : Math.min(
            initialSize,
            GroupSizing.computeMinSize(load.computeRequestCost(1 + index.replicaCount())));
  }
}
