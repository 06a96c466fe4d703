package wulan.master.service;

import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import wulan.runtime.WulanException;
import wulan.runtime.codec.FormatVersions;
import wulan.state.ClusterState;
import wulan.state.StateBuilder;
import wulan.state.StateChange;
import wulan.state.UpgradeBlockers;
import wulan.state.node.NodeInfo;

/** Keeps the cluster's format version at one that every registered node supports. */
final class FormatUpgrade {
  private static final Logger LOGGER = LoggerFactory.getLogger(FormatUpgrade.class);

  private FormatUpgrade() {}

  /** Raises the version to that of the newest node, or throws a 400 that names the blockers. */
  static void finalizeUpgrade(StateBuilder builder) {
    ClusterState state = builder.getState();
    int version = UpgradeBlockers.findTargetVersion(state);
    List<String> blockers = UpgradeBlockers.listBlockers(state);
    if (version > state.formatVersion() && !blockers.isEmpty()) {
      throw WulanException.createIllegalArgument(
          "cannot finalize format version "
              + version
              + ", because "
              + String.join("; and ", blockers));
    }
    setVersion(builder, version);
  }

  /**
   * Finalizes a cluster that {@linkplain ClusterState#awaitsFinalization awaits it}, unless
   * blocked.
   */
  static void finalizeRestartedCluster(StateBuilder builder) {
    if (builder.getBaseState().awaitsFinalization()
        && UpgradeBlockers.listBlockers(builder.getState()).isEmpty()) {
      setVersion(builder, FormatVersions.getLatest());
    }
  }

  static void checkJoin(ClusterState state, NodeInfo node) {
    int requiredVersion =
        state.awaitsFinalization() ? FormatVersions.getLatest() : state.formatVersion();
    if (node.maxFormatVersion() < requiredVersion) {
      throw WulanException.createIllegalArgument(
          "the cluster has format version "
              + requiredVersion
              + ", but the release of node ["
              + node.name()
              + "] supports versions up to "
              + node.maxFormatVersion());
    }
  }

  static void setVersion(StateBuilder builder, int version) {
    if (version > builder.getState().formatVersion()) {
      LOGGER.info("raising the cluster's format version to {}", version);
      builder.applyChange(new StateChange.SetFormatVersion(version));
    }
  }
}
