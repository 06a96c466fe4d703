package wulan.lease;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.function.ToLongFunction;
import wulan.runtime.Nanos;
import wulan.runtime.NodeId;
import wulan.state.ClusterState;
import wulan.state.node.NodeInfo;

/**
 * Revokes the lease of format version 3, which the elected master or more than half of all data
 * nodes grant for 5 s. Only a rolling upgrade from release 0.3.0 needs this class.
 */
public final class LegacyRevocation {
  public static final long LEASE_NANOS = Nanos.ofSeconds(5);

  private final RevocationTimer timer = new RevocationTimer(Nanos.addClockDrift(LEASE_NANOS));

  LegacyRevocation() {}

  /**
   * Returns a version that half of the data nodes had applied one lease ago, or 0. It is at most
   * the first version with grantor groups, because a node that has that version polls no more.
   */
  long computeVersion(
      ClusterState state,
      long acknowledgedVersion,
      ToLongFunction<NodeInfo> reportedVersions,
      Set<NodeId> replacedNodes,
      long nowNanos) {
    long version =
        state.grantors().isLegacy() ? state.version() : state.grantors().legacyEndVersion();
    if (version <= acknowledgedVersion) {
      return 0;
    }
    List<NodeInfo> dataNodes =
        state.nodes().values().stream()
            .filter(NodeInfo::dataNode)
            .sorted(Comparator.comparingLong(NodeInfo::registeredVersion))
            .toList();
    // A node polls the data nodes of its own version: a prefix of the registration order.
    List<Long> appliedVersions = new ArrayList<>();
    for (int index = 0; index < dataNodes.size(); index++) {
      NodeInfo node = dataNodes.get(index);
      appliedVersions.add(
          replacedNodes.contains(node.getId())
              ? Long.MAX_VALUE
              : reportedVersions.applyAsLong(node));
      long prefixEndVersion =
          index + 1 < dataNodes.size()
              ? dataNodes.get(index + 1).registeredVersion()
              : Long.MAX_VALUE;
      if (prefixEndVersion > Math.max(node.registeredVersion(), acknowledgedVersion)) {
        Collections.sort(appliedVersions);
        long halfVersion = appliedVersions.get(appliedVersions.size() / 2);
        version = Math.min(version, Math.max(node.registeredVersion(), halfVersion));
      }
    }
    timer.addVersion(version, nowNanos);
    return timer.removeExpiredVersions(nowNanos);
  }
}
