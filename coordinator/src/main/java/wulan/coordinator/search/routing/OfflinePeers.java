package wulan.coordinator.search.routing;

import java.util.HashMap;
import java.util.Map;
import wulan.coordinator.search.protocol.SearchMessages;
import wulan.runtime.Callback;
import wulan.runtime.Nanos;
import wulan.runtime.NodeIdentity;
import wulan.runtime.NodeRuntime;
import wulan.runtime.network.Lane;
import wulan.state.ClusterState;
import wulan.state.ClusterView;
import wulan.state.node.NodeInfo;

/**
 * Finds out which of the nodes that the master has marked offline still answer this node. It probes
 * a node only while searches ask for it. Search loop only.
 */
public final class OfflinePeers {
  /** The result of the last completed probe. */
  public enum Status {
    UNKNOWN,
    REACHABLE,
    UNREACHABLE
  }

  private static final long PROBE_INTERVAL_NANOS = Nanos.ofMillis(200);
  private static final long PROBE_TIMEOUT_NANOS = Nanos.ofMillis(500);

  private static final class Entry {
    final SearchPeer peer;
    Status status = Status.UNKNOWN;
    long nextProbeNanos = Long.MIN_VALUE;

    Entry(NodeInfo node) {
      peer = new SearchPeer(node, false, new HostDelay());
    }
  }

  private final Lane lane;
  private final ClusterView clusterView;
  private final Map<NodeIdentity, Entry> entries = new HashMap<>();
  private ClusterState state = ClusterState.EMPTY;

  public OfflinePeers(NodeRuntime runtime, ClusterView clusterView) {
    this.lane = runtime.getLane(Lane.Kind.SEARCH);
    this.clusterView = clusterView;
  }

  /**
   * Returns the peer of the offline {@code node}, which is not the one that it had while online.
   */
  SearchPeer getPeer(NodeInfo node) {
    return getEntry(node).peer;
  }

  public boolean containsPeer(SearchPeer peer) {
    Entry entry = entries.get(peer.getNode().identity());
    return entry != null && entry.peer == peer;
  }

  /** Returns the status of the process of {@code peer}, and probes it if that is due. */
  public Status checkStatus(SearchPeer peer) {
    NodeInfo node = clusterView.getState().findProcess(peer.getNode().identity());
    if (node == null || node.cleanShutdown() != null) {
      return Status.UNREACHABLE;
    }
    Entry entry = getEntry(node);
    if (lane.scheduler().getNanos() >= entry.nextProbeNanos) {
      entry.nextProbeNanos = Long.MAX_VALUE;
      lane.rpc()
          .callNode(
              node.getAddress(),
              new SearchMessages.ProbeRequest(node.identity().bootId()),
              PROBE_TIMEOUT_NANOS,
              Callback.createCallback(
                  _ -> recordStatus(entry, Status.REACHABLE),
                  _ -> recordStatus(entry, Status.UNREACHABLE)));
    }
    return entry.status;
  }

  private void recordStatus(Entry entry, Status status) {
    entry.status = status;
    entry.nextProbeNanos = lane.scheduler().getNanos() + PROBE_INTERVAL_NANOS;
  }

  private Entry getEntry(NodeInfo node) {
    ClusterState latest = clusterView.getState();
    if (latest.nodes() != state.nodes()) {
      entries
          .values()
          .removeIf(
              entry -> !entry.peer.getNode().equals(latest.getNode(entry.peer.getNode().getId())));
    }
    state = latest;
    return entries.computeIfAbsent(node.identity(), _ -> new Entry(node));
  }
}
