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
 * interval, and the others after a ping without an answer. A silent peer gets further pings only
 * while most are silent, because it can be congested. Control loop only.
 */
final class IsolationProbe {
  /** Two for each of three zones, so that the nodes of an isolated zone lack most of theirs. */
  private static final int PEER_COUNT = 6;

  private static final int UNREACHABLE_TICKS = 2;
  private static final int PEER_SELECTION_TICKS = 10;
  private static final long PING_TIMEOUT_NANOS = 8 * Heartbeat.INTERVAL_NANOS;

  private final Lane lane;
  private final NodeIdentity identity;

  /** By peer, the tick of the first ping since its latest answer, if there is one. */
  private final Map<NodeIdentity, Long> silenceStartTicks = new HashMap<>();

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
            .filter(peer -> tick - silenceStartTicks.getOrDefault(peer, tick) >= UNREACHABLE_TICKS)
            .toList();
    return 2 * unreachablePeers.size() > peers.size() ? unreachablePeers : List.of();
  }

  /** Call it once a heartbeat interval. */
  void handleTick(ClusterState state) {
    if (tick++ % PEER_SELECTION_TICKS == 0 || peers.isEmpty()) {
      peers = selectPeers(state);
      silenceStartTicks.keySet().retainAll(peers);
    }
    boolean hasNewSilence = silenceStartTicks.containsValue(tick - 1);
    boolean mostAreSilent = 2 * silenceStartTicks.size() > peers.size();
    for (int i = 0; i < peers.size(); i++) {
      boolean silent = silenceStartTicks.containsKey(peers.get(i));
      if (i == tick % peers.size() || (silent ? mostAreSilent : hasNewSilence)) {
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
    silenceStartTicks.putIfAbsent(peer, tick);
    lane.rpc()
        .callNode(
            peer.address(),
            new Ping(),
            PING_TIMEOUT_NANOS,
            Callback.createCallback(_ -> silenceStartTicks.remove(peer), _ -> {}));
  }
}
