package wulan.master.allocation;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import wulan.runtime.IndexUuid;
import wulan.runtime.ShardId;
import wulan.state.ClusterSettings;
import wulan.state.ClusterState;

/** Moves complete copies: off full disks, and at low priority to improve the layout. */
final class Rebalancer {
  private final PlacementTracker tracker;
  private final PlacementRules rules;
  private final SearchLoads searchLoads;
  private final TargetSelector selector;
  private final List<MovePlan.Move> pendingMoves = new ArrayList<>();

  Rebalancer(
      PlacementTracker tracker,
      PlacementRules rules,
      SearchLoads searchLoads,
      TargetSelector selector) {
    this.tracker = tracker;
    this.rules = rules;
    this.searchLoads = searchLoads;
    this.selector = selector;
  }

  /**
   * Starts one move off each node above the high watermark; disk usage tells if more are needed.
   */
  void relieveFullDisks() {
    if (!ClusterSettings.ALLOCATION_ENABLE.get(tracker.getState()).equals("all")) {
      return;
    }
    for (TrackedNode node : rules.getAvailableNodes()) {
      if (node.aboveHighWatermark && node.shards.size() == node.copyCount) {
        moveAnyCopy(node);
      }
    }
  }

  /**
   * Plans a round for the nodes that have no move pending. Takes time linear in the group count.
   */
  void planMoves() {
    if (!isEnabled() || rules.getAvailableNodes().size() < 2) {
      return;
    }
    Set<TrackedNode> busyNodes = new LinkedHashSet<>();
    Set<IndexUuid> movingIndices = new HashSet<>();
    for (MovePlan.Move move : pendingMoves) {
      busyNodes.add(move.source());
      busyNodes.add(move.target());
      movingIndices.add(move.shardId().index());
    }
    MovePlan plan = new MovePlan(tracker, rules, searchLoads, busyNodes);
    GroupResizer resizer = new GroupResizer(tracker, plan);
    NodeBalancer balancer = new NodeBalancer(plan);
    resizer.planSplits();
    plan.getMoves().forEach(move -> movingIndices.add(move.shardId().index()));
    resizer.planMerges(movingIndices);
    balancer.planLoadMoves();
    balancer.planCountMoves();
    pendingMoves.addAll(plan.getMoves());
  }

  /** Starts the pending moves that fit in half of the recovery limit, and drops obsolete ones. */
  void startMoves() {
    if (pendingMoves.isEmpty()) {
      return;
    }
    if (!isEnabled()) {
      pendingMoves.clear();
    }
    int limit = Math.ceilDiv(ClusterSettings.NODE_CONCURRENT_RECOVERIES.get(tracker.getState()), 2);
    pendingMoves.removeIf(move -> !keepOrStartMove(move, limit));
  }

  /** Returns whether {@code move} still has to wait. */
  private boolean keepOrStartMove(MovePlan.Move move, int limit) {
    TrackedShard shard = tracker.findShard(move.shardId());
    TrackedShard.Copy primary = shard == null ? null : shard.findActivePrimary();
    if (shard == null || primary == null || !move.target().isAvailable()) {
      return false;
    }
    if (shard.isRelocating()
        || move.target().incomingRecoveryCount >= limit
        || primary.node().outgoingRecoveryCount >= limit) {
      return true;
    }
    TrackedShard.Copy copy = rules.findMovableCopy(shard, move.source(), move.target());
    if (copy != null) {
      tracker.addCopies(shard, List.of(move.target()), copy);
    }
    return false;
  }

  private void moveAnyCopy(TrackedNode source) {
    int limit = ClusterSettings.NODE_CONCURRENT_RECOVERIES.get(tracker.getState());
    if (rules.getAvailableNodes().stream().allMatch(node -> node.aboveLowWatermark)) {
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

  private boolean isEnabled() {
    ClusterState state = tracker.getState();
    return ClusterSettings.REBALANCE_ENABLE.get(state).equals("all")
        && ClusterSettings.ALLOCATION_ENABLE.get(state).equals("all");
  }
}
