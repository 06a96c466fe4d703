package wulan.lease;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import wulan.runtime.NodeId;
import wulan.state.ClusterState;
import wulan.state.StateBuilder;
import wulan.state.StateChange;
import wulan.state.lease.Grantor;
import wulan.state.lease.GrantorGroup;
import wulan.state.lease.GrantorTable;
import wulan.state.node.NodeInfo;

/**
 * Computes the grantor groups of the next state version. A replaced group stays listed until its
 * replacement is acknowledged (rule 1), so safety does not depend on the choice of the members.
 */
public final class GrantorPlanner {
  private final ClusterState baseState;
  private final ClusterState state;
  private final long version;
  private final List<GrantorGroup> groups;

  private GrantorPlanner(StateBuilder builder) {
    baseState = builder.getBaseState();
    state = builder.getState();
    version = baseState.version() + 1;
    groups = new ArrayList<>(baseState.grantors().groups());
  }

  /**
   * Returns the table for the version that {@code builder} holds, which has no other table yet.
   *
   * @param voters the voters of the Raft group
   */
  public static GrantorTable planTable(
      StateBuilder builder, List<Grantor> voters, long acknowledgedVersion) {
    GrantorPlanner planner = new GrantorPlanner(builder);
    planner.groups.removeIf(
        group -> !group.isCurrent() && group.replacedVersion() <= acknowledgedVersion);
    planner.applyChanges(builder.getChanges());
    planner.replaceGroup(GrantorGroup.Kind.VOTERS, voters);
    planner.planWitnesses(acknowledgedVersion);
    return new GrantorTable(planner.groups, 0);
  }

  private void applyChanges(List<StateChange> changes) {
    Map<NodeId, NodeInfo> changedNodes = new HashMap<>();
    for (StateChange change : changes) {
      if (change instanceof StateChange.AcceptRollback) {
        // `force-master` requires that all other masters are stopped.
        groups.removeIf(group -> group.kind() == GrantorGroup.Kind.VOTERS);
      } else if (change instanceof StateChange.PutNode(NodeInfo node)) {
        NodeInfo previous =
            changedNodes.getOrDefault(node.getId(), baseState.getNode(node.getId()));
        changedNodes.put(node.getId(), node);
        if (previous != null && previous.cleanShutdown() != null) {
          moveGrantor(
              Grantor.createGrantor(previous.identity()), Grantor.createGrantor(node.identity()));
        }
      }
    }
  }

  /**
   * Gives the memberships of a stopped grantor to its successor. A node that lacks this version
   * gets no reply from {@code stopped}, so its majority has only members that the barrier counts.
   */
  private void moveGrantor(Grantor stopped, Grantor successor) {
    groups.replaceAll(
        group ->
            group.withMembers(
                group.members().stream()
                    .map(member -> member.equals(stopped) ? successor : member)
                    .toList()));
  }

  /** One replacement is pending at a time, which bounds the table while nodes join. */
  private void planWitnesses(long acknowledgedVersion) {
    GrantorGroup.Kind kind = GrantorGroup.Kind.WITNESSES;
    if (groups.stream().noneMatch(group -> group.kind() == kind && !group.isCurrent())) {
      replaceGroup(
          kind,
          WitnessSelector.selectWitnesses(
              state,
              new GrantorTable(groups, 0).listCurrentMembers(kind),
              node -> node.statusVersion() <= acknowledgedVersion));
    }
  }

  private void replaceGroup(GrantorGroup.Kind kind, List<Grantor> members) {
    List<Grantor> currentMembers = new GrantorTable(groups, 0).listCurrentMembers(kind);
    if (Set.copyOf(members).equals(Set.copyOf(currentMembers))) {
      return;
    }
    groups.replaceAll(
        group ->
            group.kind() == kind && group.isCurrent() ? group.withReplacedVersion(version) : group);
    if (!members.isEmpty()) {
      groups.add(new GrantorGroup(kind, members, version, 0));
    }
  }
}
