package wulan.node;

import java.util.List;
import org.jspecify.annotations.Nullable;
import wulan.runtime.network.Network;
import wulan.state.ClusterState;
import wulan.state.ClusterView;
import wulan.state.StateChange;
import wulan.state.node.NodeInfo;

/** Registers each online node of the cluster state with {@code network}. */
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
      return;
    }
    for (StateChange change : changes) {
      if (change instanceof StateChange.PutNode(NodeInfo node)) {
        registerNode(node);
      }
    }
  }

  private void registerNode(NodeInfo node) {
    if (node.online()) {
      network.registerPeer(node.identity());
    }
  }
}
