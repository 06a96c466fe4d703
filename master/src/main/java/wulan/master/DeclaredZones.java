package wulan.master;

import java.util.List;
import org.jspecify.annotations.Nullable;
import wulan.runtime.WulanException;
import wulan.state.ClusterState;
import wulan.state.node.NodeInfo;
import wulan.state.settings.ClusterSettings;

/**
 * Enforces {@code cluster.zones}. A mistyped zone would count as one more failure domain, so both
 * copies of a shard could be in one real zone.
 */
public final class DeclaredZones {
  private DeclaredZones() {}

  /**
   * Throws a 400 if {@code node} names an undeclared zone. A node that keeps its {@code registered}
   * zone is admitted, because a restore can replace the list, and must lock out no shard copy.
   */
  public static void checkJoin(ClusterState state, NodeInfo node, @Nullable NodeInfo registered) {
    List<String> zones = ClusterSettings.ZONES.getValue(state);
    boolean unchanged =
        registered != null
            && registered.zone().equals(node.zone())
            && registered.dataNode() == node.dataNode();
    if (!unchanged && !isDeclared(node, zones)) {
      throw WulanException.createIllegalArgument(
          "the --zone of node [%s] must be one of [cluster.zones] %s, but was [%s]"
              .formatted(node.name(), zones, node.zone()));
    }
  }

  /** Throws a 400 if {@code after} has a new list that lacks the zone of a registered node. */
  public static void checkUpdate(ClusterState before, ClusterState after) {
    List<String> zones = ClusterSettings.ZONES.getValue(after);
    if (zones.isEmpty() || zones.equals(ClusterSettings.ZONES.getValue(before))) {
      return;
    }

    List<String> outliers =
        before.nodes().values().stream()
            .filter(node -> !isDeclared(node, zones))
            .map(node -> node.name() + " in [" + node.zone() + "]")
            .sorted()
            .toList();
    if (!outliers.isEmpty()) {
      throw WulanException.createIllegalArgument(
          "[cluster.zones] %s lacks the zones of %d nodes, such as %s; restart them with another --zone, or forget them"
              .formatted(zones, outliers.size(), outliers.stream().limit(10).toList()));
    }
  }

  /** A node without the data role needs no zone. */
  private static boolean isDeclared(NodeInfo node, List<String> zones) {
    return zones.isEmpty()
        || zones.contains(node.zone())
        || (!node.dataNode() && node.zone().isEmpty());
  }
}
