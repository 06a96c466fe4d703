package wulan.lease;

import java.util.Collections;
import java.util.List;
import java.util.function.Function;
import java.util.stream.Stream;
import wulan.runtime.codec.Feature;
import wulan.state.ClusterState;
import wulan.state.lease.Grantor;
import wulan.state.lease.GrantorGroup;
import wulan.state.node.NodeInfo;

/**
 * Decides which closed witnesses of a new group can acknowledge a version (rules 16, 17 and 19).
 * Holders and the barrier both read the result from the group, so safety does not depend on it.
 */
record WitnessQuorums(ClusterState state, List<Grantor> voters, int formatVersion) {
  /** With fewer voters, or with a voter among the witnesses, two failures could end all leases. */
  private static final int MIN_VOTER_COUNT = 3;

  /** {@code witnesses} must be registered in {@link #state}, and not be empty. */
  GrantorGroup createGroup(List<Grantor> witnesses, long version) {
    if (!allowsClosedQuorums(witnesses)) {
      return new GrantorGroup(GrantorGroup.Kind.WITNESSES, witnesses, version, 0);
    }
    List<NodeInfo> nodes = listNodes(witnesses);
    // No master is elected after the loss of a domain with most voters. If that is a smaller
    // domain, the largest must be able to serve without it.
    List<NodeInfo> minority =
        listNodesBesideMostVoters(nodes).isEmpty()
            ? WitnessSelector.listMinority(nodes)
            : List.of();
    // A balanced group of two would need this witness for each lease too, whether it is open or
    // not.
    boolean hasMandatoryWitness = minority.size() == 1 && WitnessSelector.canBalance(nodes, nodes);
    return new GrantorGroup(
        GrantorGroup.Kind.WITNESSES,
        witnesses,
        version,
        0,
        computeLargeQuorum(nodes),
        hasMandatoryWitness ? List.of() : minority.stream().map(NodeInfo::getId).toList(),
        hasMandatoryWitness ? minority.getFirst().getId() : null);
  }

  /** Returns whether only balancing lets writes survive the largest domain of {@code nodes}. */
  boolean needsBalancing(List<NodeInfo> nodes) {
    return !allowsClosedQuorums(
            nodes.stream().map(node -> Grantor.createGrantor(node.identity())).toList())
        || listNodesBesideMostVoters(nodes).stream()
            .anyMatch(WitnessSelector.listMinority(nodes)::contains);
  }

  /**
   * Returns the least count above two thirds of {@code nodes}. It is 0 if a majority is that, or if
   * the loss of one domain with all voters would leave a majority, but no large quorum.
   */
  private int computeLargeQuorum(List<NodeInfo> nodes) {
    int majority = nodes.size() / 2 + 1;
    int largeQuorum = 2 * nodes.size() / 3 + 1;
    int survivorCount = nodes.size() - listNodesBesideVoters(nodes, voters.size()).size();
    return largeQuorum == majority || (majority <= survivorCount && survivorCount < largeQuorum)
        ? 0
        : largeQuorum;
  }

  private boolean allowsClosedQuorums(List<Grantor> witnesses) {
    return Feature.CLOSED_WITNESSES.isEnabled(formatVersion)
        && voters.size() >= MIN_VOTER_COUNT
        && voters.stream().noneMatch(witnesses::contains);
  }

  private List<NodeInfo> listNodesBesideMostVoters(List<NodeInfo> nodes) {
    return listNodesBesideVoters(nodes, voters.size() / 2 + 1);
  }

  /**
   * Returns those {@code nodes} that share their domain with at least {@code voterCount} voters.
   */
  private List<NodeInfo> listNodesBesideVoters(List<NodeInfo> nodes, int voterCount) {
    Function<NodeInfo, String> getDomain = WitnessSelector.selectDomainFunction(nodes);
    List<String> voterDomains = listNodes(voters).stream().map(getDomain).toList();
    return nodes.stream()
        .filter(node -> Collections.frequency(voterDomains, getDomain.apply(node)) >= voterCount)
        .toList();
  }

  private List<NodeInfo> listNodes(List<Grantor> grantors) {
    return grantors.stream().flatMap(member -> Stream.ofNullable(member.findNode(state))).toList();
  }
}
