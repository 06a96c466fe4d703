package wulan.master.service;

import java.util.List;
import java.util.Set;
import wulan.consensus.Member;
import wulan.consensus.WitnessCandidate;
import wulan.runtime.NodeId;
import wulan.state.ClusterState;
import wulan.state.node.NodeInfo;

/** The nodes among which each voter selects the witnesses of its Raft log. */
public final class VoterWitnesses {
  private VoterWitnesses() {}

  /**
   * Returns whether the voter {@code voterId} can store its marks on {@code remainingIds} alone,
   * with the witnesses that it has among the online nodes of {@code state}.
   */
  public static boolean keepsWriteQuorum(
      ClusterState state, NodeId voterId, Set<NodeId> remainingIds) {
    List<NodeInfo> onlineNodes = state.nodes().values().stream().filter(NodeInfo::online).toList();
    return WitnessCandidate.keepsWriteQuorum(
        selectCandidates(onlineNodes).stream()
            .filter(node -> !node.getId().equals(voterId))
            .map(VoterWitnesses::createCandidate)
            .toList(),
        remainingIds);
  }

  /**
   * Returns the data nodes among {@code nodes}. If all of them are masters, the other masters are
   * added: one failure could otherwise leave a voter with neither a witness nor all other voters.
   */
  static List<NodeInfo> selectCandidates(List<NodeInfo> nodes) {
    List<NodeInfo> dataNodes = nodes.stream().filter(NodeInfo::dataNode).toList();
    boolean onlyMastersHoldData =
        !dataNodes.isEmpty() && dataNodes.stream().allMatch(NodeInfo::masterEligible);
    return nodes.stream()
        .filter(node -> node.dataNode() || (onlyMastersHoldData && node.masterEligible()))
        .toList();
  }

  static WitnessCandidate createCandidate(NodeInfo node) {
    return new WitnessCandidate(new Member(node.getId(), node.getAddress()), node.zone());
  }
}
