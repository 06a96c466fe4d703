package wulan.lease;

import java.util.List;
import wulan.runtime.NodeId;
import wulan.runtime.NodeIdentity;
import wulan.runtime.network.NodeAddress;
import wulan.state.ClusterState;
import wulan.state.StateChange;
import wulan.state.StateDelta;
import wulan.state.lease.Grantor;
import wulan.state.node.NodeInfo;

/** Builds the cluster states of the tests of this module. */
final class TestStates {
  private TestStates() {}

  /** Returns an online data node. */
  static NodeInfo createNode(int number, String zone, String host) {
    NodeAddress address = new NodeAddress(host, 9700 + number);
    return new NodeInfo(
        new NodeIdentity(new NodeId(number + 1), number + 1, address),
        "node-" + number,
        address,
        zone,
        false,
        true,
        true,
        false);
  }

  /** Returns the version after {@code state}. */
  static ClusterState applyChanges(ClusterState state, List<? extends StateChange> changes) {
    return state.applyDelta(
        new StateDelta(1, state.version() + 1, state.hash(), List.copyOf(changes)), new byte[0]);
  }

  static ClusterState putNodes(ClusterState state, List<NodeInfo> nodes) {
    return applyChanges(state, nodes.stream().map(StateChange.PutNode::new).toList());
  }

  static List<Grantor> listGrantors(List<NodeInfo> nodes) {
    return nodes.stream().map(node -> Grantor.createGrantor(node.identity())).toList();
  }
}
