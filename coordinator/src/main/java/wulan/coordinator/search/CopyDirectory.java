package wulan.coordinator.search;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import wulan.runtime.IndexUuid;
import wulan.runtime.NodeId;
import wulan.runtime.Scheduler;
import wulan.state.ClusterState;
import wulan.state.ClusterView;
import wulan.state.IndexState;
import wulan.state.NodeInfo;
import wulan.state.ShardCopy;
import wulan.state.ShardRouting;

/**
 * The active copies of each shard, cached until the routing or the nodes change. Search loop only.
 */
final class CopyDirectory {
  /** An active copy. */
  record Copy(SearchPeer peer, boolean primary) {}

  private record Layout(IndexState index, List<List<Copy>> copiesByShard) {}

  private final NodeId localNodeId;
  private final ClusterView clusterView;
  private final Map<NodeId, SearchPeer> peers = new HashMap<>();
  private final Map<String, HostDelay> delaysByHost = new HashMap<>();
  private final Map<IndexUuid, Layout> layouts = new HashMap<>();

  /** The processes that have joined since the first search, and have had no active copy yet. */
  private final Set<NodeId> coldNodeIds = new HashSet<>();

  private final Scheduler scheduler;
  private ClusterState state = ClusterState.EMPTY;

  CopyDirectory(NodeId localNodeId, ClusterView clusterView, Scheduler scheduler) {
    this.scheduler = scheduler;
    this.localNodeId = localNodeId;
    this.clusterView = clusterView;
  }

  /**
   * Returns the copies of each shard of {@code uuid} in the latest state; empty if it is deleted.
   */
  List<List<Copy>> getCopiesByShard(IndexUuid uuid) {
    dropOutdatedEntries();
    IndexState index = state.getIndex(uuid);
    if (index == null) {
      return List.of();
    }
    Layout layout = layouts.get(uuid);
    if (layout == null || layout.index() != index) {
      layout = new Layout(index, index.shards().stream().map(this::listActiveCopies).toList());
      layouts.put(uuid, layout);
    }
    return layout.copiesByShard();
  }

  /** Returns whether the latest state has the process of {@code peer} online. */
  boolean isOnline(SearchPeer peer) {
    NodeInfo node = clusterView.getState().getNode(peer.getNode().getId());
    return node != null && node.online() && node.identity().equals(peer.getNode().identity());
  }

  private void dropOutdatedEntries() {
    ClusterState latest = clusterView.getState();
    if (latest.nodes() != state.nodes()) {
      updatePeers(latest);
      delaysByHost
          .values()
          .retainAll(
              peers.values().stream().map(SearchPeer::getHostDelay).collect(Collectors.toSet()));
      layouts.clear();
    } else if (latest.indexNames() != state.indexNames()) {
      layouts.keySet().removeIf(uuid -> latest.getIndex(uuid) == null);
    }
    state = latest;
  }

  private void updatePeers(ClusterState latest) {
    for (NodeInfo node : latest.nodes().values()) {
      if (!state.nodes().isEmpty() && state.findProcess(node.identity()) == null) {
        coldNodeIds.add(node.getId());
      }
    }
    coldNodeIds.retainAll(latest.nodes().keySet());
    peers
        .values()
        .removeIf(
            peer -> {
              NodeInfo node = latest.findProcess(peer.getNode().identity());
              if (node != null) {
                peer.updateNode(node);
              }
              return node == null || !node.online();
            });
  }

  private SearchPeer createPeer(NodeId id) {
    NodeInfo node = requireNonNull(state.getNode(id));
    SearchPeer peer =
        new SearchPeer(
            node,
            id.equals(localNodeId),
            delaysByHost.computeIfAbsent(node.getAddress().host(), _ -> new HostDelay()));
    if (coldNodeIds.remove(id)) {
      peer.beginSlowStart(scheduler.getNanos());
    }
    return peer;
  }

  private List<Copy> listActiveCopies(ShardRouting routing) {
    List<Copy> copies = new ArrayList<>();
    for (ShardCopy copy : routing.copies()) {
      if (copy.isActive(state)) {
        SearchPeer peer = peers.computeIfAbsent(copy.nodeId(), this::createPeer);
        copies.add(new Copy(peer, copy.allocationId() == routing.primaryAllocationId()));
      }
    }
    return copies;
  }
}
