package wulan.consensus;

import java.util.List;
import java.util.Set;
import wulan.runtime.NodeId;

/** A node that can hold the voters' marks. {@code zone} is empty if the node has none. */
public record WitnessCandidate(Member member, String zone) {
  /**
   * Returns whether {@code remainingIds} include a write quorum of the witnesses that a voter
   * selects from {@code candidates}.
   */
  public static boolean keepsWriteQuorum(
      List<WitnessCandidate> candidates, Set<NodeId> remainingIds) {
    WitnessSet witnesses = WitnessSet.selectWitnesses(candidates);
    return candidates.isEmpty()
        || witnesses.members().stream().filter(member -> remainingIds.contains(member.id())).count()
            >= witnesses.writeQuorum();
  }

  String getHost() {
    return member.address().host();
  }
}
