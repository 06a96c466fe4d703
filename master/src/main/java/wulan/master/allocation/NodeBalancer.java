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
  /** A node above this multiple of the mean load gives a group away. */
  private static final double OVERLOAD_FACTOR = 1.15;

  /** Moving a group with less than this share of the mean load is not worth its cost. */
  private static final double MIN_MOVED_LOAD = 0.02;

  /** Copy counts that differ by at most this share of the mean, or by 1, count as even. */
  private static final double COPY_COUNT_TOLERANCE = 0.1;

  /** Bounds a round to linear time when zones or disks rule most targets out. */
  private static final int MAX_TARGETS_PER_SOURCE = 16;

  private final MovePlan plan;

  NodeBalancer(MovePlan plan) {
    this.plan = plan;
  }

  void planLoadMoves() {
    pairNodes(
        Comparator.comparingDouble(plan::getLoad),
        (source, _) -> plan.getLoad(source) > OVERLOAD_FACTOR * plan.getMeanLoad(),
        this::moveLoad);
  }

  void planCountMoves() {
    double tolerance = Math.max(1, COPY_COUNT_TOLERANCE * plan.getMeanCopyCount());
    pairNodes(
        Comparator.comparingDouble(plan::getCopySurplus),
        (source, target) -> computeCountGap(source, target) > tolerance,
        (source, target) -> moveWholeGroup(source, target) || movePartOfGroup(source, target));
  }

  /** The copy counts are subtracted first, so that the gap between equal nodes is exact. */
  private double computeCountGap(TrackedNode source, TrackedNode target) {
    return (source.copyCount - target.copyCount)
        - plan.getMeanCopyCount() * (source.copyWeight - target.copyWeight);
  }

  /** Offers the highest nodes in {@code order} to the lowest, until {@code tryMove} succeeds. */
  private void pairNodes(
      Comparator<TrackedNode> order,
      BiPredicate<TrackedNode, TrackedNode> isUneven,
      BiPredicate<TrackedNode, TrackedNode> tryMove) {
    List<TrackedNode> nodes = plan.listIdleNodes(order);
    for (TrackedNode source : nodes.reversed()) {
      int attemptCount = 0;
      for (TrackedNode target : nodes) {
        if (!plan.isIdle(source) || source == target || !isUneven.test(source, target)) {
          break;
        }
        if (plan.isIdle(target)
            && !target.disk.isAboveLowWatermark()
            && (tryMove.test(source, target) || ++attemptCount == MAX_TARGETS_PER_SOURCE)) {
          break;
        }
      }
    }
  }

  private boolean moveLoad(TrackedNode source, TrackedNode target) {
    double minLoad = MIN_MOVED_LOAD * plan.getMeanLoad();
    double loadGap = plan.computeLoadGap(source, target);
    return moveBestGroup(
        source,
        target,
        index -> {
          double load = plan.getGroupLoad(source, index);
          return load > minLoad
              && load < loadGap - minLoad
              && plan.hasCapacityForCopies(target, source.getGroupSize(index));
        },
        index -> Math.abs(plan.getGroupLoad(source, index) - loadGap / 2));
  }

  private boolean moveWholeGroup(TrackedNode source, TrackedNode target) {
    double countGap = computeCountGap(source, target);
    return moveBestGroup(
        source,
        target,
        index ->
            source.getGroupSize(index) < countGap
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
                candidate -> !target.groups.containsKey(candidate) && isSuitable.test(candidate))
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
            1, Math.round(Math.min(plan.getCopySurplus(source), -plan.getCopySurplus(target))));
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
