package wulan.server.admin;

import java.util.List;
import java.util.stream.Stream;
import wulan.runtime.NodeId;
import wulan.state.ClusterState;
import wulan.state.lease.Grantor;
import wulan.state.lease.GrantorGroup;
import wulan.state.node.NodeInfo;

/** What the state on a stopped master's disk shows about changes that its log can lack. */
enum StopOrder {
  /** The other voters had lost their quorum, so they have committed nothing without this one. */
  LAST,
  /** This master stopped on request, and left a quorum of other voters that went on committing. */
  BEFORE_QUORUM,
  /**
   * This master has failed, has stopped before another one, or is the only voter, whose disk can be
   * a backup.
   */
  UNKNOWN;

  static StopOrder classifyStop(ClusterState state, NodeId masterId) {
    List<Grantor> voters = state.grantors().listCurrentMembers(GrantorGroup.Kind.VOTERS);
    NodeInfo master = state.getNode(masterId);
    if (master == null || voters.size() < 2) {
      return UNKNOWN;
    }
    List<NodeInfo> remainingVoters =
        voters.stream()
            .flatMap(voter -> Stream.ofNullable(state.getNode(voter.id())))
            .filter(node -> !node.getId().equals(masterId))
            .filter(
                node ->
                    node.online()
                        || (!master.online() && node.statusVersion() > master.statusVersion()))
            .toList();
    if (2 * remainingVoters.size() <= voters.size()) {
      // A voter that kept running regains a quorum as soon as enough others restart.
      return master.shuttingDown()
              && remainingVoters.stream().anyMatch(node -> !node.shuttingDown())
          ? UNKNOWN
          : LAST;
    }
    return master.shuttingDown() ? BEFORE_QUORUM : UNKNOWN;
  }
}
