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
  /** This master has failed, or is the only voter, whose disk can be a backup. */
  UNKNOWN;

  static StopOrder classifyStop(ClusterState state, NodeId masterId) {
    List<Grantor> voters = state.grantors().listCurrentMembers(GrantorGroup.Kind.VOTERS);
    NodeInfo master = state.getNode(masterId);
    if (master == null || voters.size() < 2) {
      return UNKNOWN;
    }
    long remainingCount =
        voters.stream()
            .flatMap(voter -> Stream.ofNullable(state.getNode(voter.id())))
            .filter(node -> !node.getId().equals(masterId))
            .filter(
                node ->
                    node.online()
                        || (!master.online() && node.statusVersion() > master.statusVersion()))
            .count();
    if (2 * remainingCount <= voters.size()) {
      return LAST;
    }
    return master.shuttingDown() ? BEFORE_QUORUM : UNKNOWN;
  }
}
