package wulan.consensus;

import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import wulan.runtime.NodeId;

/**
 * The voters of a Raft group. A configuration is in force as soon as it is in the log.
 *
 * @param groupId derived from the node IDs of the initial voters, and never changed
 */
public record Configuration(long groupId, List<Member> voters) {
  /** Returns the initial configuration, which every one of {@code voters} computes alike. */
  static Configuration createInitial(List<Member> voters) {
    List<Member> sortedVoters = voters.stream().sorted(Comparator.comparing(Member::id)).toList();
    long groupId = 1;
    for (Member voter : sortedVoters) {
      groupId = (groupId ^ voter.id().value()) * 0x9E3779B97F4A7C15L;
    }
    return new Configuration(groupId, sortedVoters);
  }

  boolean containsNode(NodeId nodeId) {
    return findVoter(nodeId) != null;
  }

  @Nullable Member findVoter(NodeId nodeId) {
    return voters.stream().filter(voter -> voter.id().equals(nodeId)).findFirst().orElse(null);
  }

  List<Member> listOtherVoters(NodeId nodeId) {
    return voters.stream().filter(voter -> !voter.id().equals(nodeId)).toList();
  }

  boolean isQuorum(Set<NodeId> nodeIds) {
    return computeQuorumValue(nodeId -> nodeIds.contains(nodeId) ? 1 : 0) == 1;
  }

  /** Returns the highest value that more than half of the voters have reached. */
  long computeQuorumValue(ToLongFunction<NodeId> valueFunction) {
    long[] values = voters.stream().map(Member::id).mapToLong(valueFunction).sorted().toArray();
    return values[(values.length - 1) / 2];
  }

  /** Adds {@code member}, or updates its address. */
  Configuration withVoter(Member member) {
    return new Configuration(
        groupId, Stream.concat(listOtherVoters(member.id()).stream(), Stream.of(member)).toList());
  }

  Configuration withoutVoter(NodeId nodeId) {
    return new Configuration(groupId, listOtherVoters(nodeId));
  }
}
