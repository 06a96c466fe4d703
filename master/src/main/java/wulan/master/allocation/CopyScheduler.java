package wulan.master.allocation;

import java.util.Comparator;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import wulan.runtime.ShardId;
import wulan.runtime.task.Scheduler;
import wulan.state.index.IndexMetadata;
import wulan.state.index.IndexSettings;
import wulan.state.settings.ClusterSettings;

/** Meets the demands of shards: new shards at once, recoveries by priority within node limits. */
final class CopyScheduler {
  /** Bounds the work of one pass while every target is busy. */
  private static final int MAX_THROTTLED_ATTEMPTS = 64;

  private record QueueEntry(long rank, ShardId shardId) {}

  private static final Comparator<QueueEntry> QUEUE_ORDER =
      Comparator.comparingLong(QueueEntry::rank).thenComparing(QueueEntry::shardId);

  private final PlacementTracker tracker;
  private final PlacementRules rules;
  private final DemandAssessor assessor;
  private final TargetSelector selector;
  private final GroupPlanner groupPlanner;
  private final GroupReservations reservations;
  private final Vacancies vacancies;
  private final MovePacer pacer;
  private final Scheduler scheduler;

  /** Shards that wait for a recovery slot, ranked by priority. Entries are checked when used. */
  private final TreeSet<QueueEntry> recoveryQueue = new TreeSet<>(QUEUE_ORDER);

  /** Shards that wait for a time, ranked by it. */
  private final TreeSet<QueueEntry> timers = new TreeSet<>(QUEUE_ORDER);

  private final Set<ShardId> shardsWithoutTarget = new LinkedHashSet<>();

  CopyScheduler(
      PlacementTracker tracker,
      PlacementRules rules,
      DemandAssessor assessor,
      TargetSelector selector,
      GroupPlanner groupPlanner,
      GroupReservations reservations,
      Vacancies vacancies,
      MovePacer pacer,
      Scheduler scheduler) {
    this.reservations = reservations;
    this.vacancies = vacancies;
    this.pacer = pacer;
    this.tracker = tracker;
    this.rules = rules;
    this.assessor = assessor;
    this.scheduler = scheduler;
    this.selector = selector;
    this.groupPlanner = groupPlanner;
  }

  /** Handles the dirty and due shards, and with {@code nodesChanged} those that had no target. */
  void scheduleCopies(boolean nodesChanged) {
    if (nodesChanged) {
      shardsWithoutTarget.forEach(tracker::markDirty);
      shardsWithoutTarget.clear();
    }
    while (!timers.isEmpty() && timers.first().rank() <= scheduler.getNanos()) {
      tracker.markDirty(timers.removeFirst().shardId());
    }
    List<TrackedShard> dirtyShards = tracker.drainDirtyShards();
    allocateRestoredPrimaries(dirtyShards);
    reservations.startPass();
    dirtyShards.forEach(this::reconcileShard);
    retryLimitedShards(dirtyShards);
    startRecoveries();
    if (recoveryQueue.isEmpty()) {
      reservations.clearReservations();
    }
  }

  boolean hasQueuedRecoveries() {
    return !recoveryQueue.isEmpty();
  }

  /** A change of one shard can leave a node below the limit of its index for another. */
  private void retryLimitedShards(List<TrackedShard> changedShards) {
    if (shardsWithoutTarget.isEmpty()) {
      return;
    }
    changedShards.stream()
        .map(shard -> shard.id.index())
        .distinct()
        .filter(index -> rules.getNodeLimit(index) < Integer.MAX_VALUE)
        .flatMap(index -> tracker.getShards(index).stream())
        .filter(shard -> shardsWithoutTarget.remove(shard.id))
        .forEach(this::reconcileShard);
  }

  private void reconcileShard(TrackedShard shard) {
    ShardDemand demand = assessor.assessShard(shard);
    while (demand instanceof ShardDemand.RetireCopy(var copy) && tracker.retireCopy(shard, copy)) {
      if (copy.node().disk.isAtFloodStage()) {
        shard.lastFailedNode =
            copy.node().getId(); // Its remaining files must not attract the copy.
      }
      demand = assessor.assessShard(shard);
    }
    boolean replacesCopy =
        demand instanceof ShardDemand.Deferred
            || (demand instanceof ShardDemand.AddCopy add && add.replacedCopy() != null);
    if (replacesCopy
        && shard.listStayingCopies().size()
            <= tracker.getMetadata(shard.id.index()).replicaCount()) {
      shardsWithoutTarget.add(shard.id); // The missing copy can get a target first.
    }
    switch (demand) {
      case ShardDemand.AddCopy _ when shard.isNew() -> allocateNewShard(shard);
      case ShardDemand.AddCopy add -> {
        reservations.reserveGroup(shard, add.replacedCopy());
        recoveryQueue.add(new QueueEntry(add.priority(), shard.id));
      }
      case ShardDemand.ReplacePrimary(TrackedShard.Copy successor) ->
          tracker.replacePrimary(shard, successor);
      case ShardDemand.Deferred deferred ->
          timers.add(new QueueEntry(deferred.dueNanos(), shard.id));
      case ShardDemand.Satisfied _
          when shard.copies.stream().allMatch(TrackedShard.Copy::active)
              && shard.retryNanos <= scheduler.getNanos() -> {
        shard.failureCount = 0;
        shard.lastFailedNode = null;
      }
      case ShardDemand.Satisfied _, ShardDemand.Blocked _, ShardDemand.RetireCopy _ -> {}
    }
  }

  /** If space is short, places each restored shard once, so that no replica takes its space. */
  private void allocateRestoredPrimaries(List<TrackedShard> dirtyShards) {
    List<TrackedShard> shards =
        dirtyShards.stream()
            .filter(shard -> shard.isRestoring() && shard.copies.isEmpty())
            .sorted(Comparator.comparingLong(shard -> -shard.sizeBytes))
            .toList();
    double neededBytes =
        shards.stream()
            .mapToDouble(
                shard ->
                    shard.sizeBytes * (1.0 + tracker.getMetadata(shard.id.index()).replicaCount()))
            .sum();
    if (shards.isEmpty()
        || neededBytes
            <= rules.getAvailableNodes().stream()
                .mapToDouble(node -> node.disk.computeFreeBytes())
                .sum()) {
      return;
    }
    for (TrackedShard shard : shards) {
      if (assessor.assessShard(shard) instanceof ShardDemand.AddCopy) {
        addNewCopy(shard);
      }
    }
  }

  /** Adds a copy to a new shard, and returns false if no node can take it. */
  private boolean addNewCopy(TrackedShard shard) {
    TrackedNode target = selector.selectTarget(shard, selector.listAllowedNodes(shard, null), 1);
    if (target == null) {
      shardsWithoutTarget.add(shard.id);
      return false;
    }
    tracker.addCopies(shard, List.of(target), null);
    return true;
  }

  private void allocateNewShard(TrackedShard shard) {
    IndexMetadata index = tracker.getMetadata(shard.id.index());
    Layout layout = Layout.readLayout(tracker.getState());
    boolean placesReplicas =
        ClusterSettings.ALLOCATION_ENABLE.getValue(tracker.getState()).equals("all");
    if (placesReplicas
        && shard.id.number() == 0
        && (layout != Layout.SPREAD || IndexSettings.GROUP_SIZE.getValue(index.settings()) > 0)
        && tracker.getShards(index.uuid()).stream()
            .allMatch(other -> other.isNew() && other.copies.isEmpty())) {
      groupPlanner.allocateIndex(index, layout);
    }
    if (shard.copies.isEmpty() && rules.getNodeLimit(index.uuid()) < Integer.MAX_VALUE) {
      // No replica may take the last slot of another shard's primary.
      for (TrackedShard other : tracker.getShards(index.uuid())) {
        if (other.isNew()
            && other.copies.isEmpty()
            && assessor.assessShard(other) instanceof ShardDemand.AddCopy
            && !addNewCopy(other)) {
          break;
        }
      }
    }
    while (assessor.assessShard(shard) instanceof ShardDemand.AddCopy) {
      if (!addNewCopy(shard)) {
        return;
      }
    }
  }

  private void startRecoveries() {
    if (recoveryQueue.isEmpty()) {
      return;
    }
    int limit = ClusterSettings.NODE_CONCURRENT_RECOVERIES.getValue(tracker.getState());
    int throttledCount = 0;
    Iterator<QueueEntry> entries = recoveryQueue.iterator();
    while (entries.hasNext() && throttledCount < MAX_THROTTLED_ATTEMPTS) {
      QueueEntry entry = entries.next();
      boolean paced = entry.rank() == DemandAssessor.EVICTION_PRIORITY;
      if (paced && !pacer.hasPermit(scheduler.getNanos())) {
        return; // The remaining entries are evictions too.
      }
      TrackedShard shard = tracker.findShard(entry.shardId());
      TrackedShard.Copy primary = shard == null ? null : shard.findActivePrimary();
      if ((primary != null && primary.node().outgoingRecoveryCount >= limit)
          || reservations.isThrottled(entry.shardId(), limit)) {
        continue;
      }
      if (shard != null
          && assessor.assessShard(shard)
              instanceof ShardDemand.AddCopy(var replacedCopy, int priority)
          && priority == entry.rank()) {
        List<TrackedNode> allowedNodes = listTargets(shard, replacedCopy);
        TrackedNode target = selector.selectTarget(shard, allowedNodes, limit);
        if (target != null) {
          reservations.releaseTarget(shard, replacedCopy);
          tracker.addCopies(shard, List.of(target), replacedCopy);
          if (paced) {
            pacer.recordStart();
          }
        } else if (allowedNodes.isEmpty()) {
          shardsWithoutTarget.add(shard.id);
        } else {
          throttledCount++;
          continue;
        }
      }
      entries.remove();
    }
  }

  /** Returns the allowed nodes that keep the group of the copy, or else all allowed nodes. */
  private List<TrackedNode> listTargets(
      TrackedShard shard, TrackedShard.@Nullable Copy replacedCopy) {
    TrackedNode reservedNode = reservations.findTarget(shard, replacedCopy);
    // A copy leaves an available node when a zone has returned, whose node then takes it back.
    List<TrackedNode> preferredNodes =
        replacedCopy != null && replacedCopy.node().isAvailable()
            ? vacancies.listReturnedNodes(shard.id)
            : Stream.ofNullable(reservedNode).toList();
    var targetTest = rules.createTargetTest(shard, replacedCopy);
    List<TrackedNode> allowedNodes =
        preferredNodes.stream()
            .filter(
                node ->
                    !node.getId().equals(shard.lastFailedNode) && targetTest.apply(node) == null)
            .toList();
    return allowedNodes.isEmpty() ? selector.listAllowedNodes(shard, replacedCopy) : allowedNodes;
  }
}
