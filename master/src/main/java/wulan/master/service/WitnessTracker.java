package wulan.master.service;

import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import wulan.consensus.RaftNode;
import wulan.runtime.Callback;
import wulan.runtime.Nanos;
import wulan.runtime.NodeId;
import wulan.runtime.NodeIdentity;
import wulan.runtime.network.Lane;
import wulan.runtime.network.NodeAddress;
import wulan.state.ClusterState;
import wulan.state.node.NodeInfo;
import wulan.state.node.Ping;

/**
 * Gives a voter the candidates for its witness set. Control loop only.
 *
 * <p>A small set that shrinks depends on each remaining witness, also to grow again. So a node that
 * is marked offline stays a candidate as long as it answers this voter. One that does not answer
 * leaves at once, because the voter's restart would otherwise wait for it.
 */
final class WitnessTracker {
  private static final long PING_NANOS = Nanos.ofMillis(250);

  /** With more data nodes, the other candidates make up for one that leaves. */
  private static final int MAX_RETAINING_NODE_COUNT = 5;

  private final Lane lane;
  private final RaftNode raft;

  /** The offline processes that are still candidates. Each has one ping pending or scheduled. */
  private final Set<NodeIdentity> retainedProcesses = new HashSet<>();

  private ClusterState state = ClusterState.EMPTY;

  WitnessTracker(Lane lane, RaftNode raft) {
    this.lane = lane;
    this.raft = raft;
  }

  /** Takes a committed state whose nodes or term have changed. */
  void applyState(ClusterState newState) {
    List<NodeInfo> previousNodes =
        state.nodes().values().stream().filter(NodeInfo::online).toList();
    state = newState;
    if (previousNodes.stream().filter(NodeInfo::dataNode).count() <= MAX_RETAINING_NODE_COUNT) {
      for (NodeInfo previous : previousNodes) {
        NodeInfo node = state.findProcess(previous.identity());
        if (node != null
            && !node.online()
            && node.cleanShutdown() == null
            && retainedProcesses.add(node.identity())) {
          sendPing(node.identity());
        }
      }
    }
    updateWitnesses();
  }

  private void sendPing(NodeIdentity process) {
    NodeInfo node = state.findProcess(process);
    if (node == null || node.online() || node.cleanShutdown() != null) {
      endRetention(process);
      return;
    }
    lane.rpc()
        .callNode(
            process.address(),
            new Ping(),
            PING_NANOS,
            Callback.createCallback(
                _ -> lane.scheduler().scheduleTask(PING_NANOS, () -> sendPing(process)),
                _ -> endRetention(process)));
  }

  private void endRetention(NodeIdentity process) {
    retainedProcesses.remove(process);
    updateWitnesses();
  }

  private void updateWitnesses() {
    Set<NodeAddress> onlineAddresses =
        state.nodes().values().stream()
            .filter(NodeInfo::online)
            .map(NodeInfo::getAddress)
            .collect(Collectors.toSet());
    List<NodeInfo> nodes =
        state.nodes().values().stream()
            .filter(
                node ->
                    node.online()
                        || (retainedProcesses.contains(node.identity())
                            && !onlineAddresses.contains(node.getAddress())))
            .toList();
    List<NodeInfo> candidates = VoterWitnesses.selectCandidates(nodes);
    if (raft.isSoleVoter()
        && candidates.stream().allMatch(node -> node.getId().equals(state.masterId()))) {
      raft.retainWitnesses(state.term(), state.nodes().keySet());
      return;
    } else if (candidates.isEmpty()) {
      candidates = listStoppedDataNodes();
    }
    raft.setWitnesses(
        state.term(), candidates.stream().map(VoterWitnesses::createCandidate).toList());
  }

  /**
   * Returns the data nodes that have shut down cleanly, if the last one to leave is among them.
   * Their stop has shrunk the set to that one node, on which the next election would otherwise
   * depend.
   */
  private List<NodeInfo> listStoppedDataNodes() {
    List<NodeInfo> dataNodes = state.nodes().values().stream().filter(NodeInfo::dataNode).toList();
    boolean stoppedCleanly =
        dataNodes.stream()
            .max(Comparator.comparingLong(NodeInfo::statusVersion))
            .filter(NodeInfo::hasStoppedCleanly)
            .isPresent();
    Set<NodeId> replacedIds = NodeMembership.findReplacedNodes(state);
    return dataNodes.stream()
        .filter(
            node ->
                stoppedCleanly && node.hasStoppedCleanly() && !replacedIds.contains(node.getId()))
        .toList();
  }
}
