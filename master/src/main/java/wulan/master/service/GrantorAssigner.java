package wulan.master.service;

import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import wulan.consensus.Member;
import wulan.lease.ClosingPacer;
import wulan.lease.GrantorPlanner;
import wulan.state.ClusterState;
import wulan.state.StateBuilder;
import wulan.state.StateChange;
import wulan.state.lease.Grantor;
import wulan.state.lease.GrantorGroup;
import wulan.state.lease.GrantorTable;

/**
 * Keeps the grantor groups in line with the voters and the data nodes, for one term. State loop
 * only.
 */
final class GrantorAssigner {
  private static final Logger LOGGER = LoggerFactory.getLogger(GrantorAssigner.class);

  private final Supplier<List<Member>> voterSupplier;
  private final ClosingPacer closingPacer = new ClosingPacer();

  /** The inputs of the latest plan that no further acknowledgement can change. */
  private @Nullable ClusterState settledState;

  private List<Member> settledVoters = List.of();

  GrantorAssigner(Supplier<List<Member>> voterSupplier) {
    this.voterSupplier = voterSupplier;
  }

  /** Adds any change of the groups as the last step of the batch in {@code builder}. */
  @SuppressWarnings("ReferenceEquality") // Versions share their unchanged parts.
  void assignGrantors(
      StateBuilder builder, long acknowledgedVersion, double openWitnessShare, long nowNanos) {
    ClusterState state = builder.getBaseState();
    List<Member> voters = voterSupplier.get();
    boolean closesWitnesses = closingPacer.isClosingDue(openWitnessShare, nowNanos);
    if (settledState != null
        && !closesWitnesses
        && state.formatVersion() == settledState.formatVersion()
        && builder.getState().nodes() == settledState.nodes()
        && voters.equals(settledVoters)) {
      return;
    }
    GrantorTable table =
        GrantorPlanner.planTable(
            builder,
            voters.stream().map(voter -> new Grantor(voter.id(), voter.address())).toList(),
            acknowledgedVersion,
            closesWitnesses);
    settledVoters = voters;
    boolean unchanged = table.equals(state.grantors());
    settledState = unchanged && acknowledgedVersion >= state.version() ? state : null;
    if (unchanged) {
      return;
    }
    if (closesWitnesses) {
      closingPacer.recordClosing(nowNanos);
    }
    builder.applyChange(new StateChange.PutGrantors(table));
    List<Grantor> witnesses = table.listCurrentMembers(GrantorGroup.Kind.WITNESSES);
    if (!witnesses.equals(state.grantors().listCurrentMembers(GrantorGroup.Kind.WITNESSES))) {
      LOGGER.info(
          "the lease witnesses are at {}", witnesses.stream().map(Grantor::address).toList());
    }
  }
}
