package wulan.coordinator.document;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.Collections;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import wulan.api.document.DocumentWrite;
import wulan.api.document.SourceFilter;
import wulan.api.document.WriteOptions;
import wulan.api.document.WriteOutcome;
import wulan.api.write.WriteItem;
import wulan.api.write.WriteResult;
import wulan.engineapi.store.StoredDocument;
import wulan.replication.protocol.GetResponse;
import wulan.replication.protocol.ShardFailures;
import wulan.replication.protocol.WriteResponse;
import wulan.runtime.Callback;
import wulan.runtime.Failure;
import wulan.runtime.Json;
import wulan.runtime.Nanos;
import wulan.runtime.WulanException;
import wulan.state.index.Alias;

/** A write is authorized again before each attempt, and before it returns a source. */
class WriteAuthorizationTest extends DocumentCoordinatorFixture {
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void authorizesAWaitingWriteAgainIfItsAliasGetsAFilter(boolean confinesCredential) {
    putAliases(new Alias("cars", null, null, null, null, null));
    submitWrites("cars", 1);
    authorization.refusalStatus = confinesCredential ? 403 : null;

    putAliases(new Alias("cars", Json.createObject(), null, null, null, null));
    view.startNextVersion();
    promoteCopy(0, 1);

    if (confinesCredential) {
      assertThat(attempts).isEmpty();
      assertThat(((WriteResult.Failed) awaitResult()).failure().status()).isEqualTo(503);
    } else {
      assertThat(awaitAttempt(0).getShard().aliases().stateVersion())
          .isGreaterThanOrEqualTo(view.getState().getIndex("listings").getNameVersion("cars"));
    }
  }

  @ParameterizedTest
  @CsvSource({"401,401", "403,503"})
  void refusesAWaitingWriteWhoseAuthorizationHasEnded(int refusalStatus, int expectedStatus) {
    submitWrite();
    authorization.refusalStatus = refusalStatus;

    promoteCopy(0, 1);

    assertThat(attempts).isEmpty();
    assertThat(((WriteResult.Failed) awaitResult()).failure().status()).isEqualTo(expectedStatus);
  }

  @Test
  void reportsAnUnknownOutcomeIfTheAuthorizationEndsAfterALostAttempt() {
    promoteCopy(0, 1);
    submitWrite();
    authorization.refusalStatus = 401;

    promoteCopy(1, 2);

    assertThat(awaitFailureType()).isEqualTo(ShardFailures.UNKNOWN_OUTCOME);
    assertThat(attempts).hasSize(1);
  }

  @Test
  void sendsNoAttemptWhileTheAuthorizationCannotBeChecked() {
    submitWrite();
    view.leased = false;
    authorization.current = false;
    promoteCopy(0, 1);
    simulation.runFor(Nanos.ofSeconds(1));
    assertThat(attempts).isEmpty();

    authorization.current = true;
    view.leaseWaiters.getFirst().onSuccess(view.getState());

    awaitAttempt(0).sendReply(new WriteResponse.Completed(List.of(CREATED)));
    assertThat(awaitResult()).isEqualTo(CREATED);
  }

  /**
   * With a round trip longer than the lease, a node confirms leases but never holds a current one.
   */
  @Test
  void sendsAnAttemptOnceALeaseCoversItsAuthorization() {
    submitWrite();
    view.leased = false;
    authorization.current = false;
    promoteCopy(0, 1);
    simulation.runFor(Nanos.ofSeconds(1));

    view.leaseWaiters.getFirst().onSuccess(view.getState());

    awaitAttempt(0).sendReply(new WriteResponse.Completed(List.of(CREATED)));
    assertThat(awaitResult()).isEqualTo(CREATED);
  }

  /** The view decides how long a lapse of the lease may delay a write beyond its timeout. */
  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void expiredWriteWaitsForTheLeaseThatItsAuthorizationNeeds(boolean getsLease) {
    submitWrite();
    view.leased = false;
    authorization.current = false;
    promoteCopy(0, 1);
    simulation.runFor(2 * WriteOptions.DEFAULT.timeoutNanos());
    assertThat(outcomes).isEmpty();

    if (getsLease) {
      view.leaseWaiters.getFirst().onSuccess(view.getState());
      awaitAttempt(0).sendReply(new WriteResponse.Completed(List.of(CREATED)));
      assertThat(awaitResult()).isEqualTo(CREATED);
    } else {
      view.leaseWaiters.getFirst().onFailure(new WulanException(503, "timeout", "no lease"));
      assertThat(((WriteResult.Failed) awaitResult()).failure().reason())
          .contains("without the state lease");
    }
  }

  @Test
  void createsNoIndexAfterTheAuthorizationHasEnded() {
    authorization.refusalStatus = 401;

    submitWrites("missing", 1);

    assertThat(master.callbacks).isEmpty();
    assertThat(refusals).extracting(Failure::status).containsExactly(401);
  }

  @Test
  void executedUpdateReturnsNoSourceAfterTheAuthorizationHasEnded() {
    executeUpdate(() -> authorization.refusalStatus = 401);

    assertThat(outcomes.getFirst().substitute())
        .isInstanceOf(WriteOutcome.UnreadableDocument.class);
    assertThat(awaitResult()).isEqualTo(CREATED);
  }

  @Test
  void updateWhoseSourceIsGoneReadsItsOwnVersion() {
    byte[] source = "{\"price\":8,\"text\":\"x\"}".getBytes(UTF_8);
    getOutcome =
        new GetResponse.Completed(
            List.of(new StoredDocument(1, 0, 1, false, null, source, 1, 0, 0)));

    executeUpdate(new SourceFilter(true, List.of("price"), List.of()), null, () -> {});

    WriteOutcome.CurrentDocument current =
        (WriteOutcome.CurrentDocument) outcomes.getFirst().substitute();
    assertThat(List.of(current.primaryTerm(), current.seqNo())).containsExactly(1L, 0L);
    assertThat(current.source()).asString(UTF_8).isEqualTo("{\"price\":8}");
    assertThat(awaitResult()).isEqualTo(CREATED);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void updateWhoseSourceIsGoneReturnsNoLaterState(boolean isDeleted) {
    StoredDocument later = new StoredDocument(2, 7, 3, false, null, "{}".getBytes(UTF_8), 1, 0, 0);
    getOutcome = new GetResponse.Completed(Collections.singletonList(isDeleted ? null : later));

    executeUpdate(SourceFilter.ALL, null, () -> {});

    assertThat(outcomes.getFirst().substitute())
        .isInstanceOf(WriteOutcome.UnreadableDocument.class);
    assertThat(awaitResult()).isEqualTo(CREATED);
  }

  @Test
  void updateWhoseSourceIsGoneKeepsItsResultIfTheGetFails() {
    Failure failure = new Failure(500, "io_exception", "unreadable");
    getOutcome = new GetResponse.Failed(failure);

    executeUpdate(SourceFilter.ALL, null, () -> {});

    assertThat(outcomes.getFirst().substitute())
        .isEqualTo(new WriteOutcome.UnreadableDocument(failure));
    assertThat(awaitResult()).isEqualTo(CREATED);
  }

  @Test
  void currentDocumentIsWithheldAfterTheAuthorizationHasEnded() {
    getOutcome =
        new GetResponse.Completed(
            List.of(new StoredDocument(1, 0, 1, false, null, "{}".getBytes(UTF_8), 1, 0, 0)));
    executeUpdate(SourceFilter.ALL, null, () -> authorization.refusalStatus = 401);

    assertThat(outcomes.getFirst().substitute())
        .isInstanceOf(WriteOutcome.UnreadableDocument.class);
  }

  @ParameterizedTest
  @CsvSource({"true,,true", "true,401,false", "false,,false"})
  void executedUpdateReturnsItsSourceOnlyUnderTheLease(
      boolean getsLease, @Nullable Integer refusalStatus, boolean expectsSource) {
    executeUpdate(
        () -> {
          view.leased = false;
          authorization.current = false;
        });
    assertThat(outcomes).isEmpty();

    authorization.refusalStatus = refusalStatus;
    if (getsLease) {
      view.leaseWaiters.getFirst().onSuccess(view.getState());
    } else {
      view.leaseWaiters
          .getFirst()
          .onFailure(new WulanException(503, "cluster_block_exception", "no lease"));
    }

    assertThat(((WriteResult.Success) awaitResult()).source() != null).isEqualTo(expectsSource);
  }

  private void executeUpdate(Runnable beforeReply) {
    executeUpdate(SourceFilter.ALL, "{}".getBytes(UTF_8), beforeReply);
  }

  /** The primary returns {@code source}. */
  private void executeUpdate(SourceFilter filter, byte @Nullable [] source, Runnable beforeReply) {
    WriteItem.Update update = new WriteItem.Update("{}".getBytes(UTF_8), null, false, filter);
    promoteCopy(0, 1);
    coordinator.writeDocuments(
        List.of(new DocumentWrite("listings", "a", null, update, WriteItem.Condition.NONE, false)),
        OPTIONS,
        authorization,
        Callback.createCallback(outcomes::addAll, failure -> refusals.add(failure.getFailure())));
    Attempt attempt = awaitAttempt(0);
    beforeReply.run();
    attempt.sendReply(
        new WriteResponse.Completed(
            List.of(new WriteResult.Success(WriteResult.Kind.CREATED, 1, 0, 1, 2, 2, source))));
    simulation.runFor(Nanos.ofMillis(10));
  }
}
