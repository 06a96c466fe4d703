package wulan.coordinator.cluster;

import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import wulan.master.protocol.Heartbeat;
import wulan.runtime.Callback;
import wulan.runtime.NodeIdentity;
import wulan.runtime.NodeRuntime;
import wulan.runtime.network.Lane;
import wulan.state.ClusterState;
import wulan.state.node.NodeInfo;
import wulan.state.node.Ping;

/**
 * Finds out whether this data node reaches only the masters. Replication shows that only for a node
 * with three partners that receive writes. The node pings one peer in each heartbeat interval, and
 * all of its peers while it has no answer. Control loop only.
 */
final class IsolationProbe {
  /** One more than the master requires, so that one of them can have failed. */
  private static final int PEER_COUNT = 4;

  /** From this count, the pings of all peers have been unanswered for two intervals. */
  private static final int ISOLATED_TICK_COUNT = 4;

  private static final int PEER_SELECTION_TICKS = 10;
  private static final long PING_TIMEOUT_NANOS = 8 * Heartbeat.INTERVAL_NANOS;

  private final Lane lane;
  private final NodeIdentity identity;
  private List<NodeIdentity> peers = List.of();
  private long tick;

  /** The ticks that have sent pings since the latest answer. */
  private int silentTickCount;

  IsolationProbe(NodeRuntime runtime) {
    lane = runtime.getLane(Lane.Kind.CONTROL);
    identity = runtime.getIdentity();
  }

  /** Returns all peers if none of them answers, and otherwise none. */
  List<NodeIdentity> listUnreachablePeers() {
    return silentTickCount >= ISOLATED_TICK_COUNT ? peers : List.of();
  }

  /** Call it once a heartbeat interval. */
  void handleTick(ClusterState state) {
    if (tick++ % PEER_SELECTION_TICKS == 0 || peers.isEmpty()) {
      peers = selectPeers(state);
    }
    // The master needs two unreachable peers even in the smallest cluster.
    if (peers.size() < 2) {
      silentTickCount = 0;
    } else if (silentTickCount++ == 0) {
      sendPing(peers.getFirst());
    } else {
      peers.forEach(this::sendPing);
    }
  }

  /**
   * Takes one node of each zone first, so that the isolation of another zone leaves a peer. Omits
   * the master-eligible nodes, which an isolated node still reaches.
   */
  private List<NodeIdentity> selectPeers(ClusterState state) {
    List<NodeInfo> nodes =
        LinkProbe.listRingSuccessors(state, identity).stream()
            .filter(node -> !node.masterEligible())
            .toList();
    Set<String> zones = new HashSet<>();
    return Stream.concat(nodes.stream().filter(node -> zones.add(node.zone())), nodes.stream())
        .map(NodeInfo::identity)
        .distinct()
        .limit(PEER_COUNT)
        .toList();
  }

  private void sendPing(NodeIdentity peer) {
    lane.rpc()
        .callNode(
            peer.address(),
            new Ping(),
            PING_TIMEOUT_NANOS,
            Callback.createCallback(_ -> silentTickCount = 0, _ -> {}));
  }
}
