package wulan.master.allocation;

import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import wulan.master.MasterContext;
import wulan.master.shard.ShardDescriptions;
import wulan.runtime.Nanos;
import wulan.runtime.task.Scheduler;
import wulan.state.index.IndexMetadata;
import wulan.state.index.IndexSettings;
import wulan.state.settings.ClusterSettings;

/** Compares a shard's copies with what its index and the placement rules ask for. */
final class DemandAssessor {
  /** Evictions rank behind the rebuild of any missing copy. */
  static final int EVICTION_PRIORITY = Integer.MAX_VALUE;

  /** A smaller copy starts again on another node instead of waiting for its target to return. */
  private static final long MIN_RESUMED_BYTES = 16 << 20;

  /** A rebuild starts at most this early, so that a short outage of a node copies nothing. */
  private static final long MAX_HEAD_START_NANOS = Nanos.ofSeconds(45);

  /**
   * Writes wait for an active copy on a slow node until it is replaced. The copies of a briefly
   * isolated node have left their in-sync sets by this time.
   */
  private static final long SLOW_COPY_DELAY_NANOS = Nanos.ofSeconds(5);

  /** Bounds that wait in an index that sets its own delay, which is meant for restarts. */
  private static final long MAX_SLOW_COPY_DELAY_NANOS = Nanos.ofSeconds(60);

  private final PlacementTracker tracker;
  private final PlacementRules rules;
  private final MasterContext context;
  private final Scheduler scheduler;

  DemandAssessor(PlacementTracker tracker, PlacementRules rules, MasterContext context) {
    this.tracker = tracker;
    this.rules = rules;
    this.context = context;
    this.scheduler = context.getScheduler();
  }

  ShardDemand assessShard(TrackedShard shard) {
    if (shard.isUnavailable()
        || tracker.getState().backups().hasFailedRestore(shard.id, shard.routing)) {
      return new ShardDemand.Blocked(
          "no_valid_shard_copy",
          ShardDescriptions.explainMissingPrimary(tracker.getState(), shard.id));
    }
    IndexMetadata index = tracker.getMetadata(shard.id.index());
    List<TrackedShard.Copy> copies = shard.listStayingCopies();
    TrackedShard.Copy uselessCopy =
        shard.findCopy(
            copy ->
                isUseless(shard, copy)
                    || isObsoleteRebuild(shard, copy)
                    || isBlockedByDisk(shard, copy));
    if (uselessCopy != null) {
      return new ShardDemand.RetireCopy(uselessCopy);
    }
    if (copies.size() > 1 + index.replicaCount()) {
      return demandRetirement(shard, copies);
    }
    int activeCount = (int) shard.copies.stream().filter(TrackedShard.Copy::active).count();
    ShardDemand replacement = assessReplacement(shard, index, activeCount);
    // A missing copy that no node can take must not delay the replacement of another.
    return copies.size() < 1 + index.replicaCount()
            && (replacement instanceof ShardDemand.Satisfied
                || shard.isNew()
                || rules.getAvailableNodes().stream()
                    .map(rules.createTargetTest(shard, null))
                    .anyMatch(Objects::isNull))
        ? demandCopy(shard, null, activeCount)
        : replacement;
  }

  /** Returns what the failed and the evicted copies of {@code shard} need. */
  private ShardDemand assessReplacement(TrackedShard shard, IndexMetadata index, int activeCount) {
    ShardDemand demand = new ShardDemand.Satisfied();
    for (TrackedShard.Copy copy : shard.listStayingCopies()) {
      if (copy.node().hasFailed()) {
        long dueNanos =
            rules.computeRebuildNanos(copy.node(), index)
                - computeHeadStartNanos(shard, copy, index);
        if (copy.active()) {
          dueNanos =
              Math.min(
                  dueNanos,
                  copy.node().failedSinceNanos
                      + (setsDelay(index) && !copy.node().excluded
                          ? MAX_SLOW_COPY_DELAY_NANOS
                          : SLOW_COPY_DELAY_NANOS));
          if (!copy.node().excluded) {
            long delayNanos = context.getRebuildDelayNanos(copy.node().info);
            dueNanos =
                Math.max(
                    dueNanos, scheduler.getNanos() + Math.min(delayNanos, SLOW_COPY_DELAY_NANOS));
          }
        }
        if (dueNanos <= scheduler.getNanos()) {
          return demandCopy(shard, copy, activeCount);
        }
        if (!(demand instanceof ShardDemand.Deferred earlier && earlier.dueNanos() < dueNanos)) {
          demand =
              new ShardDemand.Deferred(
                  dueNanos,
                  "allocation_delayed",
                  copy.active()
                      ? "the slow node [%s] keeps its copy unless it stays late"
                          .formatted(copy.node().info.name())
                      : "waiting for node [%s] to return, see [%s]"
                          .formatted(copy.node().info.name(), IndexSettings.NODE_LEFT_DELAY.key()));
        }
      }
    }
    TrackedShard.Copy evictedCopy =
        shard.findCopy(copy -> copy.active() && rules.findEvictionReason(shard, copy) != null);
    return demand instanceof ShardDemand.Satisfied && evictedCopy != null && !shard.isRelocating()
        ? demandCopy(shard, evictedCopy, EVICTION_PRIORITY)
        : demand;
  }

  private ShardDemand demandCopy(
      TrackedShard shard, TrackedShard.@Nullable Copy replacedCopy, int priority) {
    String mode = ClusterSettings.ALLOCATION_ENABLE.getValue(tracker.getState());
    if (!mode.equals("all") && (mode.equals("none") || !shard.copies.isEmpty())) {
      return new ShardDemand.Blocked(
          "no", "setting [" + ClusterSettings.ALLOCATION_ENABLE.key() + "] is [" + mode + "]");
    }
    if (shard.retryNanos > scheduler.getNanos()) {
      return new ShardDemand.Deferred(
          shard.retryNanos,
          "throttled",
          "backing off after " + shard.failureCount + " failed copies");
    }
    return new ShardDemand.AddCopy(replacedCopy, priority);
  }

  /**
   * Returns whether {@code copy} has never been complete, and its node cannot or must not complete
   * it. A failed node is waited for as usual, because it resumes from what it has received.
   */
  private boolean isUseless(TrackedShard shard, TrackedShard.Copy copy) {
    if (!isUnfinished(shard, copy)) {
      return false;
    }
    TrackedNode node = copy.node();
    return node.hasFailed()
        ? shard.sizeBytes < MIN_RESUMED_BYTES
            || rules.computeRebuildNanos(node, tracker.getMetadata(shard.id.index()))
                <= scheduler.getNanos()
        : !node.info.dataNode() || node.excluded;
  }

  /**
   * Returns whether {@code copy} is out of sync at the flood stage, where it receives nothing, and
   * another node can take it. It would otherwise keep a recovery slot of its primary forever.
   */
  private boolean isBlockedByDisk(TrackedShard shard, TrackedShard.Copy copy) {
    return copy.node().disk.isAtFloodStage()
        && !copy.node().hasFailed()
        && !copy.routing().isInSync()
        && !shard.isNew()
        && ClusterSettings.ALLOCATION_ENABLE.getValue(tracker.getState()).equals("all")
        && rules.getAvailableNodes().stream()
            .map(rules.createTargetTest(shard, copy))
            .anyMatch(Objects::isNull);
  }

  private static boolean isUnfinished(TrackedShard shard, TrackedShard.Copy copy) {
    long replacedId = copy.routing().replacedAllocationId();
    return !copy.routing().isInSync()
        && (shard.isNew()
            || shard.findCopy(other -> other.routing().allocationId() == replacedId) != null);
  }

  /**
   * Returns whether {@code copy} is the unfinished rebuild of a copy whose node has returned. That
   * node only has to catch up, which costs far less than the rest of a file copy.
   */
  private boolean isObsoleteRebuild(TrackedShard shard, TrackedShard.Copy copy) {
    long replacedId = copy.routing().replacedAllocationId();
    TrackedShard.Copy replaced =
        shard.findCopy(other -> other.routing().allocationId() == replacedId);
    return !copy.routing().isInSync()
        && replaced != null
        && replaced.rebuilt()
        && replaced.node().isAvailable()
        && !replaced.node().disk.isAtFloodStage()
        && rules.findEvictionReason(shard, replaced) == null;
  }

  /** A surplus primary first hands over to the copy that the shard would give up last. */
  private ShardDemand demandRetirement(TrackedShard shard, List<TrackedShard.Copy> copies) {
    // All shards of a compact group give up the same node.
    boolean compact = tracker.isCompact(shard.id.index());
    Comparator<TrackedShard.Copy> retirementOrder =
        Comparator.comparing(TrackedShard.Copy::active)
            .thenComparing(copy -> copy.node().info.online())
            .thenComparing(copy -> !copy.node().info.slow())
            .thenComparing(copy -> rules.findEvictionReason(shard, copy) == null)
            .thenComparingInt(copy -> compact ? copy.node().getGroupSize(shard.id.index()) : 0)
            .thenComparing(copy -> !compact && copy.primary())
            .thenComparingInt(copy -> -copy.node().copyCount)
            .thenComparingLong(copy -> compact ? copy.node().getId().value() : 0);
    TrackedShard.Copy surplusCopy = Collections.min(copies, retirementOrder);
    if (!surplusCopy.primary()) {
      return new ShardDemand.RetireCopy(surplusCopy);
    }
    return copies.stream()
        .filter(copy -> !copy.primary() && copy.routing().replacedAllocationId() == 0)
        .max(retirementOrder)
        .<ShardDemand>map(ShardDemand.ReplacePrimary::new)
        .orElseGet(ShardDemand.Satisfied::new);
  }

  /**
   * Returns how long before the end of the default delay the rebuild of {@code shard} starts: the
   * time that its file copy takes within the budget. It then ends no sooner than the delay, so a
   * node that returns in time still keeps its copy. A clean shutdown, and a delay that the index
   * sets, announce a return, and are waited for in full. So is an unfinished copy, which resumes. A
   * slow node has been failing since before its mark, so it gets the longest head start.
   */
  private long computeHeadStartNanos(
      TrackedShard shard, TrackedShard.Copy failedCopy, IndexMetadata index) {
    if (isUnfinished(shard, failedCopy)
        || failedCopy.node().info.hasStoppedCleanly()
        || setsDelay(index)) {
      return 0;
    } else if (failedCopy.node().info.slow()) {
      return MAX_HEAD_START_NANOS;
    }
    long bytesPerSecond = ClusterSettings.BACKGROUND_BYTES_PER_SECOND.getValue(tracker.getState());
    return Math.min(MAX_HEAD_START_NANOS, Nanos.ofSeconds(shard.sizeBytes / bytesPerSecond));
  }

  private static boolean setsDelay(IndexMetadata index) {
    return index.settings().values().containsKey(IndexSettings.NODE_LEFT_DELAY.key());
  }
}
