package wulan.state;

import java.util.List;
import wulan.runtime.codec.FormatVersions;
import wulan.state.node.NodeInfo;

/** Finds what keeps a cluster from finalizing an upgrade. */
public final class UpgradeBlockers {
  private UpgradeBlockers() {}

  /** Returns the highest format version that this node or a registered one supports. */
  public static int findTargetVersion(ClusterState state) {
    return state.nodes().values().stream()
        .mapToInt(NodeInfo::maxFormatVersion)
        .reduce(FormatVersions.getLatest(), Math::max);
  }

  /**
   * Returns each obstacle to {@link #findTargetVersion} with its remedy. Offline nodes count too,
   * because they could otherwise return with a release that cannot read what they have missed.
   */
  public static List<String> listBlockers(ClusterState state) {
    int version = findTargetVersion(state);
    List<String> olderNodes =
        state.nodes().values().stream()
            .filter(node -> node.maxFormatVersion() < version)
            .map(NodeInfo::name)
            .sorted()
            .toList();
    return olderNodes.isEmpty() && version == FormatVersions.getLatest()
        ? List.of()
        : List.of(
            "the elected master or the nodes "
                + olderNodes
                + " last joined with an earlier release; upgrade them, or run `wulan admin forget`");
  }
}
