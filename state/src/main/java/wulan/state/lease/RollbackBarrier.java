package wulan.state.lease;

import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import wulan.runtime.NodeId;
import wulan.state.ClusterState;
import wulan.state.node.NodeInfo;

/**
 * Lists the data nodes that can serve from versions which {@code force-master} has discarded (rule
 * 20). Those versions can have other lease witnesses, so no quorum of the restored state ends such
 * a lease. The list is stored as a replaced {@link GrantorGroup} that no version has created.
 */
public final class RollbackBarrier {
  private RollbackBarrier() {}

  /** Returns the group for the rollback in {@code version}, or null if no node is awaited. */
  public static @Nullable GrantorGroup createGroup(ClusterState state, long version) {
    // `force-master` requires that all other masters are stopped.
    List<Grantor> members =
        state.nodes().values().stream()
            .filter(node -> node.dataNode() && !node.masterEligible())
            .map(node -> Grantor.createGrantor(node.identity()))
            .toList();
    return members.isEmpty()
        ? null
        : new GrantorGroup(GrantorGroup.Kind.WITNESSES, members, 0, version);
  }

  public static boolean isBarrier(GrantorGroup group) {
    return group.createdVersion() == 0 && !group.isCurrent();
  }

  /**
   * Returns the registered members, online or not, or none if the rollback is not after {@code
   * acknowledgedVersion}.
   */
  public static List<NodeInfo> listNodes(ClusterState state, long acknowledgedVersion) {
    for (GrantorGroup group : state.grantors().groups()) {
      if (isBarrier(group) && group.replacedVersion() > acknowledgedVersion) {
        return group.members().stream()
            .map(member -> state.getNode(member.id()))
            .filter(Objects::nonNull)
            .toList();
      }
    }
    return List.of();
  }

  /** Returns {@code table} after an operator has confirmed the stop of {@code nodeId}. */
  public static GrantorTable removeNode(GrantorTable table, NodeId nodeId) {
    return new GrantorTable(
        table.groups().stream()
            .map(group -> isBarrier(group) ? removeMember(group, nodeId) : group)
            .filter(Objects::nonNull)
            .toList(),
        table.legacyEndVersion());
  }

  /** Returns the names of the offline members, for an error or for health. */
  public static List<String> listOfflineNames(ClusterState state, long acknowledgedVersion) {
    return listNodes(state, acknowledgedVersion).stream()
        .filter(node -> !node.online())
        .map(NodeInfo::name)
        .sorted()
        .toList();
  }

  private static @Nullable GrantorGroup removeMember(GrantorGroup group, NodeId nodeId) {
    List<Grantor> members =
        group.members().stream().filter(member -> !member.id().equals(nodeId)).toList();
    return members.isEmpty() ? null : group.withMembers(members);
  }
}
