package wulan.coordinator.search.routing;

import static java.util.Objects.requireNonNull;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import wulan.runtime.IndexUuid;
import wulan.runtime.NodeId;
import wulan.runtime.NodeIdentity;
import wulan.runtime.ShardId;
import wulan.runtime.task.Scheduler;
import wulan.state.ClusterState;
import wulan.state.ClusterView;
import wulan.state.index.IndexState;
import wulan.state.node.NodeInfo;
import wulan.state.shard.ShardCopy;
import wulan.state.shard.ShardRouting;

/**
 * The active copies of each shard, cached until the routing or the nodes change. Search loop only.
 */
public final class CopyDirectory {
  /**
   * A copy that is in sync in the process of {@code peer}.
   *
   * @param activeNanos when a layout first had the copy, or {@link #INITIALLY_ACTIVE}
   * @param awaitsImport as {@link SearchPeer#isImportingSince} when the layout was built
   */
  record Copy(SearchPeer peer, boolean primary, long activeNanos, boolean awaitsImport) {}

  /** Copies of one shard, and their nodes in the same order. */
  record ShardCopies(List<Copy> copies, List<SearchPeer> peers) {
    ShardCopies(List<Copy> copies) {
      this(List.copyOf(copies), copies.stream().map(Copy::peer).toList());
    }

    /** Returns the nodes of the copies that await no import, or all if there is no such copy. */
    List<SearchPeer> listImportedPeers() {
      if (copies.stream().map(Copy::awaitsImport).distinct().count() < 2) {
        return peers;
      }
      return copies.stream().filter(copy -> !copy.awaitsImport()).map(Copy::peer).toList();
    }

    long getActiveNanos(SearchPeer peer, long defaultNanos) {
      int index = peers.indexOf(peer);
      return index < 0 ? defaultNanos : copies.get(index).activeNanos();
    }
  }

  /**
   * @param newCopies one copy of each node that has not yet reported its copies as imported
   * @param changedNodeIds the nodes that have changed since the layout was built
   */
  private record Layout(
      IndexState index,
      List<ShardCopies> copiesByShard,
      ExactCovers covers,
      List<Copy> newCopies,
      Set<NodeId> changedNodeIds) {
    /** Returns the copies of {@code shard} if they are still valid for {@code routing}. */
    @Nullable ShardCopies findValidCopies(int shard, ShardRouting routing) {
      if (index.shards().get(shard) != routing) {
        return null;
      }
      for (ShardCopy copy : routing.copies()) {
        if (changedNodeIds.contains(copy.nodeId())) {
          return null;
        }
      }
      return copiesByShard.get(shard);
    }
  }

  /** After more changes of nodes than this, a layout is dropped, which bounds its heap. */
  private static final int MAX_CHANGED_NODE_COUNT = 64;

  /** The activation time of the copies of an index's first layout, which count as imported. */
  private static final long INITIALLY_ACTIVE = Long.MIN_VALUE;

  private final NodeId localNodeId;
  private final ClusterView clusterView;
  private final Map<NodeId, SearchPeer> peers = new HashMap<>();
  private final Map<String, HostDelay> delaysByHost = new HashMap<>();
  private final Map<IndexUuid, Layout> layouts = new HashMap<>();

  /** The processes that have joined since the first search, and have had no active copy yet. */
  private final Set<NodeId> coldNodeIds = new HashSet<>();

  /** When a search first waited for a copy of each restarted process. */
  private final Map<NodeIdentity, Long> firstWaitNanosByProcess = new HashMap<>();

  private final OfflinePeers offlinePeers;
  private final Scheduler scheduler;
  private ClusterState state = ClusterState.EMPTY;

  public CopyDirectory(
      NodeId localNodeId, ClusterView clusterView, Scheduler scheduler, OfflinePeers offlinePeers) {
    this.offlinePeers = offlinePeers;
    this.scheduler = scheduler;
    this.localNodeId = localNodeId;
    this.clusterView = clusterView;
  }

  /**
   * Returns the copies of each shard of {@code uuid} in the latest state; empty if it is deleted.
   */
  List<ShardCopies> getCopiesByShard(IndexUuid uuid) {
    Layout layout = findLayout(uuid);
    return layout == null ? List.of() : layout.copiesByShard();
  }

  /** Returns the covers of {@code uuid} in the latest state; null if it is deleted. */
  @Nullable ExactCovers findCovers(IndexUuid uuid) {
    Layout layout = findLayout(uuid);
    return layout == null ? null : layout.covers();
  }

  private @Nullable Layout findLayout(IndexUuid uuid) {
    dropOutdatedEntries();
    IndexState index = state.getIndex(uuid);
    if (index == null) {
      return null;
    }
    Layout layout = layouts.get(uuid);
    if (layout != null && !layout.newCopies().isEmpty()) {
      recordChangedImports(layout);
    }
    if (layout == null || layout.index() != index || !layout.changedNodeIds().isEmpty()) {
      layout = createLayout(index, layout);
      layouts.put(uuid, layout);
    }
    return layout;
  }

  private void recordChangedImports(Layout layout) {
    long nowNanos = scheduler.getNanos();
    for (Copy copy : layout.newCopies()) {
      SearchPeer peer = copy.peer();
      if (peer.hasImportedSince(copy.activeNanos())
          || peer.isImportingSince(copy.activeNanos(), nowNanos) != copy.awaitsImport()) {
        layout.changedNodeIds().add(peer.getNode().getId());
      }
    }
  }

  private Layout createLayout(IndexState index, @Nullable Layout previous) {
    List<ShardCopies> copiesByShard = new ArrayList<>(index.shards().size());
    boolean hasSamePeers = true;
    for (ShardRouting routing : index.shards()) {
      ShardCopies copies =
          previous == null ? null : previous.findValidCopies(copiesByShard.size(), routing);
      if (copies == null) {
        ShardCopies oldCopies =
            previous == null ? null : previous.copiesByShard().get(copiesByShard.size());
        copies = new ShardCopies(listActiveCopies(routing, oldCopies));
        hasSamePeers &=
            oldCopies != null && copies.listImportedPeers().equals(oldCopies.listImportedPeers());
      }
      copiesByShard.add(copies);
    }
    ExactCovers covers =
        previous != null && hasSamePeers
            ? previous.covers()
            : new ExactCovers(copiesByShard.stream().map(ShardCopies::listImportedPeers).toList());
    return new Layout(index, copiesByShard, covers, listNewCopies(copiesByShard), new HashSet<>());
  }

  /** A node's first new copy stands for the others, because its reports apply to all of them. */
  private static List<Copy> listNewCopies(List<ShardCopies> copiesByShard) {
    Map<SearchPeer, Copy> copiesByPeer = new LinkedHashMap<>();
    for (ShardCopies shardCopies : copiesByShard) {
      for (Copy copy : shardCopies.copies()) {
        if (!copy.peer().hasImportedSince(copy.activeNanos())) {
          copiesByPeer.putIfAbsent(copy.peer(), copy);
        }
      }
    }
    return List.copyOf(copiesByPeer.values());
  }

  /** Returns whether the latest state has the process of {@code peer} online. */
  public boolean isOnline(SearchPeer peer) {
    NodeInfo node = clusterView.getState().getNode(peer.getNode().getId());
    return node != null && node.online() && node.identity().equals(peer.getNode().identity());
  }

  /**
   * Returns the copies of {@code shardId} that would be active if their nodes were online. It uses
   * the state of the last {@link #getCopiesByShard}, so that no copy is missing from both lists.
   *
   * @param confirmedState the state whose in-sync set counts, or null for that state
   */
  List<Copy> listOfflineCopies(ShardId shardId, @Nullable ClusterState confirmedState) {
    ShardRouting routing = getRouting(confirmedState == null ? state : confirmedState, shardId);
    List<Copy> copies = new ArrayList<>(0);
    for (ShardCopy copy : routing.copies()) {
      NodeInfo node = state.getNode(copy.nodeId());
      if (node != null && !node.online() && copy.isVerifiedIn(node.identity().bootId())) {
        copies.add(
            new Copy(
                offlinePeers.getPeer(node),
                copy.allocationId() == routing.primaryAllocationId(),
                INITIALLY_ACTIVE,
                false));
      }
    }
    return copies;
  }

  /**
   * Returns whether all in-sync copies of {@code shardId} have restarted and are online, so that
   * one is about to become active. That holds for {@code maxWaitNanos} after a search first asks,
   * so a shard that stays red does not delay every search.
   */
  public boolean checkActivating(ShardId shardId, long maxWaitNanos) {
    List<NodeIdentity> processes = new ArrayList<>(2);
    for (ShardCopy copy : getRouting(state, shardId).copies()) {
      NodeInfo node = state.getNode(copy.nodeId());
      if (!copy.isInSync() || copy.isOnOldDisk(state)) {
        continue;
      } else if (node == null || !node.online() || copy.isInSyncSince(node.identity().bootId())) {
        return false;
      }
      processes.add(node.identity());
    }
    long nowNanos = scheduler.getNanos();
    boolean activating = false;
    for (NodeIdentity process : processes) {
      activating |=
          nowNanos - firstWaitNanosByProcess.computeIfAbsent(process, _ -> nowNanos) < maxWaitNanos;
    }
    return activating;
  }

  private static ShardRouting getRouting(ClusterState source, ShardId shardId) {
    IndexState index = source.getIndex(shardId.index());
    return index == null ? ShardRouting.UNASSIGNED : index.shards().get(shardId.number());
  }

  private void dropOutdatedEntries() {
    ClusterState latest = clusterView.getState();
    if (latest.nodes() != state.nodes()) {
      updateNodes(latest);
    }
    if (latest.indexNames() != state.indexNames()) {
      layouts.keySet().removeIf(uuid -> latest.getIndex(uuid) == null);
    }
    state = latest;
  }

  private void updateNodes(ClusterState latest) {
    List<NodeId> changedIds = listChangedNodes(latest);
    boolean hasRemovedPeer = false;
    for (NodeId id : changedIds) {
      NodeInfo node = latest.getNode(id);
      if (node == null) {
        coldNodeIds.remove(id);
      } else if (!state.nodes().isEmpty() && state.findProcess(node.identity()) == null) {
        coldNodeIds.add(id);
      }
      SearchPeer peer = peers.get(id);
      NodeInfo process = peer == null ? null : latest.findProcess(peer.getNode().identity());
      if (peer != null && process != null) {
        peer.updateNode(process);
      }
      if (process == null || !process.online()) {
        hasRemovedPeer |= peers.remove(id) != null;
      }
    }
    firstWaitNanosByProcess.keySet().removeIf(process -> latest.findProcess(process) == null);
    if (hasRemovedPeer) {
      delaysByHost
          .values()
          .retainAll(
              peers.values().stream().map(SearchPeer::getHostDelay).collect(Collectors.toSet()));
    }
    layouts.values().forEach(layout -> layout.changedNodeIds().addAll(changedIds));
    layouts.values().removeIf(layout -> layout.changedNodeIds().size() > MAX_CHANGED_NODE_COUNT);
  }

  /** Returns the nodes that {@code latest} has added, removed or replaced. Both maps are sorted. */
  private List<NodeId> listChangedNodes(ClusterState latest) {
    List<NodeId> changedIds = new ArrayList<>();
    Deque<NodeInfo> oldNodes = new ArrayDeque<>(state.nodes().values());
    for (NodeInfo node : latest.nodes().values()) {
      while (!oldNodes.isEmpty()
          && oldNodes.getFirst() != node
          && oldNodes.getFirst().getId().compareTo(node.getId()) <= 0) {
        changedIds.add(oldNodes.removeFirst().getId());
      }
      if (oldNodes.peekFirst() == node) {
        oldNodes.removeFirst();
      } else if (changedIds.isEmpty() || !changedIds.getLast().equals(node.getId())) {
        changedIds.add(node.getId());
      }
    }
    oldNodes.forEach(node -> changedIds.add(node.getId()));
    return changedIds;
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

  /** {@code oldCopies} are those of the previous layout, or null if there is none. */
  private List<Copy> listActiveCopies(ShardRouting routing, @Nullable ShardCopies oldCopies) {
    long nowNanos = scheduler.getNanos();
    List<Copy> copies = new ArrayList<>();
    for (ShardCopy copy : routing.copies()) {
      if (copy.isActive(state)) {
        SearchPeer peer = peers.computeIfAbsent(copy.nodeId(), this::createPeer);
        long activeNanos =
            oldCopies == null ? INITIALLY_ACTIVE : oldCopies.getActiveNanos(peer, nowNanos);
        copies.add(
            new Copy(
                peer,
                copy.allocationId() == routing.primaryAllocationId(),
                activeNanos,
                peer.isImportingSince(activeNanos, nowNanos)));
      }
    }
    return copies;
  }
}
