package wulan.node;

import java.util.List;
import org.jspecify.annotations.Nullable;
import wulan.runtime.NodeId;
import wulan.runtime.network.Network;
import wulan.runtime.network.NodeAddress;
import wulan.state.ClusterState;
import wulan.state.ClusterView;
import wulan.state.StateChange;
import wulan.state.node.NodeInfo;

/** Keeps the nodes of the cluster state registered with {@code network}. */
final class PeerRegistrar implements ClusterView.Listener {
  private final Network network;
  private boolean initialized;

  PeerRegistrar(Network network) {
    this.network = network;
  }

  @Override
  public void onStateApplied(
      ClusterState previous, ClusterState current, @Nullable List<StateChange> changes) {
    if (changes == null || !initialized) {
      initialized = true;
      current.nodes().values().forEach(this::registerNode);
      previous.nodes().keySet().forEach(id -> unregisterFormerAddress(previous, current, id));
      return;
    }
    for (StateChange change : changes) {
      if (change instanceof StateChange.PutNode(NodeInfo node)) {
        registerNode(node);
        unregisterFormerAddress(previous, current, node.getId());
      } else if (change instanceof StateChange.RemoveNode(NodeId nodeId)) {
        unregisterFormerAddress(previous, current, nodeId);
      }
    }
  }

  private void unregisterFormerAddress(ClusterState previous, ClusterState current, NodeId nodeId) {
    NodeInfo former = previous.getNode(nodeId);
    if (former != null
        && !hasAddress(current.getNode(nodeId), former.getAddress())
        && current.nodes().values().stream()
            .noneMatch(node -> hasAddress(node, former.getAddress()))) {
      network.unregisterAddress(former.getAddress());
    }
  }

  private static boolean hasAddress(@Nullable NodeInfo node, NodeAddress address) {
    return node != null && node.getAddress().equals(address);
  }

  private void registerNode(NodeInfo node) {
    if (node.online()) {
      network.registerPeer(node.identity());
    }
  }
}
