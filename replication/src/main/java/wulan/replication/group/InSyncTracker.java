package wulan.replication.group;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import wulan.api.document.WriteOptions;
import wulan.replication.ReplicationContext;
import wulan.replication.group.ReplicaProgress.Membership;
import wulan.replication.protocol.RequiredCopies;
import wulan.replication.shard.TermState;
import wulan.runtime.Callback;
import wulan.runtime.Invariants;
import wulan.runtime.Nanos;
import wulan.runtime.NodeId;
import wulan.state.ClusterState;
import wulan.state.MasterClient;
import wulan.state.MasterRequest;
import wulan.state.index.IndexMetadata;
import wulan.state.node.NodeInfo;
import wulan.state.shard.AnnounceRemovalRequest;
import wulan.state.shard.ChangeInSyncRequest;
import wulan.state.shard.ChangeInSyncRequest.Addition;
import wulan.state.shard.ShardCopy;
import wulan.state.shard.ShardRouting;
import wulan.state.witness.WalWitnessRequest;

/**
 * Decides which copies a primary requires for a commit, and asks the master to change the in-sync
 * set. The required copies always include every copy that the master could promote. Data loop only.
 */
public final class InSyncTracker {
  private static final long REQUEST_TIMEOUT_NANOS = Nanos.ofSeconds(10);

  /**
   * Longer than the failure detector needs to confirm that a node is in several unreachable pairs.
   */
  private static final long REMOVAL_DELAY_NANOS = Nanos.ofMillis(1200);

  /** A slow copy that has exceeded the maximum lag would probably delay requests again. */
  private static final long REJOIN_BACKOFF_NANOS = Nanos.ofSeconds(60);

  private static final int MIN_COPIES_WITHOUT_SLOW_COPY = 2;

  private final ReplicationContext context;
  private final TermState term;
  private final Runnable onRequestCompleted;
  private final WitnessedLog witnessedLog;
  private List<ReplicaProgress> replicas = List.of();

  /** In-sync copies whose process has ended. They confirm nothing, so they block every request. */
  private final List<ShardCopy> unverifiedCopies = new ArrayList<>();

  /**
   * In-sync copies that are offline, stopping, or slow and redundant. No request waits for them.
   */
  private final List<ShardCopy> removableCopies = new ArrayList<>();

  /** The other in-sync copies on slow nodes. Requests wait for them, unless they have failed. */
  private final List<ReplicaProgress> slowReplicas = new ArrayList<>();

  /** The slow and stopping nodes whose copies the shard can do without. */
  private Set<NodeId> avoidedNodeIds = Set.of();

  /**
   * The copies on {@link #avoidedNodeIds} that may rejoin, because the shard has too few others.
   */
  private final List<ReplicaProgress> rejoinableReplicas = new ArrayList<>();

  private ShardRouting routing = ShardRouting.UNASSIGNED;
  private boolean requestInFlight;

  // Derived from the routing, because each write reads them several times.
  private int inSyncCopyCount;
  private boolean hasRetiringCopy;

  /**
   * Whether a request of this epoch can still make the primary the only in-sync copy. Its WAL
   * position does not cover later operations, so those need a mark.
   */
  private boolean lastRemovalPending;

  /** See {@link ShardCopy#unconfirmed}. */
  private boolean unconfirmed;

  /** {@code onRequestCompleted} runs after the outcome of a request to the master is applied. */
  InSyncTracker(ReplicationContext context, TermState term, Runnable onRequestCompleted) {
    this.context = context;
    this.term = term;
    this.onRequestCompleted = onRequestCompleted;
    this.witnessedLog = new WitnessedLog(context.walMarks, term.log, onRequestCompleted);
  }

  /** Returns the other copies that the primary streams to, required or not. */
  public List<ReplicaProgress> getReplicas() {
    return replicas;
  }

  /**
   * Returns the highest sequence number that is durable on the primary and on every required copy
   * except {@code excluded}. That is the commit point while one of them has not matched its log. A
   * copy that can be the only in-sync one also requires a mark on its witnesses, which this call
   * requests.
   */
  long computeCommitLimit(@Nullable ReplicaProgress excluded) {
    if (unconfirmed || !areAllCopiesKnown()) {
      return term.log.getCommitPoint();
    }
    long seqNo =
        lastRemovalPending || countInSyncCopies() == 1
            ? witnessedLog.advanceMark()
            : term.log.getDurableSeqNo();
    for (ReplicaProgress replica : replicas) {
      if (replica != excluded && replica.isRequiredForCommit()) {
        seqNo = Math.min(seqNo, replica.isStreaming() ? replica.getDurableSeqNo() : -1);
      }
    }
    return Math.max(seqNo, term.log.getCommitPoint());
  }

  /** Returns whether every required copy is streaming and satisfies {@code condition}. */
  boolean matchesAllRequired(Predicate<ReplicaProgress> condition) {
    for (ReplicaProgress replica : replicas) {
      if (replica.isRequiredForCommit() && !(replica.isStreaming() && condition.test(replica))) {
        return false;
      }
    }
    return areAllCopiesKnown();
  }

  /** Returns the number of in-sync copies, including the primary. */
  public int countInSyncCopies() {
    return inSyncCopyCount;
  }

  /** Follows an applied state. */
  void applyRouting(ClusterState state, ShardRouting newRouting) {
    List<ReplicaProgress> currentReplicas = new ArrayList<>();
    unverifiedCopies.clear();
    removableCopies.clear();
    slowReplicas.clear();
    rejoinableReplicas.clear();
    avoidedNodeIds = findAvoidedNodes(state, newRouting);
    for (ShardCopy copy : newRouting.copies()) {
      if (copy.allocationId() == newRouting.primaryAllocationId()) {
        continue;
      }
      NodeInfo node = state.getNode(copy.nodeId());
      boolean inSync = node != null && copy.isVerifiedIn(node.identity().bootId());
      boolean avoided = avoidedNodeIds.contains(copy.nodeId());
      boolean slowCopyNeeded = avoided && needsSlowCopy(state, newRouting, copy);
      boolean keepsSlowCopy = slowCopyNeeded && copy.isActive(state);
      if (copy.isInSync() && !inSync) {
        unverifiedCopies.add(copy);
      } else if (inSync && (!copy.isActive(state) || (avoided && !keepsSlowCopy))) {
        removableCopies.add(copy);
      }
      if (node == null) {
        continue;
      }
      ReplicaProgress replica = findReplica(copy.allocationId(), node.identity().bootId());
      boolean additionPending = replica != null && replica.isAdditionPending(newRouting.epoch());
      if (!node.online() && !inSync && !additionPending) {
        continue;
      }
      if (replica == null) {
        replica = new ReplicaProgress(copy.allocationId(), node.identity());
      }
      replica.setUnverified(copy.isInSync() && !inSync);
      if (inSync) {
        replica.enterInSyncSet(term.getRequiredSeqNo());
      } else if (!additionPending && replica.mayBeInSync()) {
        replica.leaveInSyncSet(newRouting.epoch());
      }
      currentReplicas.add(replica);
      if (keepsSlowCopy) {
        slowReplicas.add(replica);
      } else if (slowCopyNeeded && !copy.retiring()) {
        rejoinableReplicas.add(replica);
      }
    }
    // The master adds neither a copy that has left the routing nor one of an earlier process.
    for (ReplicaProgress replica : replicas) {
      if (!currentReplicas.contains(replica)) {
        replica.close();
      }
    }
    replicas = currentReplicas;
    lastRemovalPending &= newRouting.epoch() == routing.epoch();
    routing = newRouting;
    inSyncCopyCount = (int) routing.copies().stream().filter(ShardCopy::isInSync).count();
    hasRetiringCopy = routing.copies().stream().anyMatch(ShardCopy::retiring);
    unconfirmed = routing.copies().stream().anyMatch(ShardCopy::unconfirmed);
    checkInSyncCopiesRequired();
  }

  /**
   * Asks the master to add the copies that have caught up, and to remove the retiring ones. Asks it
   * to remove the failing copies only with {@code hasBlockedRequests}, so that an idle shard keeps
   * every copy promotable.
   */
  void requestChanges(boolean hasBlockedRequests) {
    if (isSettled()) {
      return;
    }
    for (ReplicaProgress replica : replicas) {
      boolean lagging = avoidedNodeIds.contains(replica.node.id()) && replica.exceedsMaxLag();
      if (lagging) {
        replica.delayRejoin(context.scheduler.getNanos() + REJOIN_BACKOFF_NANOS);
      }
      if (replica.getMembership() == Membership.JOINING && (lagging || replica.isFailing())) {
        replica.abortJoining();
      }
    }
    if (requestInFlight) {
      return;
    }
    List<Addition> additions = new ArrayList<>();
    List<Long> removals = new ArrayList<>();
    List<ReplicaProgress> unreportedReplicas = new ArrayList<>();
    for (ReplicaProgress replica : replicas) {
      if (!replica.isRequiredForCommit()
          && context.masterClient.hasResponsiveMaster()
          && replica.isCaughtUp(term.log.getDurableSeqNo(), term.log.getCommitPoint())
          && (!avoidedNodeIds.contains(replica.node.id()) || canSlowCopyRejoin(replica))) {
        replica.startJoining(term.getRequiredSeqNo());
      }
      if (!replica.isOverdue()) {
        replica.cancelRemoval();
      }
      switch (replica.getMembership()) {
        case EXCLUDED -> {}
        case JOINING, ADDITION_REQUESTED -> advanceJoin(replica, additions, removals);
        case IN_SYNC -> {
          boolean slowCopyFailed = slowReplicas.contains(replica) && hasSlowCopyFailed(replica);
          if (!hasBlockedRequests && !replica.needsRecovery()) {
            continue;
          }
          if (slowCopyFailed) {
            removals.add(replica.allocationId);
          } else if (isLate(replica)) {
            replica.cancelRemoval();
          } else if (replica.isRemovalDue(context.scheduler.getNanos())) {
            removals.add(replica.allocationId);
          } else if (replica.isOverdue() && !replica.isSilenceReported()) {
            unreportedReplicas.add(replica);
          }
        }
      }
    }
    for (ShardCopy copy : unverifiedCopies) {
      if (hasBlockedRequests || needsRecovery(copy)) {
        removals.add(copy.allocationId());
      }
    }
    if (hasBlockedRequests) {
      removableCopies.forEach(copy -> removals.add(copy.allocationId()));
    }
    for (ShardCopy copy : routing.copies()) {
      if (copy.retiring() && !removals.contains(copy.allocationId())) {
        removals.add(copy.allocationId());
      }
    }
    // A request without changes confirms the assignment, and its new epoch voids a pending removal.
    if (!additions.isEmpty() || !removals.isEmpty() || lastRemovalPending || unconfirmed) {
      submitChanges(additions, removals);
    } else if (!unreportedReplicas.isEmpty()) {
      reportSilentReplicas(unreportedReplicas);
    }
    checkInSyncCopiesRequired();
  }

  /** Returns whether every copy is in sync and responsive, and no request to the master is due. */
  private boolean isSettled() {
    for (ReplicaProgress replica : replicas) {
      if (!replica.isHealthyMember()) {
        return false;
      }
    }
    return !(lastRemovalPending || unconfirmed || hasRetiringCopy)
        && unverifiedCopies.isEmpty()
        && removableCopies.isEmpty()
        && slowReplicas.isEmpty();
  }

  /** Asks for witnesses first if the primary needs them after {@code removals}. */
  private void submitChanges(List<Addition> additions, List<Long> removals) {
    List<NodeId> removedNodeIds =
        routing.copies().stream()
            .filter(copy -> copy.isInSync() && removals.contains(copy.allocationId()))
            .map(ShardCopy::nodeId)
            .toList();
    if (!removedNodeIds.isEmpty() && removedNodeIds.size() == countInSyncCopies() - 1) {
      if (!context.walMarks.isEnabled()) {
        submitRequest(new WalWitnessRequest.Assign(removedNodeIds), () -> {});
        return;
      }
      lastRemovalPending = true;
    }
    submitRequest(
        new ChangeInSyncRequest(
            term.shardId,
            term.primaryTerm,
            routing.epoch(),
            additions,
            removals,
            context.nodeLog.getWal().getDurablePosition(),
            term.findEmptyTermStart()),
        () -> {});
  }

  /**
   * Returns whether the copy is silent because its node is late. Only the master may give up such a
   * node, since it limits their number.
   */
  private boolean isLate(ReplicaProgress replica) {
    return replica.needsProbe()
        && context.peerProber.probePeer(replica.node) == PeerProber.Status.LATE
        && !replica.exceedsLateSilence();
  }

  /**
   * Returns whether a copy on a slow node is unreachable, as on an isolated node, or delays
   * requests as much as a stalled one. Its node is pinged continuously, so that a late node is
   * known as such before its next pause.
   */
  private boolean hasSlowCopyFailed(ReplicaProgress replica) {
    return (isSlowNodeSilent(replica) && replica.needsProbe()) || replica.exceedsMaxLag();
  }

  private boolean canSlowCopyRejoin(ReplicaProgress replica) {
    return rejoinableReplicas.contains(replica)
        && replica.isRejoinDue(context.scheduler.getNanos())
        && !isSlowNodeSilent(replica);
  }

  private boolean isSlowNodeSilent(ReplicaProgress replica) {
    return context.peerProber.probePeer(replica.node) == PeerProber.Status.UNREACHABLE
        || context.peerProber.isLastinglySilent(replica.node);
  }

  /**
   * Returns whether {@code copy} is on a slow node that is not stopping, and one failure could make
   * the shard unavailable without it.
   */
  private static boolean needsSlowCopy(ClusterState state, ShardRouting routing, ShardCopy copy) {
    if (requireNonNull(state.getNode(copy.nodeId())).shuttingDown()) {
      return false;
    }
    List<ShardCopy> activeCopies = routing.listActiveCopies(state);
    Set<Long> replacedIds =
        activeCopies.stream().map(ShardCopy::replacedAllocationId).collect(Collectors.toSet());
    return activeCopies.stream()
            .filter(other -> !other.retiring() && !replacedIds.contains(other.allocationId()))
            .filter(other -> !requireNonNull(state.getNode(other.nodeId())).isAvoided())
            .count()
        < MIN_COPIES_WITHOUT_SLOW_COPY;
  }

  /** Returns none if the primary's node is avoided too, or if writes require those copies. */
  private Set<NodeId> findAvoidedNodes(ClusterState state, ShardRouting newRouting) {
    Set<NodeId> nodeIds = new HashSet<>();
    int otherActiveCount = 0;
    for (ShardCopy copy : newRouting.copies()) {
      NodeInfo node = state.getNode(copy.nodeId());
      if (node != null && node.isAvoided()) {
        nodeIds.add(copy.nodeId());
      } else if (copy.isActive(state)) {
        otherActiveCount++;
      }
    }
    if (nodeIds.isEmpty() || nodeIds.contains(context.identity.id())) {
      return Set.of();
    }
    IndexMetadata index = requireNonNull(state.getIndex(term.shardId.index())).metadata();
    return otherActiveCount >= RequiredCopies.resolveCount(WriteOptions.INDEX_DEFAULT, index)
        ? nodeIds
        : Set.of();
  }

  /**
   * Takes the next step of a copy that commits require, but that is not in sync yet. Only a master
   * can end a requested addition, so none is requested without one.
   */
  private void advanceJoin(ReplicaProgress replica, List<Addition> additions, List<Long> removals) {
    if (replica.isFailing()) {
      removals.add(replica.allocationId); // The new epoch voids the requested addition.
    } else if (replica.isReadyToAdd() && context.masterClient.hasResponsiveMaster()) {
      replica.requestAddition(routing.epoch());
      additions.add(new Addition(replica.allocationId, replica.node.bootId()));
    }
  }

  /** Returns whether every in-sync copy has a replica; none has before the first routing. */
  private boolean areAllCopiesKnown() {
    return unverifiedCopies.isEmpty() && routing.primaryTerm() != 0;
  }

  private boolean needsRecovery(ShardCopy copy) {
    return replicas.stream()
        .anyMatch(
            replica -> replica.allocationId == copy.allocationId() && replica.needsRecovery());
  }

  private @Nullable ReplicaProgress findReplica(long allocationId, long bootId) {
    for (ReplicaProgress replica : replicas) {
      if (replica.allocationId == allocationId && replica.node.bootId() == bootId) {
        return replica;
      }
    }
    return null;
  }

  /** No operation commits without a copy that the master could promote. */
  private void checkInSyncCopiesRequired() {
    for (ShardCopy copy : routing.copies()) {
      if (copy.isInSync() && copy.allocationId() != routing.primaryAllocationId()) {
        ReplicaProgress replica =
            copy.getSyncState() == ShardCopy.SyncState.IN_SYNC
                ? findReplica(copy.allocationId(), copy.getInSyncBootId())
                : null;
        Invariants.checkInvariant(
            replica == null ? unverifiedCopies.contains(copy) : replica.isRequiredForCommit(),
            "shard %s: commits do not require the in-sync copy %s",
            term.shardId,
            copy);
      }
    }
  }

  /**
   * A primary cannot tell a silent copy from its own failure to receive. So it removes the copy
   * only after the master has answered this report, and has had time to fail the primary's node
   * instead. Otherwise the last in-sync copy could be the one that no node reaches.
   */
  private void reportSilentReplicas(List<ReplicaProgress> silentReplicas) {
    submitRequest(
        new AnnounceRemovalRequest(),
        () ->
            silentReplicas.forEach(
                replica ->
                    replica.scheduleRemoval(context.scheduler.getNanos() + REMOVAL_DELAY_NANOS)));
  }

  private void submitRequest(MasterRequest request, Runnable onSuccess) {
    requestInFlight = true;
    context.masterClient.submitRequest(
        request,
        MasterClient.Completion.APPLIED_LOCALLY,
        REQUEST_TIMEOUT_NANOS,
        Callback.createCallback(
            _ -> {
              requestInFlight = false;
              onSuccess.run();
              onRequestCompleted.run();
            },
            _ ->
                context.scheduler.scheduleTask(
                    ReplicationContext.TICK_NANOS, () -> requestInFlight = false)));
  }
}
