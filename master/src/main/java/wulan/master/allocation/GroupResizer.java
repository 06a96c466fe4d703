package wulan.master.allocation;

import static java.util.Objects.requireNonNull;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collection;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import wulan.runtime.IndexUuid;
import wulan.runtime.ShardId;

/** Plans to split the groups that are too large for their load, and to merge small ones. */
final class GroupResizer {
  private final PlacementTracker tracker;
  private final MovePlan plan;

  GroupResizer(PlacementTracker tracker, MovePlan plan) {
    this.tracker = tracker;
    this.plan = plan;
  }

  void planSplits() {
    List<TrackedNode> nodesByLoad =
        plan.listIdleNodes(
            Comparator.comparingDouble(plan::getLoad).thenComparingInt(node -> node.copyCount));
    for (TrackedNode source : nodesByLoad.reversed()) {
      source.groups.keySet().stream()
          .filter(
              index ->
                  plan.isIdle(source)
                      && source.getGroupSize(index) > plan.getSizing(index).splitAbove())
          .max(Comparator.comparingDouble(index -> plan.getGroupLoad(source, index)))
          .ifPresent(index -> splitGroup(index, source, nodesByLoad));
    }
  }

  /** Merges groups of the indices that have no move under way, the busiest first. */
  void planMerges() {
    for (IndexUuid index :
        plan.getSizings().keySet().stream()
            .sorted(Comparator.comparingDouble(uuid -> -plan.getSizing(uuid).copyLoad()))
            .toList()) {
      GroupSizing sizing = plan.getSizing(index);
      if (sizing.mergeUpTo() > 1 && !plan.hasMoves(index)) {
        listCopySets(index).forEach(nodes -> mergeGroups(index, nodes, sizing));
      }
    }
  }

  private void splitGroup(IndexUuid index, TrackedNode source, List<TrackedNode> targets) {
    int groupSize = source.getGroupSize(index);
    int pieceSize =
        Math.ceilDiv(groupSize, Math.ceilDiv(groupSize, plan.getSizing(index).splitAbove()));
    Set<ShardId> movedShards = new HashSet<>();
    for (TrackedNode target : targets) {
      int movedCount = Math.min(pieceSize, groupSize - movedShards.size() - pieceSize);
      if (movedCount <= 0) {
        return;
      }
      if (plan.isIdle(target)
          && target.getGroupSize(index) == 0
          && plan.hasCapacityForCopies(target, movedCount)) {
        List<TrackedShard> piece =
            plan.listMovableShards(index, source, target).stream()
                .filter(shard -> !movedShards.contains(shard.id))
                .limit(movedCount)
                .toList();
        if (piece.size() == movedCount && !plan.repeatsPair(piece, source, target)) {
          piece.forEach(shard -> movedShards.add(shard.id));
          plan.moveShards(piece, source, target);
        }
      }
    }
  }

  /** Fills the largest groups of {@code copySet} with its smallest ones. */
  private void mergeGroups(IndexUuid index, List<TrackedNode> copySet, GroupSizing sizing) {
    List<TrackedNode> nodes =
        copySet.stream()
            .filter(node -> plan.isIdle(node) && node.getGroupSize(index) < sizing.mergeUpTo())
            .sorted(
                Comparator.<TrackedNode>comparingInt(node -> -node.getGroupSize(index))
                    .thenComparingInt(node -> node.copyCount))
            .toList();
    for (TrackedNode target : nodes) {
      if (!plan.isIdle(target)) {
        continue;
      }
      int addedCount = 0;
      for (TrackedNode source : nodes.reversed()) {
        int count = addedCount + source.getGroupSize(index);
        if (source != target
            && plan.isIdle(source)
            && target.getGroupSize(index) + count
                <= Math.min(sizing.mergeUpTo(), plan.getNodeLimit(index))
            && plan.hasCapacityForCopies(target, count)
            && (sizing.explicit() || plan.hasCapacityForMerge(target, sizing.copyLoad() * count))
            && plan.moveGroup(index, source, target)) {
          addedCount = count;
        }
      }
    }
  }

  /**
   * Partitions the nodes of {@code index} into sets in which no two share a shard, by breadth-first
   * coloring. Merging only within a set keeps the grid's property that one set covers the index.
   */
  private Collection<List<TrackedNode>> listCopySets(IndexUuid index) {
    List<TrackedShard> shards = tracker.getShards(index);
    Map<TrackedNode, Integer> colors = new LinkedHashMap<>();
    for (TrackedShard startShard : shards) {
      Deque<TrackedNode> queue = new ArrayDeque<>();
      startShard.listStayingCopies().stream().limit(1).forEach(copy -> queue.add(copy.node()));
      while (!queue.isEmpty()) {
        TrackedNode node = queue.remove();
        if (colors.containsKey(node)) {
          continue;
        }
        BitSet neighborColors = new BitSet();
        requireNonNull(node.groups.get(index)).stream()
            .mapToObj(shards::get)
            .flatMap(shard -> shard.listStayingCopies().stream())
            .forEach(
                copy -> {
                  Integer color = colors.get(copy.node());
                  if (color == null) {
                    queue.add(copy.node());
                  } else {
                    neighborColors.set(color);
                  }
                });
        colors.put(node, neighborColors.nextClearBit(0));
      }
    }
    Map<Integer, List<TrackedNode>> nodesByColor = new TreeMap<>();
    colors.forEach(
        (node, color) -> nodesByColor.computeIfAbsent(color, _ -> new ArrayList<>()).add(node));
    return nodesByColor.values();
  }
}
