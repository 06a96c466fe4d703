package wulan.master.service;

import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import wulan.runtime.WulanException;
import wulan.runtime.codec.FormatVersions;
import wulan.state.ClusterState;
import wulan.state.StateBuilder;
import wulan.state.StateChange;
import wulan.state.node.NodeInfo;

/** Keeps the cluster's format version at one that every registered node supports. */
final class FormatUpgrade {
  private static final Logger LOGGER = LoggerFactory.getLogger(FormatUpgrade.class);

  private FormatUpgrade() {}

  /** Gives a new cluster the latest format version, so that it needs no finalization. */
  static void initializeVersion(StateBuilder builder) {
    setVersion(builder, FormatVersions.getLatest());
  }

  /**
   * Raises the version to that of the newest node. Offline nodes count too, because they could
   * otherwise return with a release that cannot read what they have missed.
   */
  static void finalizeUpgrade(StateBuilder builder) {
    List<NodeInfo> nodes = List.copyOf(builder.getState().nodes().values());
    int version =
        nodes.stream()
            .mapToInt(NodeInfo::maxFormatVersion)
            .reduce(FormatVersions.getLatest(), Math::max);
    List<String> olderNodes =
        nodes.stream()
            .filter(node -> node.maxFormatVersion() < version)
            .map(NodeInfo::name)
            .sorted()
            .toList();
    if (version > builder.getState().formatVersion()
        && (!olderNodes.isEmpty() || version > FormatVersions.getLatest())) {
      throw WulanException.createIllegalArgument(
          "cannot finalize format version "
              + version
              + ", because the elected master or the nodes "
              + olderNodes
              + " last joined with an earlier release; upgrade them, or run `wulan admin forget`");
    }
    setVersion(builder, version);
  }

  static void checkJoin(ClusterState state, NodeInfo node) {
    if (node.maxFormatVersion() < state.formatVersion()) {
      throw WulanException.createIllegalArgument(
          "the cluster has format version "
              + state.formatVersion()
              + ", but the release of node ["
              + node.name()
              + "] supports versions up to "
              + node.maxFormatVersion());
    }
  }

  private static void setVersion(StateBuilder builder, int version) {
    if (version > builder.getState().formatVersion()) {
      LOGGER.info("raising the cluster's format version to {}", version);
      builder.applyChange(new StateChange.SetFormatVersion(version));
    }
  }
}
