package wulan.rest.admin;

import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import wulan.runtime.WulanException;
import wulan.state.ClusterState;
import wulan.state.node.NodeInfo;

/** Selects and describes the nodes of a cluster state. */
public final class Nodes {
  private Nodes() {}

  /** Returns the online nodes in name order. */
  public static List<NodeInfo> listOnlineNodes(ClusterState state) {
    return state.nodes().values().stream()
        .filter(NodeInfo::online)
        .sorted(Comparator.comparing(NodeInfo::name))
        .toList();
  }

  public static List<NodeInfo> listOnlineDataNodes(ClusterState state) {
    return listOnlineNodes(state).stream().filter(NodeInfo::dataNode).toList();
  }

  /**
   * Returns the node with the ID or name {@code text}, or throws a 400. Of several nodes with that
   * name, the one whose online status equals {@code preferOnline} is meant.
   */
  public static NodeInfo resolveNode(ClusterState state, String text, boolean preferOnline) {
    List<NodeInfo> matches =
        state.nodes().values().stream()
            .filter(node -> node.name().equals(text) || node.getId().toString().equals(text))
            .toList();
    List<NodeInfo> preferred =
        matches.stream()
            .filter(node -> matches.size() == 1 || node.online() == preferOnline)
            .toList();
    if (preferred.size() != 1) {
      throw WulanException.createIllegalArgument(
          "node ["
              + text
              + "] must match one node, but matches the IDs "
              + matches.stream().map(NodeInfo::getId).toList());
    }
    return preferred.getFirst();
  }

  public static List<String> listRoles(NodeInfo node) {
    List<String> roles = new ArrayList<>();
    if (node.masterEligible()) {
      roles.add("cluster_manager");
    }
    if (node.dataNode()) {
      roles.add("data");
    }
    return roles;
  }

  /** Adds the name, transport address and attributes of {@code node} to {@code json}. */
  public static ObjectNode renderNode(ObjectNode json, NodeInfo node) {
    json.put("name", node.name()).put("transport_address", node.getAddress().toString());
    ObjectNode attributes = json.putObject("attributes");
    if (!node.zone().isEmpty()) {
      attributes.put("zone", node.zone());
    }
    return json;
  }
}
