package wulan.master.allocation;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import wulan.runtime.IndexUuid;
import wulan.runtime.ShardId;
import wulan.state.shard.ShardCover;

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
                      && plan.getSizing(index).needsSplit(source.getGroupSize(index)))
          .max(Comparator.comparingDouble(index -> plan.getGroupLoad(source, index)))
          .ifPresent(index -> splitGroup(index, source, nodesByLoad));
    }
  }

  /**
   * Merges groups of the indices that have no move under way, the busiest first. One copy set of an
   * index merges at a time, because the moves of one restrict the zones of the other.
   */
  void planMerges(Set<IndexUuid> skippedIndices) {
    for (IndexUuid index :
        plan.getSizings().keySet().stream()
            .filter(uuid -> plan.hasMergeableGroups(uuid) && !skippedIndices.contains(uuid))
            .sorted(Comparator.comparingDouble(uuid -> -plan.getSizing(uuid).copyLoad()))
            .toList()) {
      if (plan.hasMoves(index)
          || !tracker.getShards(index).stream().allMatch(TrackedShard::isSettled)) {
        continue;
      }
      for (List<TrackedNode> copySet : listCopySets(index)) {
        if (!plan.hasMoves(index)) {
          mergeGroups(index, copySet, plan.getSizing(index));
        }
      }
    }
  }

  private void splitGroup(IndexUuid index, TrackedNode source, List<TrackedNode> targets) {
    int groupSize = source.getGroupSize(index);
    int pieceSize = plan.getSizing(index).computePieceSize(groupSize);
    Set<ShardId> movedShards = new HashSet<>();
    for (TrackedNode target : targets) {
      int movedCount = Math.min(pieceSize, groupSize - movedShards.size() - pieceSize);
      if (movedCount <= 0) {
        return;
      }
      if (plan.isIdle(target)
          && target.getGroupSize(index) == 0
          && plan.hasCapacityForCopies(target, index, movedCount)) {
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

  /**
   * Fills the largest groups of {@code copySet} with its smallest ones. A group that has grown
   * waits until its node is idle, so that no further group grows and then has to move again.
   */
  private void mergeGroups(IndexUuid index, List<TrackedNode> copySet, GroupSizing sizing) {
    int maxSize = Math.min(sizing.mergeUpTo(), plan.getNodeLimit(index));
    List<TrackedNode> nodes = new ArrayList<>(copySet);
    nodes.sort(
        Comparator.<TrackedNode>comparingInt(node -> -node.getGroupSize(index))
            .thenComparing(node -> !plan.isIdle(node))
            .thenComparingDouble(plan::computeMergeRank));
    // The larger of unequal groups get the searches of both, so a merge that has begun is finished.
    int largestSize = nodes.isEmpty() ? 0 : nodes.getFirst().getGroupSize(index);
    while (nodes.size() > 1) {
      TrackedNode target = nodes.removeFirst();
      boolean idle = plan.isIdle(target);
      int addedCount = 0;
      List<TrackedNode> mergedNodes = new ArrayList<>(List.of(target));
      for (TrackedNode source : List.copyOf(nodes.reversed())) {
        int count = addedCount + source.getGroupSize(index);
        if (target.getGroupSize(index) + count <= maxSize
            && !createsMirror(index, mergedNodes, source)
            && (!idle
                || (plan.hasCapacityForCopies(target, index, count)
                    && (sizing.explicit()
                        || target.getGroupSize(index) + count <= largestSize
                        || plan.hasCapacityForMerge(target, sizing.copyLoad() * count))
                    && plan.moveGroup(index, source, target)))) {
          nodes.remove(source);
          mergedNodes.add(source);
          addedCount = count;
        }
      }
    }
  }

  /**
   * Returns whether the groups of {@code mergedNodes} and {@code source} together equal another
   * node's. {@link IndexRegrouper} would take such groups for outgrown ones, and spread them again.
   */
  private boolean createsMirror(
      IndexUuid index, List<TrackedNode> mergedNodes, TrackedNode source) {
    if (!plan.isCompactIfSmall(index)) {
      return false;
    }
    BitSet group = (BitSet) requireNonNull(source.groups.get(index)).clone();
    mergedNodes.forEach(node -> group.or(requireNonNull(node.groups.get(index))));
    List<TrackedShard> shards = tracker.getShards(index);
    return group.cardinality() < shards.size()
        && shards.get(group.nextSetBit(0)).copies.stream()
            .anyMatch(copy -> group.equals(copy.node().groups.get(index)));
  }

  /**
   * Partitions the nodes of {@code index} into sets in which no two share a shard, by covering the
   * index repeatedly as a search does. Merging only within a set keeps each set a cover.
   */
  private List<List<TrackedNode>> listCopySets(IndexUuid index) {
    List<List<TrackedNode>> candidates = new ArrayList<>();
    for (TrackedShard shard : tracker.getShards(index)) {
      candidates.add(
          shard.listStayingCopies().stream()
              .map(TrackedShard.Copy::node)
              .collect(Collectors.toCollection(ArrayList::new)));
    }
    List<List<TrackedNode>> copySets = new ArrayList<>();
    for (candidates.removeIf(List::isEmpty);
        !candidates.isEmpty();
        candidates.removeIf(List::isEmpty)) {
      Map<TrackedNode, BitSet> cover = ShardCover.selectNodes(candidates, 0, _ -> 1);
      copySets.add(
          cover.keySet().stream()
              .filter(
                  node -> requireNonNull(cover.get(node)).cardinality() == node.getGroupSize(index))
              .toList());
      candidates.forEach(nodes -> nodes.removeIf(cover::containsKey));
    }
    return copySets;
  }
}
