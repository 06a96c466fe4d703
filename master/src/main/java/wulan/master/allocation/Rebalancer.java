package wulan.master.allocation;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import wulan.master.allocation.MovePlan.Priority;
import wulan.runtime.IndexUuid;
import wulan.runtime.ShardId;
import wulan.state.ClusterState;
import wulan.state.settings.ClusterSettings;

/** Moves complete copies: off full disks, and at low priority to improve the layout. */
final class Rebalancer {
  private static final Logger LOG = LoggerFactory.getLogger(Rebalancer.class);

  private final PlacementTracker tracker;
  private final PlacementRules rules;
  private final LoadModel model;
  private final GroupPlanner planner;
  private final GroupTargetSelector groupSelector;
  private final MovePacer pacer;
  private final TargetSelector selector;
  private final ClusterCondition condition;
  private final Vacancies vacancies;
  private final List<MovePlan.Move> pendingMoves = new ArrayList<>();

  /** Whether some of the pending moves are made for the sake of load. */
  private boolean regrouping;

  Rebalancer(
      PlacementTracker tracker,
      PlacementRules rules,
      LoadModel model,
      GroupPlanner planner,
      GroupTargetSelector groupSelector,
      MovePacer pacer,
      TargetSelector selector,
      ClusterCondition condition,
      Vacancies vacancies) {
    this.condition = condition;
    this.vacancies = vacancies;
    this.tracker = tracker;
    this.rules = rules;
    this.model = model;
    this.planner = planner;
    this.groupSelector = groupSelector;
    this.pacer = pacer;
    this.selector = selector;
  }

  /**
   * Starts one move off each node above the high watermark; disk usage tells if more are needed.
   */
  void drainFullDisks() {
    if (!ClusterSettings.ALLOCATION_ENABLE.getValue(tracker.getState()).equals("all")) {
      return;
    }
    for (TrackedNode node : rules.getAvailableNodes()) {
      if (node.disk.isAboveHighWatermark() && node.shards.size() == node.copyCount) {
        moveAnyCopy(node);
      }
    }
  }

  /**
   * Plans a round for the nodes that have no move pending. Takes time linear in the group count.
   */
  void planMoves(long nowNanos) {
    if (condition.isRed()) {
      planSplits(nowNanos);
      return;
    }
    MovePlan plan = startPlan(nowNanos);
    if (plan == null) {
      return;
    }
    // A split precedes the refills, which would restore the groups that it divides.
    IndexRegrouper regrouper = createRegrouper(plan, nowNanos);
    regrouper.planSplits();
    regrouper.planGrids();
    GroupResizer resizer = new GroupResizer(tracker, plan);
    NodeBalancer balancer = new NodeBalancer(plan);
    vacancies.planRefills(plan, nowNanos);
    vacancies.planGathering(new GroupGatherer(tracker, groupSelector, plan));
    // Evening out the nodes that have taken over copies would be undone after a replacement.
    boolean complete = vacancies.getCount() == 0;
    regrouping &= !pendingMoves.isEmpty();
    if (condition.allowsRegrouping()) {
      int earlierMoveCount = plan.getMoves().size();
      regrouper.planMerges();
      resizer.planSplits();
      resizer.planMerges(vacancies.listUnsettledIndices());
      // Until a split has ended, the nodes and hosts of its groups only seem overloaded.
      if (complete
          && plan.getMoves().stream().noneMatch(move -> move.priority() == Priority.SPLIT)) {
        balancer.planLoadMoves();
        balancer.planCountMoves(true);
      }
      regrouping |= plan.getMoves().size() > earlierMoveCount;
    }
    if (complete) {
      balancer.planCountMoves(false);
    }
    finishPlan(plan);
  }

  /** Plans only the moves that may start while recoveries are queued, or the cluster is red. */
  void planSplits(long nowNanos) {
    MovePlan plan = startPlan(nowNanos);
    if (plan != null) {
      createRegrouper(plan, nowNanos).planSplits();
      finishPlan(plan);
    }
  }

  private @Nullable MovePlan startPlan(long nowNanos) {
    if (!isEnabled() || rules.getAvailableNodes().size() < 2) {
      return null;
    }
    Set<ShardId> refilledShards = vacancies.listRefilledShards();
    pendingMoves.removeIf(
        move ->
            tracker.findShard(move.shardId()) == null
                || refilledShards.contains(move.shardId())
                || delaysSplit(move));
    return new MovePlan(tracker, rules, model, pendingMoves, nowNanos);
  }

  /** An overload holds the normal moves, and a split waits for the moves of its index. */
  private boolean delaysSplit(MovePlan.Move move) {
    IndexUuid index = move.shardId().index();
    return move.priority() == Priority.NORMAL
        && !condition.allowsRegrouping()
        && model.getSizing(index).isOversizedCompactGroup(move.source().getGroupSize(index));
  }

  private IndexRegrouper createRegrouper(MovePlan plan, long nowNanos) {
    return new IndexRegrouper(tracker, rules, model, planner, plan, vacancies, nowNanos);
  }

  private void finishPlan(MovePlan plan) {
    int newMoveCount = plan.getMoves().size() - pendingMoves.size();
    if (newMoveCount > 0) {
      LOG.info("rebalancing {} shard copies to even out load and copy counts", newMoveCount);
    }
    pendingMoves.clear();
    pendingMoves.addAll(plan.getMoves());
    pendingMoves.sort(Comparator.comparing(MovePlan.Move::priority));
  }

  /**
   * Starts the pending moves that fit in the pace and in the recovery limit, of which normal ones
   * take half, and drops obsolete ones.
   */
  void startMoves(boolean hasQueuedRecoveries, long nowNanos) {
    if (pendingMoves.isEmpty()) {
      return;
    }
    if (!isEnabled()) {
      pendingMoves.clear();
    }
    Priority lowestPriority =
        hasQueuedRecoveries || condition.isRed()
            ? Priority.SPLIT
            : regrouping && !condition.allowsRegrouping() ? Priority.SPREAD : Priority.NORMAL;
    int limit = ClusterSettings.NODE_CONCURRENT_RECOVERIES.getValue(tracker.getState());
    pendingMoves.removeIf(
        move ->
            move.priority().compareTo(lowestPriority) <= 0
                && (move.priority() == Priority.SPLIT || pacer.hasPermit(nowNanos))
                && !keepOrStartMove(
                    move, move.priority() == Priority.NORMAL ? Math.ceilDiv(limit, 2) : limit));
  }

  /** Returns whether {@code move} still has to wait. */
  private boolean keepOrStartMove(MovePlan.Move move, int limit) {
    TrackedShard shard = tracker.findShard(move.shardId());
    TrackedShard.Copy primary = shard == null ? null : shard.findActivePrimary();
    if (shard == null || primary == null || !move.target().isAvailable()) {
      return false;
    }
    int clusterLimit = ClusterSettings.CLUSTER_CONCURRENT_REBALANCE.getValue(tracker.getState());
    if (shard.isRelocating()
        || (clusterLimit >= 0 && tracker.getRelocationCount() >= clusterLimit)
        || move.target().incomingRecoveryCount >= limit
        || primary.node().outgoingRecoveryCount >= limit) {
      return true;
    }
    TrackedShard.Copy copy = rules.findMovableCopy(shard, move.source(), move.target());
    if (copy != null) {
      tracker.addCopies(shard, List.of(move.target()), copy);
      if (move.priority() != Priority.SPLIT) {
        pacer.recordStart();
      }
    }
    return false;
  }

  private void moveAnyCopy(TrackedNode source) {
    int limit = ClusterSettings.NODE_CONCURRENT_RECOVERIES.getValue(tracker.getState());
    if (rules.getAvailableNodes().stream().allMatch(node -> node.disk.isAboveLowWatermark())) {
      return;
    }
    for (ShardId shardId : source.shards) {
      TrackedShard shard = requireNonNull(tracker.findShard(shardId));
      TrackedShard.Copy copy = shard.findCopy(candidate -> candidate.node() == source);
      TrackedNode target =
          selector.selectTarget(shard, selector.listAllowedNodes(shard, copy), limit);
      if (target != null && rules.findMovableCopy(shard, source, target) != null) {
        tracker.addCopies(shard, List.of(target), copy);
        return;
      }
    }
  }

  boolean isEnabled() {
    ClusterState state = tracker.getState();
    return ClusterSettings.REBALANCE_ENABLE.getValue(state).equals("all")
        && ClusterSettings.ALLOCATION_ENABLE.getValue(state).equals("all");
  }
}
