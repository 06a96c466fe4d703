package wulan.coordinator.cluster;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import wulan.master.protocol.Heartbeat;
import wulan.runtime.Callback;
import wulan.runtime.NodeIdentity;
import wulan.runtime.NodeRuntime;
import wulan.runtime.network.Lane;
import wulan.state.ClusterState;
import wulan.state.node.NodeInfo;
import wulan.state.node.Ping;

/**
 * Finds out whether this data node is cut off from most others. Replication shows that only for a
 * node with three partners that receive writes. The node pings one of a few peers in each heartbeat
 * interval, and all of them after a ping without an answer. Control loop only.
 */
final class IsolationProbe {
  /** Two for each of three zones, so that the nodes of an isolated zone lack most of theirs. */
  private static final int PEER_COUNT = 6;

  /** The first of this many pings has been unanswered for two intervals. */
  private static final int UNREACHABLE_PING_COUNT = 3;

  private static final int PEER_SELECTION_TICKS = 10;
  private static final long PING_TIMEOUT_NANOS = 8 * Heartbeat.INTERVAL_NANOS;

  private final Lane lane;
  private final NodeIdentity identity;

  /** By peer, the pings since its latest answer. A peer without any has no entry. */
  private final Map<NodeIdentity, Integer> unansweredCounts = new HashMap<>();

  private List<NodeIdentity> peers = List.of();
  private long tick;

  IsolationProbe(NodeRuntime runtime) {
    lane = runtime.getLane(Lane.Kind.CONTROL);
    identity = runtime.getIdentity();
  }

  /** Returns the unreachable peers if they are the majority, and otherwise none. */
  List<NodeIdentity> listUnreachablePeers() {
    List<NodeIdentity> unreachablePeers =
        peers.stream()
            .filter(peer -> unansweredCounts.getOrDefault(peer, 0) >= UNREACHABLE_PING_COUNT)
            .toList();
    return 2 * unreachablePeers.size() > peers.size() ? unreachablePeers : List.of();
  }

  /** Call it once a heartbeat interval. */
  void handleTick(ClusterState state) {
    if (tick++ % PEER_SELECTION_TICKS == 0 || peers.isEmpty()) {
      peers = selectPeers(state);
      unansweredCounts.keySet().retainAll(peers);
    }
    boolean hasNewSilence = unansweredCounts.containsValue(1);
    for (int i = 0; i < peers.size(); i++) {
      if (hasNewSilence || i == tick % peers.size() || unansweredCounts.containsKey(peers.get(i))) {
        sendPing(peers.get(i));
      }
    }
  }

  /**
   * Takes the zones in turn. Omits the master-eligible nodes, which an isolated node still reaches.
   * Returns none instead of one, because the master requires two even in the smallest cluster.
   */
  private List<NodeIdentity> selectPeers(ClusterState state) {
    Map<String, Integer> countsByZone = new HashMap<>();
    Map<Integer, List<NodeIdentity>> nodesByTurn = new TreeMap<>();
    for (NodeInfo node : LinkProbe.listRingSuccessors(state, identity)) {
      if (!node.masterEligible()) {
        int turn = countsByZone.merge(node.zone(), 1, Integer::sum);
        nodesByTurn.computeIfAbsent(turn, _ -> new ArrayList<>()).add(node.identity());
      }
    }
    List<NodeIdentity> selected =
        nodesByTurn.values().stream().flatMap(List::stream).limit(PEER_COUNT).toList();
    return selected.size() < 2 ? List.of() : selected;
  }

  private void sendPing(NodeIdentity peer) {
    unansweredCounts.merge(peer, 1, Integer::sum);
    lane.rpc()
        .callNode(
            peer.address(),
            new Ping(),
            PING_TIMEOUT_NANOS,
            Callback.createCallback(_ -> unansweredCounts.remove(peer), _ -> {}));
  }
}
