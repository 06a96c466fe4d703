package wulan.rest.admin;

import wulan.runtime.WulanException;
import wulan.runtime.disk.NodeFormat;
import wulan.state.ClusterState;
import wulan.state.ClusterView;
import wulan.state.UpgradeBlockers;

/**
 * Refuses requests for documents while the cluster {@linkplain ClusterState#awaitsFinalization
 * awaits its finalization}, because a node of the earlier release may still serve them.
 * Thread-safe.
 */
public record FinalizationGuard(NodeFormat format, ClusterView clusterView) {
  /** Throws a 503 unless documents may be served. */
  public void checkFinalized() {
    if (format.isFinalized()) {
      return;
    }
    ClusterState state = clusterView.getState();
    if (state.awaitsFinalization()) {
      throw createRefusal(describeWait(state));
    } else if (state.clusterUuid() == 0 && format.getBootRecord().bootCount() > 1) {
      throw createRefusal("this node has not joined its cluster yet");
    }
  }

  /** Returns why {@code state} serves no documents. */
  public static String describeWait(ClusterState state) {
    return "the cluster serves no documents until its upgrade is finalized, which waits because "
        + UpgradeBlockers.listBlockers(state).stream()
            .reduce((first, second) -> first + "; and " + second)
            .orElse("the master has not committed it yet");
  }

  private static WulanException createRefusal(String reason) {
    return new WulanException(503, "cluster_block_exception", reason);
  }
}
