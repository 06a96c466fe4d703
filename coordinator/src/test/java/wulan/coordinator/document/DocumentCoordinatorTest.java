package wulan.coordinator.document;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import wulan.replication.protocol.ShardFailures;
import wulan.replication.protocol.WriteResponse;
import wulan.runtime.Nanos;
import wulan.runtime.WulanException;

/** Retries of writes across failovers and hand-overs. */
class DocumentCoordinatorTest extends DocumentCoordinatorFixture {
  @Test
  void retriesTheSameRequestAtOnceWhenAFrozenPrimaryIsReplaced() {
    promoteCopy(0, 1);
    submitWrite();
    promoteCopy(1, 2);

    assertThat(attempts).extracting(Attempt::nodeIndex).containsExactly(0, 1);
    assertThat(attempts)
        .extracting(attempt -> attempt.getShard().retry())
        .containsExactly(false, true);
    assertThat(attempts.get(1).request().requestId())
        .isEqualTo(attempts.get(0).request().requestId());
    assertThat(attempts.get(1).getShard().items().getFirst().id())
        .isEqualTo(attempts.get(0).getShard().items().getFirst().id());

    attempts
        .get(0)
        .sendReply(
            new WriteResponse.NotExecuted(
                WulanException.createRejection("late answer").getFailure()));
    attempts.get(1).sendReply(new WriteResponse.Completed(List.of(CREATED)));
    assertThat(awaitResult()).isEqualTo(CREATED);
  }

  @Test
  void waitsForAPrimaryAndRetriesARefusalAsAFirstAttempt() {
    submitWrite();
    assertThat(attempts).isEmpty();
    promoteCopy(0, 1);
    awaitAttempt(0)
        .sendReply(
            new WriteResponse.NotExecuted(ShardFailures.createNotPrimary(SHARD_ID, "starting")));
    assertThat(awaitAttempt(1).getShard().retry()).isFalse();
  }

  @Test
  void reportsADefiniteFailureOnlyIfNoAttemptCanHaveBeenExecuted() {
    submitWrite();
    assertThat(awaitFailureType()).isEqualTo(ShardFailures.NOT_PRIMARY);

    promoteCopy(0, 1);
    submitWrite();
    assertThat(awaitFailureType()).isEqualTo(ShardFailures.UNKNOWN_OUTCOME);

    submitWrite();
    promoteCopy(1, 2);
    attempts
        .getLast()
        .sendReply(
            new WriteResponse.NotExecuted(
                WulanException.createRejection("queue is full").getFailure()));
    assertThat(awaitFailureType()).isEqualTo(ShardFailures.UNKNOWN_OUTCOME);
  }

  @Test
  void retryRepeatsTheTermAndTheTimeOfTheFirstAttempt() {
    promoteCopy(0, 1);
    submitWrite();
    simulation.runFor(Nanos.ofMillis(500));
    promoteCopy(1, 2);

    assertThat(awaitAttempt(0).getShard().items()).hasSize(1);
    assertThat(awaitAttempt(0).getShard().firstAttempt().primaryTerm()).isEqualTo(1);
    assertThat(awaitAttempt(1).getShard().firstAttempt())
        .isEqualTo(awaitAttempt(0).getShard().firstAttempt());
  }

  @ParameterizedTest
  @ValueSource(longs = {-1_000_000_000, 1_000_000_000})
  void requestTimeAdoptsOnlyALaterTimeOfAPrimary(long skewMicros) {
    promoteCopy(0, 1);
    submitWrite();
    long firstTime = awaitAttempt(0).getShard().getRequestTime();
    awaitAttempt(0)
        .reply()
        .onSuccess(
            new WriteResponse(
                List.of(new WriteResponse.Completed(List.of(CREATED))), firstTime + skewMicros, 0));
    awaitResult();

    submitWrite();

    assertThat(awaitAttempt(1).getShard().getRequestTime() - firstTime - Math.max(0, skewMicros))
        .isBetween(0L, 100_000L);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void sendsAnUnverifiedRetryAgainIfTheFormerPrimaryRefusedTheWrite(boolean refusalArrivesFirst) {
    abandonFirstAttempt();

    for (int attemptIndex : refusalArrivesFirst ? List.of(0, 1) : List.of(1, 0)) {
      awaitAttempt(attemptIndex).sendReply(attemptIndex == 0 ? TERM_ENDED : UNVERIFIED);
      simulation.runFor(Nanos.ofMillis(100));
    }

    assertThat(awaitAttempt(2).getShard().retry()).isFalse();
    awaitAttempt(2).sendReply(new WriteResponse.Completed(List.of(CREATED)));
    assertThat(awaitResult()).isEqualTo(CREATED);
  }

  @Test
  void takesTheResultOfTheFormerPrimaryOnlyAfterItsRetryHasEnded() {
    abandonFirstAttempt();
    awaitAttempt(0).sendReply(new WriteResponse.Completed(List.of(CREATED)));
    simulation.runFor(Nanos.ofMillis(100));
    assertThat(outcomes).isEmpty();

    awaitAttempt(1).sendReply(UNVERIFIED);

    assertThat(awaitResult()).isEqualTo(CREATED);
    assertThat(attempts).hasSize(2);
  }

  @Test
  void ignoresTheRefusalOfTheFormerPrimaryIfARetryCanHaveBeenExecuted() {
    abandonFirstAttempt();
    awaitAttempt(0).sendReply(TERM_ENDED);
    awaitAttempt(1)
        .sendReply(new WriteResponse.Unknown(ShardFailures.createUnknownOutcome(SHARD_ID, "lost")));

    awaitAttempt(2).sendReply(UNVERIFIED);

    assertThat(awaitFailureType()).isEqualTo(ShardFailures.UNKNOWN_OUTCOME);
    assertThat(attempts).hasSize(3);
  }

  @Test
  void takesTheResultOfARetryAfterASecondHandOver() {
    abandonFirstAttempt();
    awaitAttempt(0).sendReply(TERM_ENDED);
    promoteCopy(0, 3);
    awaitAttempt(1).sendReply(new WriteResponse.Completed(List.of(CREATED)));

    awaitAttempt(2).sendReply(UNVERIFIED);

    assertThat(awaitResult()).isEqualTo(CREATED);
  }

  @Test
  void takesTheFirstResultIfBothRetriesAreUnverified() {
    abandonFirstAttempt();
    promoteCopy(0, 3);

    for (int attemptIndex : List.of(2, 1)) {
      awaitAttempt(attemptIndex).sendReply(UNVERIFIED);
      simulation.runFor(Nanos.ofMillis(100));
    }
    awaitAttempt(0).sendReply(new WriteResponse.Completed(List.of(CREATED)));

    assertThat(awaitResult()).isEqualTo(CREATED);
  }

  @Test
  void sendsAWriteAgainOnlyAfterBothFormerPrimariesHaveRefusedIt() {
    abandonFirstAttempt();
    promoteCopy(0, 3);
    awaitAttempt(1).sendReply(TERM_ENDED);
    awaitAttempt(2).sendReply(UNVERIFIED);
    assertThat(awaitAttempt(3).getShard().retry()).isTrue();

    awaitAttempt(3).sendReply(UNVERIFIED);
    awaitAttempt(0).sendReply(TERM_ENDED);

    assertThat(awaitAttempt(4).getShard().retry()).isFalse();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void reportsAnUnknownOutcomeIfTheCallToOneOfTwoFormerPrimariesFails(int lostAttemptIndex) {
    abandonFirstAttempt();
    promoteCopy(0, 3);
    awaitAttempt(lostAttemptIndex)
        .reply()
        .onFailure(new WulanException(503, "node_closed_exception", "closed"));
    awaitAttempt(1 - lostAttemptIndex).sendReply(TERM_ENDED);
    simulation.runFor(Nanos.ofMillis(100));

    for (int attemptIndex = 2; outcomes.isEmpty(); attemptIndex++) {
      assertThat(awaitAttempt(attemptIndex).getShard().retry()).isTrue();
      awaitAttempt(attemptIndex).sendReply(UNVERIFIED);
      simulation.runFor(Nanos.ofMillis(100));
    }

    assertThat(awaitFailureType()).isEqualTo(ShardFailures.UNKNOWN_OUTCOME);
  }

  /** Leaves attempt 0 unanswered on the former primary, and attempt 1 on the new one. */
  private void abandonFirstAttempt() {
    promoteCopy(0, 1);
    submitWrite();
    awaitAttempt(0);
    promoteCopy(1, 2);
  }
}
