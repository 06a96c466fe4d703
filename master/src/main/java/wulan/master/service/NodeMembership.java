package wulan.master.service;

import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.slf4j.event.Level;
import wulan.master.MasterComponent;
import wulan.master.protocol.JoinRequest;
import wulan.runtime.Ids;
import wulan.runtime.Nanos;
import wulan.runtime.NodeId;
import wulan.runtime.NodeIdentity;
import wulan.runtime.Scheduler;
import wulan.runtime.WulanException;
import wulan.state.ClusterState;
import wulan.state.ForgetNodeRequest;
import wulan.state.MarkShuttingDownRequest;
import wulan.state.MasterRequest;
import wulan.state.NodeInfo;
import wulan.state.StateBuilder;
import wulan.state.StateChange;

/** Decides the changes to the registered nodes: joins, offline marks and removals. */
final class NodeMembership implements MasterComponent {
  private static final Logger LOGGER = LoggerFactory.getLogger(NodeMembership.class);
  private static final long CLEANUP_INTERVAL_NANOS = Nanos.ofSeconds(5);

  private final Scheduler scheduler;
  private final NodeProgressTable nodeProgress;
  private final Map<NodeId, Suspicion> suspicions = new TreeMap<>();
  private long nextCleanupNanos;

  NodeMembership(Scheduler scheduler, NodeProgressTable nodeProgress) {
    this.scheduler = scheduler;
    this.nodeProgress = nodeProgress;
  }

  /** Returns the offline nodes at whose address another node has since joined, so they are dead. */
  static Set<NodeId> findReplacedNodes(ClusterState state) {
    return state.nodes().values().stream()
        .collect(Collectors.groupingBy(NodeInfo::getAddress))
        .values()
        .stream()
        .flatMap(nodes -> nodes.stream().filter(node -> isReplaced(node, nodes)))
        .map(NodeInfo::getId)
        .collect(Collectors.toCollection(TreeSet::new));
  }

  /** A successor counts even if it is offline too, provided that it joined after the mark. */
  private static boolean isReplaced(NodeInfo node, List<NodeInfo> nodesAtAddress) {
    return !node.online()
        && nodesAtAddress.stream()
            .filter(other -> !other.getId().equals(node.getId()))
            .anyMatch(other -> other.online() || other.registeredVersion() >= node.statusVersion());
  }

  void addSuspicion(Suspicion suspicion) {
    suspicions.put(suspicion.nodeId(), suspicion);
  }

  @Override
  public boolean executeRequest(StateBuilder builder, NodeIdentity sender, MasterRequest request) {
    switch (request) {
      case JoinRequest join -> joinNode(builder, join);
      case ForgetNodeRequest(NodeId nodeId) -> forgetNode(builder, nodeId);
      case MarkShuttingDownRequest _ -> {
        NodeInfo node = builder.getState().findProcess(sender);
        if (node != null && !node.shuttingDown()) {
          LOGGER.info("node {} is shutting down", node.name());
          builder.applyChange(new StateChange.PutNode(node.withShuttingDown()));
        }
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
      for (NodeId nodeId : findReplacedNodes(state)) {
        if (!holdsCopy(state, nodeId)) {
          forgetNode(builder, nodeId);
        }
      }
    }
  }

  private void joinNode(StateBuilder builder, JoinRequest join) {
    ClusterState state = builder.getState();
    NodeInfo node = join.node();
    NodeInfo registered = state.getNode(node.getId());
    long version = builder.getBaseState().version() + 1;
    if (join.clusterUuid() != state.clusterUuid()) {
      throw WulanException.createIllegalArgument(
          "node " + node.name() + " belongs to cluster " + Ids.formatId(join.clusterUuid()));
    } else if (registered != null && registered.identity().equals(node.identity())) {
      if (registered.online()) {
        return;
      }
      node = registered;
    } else if (join.registeredBootId()
        != (registered == null ? 0 : registered.identity().bootId())) {
      throw WulanException.createIllegalArgument(
          "another process of node " + node.name() + " has joined");
    } else if (registered == null) {
      node = node.withRegistration(false, version);
    } else if (registered.online() && !registered.getAddress().equals(node.getAddress())) {
      throw WulanException.createIllegalArgument(
          "node ID "
              + node.getId()
              + " is in use at "
              + registered.getAddress()
              + "; was the data directory copied?");
    } else {
      boolean oldDisk =
          !join.diskHasRegisteredBoot()
              || join.walPosition() < nodeProgress.getWalPosition(registered);
      node =
          node.withRegistration(
              oldDisk,
              node.dataNode() && !registered.dataNode() ? version : registered.registeredVersion());
    }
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

  private static void markOffline(StateBuilder builder, NodeInfo node, String reason) {
    LOGGER
        .atLevel(node.shuttingDown() ? Level.INFO : Level.WARN)
        .log("marking node {} ({}) offline: {}", node.name(), node.getId(), reason);
    builder.applyChange(
        new StateChange.PutNode(node.withStatus(false, builder.getBaseState().version() + 1)));
  }

  private static void forgetNode(StateBuilder builder, NodeId nodeId) {
    NodeInfo node = builder.getState().getNode(nodeId);
    if (node == null) {
      return;
    } else if (node.online()) {
      throw WulanException.createIllegalArgument(
          "node [" + node.name() + "] is online; stop it before forgetting it");
    }
    LOGGER.info("forgetting node {} ({})", node.name(), nodeId);
    builder.applyChange(new StateChange.RemoveNode(nodeId));
  }

  private static boolean holdsCopy(ClusterState state, NodeId nodeId) {
    return state.indices().values().stream()
        .flatMap(index -> index.shards().stream())
        .anyMatch(shard -> shard.findCopy(nodeId) != null);
  }
}
