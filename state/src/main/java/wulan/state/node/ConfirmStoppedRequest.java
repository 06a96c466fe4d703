package wulan.state.node;

import java.util.List;
import wulan.runtime.Wildcards;
import wulan.runtime.WulanException;
import wulan.runtime.codec.Since;
import wulan.runtime.codec.TypeId;
import wulan.state.ClusterState;
import wulan.state.MasterRequest;

/**
 * An operator's assertion that the last processes of offline nodes have stopped. The nodes stay
 * registered with their copies, and may join at new addresses. It applies to all nodes or none.
 *
 * @param nodes names, IDs or wildcard patterns of names. The master resolves them, because the
 *     sender may have been unable to join
 * @param stateVersion the sender's applied version. A node that has joined or gone offline since is
 *     refused, so that a delayed attempt cannot apply to a later process
 */
@TypeId(223)
@Since(4)
public record ConfirmStoppedRequest(List<String> nodes, long stateVersion)
    implements MasterRequest {
  @Override
  public boolean isConditional() {
    return true;
  }

  @Override
  public boolean canActForClient() {
    return true;
  }

  /** Returns the offline nodes that this request names, or throws a 400. */
  public List<NodeInfo> resolveNodes(ClusterState state) {
    return nodes.stream().flatMap(text -> resolveText(state, text).stream()).distinct().toList();
  }

  private List<NodeInfo> resolveText(ClusterState state, String text) {
    List<NodeInfo> matches =
        state.nodes().values().stream()
            .filter(
                node ->
                    Wildcards.matchesPattern(text, node.name())
                        || node.getId().toString().equals(text))
            .toList();
    List<NodeInfo> offlineNodes = matches.stream().filter(node -> !node.online()).toList();
    if (matches.isEmpty()) {
      throw WulanException.createIllegalArgument("node [" + text + "] matches no registered node");
    } else if (offlineNodes.isEmpty()) {
      throw WulanException.createIllegalArgument(
          "node [" + text + "] is online, so it has joined or is not yet marked offline");
    } else if (offlineNodes.size() > 1 && !Wildcards.isPattern(text)) {
      throw WulanException.createIllegalArgument(
          "node [%s] must match one offline node, but matches the IDs %s"
              .formatted(text, offlineNodes.stream().map(NodeInfo::getId).toList()));
    }
    for (NodeInfo node : offlineNodes) {
      if (node.statusVersion() > stateVersion && node.cleanShutdown() == null) {
        throw WulanException.createIllegalArgument(
            "node [%s] has only just gone offline; check that its process has stopped, and repeat the request"
                .formatted(node.name()));
      }
    }
    return offlineNodes;
  }
}
