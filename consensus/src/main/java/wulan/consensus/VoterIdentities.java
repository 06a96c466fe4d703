package wulan.consensus;

import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import wulan.runtime.NodeId;
import wulan.runtime.network.NodeAddress;

/**
 * Tells a voter that has moved from a process on a copy of a voter's data directory. Both have the
 * voter's ID at another address. Control loop only.
 */
final class VoterIdentities {
  private final Set<NodeAddress> masters;

  /** The ID of the latest process that was heard at each address. */
  private final Map<NodeAddress, NodeId> latestIds = new HashMap<>();

  VoterIdentities(Set<NodeAddress> masters, Member localMember) {
    this.masters = masters;
    recordProcess(localMember);
  }

  void recordProcess(Member process) {
    latestIds.put(process.address(), process.id());
  }

  /**
   * Returns the voter whose ID {@code process} duplicates, or null. A voter has left its address
   * only if the list of masters lacks that address, or another ID has been heard there. Silence can
   * be a pause.
   */
  @Nullable Member findOriginal(Configuration configuration, Member process) {
    Member voter = configuration.findVoter(process.id());
    return voter != null
            && !voter.address().equals(process.address())
            && masters.contains(voter.address())
            && latestIds.getOrDefault(voter.address(), voter.id()).equals(voter.id())
        ? voter
        : null;
  }

  /** Returns whether {@code process} has a vote in {@code configuration}. */
  boolean isVoter(Configuration configuration, Member process) {
    return configuration.containsNode(process.id()) && findOriginal(configuration, process) == null;
  }
}
