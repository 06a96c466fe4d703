package wulan.master.shard;

import static java.util.Objects.requireNonNull;

import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import wulan.master.ChangeCursor;
import wulan.master.DeferredRequestException;
import wulan.master.MasterComponent;
import wulan.master.MasterContext;
import wulan.runtime.NodeId;
import wulan.runtime.NodeIdentity;
import wulan.runtime.ShardId;
import wulan.runtime.WulanException;
import wulan.runtime.codec.Feature;
import wulan.state.ClusterState;
import wulan.state.MasterRequest;
import wulan.state.StateBuilder;
import wulan.state.StateChange;
import wulan.state.node.ForgetNodeRequest;
import wulan.state.node.NodeInfo;
import wulan.state.node.RetainedFiles;
import wulan.state.shard.AcceptDataLossRequest;
import wulan.state.shard.AnnounceRemovalRequest;
import wulan.state.shard.ChangeInSyncRequest;
import wulan.state.shard.HandOverRequest;
import wulan.state.shard.ReportCopiesRequest;
import wulan.state.shard.ReportCopiesRequest.Report;
import wulan.state.shard.ReportCopiesRequest.Status;
import wulan.state.shard.ShardCopy;
import wulan.state.shard.ShardRequest;
import wulan.state.shard.ShardRouting;
import wulan.state.witness.WalWitnesses;

/** Makes every change of a primary term or an in-sync set, on the elected master (P1, P2). */
public final class ShardSupervisor implements MasterComponent {
  private static final Logger LOG = LoggerFactory.getLogger(ShardSupervisor.class);
  private static final int MAX_NAMED_SHARD_COUNT = 20;

  private final MasterContext context;
  private final Map<ShardId, RestartElection> elections = new TreeMap<>();
  private final Set<ShardId> dirtyShards = new TreeSet<>();
  private final ChangeCursor changeCursor = new ChangeCursor();

  /** The nodes at the end of the previous {@link #collectChanges}; null before the first. */
  private @Nullable Map<NodeId, NodeInfo> seenNodes;

  /** The nodes of the {@link ForgetNodeRequest}s that the current batch has deferred. */
  private final Set<NodeId> retiringNodeIds = new TreeSet<>();

  /** Whether an offline node has come back with an empty disk; dropped when a node changes. */
  private final Map<NodeId, Boolean> emptyDisks = new HashMap<>();

  public ShardSupervisor(MasterContext context) {
    this.context = context;
  }

  /**
   * Drops a surplus copy, or marks it as retiring. Returns {@code routing} itself if it has that
   * mark, or if either is unsafe now: the copy is the primary, or it is in sync and the shard has
   * no active primary.
   */
  public static ShardRouting retireCopy(
      ClusterState state, ShardRouting routing, long allocationId) {
    ShardCopy copy = routing.findAllocation(allocationId);
    if (copy == null
        || allocationId == routing.primaryAllocationId()
        || (copy.isInSync() && routing.findActivePrimary(state) == null)) {
      return routing;
    }
    return dropOrMarkRetiring(routing, copy);
  }

  /**
   * Only the primary can reduce the in-sync set to itself, because its WAL position must replace
   * the other copy as the evidence of an old disk.
   */
  private static ShardRouting dropOrMarkRetiring(ShardRouting routing, ShardCopy copy) {
    if (!leavesSoleCopy(routing, List.of(copy.nodeId()))) {
      return RoutingChanges.dropCopy(routing, copy.allocationId());
    }
    ShardCopy retiringCopy = copy.withRetiring(true);
    return routing.copies().contains(retiringCopy)
        ? routing
        : RoutingChanges.updateCopy(routing, retiringCopy);
  }

  /** Returns whether dropping the copies on {@code nodeIds} makes the shard depend on witnesses. */
  private static boolean leavesSoleCopy(ShardRouting routing, List<NodeId> nodeIds) {
    return routing.findSoleInSyncCopy() == null
        && routing.copies().stream()
                .filter(copy -> copy.isInSync() && !nodeIds.contains(copy.nodeId()))
                .count()
            == 1;
  }

  /**
   * Without a confirmation, refuses to forget a node that a shard without a primary needs or that
   * has retained files, and defers the request while the node has a primary's last replica.
   */
  @Override
  public void checkRequest(ClusterState state, MasterRequest request) {
    if (!(request instanceof ForgetNodeRequest forget)) {
      return;
    }
    List<String> awaitingShards =
        listShardNames(state, shardId -> dependsOnNodes(state, shardId, forget.nodeIds()));
    List<String> retainedShards =
        listShardNames(state, shardId -> hasRetainedFiles(state, shardId, forget.nodeIds()));
    if (forget.acceptDataLoss()) {
      if (!awaitingShards.isEmpty() || !retainedShards.isEmpty()) {
        LOG.warn(
            "an operator accepted the loss of in-sync copies of the shards {}, and of retained files of {}",
            awaitingShards,
            retainedShards);
      }
    } else if (!awaitingShards.isEmpty()) {
      throw WulanException.createIllegalArgument(
          "no other in-sync copy is online and known to be current for the shards "
              + formatShardNames(awaitingShards)
              + ", so acknowledged writes can be lost; see store_copies in"
              + " _cluster/allocation/explain, and wait for a copy that is opening, bring the node"
              + " back, or confirm with --accept-data-loss"
              + " (accept_data_loss=true)");
    } else if (!retainedShards.isEmpty()) {
      throw WulanException.createIllegalArgument(
          "the node has retained files of the shards "
              + formatShardNames(retainedShards)
              + ", which can be the only copy of acknowledged writes; see retained_files in"
              + " _cluster/health, and promote or discard them with `wulan admin accept-data-loss`,"
              + " or confirm with --accept-data-loss (accept_data_loss=true)");
    } else {
      deferUntilRetired(state, forget.nodeIds());
    }
  }

  private static List<String> listShardNames(ClusterState state, Predicate<ShardId> condition) {
    return state.listShardIds().stream()
        .filter(condition)
        .map(shardId -> ShardDescriptions.formatShardName(state, shardId))
        .toList();
  }

  private static String formatShardNames(List<String> names) {
    return String.join(", ", names.subList(0, Math.min(names.size(), MAX_NAMED_SHARD_COUNT)))
        + (names.size() > MAX_NAMED_SHARD_COUNT
            ? " and " + (names.size() - MAX_NAMED_SHARD_COUNT) + " more"
            : "");
  }

  private static boolean hasRetainedFiles(
      ClusterState state, ShardId shardId, List<NodeId> nodeIds) {
    ShardRouting routing = requireNonNull(state.getShard(shardId));
    return nodeIds.stream().anyMatch(nodeId -> routing.findRetainedFiles(nodeId) != null);
  }

  private void deferUntilRetired(ClusterState state, List<NodeId> nodeIds) {
    List<ShardId> shardIds =
        state.listShardIds().stream()
            .filter(id -> leavesSoleCopy(requireNonNull(state.getShard(id)), nodeIds))
            .toList();
    if (!shardIds.isEmpty()) {
      dirtyShards.addAll(shardIds);
      retiringNodeIds.addAll(nodeIds);
      throw new DeferredRequestException(null);
    }
  }

  @Override
  public boolean executeRequest(StateBuilder builder, NodeIdentity sender, MasterRequest request) {
    if (!(request instanceof ShardRequest shardRequest)) {
      return false;
    }
    switch (shardRequest) {
      case ChangeInSyncRequest change -> RoutingRequests.changeInSync(builder, sender, change);
      case AnnounceRemovalRequest _ -> {} // NodeMembership has checked the sender.
      case HandOverRequest handOver -> RoutingRequests.transferPrimary(builder, sender, handOver);
      case ReportCopiesRequest(List<Report> reports) ->
          reports.forEach(report -> handleReport(builder, sender, report));
      case AcceptDataLossRequest override ->
          DataLossOverride.acceptDataLoss(builder, override, context.getScheduler().getRandom());
    }
    return true;
  }

  @Override
  public void reconcileState(StateBuilder builder) {
    collectChanges(builder);

    ClusterState state = builder.getState();
    for (ShardId shardId : dirtyShards) {
      ShardRouting routing = state.getShard(shardId);
      if (routing == null) {
        elections.remove(shardId);
        continue;
      }
      ShardRouting updated = dropForgottenNodes(state, routing);
      updated = retireObsoleteCopies(state, ensurePrimary(state, shardId, updated));
      updated = DataLossOverride.skipLostFirstTerm(builder, shardId, updated);
      updated = dropObsoleteRetentions(state, updated);
      if (updated != routing) {
        builder.applyChange(new StateChange.PutShard(shardId, updated));
      }
    }
    dirtyShards.clear();
    retiringNodeIds.clear();
  }

  /**
   * Returns whether no copy is active, and the offline {@code nodeIds} have an in-sync copy, or are
   * needed to show that the only one is current.
   */
  private static boolean dependsOnNodes(ClusterState state, ShardId shardId, List<NodeId> nodeIds) {
    ShardRouting routing = requireNonNull(state.getShard(shardId));
    if (!routing.listActiveCopies(state).isEmpty()) {
      return false;
    }
    ShardCopy soleCopy = routing.findSoleInSyncCopy();
    WalWitnesses witnesses = soleCopy == null ? null : soleCopy.findUnreadWitnesses(state);
    return routing.copies().stream()
            .anyMatch(copy -> copy.isInSync() && nodeIds.contains(copy.nodeId()))
        || (witnesses != null && witnesses.needsAnyNode(state, nodeIds));
  }

  private void collectChanges(StateBuilder builder) {
    ClusterState state = builder.getState();
    if (seenNodes == null) {
      seenNodes = state.nodes();
      dirtyShards.addAll(state.listShardIds());
    }
    Set<NodeId> changedNodeIds = new HashSet<>();
    for (StateChange change : changeCursor.readChanges(builder)) {
      switch (change) {
        case StateChange.PutShard putShard -> dirtyShards.add(putShard.shardId());
        case StateChange.PutNode(NodeInfo node) -> {
          if (!node.equalsExceptOwnWitnesses(seenNodes.get(node.getId()))) {
            changedNodeIds.add(node.getId());
          }
        }
        case StateChange.RemoveNode(NodeId nodeId) -> changedNodeIds.add(nodeId);
        case StateChange.AcceptRollback(long generation) -> {
          skipLostTerms(builder, generation);
          DataLossOverride.skipLostMappingVersions(builder, generation);
        }
        default -> {}
      }
    }
    seenNodes = state.nodes();
    dirtyShards.addAll(ShardLocations.listShards(state, changedNodeIds));
    if (!changedNodeIds.isEmpty()) {
      emptyDisks.clear();
    }
  }

  private static void skipLostTerms(StateBuilder builder, long generation) {
    ClusterState state = builder.getState();
    for (ShardId shardId : state.listShardIds()) {
      ShardRouting routing = requireNonNull(state.getShard(shardId));
      // A shard that has not started is put too, which gives it the fence of the rollback.
      builder.applyChange(
          new StateChange.PutShard(
              shardId,
              routing.primaryTerm() > 0
                  ? DataLossOverride.skipLostTerms(routing, generation, state.formatVersion())
                  : routing));
    }
  }

  private static ShardRouting dropForgottenNodes(ClusterState state, ShardRouting routing) {
    ShardRouting updated = routing;
    for (ShardCopy copy : routing.copies()) {
      if (state.getNode(copy.nodeId()) == null) {
        updated = RoutingChanges.dropCopy(updated, copy.allocationId());
      }
    }
    return updated;
  }

  /**
   * Drops the entries of retained files whose node is gone or has an active copy. A permission to
   * discard them ends with its process, as does the entry of a node that would not renew it.
   */
  private static ShardRouting dropObsoleteRetentions(ClusterState state, ShardRouting routing) {
    ShardRouting updated = routing;
    for (RetainedFiles files : routing.retainedFiles()) {
      ShardCopy copy = routing.findCopy(files.nodeId());
      NodeInfo node = state.getNode(files.nodeId());
      if (node == null
          || (node.identity().bootId() != files.bootId()
              && !(files.awaitsOperator()
                  && Feature.DURABLE_RETENTIONS.isEnabled(node.maxFormatVersion())))
          || (copy != null && copy.isActive(state))) {
        updated = updated.withRetainedFiles(files.nodeId(), null);
      }
    }
    return updated;
  }

  private ShardRouting ensurePrimary(ClusterState state, ShardId shardId, ShardRouting routing) {
    ShardCopy primary = routing.findActivePrimary(state);
    if (primary != null) {
      elections.remove(shardId);
      return replaceSlowPrimary(state, shardId, routing, primary);
    }
    if (routing.primaryTerm() == 0) {
      return state.backups().findAwaitedRestore(shardId, routing) != null
          ? routing
          : startShard(state, shardId, routing);
    }
    ShardCopy soleCopy = routing.findSoleInSyncCopy();
    // A rollback of the masters, which can lose the confirmation, raises the term.
    if (soleCopy != null
        && soleCopy.unconfirmed()
        && routing.primaryTerm() == 1
        && soleCopy.isOnOldDisk(state)) {
      long bootId = requireNonNull(state.getNode(soleCopy.nodeId())).identity().bootId();
      return RoutingChanges.promoteCopy(
          RoutingChanges.updateCopy(routing, soleCopy.markInSync(bootId)), soleCopy.allocationId());
    }
    ShardCopy successor = findSuccessor(state, routing, 0);
    RestartElection election = elections.get(shardId);
    ShardRouting updated = routing;
    if (successor != null) {
      updated = RoutingChanges.promoteCopy(routing, successor.allocationId());
    } else if (election != null && election.getPrimaryTerm() == routing.primaryTerm()) {
      updated =
          election.electPrimary(
              state,
              routing,
              InSyncCandidates.classifyCopies(state, routing, node -> hasEmptyDisk(state, node)),
              context.getScheduler().getNanos());
    }
    if (updated != routing) {
      elections.remove(shardId);
      LOG.info(
          "shard {}: promoted {} copy on node {} in term {}, because the primary is offline, restarted or failed{}",
          ShardDescriptions.describeShard(state, shardId),
          successor != null ? "the in-sync" : "the most recent restarted",
          ShardDescriptions.describeNode(
              state,
              requireNonNull(updated.findAllocation(updated.primaryAllocationId())).nodeId()),
          updated.primaryTerm(),
          updated.getHistoryStartTerm() == updated.primaryTerm()
              ? "; nothing proves that it is complete, so it starts a new history"
              : "");
    }
    return updated;
  }

  /**
   * Promotes another copy in place of one on a slow node, which could take too long to hand over.
   * The slow copy stays in sync until the new primary, which thereby shows that it runs, removes
   * it.
   */
  private static ShardRouting replaceSlowPrimary(
      ClusterState state, ShardId shardId, ShardRouting routing, ShardCopy primary) {
    if (!requireNonNull(state.getNode(primary.nodeId())).slow()) {
      return routing;
    }
    ShardCopy successor = findSuccessor(state, routing, primary.allocationId());
    if (successor == null
        || requireNonNull(state.getNode(successor.nodeId())).isAvoided()
        || successor.allocationId() == primary.replacedAllocationId()) {
      return routing;
    }
    LOG.info(
        "shard {}: promoted the copy on node {}, because the primary's node is slow",
        ShardDescriptions.describeShard(state, shardId),
        ShardDescriptions.describeNode(state, successor.nodeId()));
    return RoutingChanges.promoteCopy(routing, successor.allocationId());
  }

  /**
   * A shard that never had a primary is empty, so all its copies on online nodes are in sync. If
   * lost state versions can have started it, the copies can differ, and only the primary is.
   */
  private static ShardRouting startShard(
      ClusterState state, ShardId shardId, ShardRouting routing) {
    ShardRouting updated = routing;
    for (ShardCopy copy : routing.copies()) {
      NodeInfo node = state.getNode(copy.nodeId());
      if (node != null && node.online()) {
        updated = RoutingChanges.updateCopy(updated, copy.markInSync(node.identity().bootId()));
      }
    }
    ShardCopy primary = findSuccessor(state, updated, 0);
    if (primary == null) {
      return routing;
    } else if (state.mayHaveLostChanges(shardId.index())) {
      updated = RoutingChanges.updateCopy(routing, primary);
    }
    if (updated.findSoleInSyncCopy() != null && !primary.nodeId().equals(state.masterId())) {
      // Any other process than this one can have died unnoticed.
      updated = RoutingChanges.updateCopy(updated, primary.withUnconfirmed(true));
    }
    return RoutingChanges.promoteCopy(updated, primary.allocationId());
  }

  /** Returns the first active copy, if possible on a node that is neither slow nor stopping. */
  private static @Nullable ShardCopy findSuccessor(
      ClusterState state, ShardRouting routing, long excludedAllocationId) {
    return routing.listActiveCopies(state).stream()
        .filter(copy -> copy.allocationId() != excludedAllocationId)
        .min(Comparator.comparing(copy -> requireNonNull(state.getNode(copy.nodeId())).isAvoided()))
        .orElse(null);
  }

  private ShardRouting retireObsoleteCopies(ClusterState state, ShardRouting routing) {
    ShardRouting updated = routing;
    for (ShardCopy copy : routing.copies()) {
      if (copy.replacedAllocationId() != 0 && copy.isActive(state)) {
        updated = retireCopy(state, updated, copy.replacedAllocationId());
      } else if (retiringNodeIds.contains(copy.nodeId())) {
        updated = retireCopy(state, updated, copy.allocationId());
      }
    }
    return updated;
  }

  private boolean hasEmptyDisk(ClusterState state, NodeInfo node) {
    return emptyDisks.computeIfAbsent(node.getId(), _ -> node.hasEmptyDisk(state));
  }

  private void handleReport(StateBuilder builder, NodeIdentity sender, Report report) {
    ClusterState state = builder.getState();
    ShardRouting routing = state.getShard(report.shardId());
    if (routing == null
        || routing.primaryTerm() != report.primaryTerm()
        || !RoutingRequests.isOnline(state, sender.id(), sender.bootId())) {
      return;
    }
    ShardCopy copy = routing.findCopy(sender.id());
    ShardRouting updated = routing;
    if (report.status() == Status.RETAINED) {
      updated = retainFiles(state, routing, sender, report);
    } else if (copy != null && copy.allocationId() == report.allocationId()) {
      recordReport(report, sender.bootId());
      if (report.status() == Status.DAMAGED) {
        updated = disqualifyCopy(state, routing, copy);
      } else if (report.status() != Status.INTACT) {
        updated = failCopy(state, routing, copy);
      } else if (copy.getSyncState() == ShardCopy.SyncState.STORE_FAILED
          && !copy.isInSyncSince(sender.bootId())) {
        // The entry names an earlier process, so the copy stays inactive.
        updated = RoutingChanges.updateCopy(routing, copy.markInSync(copy.getInSyncBootId()));
      }
    }
    if (updated != routing) {
      LOG.warn(
          "shard {}: node {} reports its copy as {}",
          ShardDescriptions.describeShard(state, report.shardId()),
          ShardDescriptions.describeNode(state, sender.id()),
          report.status());
      builder.applyChange(new StateChange.PutShard(report.shardId(), updated));
    }
  }

  /** Nodes repeat their reports, so each waiting shard is examined again within a second. */
  private void recordReport(Report report, long bootId) {
    RestartElection election = elections.get(report.shardId());
    if (election == null || election.getPrimaryTerm() != report.primaryTerm()) {
      election = new RestartElection(report.primaryTerm());
      elections.put(report.shardId(), election);
    }
    election.addReport(report, bootId);
    dirtyShards.add(report.shardId());
  }

  /** Records files that the primary lacks, and frees the copy on that node for another node. */
  private static ShardRouting retainFiles(
      ClusterState state, ShardRouting routing, NodeIdentity sender, Report report) {
    NodeId nodeId = sender.id();
    ShardCopy copy = routing.findCopy(nodeId);
    if (routing.findActivePrimary(state) == null
        || (copy != null && copy.isActive(state))
        || routing.hasReportedFiles(sender)
        || routing.mayDiscardFiles(nodeId, report.lastTerm())) {
      return routing;
    }
    return (copy == null ? routing : RoutingChanges.dropCopy(routing, copy.allocationId()))
        .withRetainedFiles(
            nodeId,
            new RetainedFiles(nodeId, sender.bootId(), report.lastTerm(), report.lastSeqNo(), 0));
  }

  /**
   * Takes a damaged copy out of the in-sync set, unless it has been repaired since the report.
   * Damage on an old disk says nothing about the current disk, which a shard without a primary
   * waits for.
   */
  private static ShardRouting disqualifyCopy(
      ClusterState state, ShardRouting routing, ShardCopy copy) {
    boolean awaitsCurrentDisk = copy.isOnOldDisk(state) && routing.findActivePrimary(state) == null;
    return copy.isInSync() && !copy.isActive(state) && !awaitsCurrentDisk
        ? RoutingChanges.updateCopy(routing, copy.markOutOfSync())
        : routing;
  }

  /**
   * The last active copy is never dropped. It is inactive until it reports an open store. A
   * restarted copy is marked too, so that health does not advise its promotion.
   */
  private static ShardRouting failCopy(ClusterState state, ShardRouting routing, ShardCopy copy) {
    if (findSuccessor(state, routing, copy.allocationId()) != null) {
      return dropOrMarkRetiring(routing, copy.markStoreFailed());
    }
    return copy.getSyncState() == ShardCopy.SyncState.IN_SYNC
        ? RoutingChanges.updateCopy(routing, copy.markStoreFailed())
        : routing;
  }
}
