package wulan.replication.group;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalStateException;

import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import wulan.replication.ShardFixture;
import wulan.replication.group.ReplicaProgress.Membership;
import wulan.runtime.NodeId;
import wulan.runtime.NodeIdentity;
import wulan.runtime.network.NodeAddress;

/** The transitions that would lose an acknowledged write are refused. */
final class ReplicaProgressTest {
  private static final long SESSION = 1;
  private static final long EPOCH = 4;

  private final ReplicaProgress progress =
      new ReplicaProgress(2, new NodeIdentity(new NodeId(3), 5, new NodeAddress("data", 9300)));

  @BeforeEach
  void startJoiningAtSeqNoTen() {
    progress.startSession(SESSION, -1);
    progress.startStreaming(10);
    progress.startJoining(10);
  }

  @Test
  void additionRequiresARefreshOfEveryEarlierCommit() {
    progress.recordAck(createAck(SESSION, 10, 9));
    assertThatIllegalStateException().isThrownBy(() -> progress.requestAddition(EPOCH));

    progress.recordAck(createAck(SESSION, 10, 10));
    progress.requestAddition(EPOCH);

    assertThat(progress.getMembership()).isEqualTo(Membership.ADDITION_REQUESTED);
  }

  @Test
  void requestedCopyStaysRequiredUntilALaterEpochExcludesIt() {
    progress.recordAck(createAck(SESSION, 10, 10));
    progress.requestAddition(EPOCH);
    assertThatIllegalStateException().isThrownBy(progress::abortJoining);
    assertThatIllegalStateException().isThrownBy(() -> progress.leaveInSyncSet(EPOCH));
    assertThat(progress.isReplaceable()).isFalse();

    progress.leaveInSyncSet(EPOCH + 1);

    assertThat(progress.isReplaceable()).isTrue();
  }

  @Test
  void newSessionForgetsTheReportsOfThePreviousOne() {
    progress.recordAck(createAck(SESSION, 10, 10));

    progress.startSession(SESSION + 1, 10);
    progress.startStreaming(3);

    assertThat(progress.getDurableSeqNo()).isEqualTo(-1);
    assertThat(progress.isReadyToAdd()).isFalse();
    assertThatIllegalStateException()
        .isThrownBy(() -> progress.recordAck(createAck(SESSION, 10, 10)));
  }

  @Test
  void copyAheadOfThePrimaryViolatesTheInvariants() {
    progress.recordAck(createAck(SESSION, 10, 10));
    progress.checkInvariants(10);

    assertThatIllegalStateException()
        .isThrownBy(() -> progress.checkInvariants(9))
        .withMessageContaining("ends at seqNo 9");
  }

  private static StreamMessage.Ack createAck(long session, long durableSeqNo, long refreshedSeqNo) {
    return new StreamMessage.Ack(
        new StreamMessage.Header(ShardFixture.SHARD, 1, 2, 5, session),
        0,
        false,
        durableSeqNo,
        durableSeqNo,
        durableSeqNo,
        refreshedSeqNo,
        refreshedSeqNo,
        false,
        false,
        false,
        false);
  }
}
