package wulan.node;

import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import wulan.runtime.NodeId;
import wulan.runtime.network.NodeAddress;
import wulan.state.ClusterView;
import wulan.state.node.NodeInfo;

/**
 * The addresses of the other online nodes, for one lane's loop. A lane with a late peer asks ten
 * times a second, so the list is rebuilt only after a node has changed.
 */
final class RelayCandidates implements Supplier<List<NodeAddress>> {
  private final ClusterView view;
  private final NodeId localNodeId;
  private Map<NodeId, NodeInfo> nodes = Map.of();
  private List<NodeAddress> addresses = List.of();

  RelayCandidates(ClusterView view, NodeId localNodeId) {
    this.view = view;
    this.localNodeId = localNodeId;
  }

  @Override
  @SuppressWarnings("ReferenceEquality") // Versions share their unchanged parts.
  public List<NodeAddress> get() {
    Map<NodeId, NodeInfo> currentNodes = view.getState().nodes();
    if (currentNodes != nodes) {
      nodes = currentNodes;
      addresses =
          nodes.values().stream()
              .filter(node -> node.online() && !node.getId().equals(localNodeId))
              .map(NodeInfo::getAddress)
              .toList();
    }
    return addresses;
  }
}
