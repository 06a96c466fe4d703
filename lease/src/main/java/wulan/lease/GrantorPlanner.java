package wulan.lease;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import wulan.runtime.NodeId;
import wulan.state.ClusterState;
import wulan.state.StateBuilder;
import wulan.state.StateChange;
import wulan.state.lease.Grantor;
import wulan.state.lease.GrantorGroup;
import wulan.state.lease.GrantorTable;
import wulan.state.lease.RollbackBarrier;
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
    groups = new ArrayList<>(state.grantors().groups());
  }

  /**
   * Returns the table for the version that {@code builder} holds.
   *
   * @param voters the voters of the Raft group
   * @param closesWitnesses whether to replace the witness group even if its members stay (rule 15)
   */
  public static GrantorTable planTable(
      StateBuilder builder,
      List<Grantor> voters,
      long acknowledgedVersion,
      boolean closesWitnesses) {
    GrantorPlanner planner = new GrantorPlanner(builder);
    planner.groups.removeIf(
        group -> !group.isCurrent() && group.replacedVersion() <= acknowledgedVersion);
    planner.applyChanges(builder.getChanges());
    planner.planVoters(voters);
    // The table is encoded in the format version of the base state.
    WitnessQuorums quorums =
        new WitnessQuorums(planner.state, voters, planner.baseState.formatVersion());
    planner.planWitnesses(quorums, acknowledgedVersion, closesWitnesses);
    return new GrantorTable(planner.groups, 0);
  }

  private void applyChanges(List<StateChange> changes) {
    Map<NodeId, NodeInfo> changedNodes = new HashMap<>();
    for (StateChange change : changes) {
      if (change instanceof StateChange.AcceptRollback) {
        // `force-master` requires that all other masters are stopped.
        groups.removeIf(group -> group.kind() == GrantorGroup.Kind.VOTERS);
        groups.removeIf(RollbackBarrier::isBarrier);
        GrantorGroup barrier = RollbackBarrier.createGroup(baseState, version);
        if (barrier != null) {
          groups.add(barrier);
        }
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

  private void planVoters(List<Grantor> voters) {
    GrantorGroup.Kind kind = GrantorGroup.Kind.VOTERS;
    replaceGroup(kind, voters.isEmpty() ? null : new GrantorGroup(kind, voters, version, 0), false);
  }

  /** One replacement is pending at a time, which bounds the table while nodes join. */
  private void planWitnesses(WitnessQuorums quorums, long acknowledgedVersion, boolean isForced) {
    GrantorGroup.Kind kind = GrantorGroup.Kind.WITNESSES;
    if (groups.stream()
        .anyMatch(
            group ->
                group.kind() == kind && !group.isCurrent() && !RollbackBarrier.isBarrier(group))) {
      return;
    }
    List<Grantor> witnesses =
        WitnessSelector.selectWitnesses(
            state,
            new GrantorTable(groups, 0).listCurrentMembers(kind),
            node -> node.statusVersion() <= acknowledgedVersion,
            quorums::needsBalancing);
    replaceGroup(
        kind,
        witnesses.isEmpty() ? null : quorums.createGroup(witnesses, version),
        isForced || hasRejoinedWitness());
  }

  /** A new process is open for each group from before its join, so the join closes it (rule 15). */
  private boolean hasRejoinedWitness() {
    GrantorGroup group = new GrantorTable(groups, 0).findCurrentGroup(GrantorGroup.Kind.WITNESSES);
    return group != null
        && group.hasClosedQuorum()
        && group.members().stream()
            .map(member -> member.findNode(state))
            .anyMatch(
                node ->
                    node != null && node.online() && node.statusVersion() > group.createdVersion());
  }

  /** Makes {@code next} the current group, unless an equivalent one is and may stay. */
  private void replaceGroup(GrantorGroup.Kind kind, @Nullable GrantorGroup next, boolean isForced) {
    GrantorGroup current = new GrantorTable(groups, 0).findCurrentGroup(kind);
    if (!isForced && current != null && next != null && hasSameQuorums(current, next)) {
      return;
    }
    groups.replaceAll(group -> group.equals(current) ? group.withReplacedVersion(version) : group);
    if (next != null) {
      groups.add(next);
    }
  }

  private static boolean hasSameQuorums(GrantorGroup first, GrantorGroup second) {
    return Set.copyOf(first.members()).equals(Set.copyOf(second.members()))
        && first.largeQuorum() == second.largeQuorum()
        && first.minorityIds().equals(second.minorityIds())
        && Objects.equals(first.mandatoryId(), second.mandatoryId());
  }
}
