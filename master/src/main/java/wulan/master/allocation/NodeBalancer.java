package wulan.master.allocation;

import java.util.Comparator;
import java.util.List;
import java.util.function.BiPredicate;
import java.util.function.Predicate;
import java.util.function.ToDoubleFunction;
import java.util.function.ToIntFunction;
import wulan.runtime.IndexUuid;

/** Plans moves that even out search load and copy counts, keeping groups whole where it can. */
final class NodeBalancer {
  /** A host above this multiple of its share of the load gives a group away. */
  private static final double OVERLOAD_FACTOR = 1.25;

  /** A node within this multiple of its busiest group's load gains too little by any move. */
  private static final double BUSIEST_GROUP_FACTOR = 1.15;

  /** Each moved copy must shift this share of the mean load to be worth its cost. */
  private static final double MIN_LOAD_PER_COPY = 0.003;

  /** The same for a whole move. */
  private static final double MIN_MOVED_LOAD = 0.02;

  /** Bounds a round to linear time when zones or disks rule most targets out. */
  private static final int MAX_TARGETS_PER_SOURCE = 16;

  /**
   * A node above this multiple of its share, and well above its busiest group, tries every target.
   */
  private static final double SEVERE_OVERLOAD_FACTOR = 1.35;

  private final MovePlan plan;

  NodeBalancer(MovePlan plan) {
    this.plan = plan;
  }

  void planLoadMoves() {
    pairNodes(
        Comparator.comparingDouble(plan::getLoad),
        (source, _) -> isOverloaded(source),
        (source, target) -> moveLoad(source, target) || swapGroups(source, target));
  }

  /** Evens out the copies of either the compact indices or the others. */
  void planCountMoves(boolean compact) {
    double tolerance = plan.getCopyCountTolerance(compact);
    pairNodes(
        Comparator.comparingDouble(node -> plan.getCopySurplus(node, compact)),
        (source, target) -> computeCountGap(source, target, compact) > tolerance,
        (source, target) ->
            moveWholeGroup(source, target, compact)
                || (!compact && movePartOfGroup(source, target)));
  }

  /** The copy counts are subtracted first, so that the gap between equal nodes is exact. */
  private double computeCountGap(TrackedNode source, TrackedNode target, boolean compact) {
    return (source.getCopyCount(compact) - target.getCopyCount(compact))
        - plan.getMeanCopyCount(compact) * (source.copyWeight - target.copyWeight);
  }

  /** Offers the highest nodes in {@code order} to the lowest, until {@code tryMove} succeeds. */
  private void pairNodes(
      Comparator<TrackedNode> order,
      BiPredicate<TrackedNode, TrackedNode> isUneven,
      BiPredicate<TrackedNode, TrackedNode> tryMove) {
    List<TrackedNode> nodes = plan.listIdleNodes(order);
    for (TrackedNode source : nodes.reversed()) {
      int maxAttemptCount =
          exceedsLoad(source, SEVERE_OVERLOAD_FACTOR, OVERLOAD_FACTOR)
              ? nodes.size()
              : MAX_TARGETS_PER_SOURCE;
      int attemptCount = 0;
      for (TrackedNode target : nodes) {
        if (!plan.isIdle(source) || source == target || !isUneven.test(source, target)) {
          break;
        }
        if (plan.isIdle(target)
            && !target.disk.isAboveLowWatermark()
            && (tryMove.test(source, target) || ++attemptCount == maxAttemptCount)) {
          break;
        }
      }
    }
  }

  private boolean isOverloaded(TrackedNode node) {
    return plan.isHostOverloaded(node, OVERLOAD_FACTOR)
        || exceedsLoad(node, plan.getOverloadFactor(), BUSIEST_GROUP_FACTOR);
  }

  private boolean exceedsLoad(TrackedNode node, double shareFactor, double groupFactor) {
    double load = plan.getOwnLoad(node);
    return load > shareFactor * plan.getMeanLoad() * node.loadWeight
        && node.groups.keySet().stream()
            .allMatch(index -> load > groupFactor * plan.getGroupLoad(node, index));
  }

  /**
   * Returns whether moving {@code copyCount} copies to shift {@code load} narrows the gap enough. A
   * target on an idle host does not become busier than the source was.
   */
  private boolean isWorthMoving(
      double load, int copyCount, TrackedNode source, TrackedNode target) {
    double minLoad = Math.max(MIN_MOVED_LOAD, MIN_LOAD_PER_COPY * copyCount) * plan.getMeanLoad();
    return load > minLoad
        && load < plan.computeLoadGap(source, target) - minLoad
        && (plan.getOwnLoad(target) + load) / target.loadWeight
            < Math.max(
                plan.getOwnLoad(source) / source.loadWeight, OVERLOAD_FACTOR * plan.getMeanLoad());
  }

  private boolean moveLoad(TrackedNode source, TrackedNode target) {
    double loadGap = plan.computeLoadGap(source, target);
    return moveBestGroup(
        source,
        target,
        index ->
            isWorthMoving(
                    plan.getGroupLoad(source, index), source.getGroupSize(index), source, target)
                && plan.hasCapacityForCopies(target, index, source.getGroupSize(index)),
        index -> Math.abs(plan.getGroupLoad(source, index) - loadGap / 2));
  }

  /** A target that has enough copies exchanges its least busy group for a busier one. */
  private boolean swapGroups(TrackedNode source, TrackedNode target) {
    IndexUuid returnedIndex =
        target.groups.keySet().stream()
            .filter(index -> !source.groups.containsKey(index) && plan.mayBalanceIndex(index))
            .min(Comparator.comparingDouble(index -> plan.getGroupLoad(target, index)))
            .orElse(null);
    if (returnedIndex == null || source.disk.isAboveLowWatermark()) {
      return false;
    }
    int size = target.getGroupSize(returnedIndex);
    double returnedLoad = plan.getGroupLoad(target, returnedIndex);
    double loadGap = plan.computeLoadGap(source, target);
    Predicate<IndexUuid> isSuitable =
        index ->
            plan.isCompact(index) == plan.isCompact(returnedIndex)
                && plan.hasCapacityForCopies(target, index, source.getGroupSize(index) - size)
                && plan.hasCapacityForCopies(source, index, size - source.getGroupSize(index))
                && isWorthMoving(
                    plan.getGroupLoad(source, index) - returnedLoad,
                    source.getGroupSize(index) + size,
                    source,
                    target);
    return source.groups.keySet().stream().anyMatch(isSuitable)
        && plan.listMovableShards(returnedIndex, target, source).size() == size
        && !plan.repeatsPair(plan.listGroup(returnedIndex, target), target, source)
        && moveBestGroup(
            source,
            target,
            isSuitable,
            index -> Math.abs(plan.getGroupLoad(source, index) - returnedLoad - loadGap / 2))
        && plan.moveGroup(returnedIndex, target, source);
  }

  private boolean moveWholeGroup(TrackedNode source, TrackedNode target, boolean compact) {
    double countGap = computeCountGap(source, target, compact);
    return moveBestGroup(
        source,
        target,
        index ->
            plan.isCompact(index) == compact
                && !(compact && target.busy)
                && source.getGroupSize(index) < countGap
                && plan.hasCapacityForLoad(target, plan.getGroupLoad(source, index)),
        index -> Math.abs(source.getGroupSize(index) - countGap / 2.0));
  }

  private boolean moveBestGroup(
      TrackedNode source,
      TrackedNode target,
      Predicate<IndexUuid> isSuitable,
      ToDoubleFunction<IndexUuid> cost) {
    for (IndexUuid index :
        source.groups.keySet().stream()
            .filter(
                candidate ->
                    !target.groups.containsKey(candidate)
                        && plan.mayBalanceIndex(candidate)
                        && isSuitable.test(candidate))
            .sorted(Comparator.comparingDouble(cost))
            .toList()) {
      if (!plan.repeatsPair(plan.listGroup(index, source), source, target)
          && plan.moveGroup(index, source, target)) {
        return true;
      }
    }
    return false;
  }

  private boolean movePartOfGroup(TrackedNode source, TrackedNode target) {
    long neededCount =
        Math.max(
            1,
            Math.round(
                Math.min(plan.getCopySurplus(source, false), -plan.getCopySurplus(target, false))));
    ToIntFunction<IndexUuid> groupSurplus =
        index ->
            source.getGroupSize(index)
                - (int)
                    Math.ceil(
                        (source.getGroupSize(index) + target.getGroupSize(index))
                            * (source.copyWeight / (source.copyWeight + target.copyWeight)));
    for (IndexUuid index :
        source.groups.keySet().stream()
            .sorted(Comparator.comparingInt(groupSurplus).reversed())
            .toList()) {
      GroupSizing sizing = plan.getSizing(index);
      int count = (int) Math.min(neededCount, groupSurplus.applyAsInt(index));
      // The parts of a group of at most mergeUpTo copies would be merged again.
      if (count > 0
          && !plan.isCompact(index)
          && source.getGroupSize(index) > sizing.mergeUpTo()
          && source.getGroupSize(index) > sizing.keepWholeUpTo() * Math.min(1, source.copyWeight)
          && plan.hasCapacityForLoad(target, sizing.computeLoad(count))) {
        List<TrackedShard> shards =
            plan.listMovableShards(index, source, target).stream().limit(count).toList();
        if (!shards.isEmpty()) {
          plan.moveShards(shards, source, target);
          return true;
        }
      }
    }
    return false;
  }
}
