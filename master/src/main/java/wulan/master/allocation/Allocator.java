package wulan.master.allocation;

import java.util.List;
import java.util.Map;
import wulan.master.MasterComponent;
import wulan.master.MasterContext;
import wulan.master.protocol.MasterCalls;
import wulan.master.shard.ShardSupervisor;
import wulan.runtime.Nanos;
import wulan.runtime.NodeIdentity;
import wulan.runtime.Unit;
import wulan.runtime.WulanException;
import wulan.runtime.task.Scheduler;
import wulan.state.ClusterState;
import wulan.state.MasterRequest;
import wulan.state.StateBuilder;
import wulan.state.admin.AllocationExplanation;
import wulan.state.admin.CancelCopyRequest;
import wulan.state.admin.CapacityReport;
import wulan.state.admin.ClientLatencyReport;
import wulan.state.admin.ExplainAllocationRequest;
import wulan.state.admin.MoveCopyRequest;
import wulan.state.admin.ReplicaAdviceRequest;
import wulan.state.admin.SearchLoadReport;
import wulan.state.shard.ShardCopy;

/**
 * Decides which nodes hold the copies of each shard. It adds empty copies and asks for needless
 * ones to be retired; terms and in-sync sets belong to {@link ShardSupervisor}.
 */
public final class Allocator implements MasterComponent {
  private static final long PERIODIC_CHECK_NANOS = Nanos.ofSeconds(1);

  /** How long a shard stays where it is after an operator has cancelled its move. */
  private static final long CANCELLATION_HOLD_NANOS = Nanos.ofSeconds(600);

  private final Scheduler scheduler;
  private final PlacementTracker tracker;
  private final PlacementRules rules;
  private final CopyScheduler copyScheduler;
  private final SearchLoads searchLoads;
  private final Rebalancer rebalancer;
  private final ClusterCondition condition;
  private final Vacancies vacancies;
  private final PrimaryBalancer primaryBalancer;
  private final ReplicaExpander replicaExpander;
  private final LoadModel model;
  private final GroupReservations reservations;
  private final MovePacer pacer;
  private final ReplicaAdviser adviser;
  private final FailoverGate gate;
  private long nextPeriodicCheckNanos;
  private long plannedVersion = -1;
  private boolean planDue;
  private boolean nodesChanged;

  public Allocator(MasterContext context) {
    scheduler = context.getScheduler();
    tracker = new PlacementTracker(scheduler);
    searchLoads = new SearchLoads(tracker, scheduler.getNanos());
    gate = new FailoverGate(tracker);
    rules = new PlacementRules(context, tracker);
    DemandAssessor assessor = new DemandAssessor(tracker, rules, context);
    TargetSelector selector = new TargetSelector(tracker, rules, scheduler.getRandom());
    model = new LoadModel(tracker, rules, searchLoads);
    GroupPlanner planner = new GroupPlanner(tracker, rules, model, scheduler);
    GroupTargetSelector groupSelector = new GroupTargetSelector(tracker, rules, model, scheduler);
    vacancies = new Vacancies(tracker);
    reservations = new GroupReservations(tracker, rules, model, groupSelector, vacancies);
    pacer = new MovePacer(scheduler.getNanos());
    copyScheduler =
        new CopyScheduler(
            tracker, rules, assessor, selector, planner, reservations, vacancies, pacer, scheduler);
    condition = new ClusterCondition(context, tracker, rules);
    replicaExpander = new ReplicaExpander(tracker, rules);
    adviser = new ReplicaAdviser(tracker, model);
    rebalancer =
        new Rebalancer(
            tracker, rules, model, planner, groupSelector, pacer, selector, condition, vacancies);
    primaryBalancer = new PrimaryBalancer(tracker, pacer, scheduler);
    context.registerQueryHandler(
        ClientLatencyReport.class,
        (_, report, reply) -> {
          pacer.addReport(report);
          reply.onSuccess(Unit.INSTANCE);
        });
    context.registerQueryHandler(
        ReplicaAdviceRequest.class,
        (_, _, reply) -> {
          checkGateOpen();
          reservations.updateModel();
          reply.onSuccess(
              new ReplicaAdviceRequest.Response(searchLoads.isMeasured(), model.listAdvice()));
        });
    context.registerQueryHandler(
        CapacityReport.class,
        (sender, report, reply) -> reply.onSuccess(handleCapacityReport(sender, report)));
    context.registerQueryHandler(
        SearchLoadReport.class,
        (_, report, reply) -> {
          searchLoads.addReport(report);
          reply.onSuccess(Unit.INSTANCE);
        });
    AllocationExplainer explainer = new AllocationExplainer(context, tracker, rules, assessor);
    context.registerQueryHandler(
        ExplainAllocationRequest.class,
        (_, request, reply) -> {
          checkGateOpen();
          reply.onSuccess(explainer.explainAllocation(request));
        });
  }

  @Override
  public boolean executeRequest(StateBuilder builder, NodeIdentity sender, MasterRequest request) {
    switch (request) {
      case MoveCopyRequest move -> {
        synchronizeState(builder, false);
        moveCopy(move);
      }
      case CancelCopyRequest cancel -> {
        synchronizeState(builder, false);
        cancelCopy(cancel);
      }
      default -> {
        return false;
      }
    }
    return true;
  }

  @Override
  public void reconcileState(StateBuilder builder) {
    gate.updateGate(builder, scheduler.getNanos());
    if (gate.isClosed()) {
      tracker.postponeChanges(builder);
      replicaExpander.postponeChanges(builder);
      return;
    }
    boolean periodic = scheduler.getNanos() >= nextPeriodicCheckNanos;
    if (periodic) {
      nextPeriodicCheckNanos = scheduler.getNanos() + PERIODIC_CHECK_NANOS;
    }
    synchronizeState(builder, periodic);
    replicaExpander.updateReplicaCounts(builder, periodic || nodesChanged, scheduler.getNanos());
    tracker.synchronizeState(builder);
    copyScheduler.scheduleCopies(nodesChanged);
    nodesChanged = false;
    if (periodic) {
      runPeriodicChecks();
    }
    rebalancer.startMoves(copyScheduler.hasQueuedRecoveries(), scheduler.getNanos());
  }

  /** The tracker is outdated while the gate is closed, so the sender repeats its query. */
  private void checkGateOpen() {
    if (gate.isClosed()) {
      throw MasterCalls.createRetryFailure("the master is failing over shards");
    }
  }

  private void runPeriodicChecks() {
    ClusterState state = tracker.getState();
    long nowNanos = scheduler.getNanos();
    condition.updateCondition();
    tracker.markBlockedShardsDirty();
    rebalancer.drainFullDisks();
    int nodeCount = rules.getAvailableNodes().size();
    // Loads, disk usage and backoffs change without a new state version.
    boolean windowEnded = searchLoads.advanceWindow(nodeCount, nowNanos);
    planDue |= windowEnded;
    pacer.advanceWindow(nodeCount, nowNanos);
    if (searchLoads.isMeasurementPending(nodeCount, nowNanos)) {
      return;
    }
    if (copyScheduler.hasQueuedRecoveries()) {
      if (windowEnded) {
        reservations.updateModel();
        rebalancer.planSplits(nowNanos);
      }
    } else if (planDue || state.version() != plannedVersion) {
      plannedVersion = state.version();
      planDue = false;
      reservations.updateModel();
      rebalancer.planMoves(nowNanos);
      adviser.logAdvice(nowNanos);
    }
  }

  private void synchronizeState(StateBuilder builder, boolean checkDisks) {
    tracker.synchronizeState(builder);
    if (rules.refreshRules(checkDisks)) {
      nodesChanged = true;
      vacancies.recordNodeChanges(scheduler.getNanos());
    }
  }

  private CapacityReport.Response handleCapacityReport(NodeIdentity sender, CapacityReport report) {
    TrackedNode node = tracker.findNode(sender.id());
    if (node == null || !node.info.identity().equals(sender)) {
      return new CapacityReport.Response(Map.of());
    }
    node.processorCount = report.processorCount();
    condition.recordReport(node, report);
    if (!report.unassignedBytesByShard().equals(node.disk.unassignedBytesByShard)) {
      node.disk.unassignedBytesByShard = report.unassignedBytesByShard();
      node.disk.unassignedBytesByShard.keySet().forEach(tracker::markDirty);
    }
    report
        .bytesByShard()
        .forEach(
            (shardId, bytes) -> {
              TrackedShard shard = tracker.findShard(shardId);
              if (shard != null) {
                tracker.setShardSize(shard, bytes);
                Long maxSeqNo = report.maxSeqNosByShard().get(shardId);
                if (maxSeqNo != null) {
                  shard.recordMaxSeqNo(maxSeqNo, scheduler.getNanos());
                }
              }
            });
    return new CapacityReport.Response(
        rebalancer.isEnabled() && !condition.isRed() && !gate.isClosed()
            ? primaryBalancer.planHandOvers(node)
            : Map.of());
  }

  private void cancelCopy(CancelCopyRequest request) {
    TrackedShard shard = tracker.findShard(request.shardId());
    TrackedShard.Copy copy =
        shard == null
            ? null
            : shard.findCopy(other -> other.routing().allocationId() == request.allocationId());
    if (shard == null || copy == null) {
      return; // An earlier attempt has removed it.
    }
    if (copy.routing().isInSync() || !tracker.retireCopy(shard, copy)) {
      throw WulanException.createIllegalArgument(
          "[cancel] the copy on node [%s] is in sync, so it has no recovery to cancel"
              .formatted(copy.node().info.name()));
    }
    shard.lastFailedNode = copy.node().getId();
    shard.nextMoveNanos = scheduler.getNanos() + CANCELLATION_HOLD_NANOS;
  }

  private void moveCopy(MoveCopyRequest request) {
    TrackedShard shard = tracker.findShard(request.shardId());
    TrackedNode target = tracker.findNode(request.target());
    if (shard == null || target == null) {
      throw WulanException.createIllegalArgument(
          "[move] the index or the target node no longer exists");
    }
    TrackedShard.Copy source =
        shard.findCopy(copy -> copy.routing().allocationId() == request.allocationId());
    ShardCopy targetCopy = shard.routing.findCopy(request.target());
    if (targetCopy != null
        && (source == null || targetCopy.replacedAllocationId() == request.allocationId())) {
      return; // An earlier attempt has started or finished this move.
    }
    if (source == null || !source.active() || source.leaving()) {
      throw WulanException.createIllegalArgument(
          "[move] the copy is not started, or is already relocating");
    }
    AllocationExplanation.Rejection rejection = rules.createTargetTest(shard, source).apply(target);
    if (rejection != null) {
      throw WulanException.createIllegalArgument(
          "[move] to node [" + target.info.name() + "] is not allowed: " + rejection.explanation());
    }
    tracker.addCopies(shard, List.of(target), source);
  }
}
