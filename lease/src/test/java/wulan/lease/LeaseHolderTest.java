package wulan.lease;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import wulan.runtime.NodeIdentity;
import wulan.runtime.network.NodeAddress;
import wulan.state.ClusterState;
import wulan.state.StateChange;
import wulan.state.StateLineage;
import wulan.state.lease.GrantorGroup;
import wulan.state.lease.GrantorTable;
import wulan.state.node.NodeInfo;

/** One holder with three voters and three witnesses. */
class LeaseHolderTest {
  private final List<NodeInfo> nodes =
      IntStream.range(0, 7).mapToObj(number -> TestStates.createNode(number, "", "host")).toList();
  private final List<NodeInfo> voters = nodes.subList(0, 3);
  private final List<NodeInfo> witnesses = nodes.subList(3, 6);
  private final NodeIdentity identity = nodes.getLast().identity();
  private final LeaseHolder holder = new LeaseHolder(identity);
  private ClusterState state =
      TestStates.applyChanges(
          TestStates.putNodes(ClusterState.EMPTY, nodes),
          List.of(
              new StateChange.PutGrantors(
                  new GrantorTable(
                      List.of(
                          new GrantorGroup(
                              GrantorGroup.Kind.VOTERS, TestStates.listGrantors(voters), 2, 0),
                          new GrantorGroup(
                              GrantorGroup.Kind.WITNESSES,
                              TestStates.listGrantors(witnesses),
                              2,
                              0)),
                      0))));
  private long nowNanos = 1;

  @Test
  void asksTheWitnessesOnlyAsAFallbackWhileTheVotersAnswer() {
    answerRound(startRound(), voters, 0);

    LeaseHolder.Round round = startRound();
    assertThat(round.addresses()).isEqualTo(listAddresses(voters));
    assertThat(round.fallbackAddresses()).isEqualTo(listAddresses(witnesses));
    answerRound(round, voters.subList(0, 1), 0);
    assertThat(holder.needsFallback(round)).isTrue();
    answerRound(round, voters.subList(1, 2), 0);
    assertThat(holder.needsFallback(round)).isFalse();
    assertThat(holder.getExpiryNanos()).isEqualTo(nowNanos + LeaseTimeouts.LEASE_NANOS);
  }

  @Test
  void asksTheWitnessesAtOnceAfterARoundWithoutTheVoters() {
    answerRound(startRound(), witnesses.subList(0, 2), 0);
    assertThat(holder.getExpiryNanos()).isEqualTo(nowNanos + LeaseTimeouts.LEASE_NANOS);

    assertThat(startRound().addresses()).isEqualTo(listAddresses(nodes.subList(0, 6)));
  }

  @Test
  void asksTheWitnessesOnceInEachKeepaliveInterval() {
    int fullRoundCount = 0;
    while (nowNanos < 2 * LeaseTimeouts.WITNESS_KEEPALIVE_NANOS) {
      LeaseHolder.Round round = startRound();
      fullRoundCount += round.fallbackAddresses().isEmpty() ? 1 : 0;
      answerRound(round, voters, 0);
    }

    assertThat(fullRoundCount).isEqualTo(2);
  }

  /** Rule 9. The voters outrun a fallback, and then answer each round only in the next one. */
  @Test
  void suspensionEndsWhenTheVotersBecomeLater() {
    answerRound(startRound(), voters, 0);
    LeaseHolder.Round raced = startRound();
    holder.recordFallback();
    answerRound(raced, voters, 0);
    LeaseHolder.Round late = startRound();
    assertThat(late.addresses()).isEqualTo(listAddresses(voters));
    assertThat(late.fallbackAddresses()).isEmpty();

    LeaseHolder.Round next = startRound();
    answerRound(late, voters, 0);
    assertThat(next.addresses()).containsAll(listAddresses(witnesses));
    answerRound(next, witnesses, 0);

    assertThat(startRound().addresses()).containsAll(listAddresses(witnesses));
  }

  /** Rule 7. */
  @Test
  void replyFromAnotherAddressDoesNotCount() {
    LeaseHolder.Round round = startRound();
    answerRound(round, voters.subList(0, 1), 0);
    NodeIdentity clone =
        new NodeIdentity(voters.getLast().getId(), 99, new NodeAddress("other-host", 9700));

    holder.handleReply(clone, createReply(round, 0), state);

    assertThat(holder.getExpiryNanos()).isZero();
  }

  /** Rule 13. A process of a history that an operator has given up can have a higher version. */
  @ParameterizedTest
  @CsvSource({"0,true", "1,false"})
  void openWitnessCountsOnlyInTheSameGeneration(long generationDifference, boolean expectsLease) {
    GrantorGroup group =
        new GrantorGroup(
            GrantorGroup.Kind.WITNESSES,
            TestStates.listGrantors(witnesses),
            3,
            0,
            3,
            List.of(),
            null);
    state =
        TestStates.applyChanges(
            state,
            List.of(
                new StateChange.AcceptRollback(1),
                new StateChange.PutGrantors(new GrantorTable(List.of(group), 0))));
    StateLineage.Position position = new StateLineage.Position(1 - generationDifference, 0, 100);
    long sentNanos = startRound().request().sentNanos();
    holder.handleReply(
        witnesses.getLast().identity(),
        new LeaseReply(identity.bootId(), sentNanos, 0, position, 100, null),
        state);
    startRound();

    answerRound(startRound(), witnesses.subList(0, 2), 0);

    assertThat(holder.getExpiryNanos() > nowNanos).isEqualTo(expectsLease);
  }

  /** Under a stream of metadata changes, the latest reply can always be ahead of a late node. */
  @Test
  void oldestPendingRoundCompletesWhenItsVersionIsApplied() {
    LeaseHolder.Round firstRound = startRound();
    answerRound(firstRound, voters, state.version() + 1);
    for (int lag = 2; lag < 50; lag++) {
      answerRound(startRound(), voters, state.version() + lag);
    }
    assertThat(holder.getExpiryNanos()).isZero();
    assertThat(holder.findDeltaSource(state.version())).isIn(listAddresses(voters));

    state = TestStates.applyChanges(state, List.of());
    holder.applyState(state);

    assertThat(holder.getExpiryNanos())
        .isEqualTo(firstRound.request().sentNanos() + LeaseTimeouts.LEASE_NANOS);
  }

  private LeaseHolder.Round startRound() {
    nowNanos += LeaseTimeouts.RENEWAL_INTERVAL_NANOS;
    return holder.startRound(state, nowNanos);
  }

  private void answerRound(LeaseHolder.Round round, List<NodeInfo> grantors, long requiredVersion) {
    grantors.forEach(
        grantor ->
            holder.handleReply(grantor.identity(), createReply(round, requiredVersion), state));
  }

  private LeaseReply createReply(LeaseHolder.Round round, long requiredVersion) {
    return new LeaseReply(
        identity.bootId(),
        round.request().sentNanos(),
        requiredVersion,
        state.lineage().position(),
        0,
        null);
  }

  private static List<NodeAddress> listAddresses(List<NodeInfo> nodes) {
    return nodes.stream().map(NodeInfo::getAddress).toList();
  }
}
