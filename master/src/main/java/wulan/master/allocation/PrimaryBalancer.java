package wulan.master.allocation;

import static java.util.Objects.requireNonNull;

import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.TreeMap;
import wulan.runtime.ShardId;
import wulan.runtime.task.Scheduler;
import wulan.state.admin.CapacityReport;

/**
 * Evens out the share of each node's copies that are primaries. A hand-over copies no data, and
 * pauses the writes of its shard for one change of the cluster state.
 */
final class PrimaryBalancer {
  private static final int MAX_HAND_OVERS_PER_REPORT = 4;

  /** A hand-over narrows the gap between two nodes by 2, so a smaller gap would only reverse. */
  private static final double MIN_SURPLUS_GAP = 1.99;

  private record HandOver(
      TrackedNode source, TrackedNode target, long primaryTerm, long deadlineNanos) {}

  private final PlacementTracker tracker;
  private final MovePacer pacer;
  private final Scheduler scheduler;
  private final Map<ShardId, HandOver> pendingHandOvers = new LinkedHashMap<>();

  PrimaryBalancer(PlacementTracker tracker, MovePacer pacer, Scheduler scheduler) {
    this.pacer = pacer;
    this.tracker = tracker;
    this.scheduler = scheduler;
  }

  /** Returns the primaries that {@code source} should hand over, and their successors. */
  Map<ShardId, Long> planHandOvers(TrackedNode source) {
    long nowNanos = scheduler.getNanos();
    if (!pacer.hasPermit(nowNanos)) {
      return Map.of();
    }
    Map<TrackedNode, Integer> pendingGains = countPendingGains(nowNanos);
    Map<ShardId, Long> successors = new TreeMap<>();
    while (successors.size() < MAX_HAND_OVERS_PER_REPORT && pacer.hasPermit(nowNanos)) {
      double sourceSurplus = source.getPrimarySurplus() + pendingGains.getOrDefault(source, 0);
      double maxSurplus = sourceSurplus - MIN_SURPLUS_GAP;
      TrackedShard bestShard = null;
      TrackedShard.Copy bestCopy = null;
      for (ShardId shardId : source.shards) {
        TrackedShard shard = requireNonNull(tracker.findShard(shardId));
        if (!mayHandOver(shard, source)) {
          continue;
        }
        for (TrackedShard.Copy copy : shard.copies) {
          TrackedNode node = copy.node();
          double surplus = node.getPrimarySurplus() + pendingGains.getOrDefault(node, 0);
          if (surplus < maxSurplus && node.isAvailable() && !node.isCold(nowNanos)) {
            maxSurplus = surplus;
            bestShard = shard;
            bestCopy = copy;
          }
        }
      }
      if (bestShard == null || bestCopy == null) {
        break;
      }
      pacer.recordStart();
      successors.put(bestShard.id, bestCopy.routing().allocationId());
      pendingHandOvers.put(
          bestShard.id,
          new HandOver(
              source,
              bestCopy.node(),
              bestShard.routing.primaryTerm(),
              nowNanos + 2 * CapacityReport.INTERVAL_NANOS));
      pendingGains.merge(source, -1, Integer::sum);
      pendingGains.merge(bestCopy.node(), 1, Integer::sum);
    }
    return successors;
  }

  /** A new term would also interrupt a recovery of the shard. */
  private boolean mayHandOver(TrackedShard shard, TrackedNode source) {
    TrackedShard.Copy primary = shard.findActivePrimary();
    return primary != null
        && primary.node() == source
        && shard.isSettled()
        && !pendingHandOvers.containsKey(shard.id);
  }

  /** Forgets the hand-overs that have ended, and returns what the others change on each node. */
  private Map<TrackedNode, Integer> countPendingGains(long nowNanos) {
    pendingHandOvers
        .entrySet()
        .removeIf(
            entry -> {
              TrackedShard shard = tracker.findShard(entry.getKey());
              return shard == null
                  || shard.routing.primaryTerm() != entry.getValue().primaryTerm
                  || nowNanos >= entry.getValue().deadlineNanos;
            });
    Map<TrackedNode, Integer> gains = new HashMap<>();
    for (HandOver handOver : pendingHandOvers.values()) {
      gains.merge(handOver.source, -1, Integer::sum);
      gains.merge(handOver.target, 1, Integer::sum);
    }
    return gains;
  }
}
