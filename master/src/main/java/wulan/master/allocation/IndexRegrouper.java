package wulan.master.allocation;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import wulan.master.allocation.MovePlan.Priority;
import wulan.runtime.IndexUuid;
import wulan.state.index.IndexMetadata;

/**
 * Plans a new layout for a whole index: another number of groups for a compact one, and a grid for
 * one that has outgrown them. It decides from the routing alone, so a new master continues.
 */
final class IndexRegrouper {
  private static final Logger LOG = LoggerFactory.getLogger(IndexRegrouper.class);

  /** One index is merged at a time for this many nodes. */
  private static final int NODES_PER_MERGED_INDEX = 20;

  /** A merge is worth its moves from this share of the mean rate of the searched indices. */
  private static final double MIN_RELATIVE_SEARCH_RATE = 0.1;

  /** A group may exceed the size that its load allows by this factor. */
  private static final double MAX_OVERSIZE = 1.2;

  /** The number of shards that each set of nodes holds, which is 1 in a grid. */
  private record Shape(Map<Set<TrackedNode>, Long> shardCounts) {
    static Shape describeShape(List<List<TrackedNode>> nodesByShard) {
      return new Shape(
          nodesByShard.stream().collect(Collectors.groupingBy(Set::copyOf, Collectors.counting())));
    }

    boolean isMirrored() {
      List<TrackedNode> nodes = shardCounts.keySet().stream().flatMap(Set::stream).toList();
      return Set.copyOf(nodes).size() == nodes.size();
    }

    long getMaxSharedCount() {
      return Collections.max(shardCounts.values());
    }
  }

  private final PlacementTracker tracker;
  private final PlacementRules rules;
  private final LoadModel model;
  private final GroupPlanner planner;
  private final MovePlan plan;
  private final Vacancies vacancies;
  private final long nowNanos;

  /** The indices that have copies, the busiest first. */
  private final List<IndexUuid> indices;

  private final Map<IndexUuid, Integer> maxGroupSizes = new HashMap<>();
  private final Map<IndexUuid, Integer> nodeCounts = new HashMap<>();

  IndexRegrouper(
      PlacementTracker tracker,
      PlacementRules rules,
      LoadModel model,
      GroupPlanner planner,
      MovePlan plan,
      Vacancies vacancies,
      long nowNanos) {
    this.tracker = tracker;
    this.rules = rules;
    this.model = model;
    this.planner = planner;
    this.plan = plan;
    this.vacancies = vacancies;
    this.nowNanos = nowNanos;
    for (TrackedNode node : tracker.getNodes()) {
      node.groups.forEach(
          (index, group) -> {
            maxGroupSizes.merge(index, group.cardinality(), Math::max);
            nodeCounts.merge(index, 1, Integer::sum);
          });
    }
    indices =
        model.getSizings().keySet().stream()
            .filter(nodeCounts::containsKey)
            .sorted(Comparator.comparingDouble(index -> -model.getSizing(index).copyLoad()))
            .toList();
  }

  /** Splits the groups that have too much load. */
  void planSplits() {
    for (IndexUuid index : indices) {
      CompactSizing sizing = model.getSizing(index).compact();
      if (sizing == null) {
        continue;
      }
      // The zones may not allow an index on nearly all nodes.
      for (int count = sizing.minGroupCount(); isOversized(index, count); count--) {
        if (!isMovable(index) || regroupIndex(index, count, Priority.SPLIT)) {
          break;
        }
      }
    }
  }

  /**
   * Merges the groups of a few of the compact indices that are on more nodes than they need, and
   * aligns those whose split an election has interrupted.
   */
  void planMerges() {
    long allowedCount =
        Math.ceilDiv(rules.getAvailableNodes().size(), NODES_PER_MERGED_INDEX)
            - indices.stream().filter(index -> plan.hasMoves(index) && isSpread(index)).count();
    double minSearchRate =
        MIN_RELATIVE_SEARCH_RATE
            * indices.stream()
                .mapToDouble(model::getSearchRate)
                .filter(rate -> rate > 0)
                .average()
                .orElse(Double.POSITIVE_INFINITY);
    Set<IndexUuid> unsettledIndices = vacancies.listUnsettledIndices();
    for (IndexUuid index : indices) {
      CompactSizing sizing = model.getSizing(index).compact();
      if (allowedCount <= 0
          || unsettledIndices.contains(index)
          || sizing == null
          || countSurplusNodes(index, sizing) < 0
          || model.getSearchRate(index) < minSearchRate
          // The margin keeps an index from alternating between the two layouts.
          || 2 * model.estimateGroupBytes(index) > model.getMaxGroupBytes()
          || !isMovable(index)) {
        continue;
      }
      // Mirrored groups have been split for a load that may return.
      Shape shape = describeIndex(index);
      int count = shape.isMirrored() ? sizing.maxGroupCount() : sizing.minGroupCount();
      if ((!shape.isMirrored() || count < shape.shardCounts.size())
          && regroupIndex(index, count, Priority.NORMAL)) {
        allowedCount--;
      }
    }
  }

  /** Spreads the indices whose groups have become too large for a rebuild from one source. */
  void planGrids() {
    List<IndexUuid> outgrownIndices = indices.stream().filter(this::isOutgrown).toList();
    Map<TrackedNode, Integer> leavingCounts = new HashMap<>();
    for (IndexUuid index : outgrownIndices) {
      for (TrackedNode node : rules.getAvailableNodes()) {
        leavingCounts.merge(node, node.getGroupSize(index), Integer::sum);
      }
    }
    Set<IndexUuid> plannedIndices = new HashSet<>(outgrownIndices);
    for (MovePlan.Move move : plan.getMoves()) {
      IndexUuid index = move.shardId().index();
      if (!tracker.isCompact(index) && !plannedIndices.contains(index)) {
        leavingCounts.merge(move.source(), 1, Integer::sum);
      }
    }
    for (IndexUuid index : outgrownIndices) {
      IndexMetadata metadata = tracker.getMetadata(index);
      List<List<TrackedNode>> targetsByShard =
          planner.planGrid(
              metadata,
              Layout.GRID,
              node ->
                  (node.getCopyCount(false)
                          + node.getReservedCount(false)
                          - leavingCounts.getOrDefault(node, 0))
                      / node.copyWeight,
              plan::arePartners);
      if (targetsByShard.stream().allMatch(nodes -> nodes.size() == 1 + metadata.replicaCount())
          && 2 * Shape.describeShape(targetsByShard).getMaxSharedCount()
              <= describeIndex(index).getMaxSharedCount()) {
        LOG.info("spreading index [{}] over a grid, because its shards grew", metadata.name());
        moveCopies(index, targetsByShard, Priority.SPREAD);
        // A copy that stays has no reservation.
        for (TrackedShard shard : tracker.getShards(index)) {
          targetsByShard.get(shard.id.number()).stream()
              .filter(node -> node.shards.contains(shard.id))
              .forEach(node -> leavingCounts.merge(node, -1, Integer::sum));
        }
      }
    }
  }

  private boolean isOutgrown(IndexUuid index) {
    if (tracker.isCompact(index) || !model.isCompactIfSmall(index) || plan.hasMoves(index)) {
      return false;
    }
    // The merges of a grid produce neither of these shapes, so no index is spread repeatedly.
    IndexMetadata metadata = tracker.getMetadata(index);
    Shape shape = describeIndex(index);
    return (shape.getMaxSharedCount() > Layout.GRID_SIDE
            || (shape.getMaxSharedCount() > 1
                && shape.shardCounts.size() > 1
                && metadata.replicaCount() > 0
                && shape.isMirrored()))
        && isMovable(index);
  }

  private boolean isOversized(IndexUuid index, int groupCount) {
    return maxGroupSizes.getOrDefault(index, 0)
        > MAX_OVERSIZE * Math.ceilDiv(tracker.getShards(index).size(), groupCount);
  }

  /** Returns whether {@code index} is compact, and on more nodes than its load needs. */
  private boolean isSpread(IndexUuid index) {
    CompactSizing sizing = model.getSizing(index).compact();
    return sizing != null && countSurplusNodes(index, sizing) > 0;
  }

  private int countSurplusNodes(IndexUuid index, CompactSizing sizing) {
    return nodeCounts.getOrDefault(index, 0)
        - sizing.minGroupCount() * (1 + tracker.getMetadata(index).replicaCount());
  }

  private boolean isMovable(IndexUuid index) {
    int copyCount = 1 + tracker.getMetadata(index).replicaCount();
    return !plan.hasMoves(index)
        && tracker.getShards(index).stream()
            .allMatch(
                shard ->
                    shard.sizeReported
                        && shard.copies.size() == copyCount
                        && shard.isMovable(nowNanos));
  }

  /** Returns false if the zones or disks do not allow {@code groupCount} groups. */
  private boolean regroupIndex(IndexUuid index, int groupCount, Priority priority) {
    IndexMetadata metadata = tracker.getMetadata(index);
    List<List<TrackedNode>> targetsByShard = planCompact(metadata, groupCount);
    if (targetsByShard == null) {
      return false;
    }
    moveCopies(index, targetsByShard, priority);
    if (plan.hasMoves(index)) {
      LOG.info("regrouping index [{}] into {} groups a copy set", metadata.name(), groupCount);
    }
    return true;
  }

  private @Nullable List<List<TrackedNode>> planCompact(IndexMetadata index, int groupCount) {
    return planner.planCompact(
        index,
        groupCount,
        rules.getAvailableNodes().stream()
            .sorted(Comparator.comparing(TrackedNode::getId))
            .toList());
  }

  /** Copies stay in their zone where they can, so the moves of a shard are allowed in any order. */
  private void moveCopies(
      IndexUuid index, List<List<TrackedNode>> targetsByShard, Priority priority) {
    vacancies.forgetIndex(index);
    for (TrackedShard shard : tracker.getShards(index)) {
      List<TrackedNode> sources = new ArrayList<>(listNodes(shard));
      List<TrackedNode> targets = new ArrayList<>(targetsByShard.get(shard.id.number()));
      targets.removeIf(sources::remove);
      for (boolean sameZone : new boolean[] {true, false}) {
        for (TrackedNode target : List.copyOf(targets)) {
          TrackedNode source =
              sources.stream()
                  .filter(node -> !sameZone || node.info.zone().equals(target.info.zone()))
                  .findFirst()
                  .orElse(null);
          if (source != null) {
            sources.remove(source);
            targets.remove(target);
            plan.addMove(new MovePlan.Move(shard.id, source, target, priority));
          }
        }
      }
    }
  }

  private Shape describeIndex(IndexUuid index) {
    return Shape.describeShape(
        tracker.getShards(index).stream().map(IndexRegrouper::listNodes).toList());
  }

  private static List<TrackedNode> listNodes(TrackedShard shard) {
    return shard.listStayingCopies().stream().map(TrackedShard.Copy::node).toList();
  }
}
