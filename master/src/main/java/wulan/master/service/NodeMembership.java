package wulan.master.service;

import static java.util.Objects.requireNonNull;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.slf4j.event.Level;
import wulan.master.DeclaredZones;
import wulan.master.MasterComponent;
import wulan.master.protocol.JoinRequest;
import wulan.runtime.Ids;
import wulan.runtime.Nanos;
import wulan.runtime.NodeId;
import wulan.runtime.NodeIdentity;
import wulan.runtime.WulanException;
import wulan.runtime.network.Network;
import wulan.runtime.task.Scheduler;
import wulan.state.ClusterState;
import wulan.state.MasterRequest;
import wulan.state.StateBuilder;
import wulan.state.StateChange;
import wulan.state.admin.FinalizeUpgradeRequest;
import wulan.state.lease.GrantorTable;
import wulan.state.lease.RollbackBarrier;
import wulan.state.node.BootSummary;
import wulan.state.node.ConfirmStoppedRequest;
import wulan.state.node.EarlierBoot.DiskStatus;
import wulan.state.node.ExcludeNodeRequest;
import wulan.state.node.ForgetNodeRequest;
import wulan.state.node.MarkReplayedRequest;
import wulan.state.node.MarkShuttingDownRequest;
import wulan.state.node.NodeInfo;
import wulan.state.node.NodeProblems;
import wulan.state.node.RecordShutdownRequest;
import wulan.state.node.ReportProblemsRequest;
import wulan.state.settings.ClusterSettings;
import wulan.state.shard.AnnounceRemovalRequest;

/** Decides the changes to the registered nodes: joins, offline marks and removals. */
final class NodeMembership implements MasterComponent {
  private static final Logger LOGGER = LoggerFactory.getLogger(NodeMembership.class);
  private static final long CLEANUP_INTERVAL_NANOS = Nanos.ofSeconds(5);

  /**
   * A heartbeat that arrives this long after another process tried to join was not just delayed.
   */
  private static final long OVERLAP_NANOS = Nanos.ofSeconds(2);

  private static final long CLAIM_RETENTION_NANOS = Nanos.ofSeconds(60);

  private final Scheduler scheduler;
  private final Network network;
  private final NodeProgressTable nodeProgress;
  private final Map<NodeId, Suspicion> suspicions = new TreeMap<>();

  /**
   * The latest heartbeat of a node's registered process.
   *
   * @param missedReply whether it names the same reply of the master as the one before it
   */
  private record LatestHeartbeat(long nanos, long masterTick, boolean missedReply) {}

  private final Map<NodeId, LatestHeartbeat> heartbeats = new HashMap<>();

  /** When a process first tried to join with the ID of a node that is online at another address. */
  private final Map<NodeIdentity, Long> claimNanos = new HashMap<>();

  private final boolean startedAsSoleVoter;
  private long nextCleanupNanos;

  /**
   * {@code startedAsSoleVoter} implies that this master is elected at a new address only with an
   * operator's confirmation, or without another node that depends on it.
   */
  NodeMembership(
      Scheduler scheduler,
      Network network,
      NodeProgressTable nodeProgress,
      boolean startedAsSoleVoter) {
    this.scheduler = scheduler;
    this.network = network;
    this.nodeProgress = nodeProgress;
    this.startedAsSoleVoter = startedAsSoleVoter;
  }

  /** Returns the offline nodes at whose address another node has since joined. */
  static Set<NodeId> findReplacedNodes(ClusterState state) {
    return state.nodes().values().stream()
        .collect(Collectors.groupingBy(NodeInfo::getAddress))
        .values()
        .stream()
        .flatMap(nodes -> nodes.stream().filter(node -> isReplaced(node, nodes)))
        .map(NodeInfo::getId)
        .collect(Collectors.toCollection(TreeSet::new));
  }

  /**
   * Returns the replaced nodes whose process has certainly ended, because another has bound its
   * port. That does not hold for a host name that has moved to another machine.
   */
  static Set<NodeId> findStoppedNodes(ClusterState state, Network network) {
    Set<NodeId> nodeIds = findReplacedNodes(state);
    nodeIds.removeIf(id -> network.hasMoved(requireNonNull(state.getNode(id)).getAddress()));
    return nodeIds;
  }

  /**
   * A successor counts even if it is offline too. Only one node at an address is online at a time,
   * so one that was marked offline later has joined after {@code node}, also with an older disk.
   */
  private static boolean isReplaced(NodeInfo node, List<NodeInfo> nodesAtAddress) {
    return !node.online()
        && nodesAtAddress.stream()
            .filter(other -> !other.getId().equals(node.getId()))
            .anyMatch(
                other ->
                    other.online()
                        || other.registeredVersion() >= node.statusVersion()
                        || other.statusVersion() > node.statusVersion());
  }

  void recordHeartbeat(NodeId nodeId, long masterTick) {
    LatestHeartbeat previous = heartbeats.get(nodeId);
    heartbeats.put(
        nodeId,
        new LatestHeartbeat(
            scheduler.getNanos(),
            masterTick,
            previous != null && previous.masterTick() == masterTick));
  }

  void addSuspicion(Suspicion suspicion) {
    suspicions.put(suspicion.nodeId(), suspicion);
  }

  @Override
  public void checkRequest(ClusterState state, MasterRequest request) {
    if (request instanceof ForgetNodeRequest forget) {
      for (NodeId nodeId : forget.nodeIds()) {
        NodeInfo node = state.getNode(nodeId);
        if (node != null && node.online()) {
          throw WulanException.createIllegalArgument(
              "node [" + node.name() + "] is online; stop it before forgetting it");
        }
      }
    }
  }

  @Override
  public boolean executeRequest(StateBuilder builder, NodeIdentity sender, MasterRequest request) {
    switch (request) {
      case JoinRequest join -> joinNode(builder, join);
      case FinalizeUpgradeRequest _ -> FormatUpgrade.finalizeUpgrade(builder);
      case ForgetNodeRequest forget ->
          new TreeSet<>(forget.nodeIds())
              .stream()
                  .filter(builder.getState().nodes()::containsKey)
                  .forEach(nodeId -> forgetNodeAndDrain(builder, nodeId));
      case ConfirmStoppedRequest confirmation ->
          confirmation.resolveNodes(builder.getState()).forEach(node -> confirmStop(builder, node));
      case RecordShutdownRequest(BootSummary summary) -> {
        NodeInfo node = builder.getState().findProcess(sender);
        if (node != null && node.cleanShutdown() == null) {
          NodeInfo stopped = node.withShuttingDown(summary);
          if (node.online()) {
            markOffline(builder, stopped, "it has stopped");
          } else {
            builder.applyChange(new StateChange.PutNode(stopped));
          }
        }
      }
      case MarkShuttingDownRequest _ -> {
        NodeInfo node = builder.getState().findProcess(sender);
        if (node != null && !node.shuttingDown()) {
          LOGGER.info("node {} is shutting down", node.name());
          builder.applyChange(new StateChange.PutNode(node.withShuttingDown()));
        }
      }
      case MarkReplayedRequest _ -> {
        NodeInfo node = builder.getState().findProcess(sender);
        if (node != null && node.replaying()) {
          builder.applyChange(new StateChange.PutNode(node.withReplaying(false)));
        }
      }
      case ReportProblemsRequest(NodeProblems problems) -> {
        NodeInfo node = builder.getState().findProcess(sender);
        if (node != null && !node.problems().equals(problems)) {
          builder.applyChange(new StateChange.PutNode(node.withProblems(problems)));
        }
      }
      case ExcludeNodeRequest exclude ->
          builder.applyChange(exclude.computeChange(builder.getState()));
      case AnnounceRemovalRequest _ -> {
        checkReceivesReplies(sender);
        return false;
      }
      default -> {
        return false;
      }
    }
    return true;
  }

  @Override
  public void reconcileState(StateBuilder builder) {
    for (Suspicion suspicion : suspicions.values()) {
      NodeInfo node = builder.getState().getNode(suspicion.nodeId());
      if (node != null && node.online() && node.statusVersion() == suspicion.statusVersion()) {
        markOffline(builder, node, suspicion.reason());
      }
    }
    suspicions.clear();
    if (scheduler.getNanos() >= nextCleanupNanos) {
      nextCleanupNanos = scheduler.getNanos() + CLEANUP_INTERVAL_NANOS;
      ClusterState state = builder.getState();
      claimNanos.values().removeIf(nanos -> scheduler.getNanos() - nanos > CLAIM_RETENTION_NANOS);
      heartbeats.keySet().retainAll(state.nodes().keySet());
      for (NodeId nodeId : findReplacedNodes(state)) {
        if (!holdsFiles(state, nodeId) && !mayUseLeases(builder, nodeId)) {
          forgetNode(builder, nodeId);
        }
      }
    }
  }

  /**
   * Returns whether a process of a replaced node can still grant or hold a lease, at a former
   * address or on the former machine of its host name. A forgotten node counts as stopped.
   */
  private boolean mayUseLeases(StateBuilder builder, NodeId nodeId) {
    ClusterState state = builder.getState();
    NodeInfo node = requireNonNull(state.getNode(nodeId));
    return state.grantors().listsOtherAddress(node.identity())
        || (network.hasMoved(node.getAddress())
            && node.cleanShutdown() == null
            && (state.grantors().listsNode(nodeId) || mayHoldLease(builder.getBaseState(), node)));
  }

  /**
   * A primary removes a silent copy once its report is answered. A node whose port is blocked can
   * get that answer on a connection that it has opened, and must not become a shard's last copy.
   */
  private void checkReceivesReplies(NodeIdentity reporter) {
    LatestHeartbeat heartbeat = heartbeats.get(reporter.id());
    if (heartbeat != null && heartbeat.missedReply()) {
      throw new WulanException(
          409,
          "node_not_connected_exception",
          "node [" + reporter.id() + "] does not receive the replies to its heartbeats");
    }
  }

  private void joinNode(StateBuilder builder, JoinRequest join) {
    ClusterState state = builder.getState();
    NodeInfo node = join.node();
    NodeInfo registered = state.getNode(node.getId());
    long version = builder.getBaseState().version() + 1;
    FormatUpgrade.checkJoin(state, node);
    DeclaredZones.checkJoin(state, node, registered);
    if (join.clusterUuid() != state.clusterUuid()) {
      throw WulanException.createIllegalArgument(
          "node " + node.name() + " belongs to cluster " + Ids.formatId(join.clusterUuid()));
    } else if (registered != null && registered.identity().equals(node.identity())) {
      if (registered.online() || registered.cleanShutdown() != null) {
        return;
      }
      node = registered;
    } else if (join.registeredBootId()
        != (registered == null ? 0 : registered.identity().bootId())) {
      throw WulanException.createIllegalArgument(
          "another process of node " + node.name() + " has joined");
    } else if (registered == null) {
      checkNameIsFree(state, node);
      node = node.withRegistration(false, version, List.of());
    } else {
      if (!node.name().equals(registered.name())) {
        checkNameIsFree(state, node);
      }
      DiskAssessment disk =
          DiskAssessment.assessDisk(
              state, registered, nodeProgress.getWalPosition(registered), join);
      if (!registered.getAddress().equals(node.getAddress())) {
        checkNotCloned(registered, node.identity(), disk);
        if (mayHoldLease(builder.getBaseState(), registered)) {
          if (!startedAsSoleVoter || !node.getId().equals(state.masterId())) {
            throw createMoveRefusal(registered);
          }
          recordStop(builder, registered);
          return; // The process repeats its join once that record is committed.
        }
      }
      node =
          node.withRegistration(
                  disk.oldDisk(),
                  node.dataNode() && !registered.dataNode()
                      ? version
                      : registered.registeredVersion(),
                  disk.earlierBoots())
              .inheritWalWitnesses(registered)
              .withReplaying(node.dataNode() && !disk.earlierBoots().isEmpty());
    }

    // Health must not be green between this join and the first report of the process.
    node =
        node.withProblems(
            new NodeProblems(
                node.masterEligible(),
                registered == null ? List.of() : registered.problems().damagedShards()));
    for (NodeInfo other : state.nodes().values()) {
      if (other.online()
          && other.getAddress().equals(node.getAddress())
          && !other.getId().equals(node.getId())) {
        markOffline(builder, other, "a node with another data directory joined at its address");
      }
    }
    LOGGER.info(
        "node {} ({}) joins from {}{}",
        node.name(),
        node.getId(),
        node.getAddress(),
        node.oldDisk() ? " with an old disk" : "");
    builder.applyChange(new StateChange.PutNode(node.withStatus(true, version)));
  }

  /** A node at the same address is no rival: the joining node has replaced its disk. */
  private static void checkNameIsFree(ClusterState state, NodeInfo node) {
    for (NodeInfo other : state.nodes().values()) {
      if (other.online()
          && other.name().equals(node.name())
          && !other.getAddress().equals(node.getAddress())) {
        throw WulanException.createIllegalArgument(
            "node name ["
                + node.name()
                + "] is in use at "
                + other.getAddress()
                + "; change --name");
      }
    }
  }

  /** Lets a node ID move to another address only with a disk that can be its current one. */
  private void checkNotCloned(NodeInfo registered, NodeIdentity process, DiskAssessment disk) {
    String owner = describeNode(registered);
    Long firstClaimNanos = claimNanos.get(process);
    LatestHeartbeat heartbeat = heartbeats.get(process.id());
    boolean holdsMissingWrites =
        disk.holdsCopiesWithStatus(registered, DiskStatus.OLD, process.bootId());
    if (registered.online() && holdsMissingWrites) {
      throw WulanException.createIllegalArgument(
          "the running "
              + owner
              + " has an outdated copy of this data directory; stop that process, and keep this directory");
    } else if (firstClaimNanos != null
        && !holdsMissingWrites
        && !disk.holdsCopiesWithStatus(registered, DiskStatus.UNPROVEN, process.bootId())
        && heartbeat != null
        && !disk.holdsOwnCopies()
        && heartbeat.nanos() - firstClaimNanos > OVERLAP_NANOS) {
      throw new WulanException(
          400,
          JoinRequest.CLONED_DIRECTORY,
          "this data directory is a copy of that of the running "
              + owner
              + "; restart with an empty --data-dir");
    } else if (registered.online()) {
      claimNanos.putIfAbsent(process, scheduler.getNanos());
      throw WulanException.createIllegalArgument(
          "this node ID is in use by " + owner + "; was the data directory copied?");
    } else if (disk.oldDisk() && !disk.holdsOwnCopies() && !holdsMissingWrites) {
      throw WulanException.createIllegalArgument(
          "this data directory is an outdated copy of that of "
              + owner
              + "; if that node's disk is lost, run `wulan admin forget "
              + registered.getId()
              + "`");
    }
  }

  /**
   * Returns whether the process of the offline node {@code registered} can still serve clients. A
   * copy of its directory sends the same messages as a move, so no timeout ends this.
   */
  private boolean mayHoldLease(ClusterState committed, NodeInfo registered) {
    NodeInfo node = committed.findProcess(registered.identity());
    return (node == null || node.cleanShutdown() == null)
        && registered.statusVersion() > nodeProgress.getAcknowledgedVersion();
  }

  private static WulanException createMoveRefusal(NodeInfo registered) {
    return WulanException.createIllegalArgument(
        "waiting for the end of the state lease of "
            + describeNode(registered)
            + ", which can still be running. If that process has stopped, run `wulan admin confirm-stopped "
            + registered.name()
            + "`");
  }

  private void confirmStop(StateBuilder builder, NodeInfo node) {
    recordStop(builder, node);
    GrantorTable previous = builder.getState().grantors();
    GrantorTable table = RollbackBarrier.removeNode(previous, node.getId());
    if (!table.equals(previous)) {
      builder.applyChange(new StateChange.PutGrantors(table));
    }
  }

  /** The record has no token, so the next process's disk is still compared with other copies. */
  private void recordStop(StateBuilder builder, NodeInfo node) {
    if (node.cleanShutdown() == null) {
      LOGGER.warn("recording that the process of {} has stopped", describeNode(node));
      BootSummary summary =
          new BootSummary(node.identity().bootId(), nodeProgress.getWalPosition(node), 0);
      builder.applyChange(new StateChange.PutNode(node.withShuttingDown(summary)));
    }
  }

  private static String describeNode(NodeInfo node) {
    return "node [" + node.name() + "] (" + node.getId() + ") at " + node.getAddress();
  }

  private void markOffline(StateBuilder builder, NodeInfo node, String reason) {
    LOGGER
        .atLevel(node.shuttingDown() ? Level.INFO : Level.WARN)
        .log("marking node {} ({}) offline: {}", node.name(), node.getId(), reason);
    builder.applyChange(
        new StateChange.PutNode(node.withStatus(false, builder.getBaseState().version() + 1)));
  }

  /** A later node with the same name, as a stateful set creates it, is not drained. */
  private static void forgetNodeAndDrain(StateBuilder builder, NodeId nodeId) {
    String name = requireNonNull(builder.getState().getNode(nodeId)).name();
    forgetNode(builder, nodeId);
    ClusterState state = builder.getState();
    if (ClusterSettings.EXCLUDED_NAMES.getValue(state).contains(name)
        && state.nodes().values().stream().noneMatch(node -> node.name().equals(name))) {
      builder.applyChange(new ExcludeNodeRequest(name, false).computeChange(state));
    }
  }

  private static void forgetNode(StateBuilder builder, NodeId nodeId) {
    LOGGER.info(
        "forgetting node {} ({})",
        requireNonNull(builder.getState().getNode(nodeId)).name(),
        nodeId);
    builder.applyChange(new StateChange.RemoveNode(nodeId));
  }

  private static boolean holdsFiles(ClusterState state, NodeId nodeId) {
    return state.indices().values().stream()
        .flatMap(index -> index.shards().stream())
        .anyMatch(
            shard -> shard.findCopy(nodeId) != null || shard.findRetainedFiles(nodeId) != null);
  }
}
