package wulan.master.shard;

import static java.util.Objects.requireNonNull;

import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import wulan.master.ChangeCursor;
import wulan.master.MasterComponent;
import wulan.master.MasterContext;
import wulan.runtime.IndexUuid;
import wulan.runtime.Nanos;
import wulan.runtime.NodeAddress;
import wulan.runtime.NodeId;
import wulan.runtime.NodeIdentity;
import wulan.runtime.ShardId;
import wulan.state.ClusterState;
import wulan.state.IndexState;
import wulan.state.MasterRequest;
import wulan.state.NodeInfo;
import wulan.state.ShardCopy;
import wulan.state.ShardRouting;
import wulan.state.StateBuilder;
import wulan.state.StateChange;
import wulan.state.shard.AcceptDataLossRequest;
import wulan.state.shard.ChangeInSyncRequest;
import wulan.state.shard.HandOverRequest;
import wulan.state.shard.ReportCopiesRequest;
import wulan.state.shard.ReportCopiesRequest.Report;
import wulan.state.shard.ReportUnreachableRequest;
import wulan.state.shard.ShardRequest;

/** Makes every change of a primary term or an in-sync set, on the elected master (P1, P2). */
public final class ShardSupervisor implements MasterComponent {
  private static final Logger LOG = LoggerFactory.getLogger(ShardSupervisor.class);
  private static final long ELECTION_CHECK_NANOS = Nanos.ofSeconds(1);

  private final MasterContext context;
  private final ShardLocations locations = new ShardLocations();
  private final Map<ShardId, RestartElection> elections = new TreeMap<>();
  private final Set<ShardId> dirtyShards = new TreeSet<>();
  private final ChangeCursor changeCursor = new ChangeCursor();
  private boolean scanned;
  private long nextElectionCheckNanos;

  /** The addresses of online nodes; computed on demand, and dropped when a node changes. */
  private @Nullable Set<NodeAddress> onlineAddresses;

  public ShardSupervisor(MasterContext context) {
    this.context = context;
  }

  /**
   * Drops a surplus copy. Returns {@code routing} itself if that is unsafe now: the copy is the
   * primary, or it is in sync and the shard has no active primary.
   */
  public static ShardRouting retireCopy(
      ClusterState state, ShardRouting routing, long allocationId) {
    ShardCopy copy = routing.findAllocation(allocationId);
    if (copy == null
        || allocationId == routing.primaryAllocationId()
        || (copy.isInSync() && routing.findActivePrimary(state) == null)) {
      return routing;
    }
    return RoutingChanges.dropCopy(routing, allocationId);
  }

  @Override
  public boolean executeRequest(StateBuilder builder, NodeIdentity sender, MasterRequest request) {
    if (!(request instanceof ShardRequest shardRequest)) {
      return false;
    }
    switch (shardRequest) {
      case ChangeInSyncRequest change -> RoutingRequests.changeInSync(builder, sender, change);
      case ReportUnreachableRequest(List<NodeId> nodeIds) ->
          nodeIds.forEach(nodeId -> context.reportUnreachablePeer(sender.id(), nodeId));
      case HandOverRequest handOver -> RoutingRequests.transferPrimary(builder, sender, handOver);
      case ReportCopiesRequest(List<Report> reports) ->
          reports.forEach(report -> handleReport(builder, sender, report));
      case AcceptDataLossRequest override ->
          RoutingRequests.acceptDataLoss(builder, override, context.getScheduler().getRandom());
    }
    return true;
  }

  @Override
  public void reconcileState(StateBuilder builder) {
    collectChanges(builder);
    long nowNanos = context.getScheduler().getNanos();
    if (nowNanos >= nextElectionCheckNanos) {
      nextElectionCheckNanos = nowNanos + ELECTION_CHECK_NANOS;
      dirtyShards.addAll(elections.keySet());
    }
    ClusterState state = builder.getState();
    for (ShardId shardId : dirtyShards) {
      ShardRouting routing = state.getShard(shardId);
      if (routing == null) {
        elections.remove(shardId);
        continue;
      }
      locations.addShard(shardId, routing);
      ShardRouting updated = dropLostCopies(state, shardId, routing);
      updated = retireRelocatedCopies(state, ensurePrimary(state, shardId, updated));
      if (updated != routing) {
        builder.applyChange(new StateChange.PutShard(shardId, updated));
      }
    }
    dirtyShards.clear();
  }

  private void collectChanges(StateBuilder builder) {
    ClusterState state = builder.getState();
    if (!scanned) {
      scanned = true;
      for (IndexState index : state.indices().values()) {
        for (int number = 0; number < index.shards().size(); number++) {
          dirtyShards.add(new ShardId(index.metadata().uuid(), number));
        }
      }
    }
    for (StateChange change : changeCursor.readChanges(builder)) {
      switch (change) {
        case StateChange.PutShard putShard -> dirtyShards.add(putShard.shardId());
        case StateChange.PutNode(NodeInfo node) -> markNodeChanged(state, node.getId());
        case StateChange.RemoveNode(NodeId nodeId) -> markNodeChanged(state, nodeId);
        case StateChange.RemoveIndex(IndexUuid index) -> locations.removeIndex(index);
        default -> {}
      }
    }
  }

  private void markNodeChanged(ClusterState state, NodeId nodeId) {
    dirtyShards.addAll(locations.listShards(state, nodeId));
    onlineAddresses = null;
  }

  /** Drops the copies on forgotten nodes, and takes those on old disks out of the in-sync set. */
  private static ShardRouting dropLostCopies(
      ClusterState state, ShardId shardId, ShardRouting routing) {
    ShardRouting updated = routing;
    for (ShardCopy copy : routing.copies()) {
      NodeInfo node = state.getNode(copy.nodeId());
      if (node == null) {
        updated = RoutingChanges.dropCopy(updated, copy.allocationId());
      } else if (isOnOldDisk(copy, node)) {
        LOG.warn(
            "shard {}: node {} returned with an old disk, so its copy is stale",
            ShardDescriptions.describeShard(state, shardId),
            node.name());
        updated = RoutingChanges.updateCopy(updated, copy.markOutOfSync());
      }
    }
    return updated;
  }

  private static boolean isOnOldDisk(ShardCopy copy, NodeInfo node) {
    return node.oldDisk() && copy.isInSync() && !copy.isInSyncSince(node.identity().bootId());
  }

  private ShardRouting ensurePrimary(ClusterState state, ShardId shardId, ShardRouting routing) {
    if (routing.findActivePrimary(state) != null) {
      elections.remove(shardId);
      return routing;
    }
    if (routing.primaryTerm() == 0) {
      return startShard(state, routing);
    }
    ShardCopy successor = findSuccessor(state, routing, 0);
    RestartElection election = elections.get(shardId);
    ShardRouting updated = routing;
    if (successor != null) {
      updated = RoutingChanges.promoteCopy(routing, successor.allocationId());
    } else if (election != null && election.getPrimaryTerm() == routing.primaryTerm()) {
      updated =
          election.electPrimary(
              state, routing, node -> isDiskGone(state, node), context.getScheduler().getNanos());
    }
    if (updated != routing) {
      elections.remove(shardId);
      LOG.info(
          "shard {}: promoted {} copy on node {} in term {}, because the primary is offline, restarted or failed",
          ShardDescriptions.describeShard(state, shardId),
          successor != null ? "the in-sync" : "the most recent restarted",
          ShardDescriptions.describeNode(
              state,
              requireNonNull(updated.findAllocation(updated.primaryAllocationId())).nodeId()),
          updated.primaryTerm());
    }
    return updated;
  }

  /** A shard that never had a primary is empty, so all its copies on online nodes are in sync. */
  private static ShardRouting startShard(ClusterState state, ShardRouting routing) {
    ShardRouting updated = routing;
    for (ShardCopy copy : routing.copies()) {
      NodeInfo node = state.getNode(copy.nodeId());
      if (node != null && node.online()) {
        updated = RoutingChanges.updateCopy(updated, copy.markInSync(node.identity().bootId()));
      }
    }
    ShardCopy primary = findSuccessor(state, updated, 0);
    return primary == null ? routing : RoutingChanges.promoteCopy(updated, primary.allocationId());
  }

  /** Returns the first active copy, if possible on a node that is not shutting down. */
  private static @Nullable ShardCopy findSuccessor(
      ClusterState state, ShardRouting routing, long excludedAllocationId) {
    return routing.listActiveCopies(state).stream()
        .filter(copy -> copy.allocationId() != excludedAllocationId)
        .min(
            Comparator.comparing(
                copy -> requireNonNull(state.getNode(copy.nodeId())).shuttingDown()))
        .orElse(null);
  }

  private static ShardRouting retireRelocatedCopies(ClusterState state, ShardRouting routing) {
    ShardRouting updated = routing;
    for (ShardCopy copy : routing.copies()) {
      if (copy.replacedAllocationId() != 0 && copy.isActive(state)) {
        updated = retireCopy(state, updated, copy.replacedAllocationId());
      }
    }
    return updated;
  }

  /** A node's disk is gone if a node with another ID has joined from its address. */
  private boolean isDiskGone(ClusterState state, NodeInfo node) {
    if (onlineAddresses == null) {
      onlineAddresses =
          state.nodes().values().stream()
              .filter(NodeInfo::online)
              .map(NodeInfo::getAddress)
              .collect(Collectors.toSet());
    }
    return !node.online() && onlineAddresses.contains(node.getAddress());
  }

  private void handleReport(StateBuilder builder, NodeIdentity sender, Report report) {
    ClusterState state = builder.getState();
    ShardRouting routing = state.getShard(report.shardId());
    ShardCopy copy = routing == null ? null : routing.findAllocation(report.allocationId());
    if (routing == null
        || copy == null
        || routing.primaryTerm() != report.primaryTerm()
        || !RoutingRequests.isOnline(state, copy.nodeId(), sender.bootId())) {
      return;
    }
    ShardRouting updated =
        switch (report.status()) {
          case INTACT -> {
            addCandidate(report, sender.bootId());
            yield routing;
          }
          case FAILED -> failCopy(state, routing, copy);
          // A copy that entered the in-sync set in this boot has been repaired since the report.
          case DAMAGED ->
              copy.isInSync() && !copy.isActive(state)
                  ? RoutingChanges.updateCopy(routing, copy.markOutOfSync())
                  : routing;
        };
    if (updated != routing) {
      LOG.warn(
          "shard {}: node {} reports its copy as {}",
          ShardDescriptions.describeShard(state, report.shardId()),
          ShardDescriptions.describeNode(state, sender.id()),
          report.status());
      builder.applyChange(new StateChange.PutShard(report.shardId(), updated));
    }
  }

  private void addCandidate(Report report, long bootId) {
    RestartElection election = elections.get(report.shardId());
    if (election == null || election.getPrimaryTerm() != report.primaryTerm()) {
      election = new RestartElection(report.primaryTerm(), context.getScheduler().getNanos());
      elections.put(report.shardId(), election);
    }
    election.addReport(report, bootId);
    dirtyShards.add(report.shardId());
  }

  /** The last active copy is never dropped. It is inactive until it reports an open store. */
  private static ShardRouting failCopy(ClusterState state, ShardRouting routing, ShardCopy copy) {
    if (findSuccessor(state, routing, copy.allocationId()) != null) {
      return RoutingChanges.dropCopy(routing, copy.allocationId());
    }
    return copy.isActive(state)
        ? RoutingChanges.updateCopy(routing, copy.markStoreFailed())
        : routing;
  }
}
