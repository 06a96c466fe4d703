package wulan.coordinator.document;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import wulan.api.document.DocumentRead;
import wulan.api.document.SourceFilter;
import wulan.replication.protocol.GetResponse;
import wulan.replication.protocol.ShardFailures;
import wulan.replication.protocol.WriteResponse;
import wulan.runtime.Callback;
import wulan.runtime.Failure;
import wulan.runtime.Nanos;

/** The admission of writes and gets on their coordinator. */
class WriteOverloadTest extends DocumentCoordinatorFixture {
  @Test
  void importLeavesMemoryForASmallWrite() {
    coordinator = new DocumentCoordinator(startCoordinatorProcess(), view, master, 8000);
    promoteCopy(0, 1);
    submitWrites(DocumentCoordinator.MIN_IMPORT_ITEM_COUNT);
    submitWrite();
    assertThat(attempts)
        .extracting(attempt -> attempt.request().imported())
        .containsExactly(true, false);
    assertThat(refusals).isEmpty();
  }

  @Test
  void importsWaitForMemoryInABoundedQueue() {
    coordinator = new DocumentCoordinator(startCoordinatorProcess(), view, master, 40_000);
    promoteCopy(0, 1);
    int itemCount = DocumentCoordinator.MIN_IMPORT_ITEM_COUNT;
    for (int count = 0; count < 5; count++) {
      submitWrites(itemCount);
    }
    assertThat(attempts).hasSize(1);
    assertThat(refusals).extracting(Failure::status).containsExactly(429);

    awaitAttempt(0).sendReply(new WriteResponse.Completed(Collections.nCopies(itemCount, CREATED)));
    assertThat(awaitAttempt(1).getShard().items()).hasSize(itemCount);

    simulation.runFor(Nanos.ofSeconds(6));
    assertThat(attempts).hasSize(2);
    assertThat(refusals).extracting(Failure::status).containsExactly(429, 429, 429);
  }

  @Test
  void refusesWholeBulksUnderOverloadButNoRequestOfAnotherKind() {
    sendBulksFasterThanTheyComplete(50, true);

    assertThat(refusals).isNotEmpty().allMatch(failure -> failure.status() == 429);
    assertThat(outcomes).allMatch(outcome -> outcome.result().equals(CREATED));
    assertThat(attempts.getFirst().request().imported()).isFalse();
    assertThat(attempts.getLast().request().imported()).isTrue();
    assertThatThrownBy(
            () ->
                IntStream.range(0, 100).forEach(_ -> coordinator.precheckWrites("listings", 50, 0)))
        .hasMessageContaining("overloaded");
    int attemptCount = attempts.size();
    coordinator.precheckWrites("listings", 100, 0);
    submitWrites(100);
    assertThat(attempts).hasSize(attemptCount + 1);
  }

  @Test
  void refusesWholeImportsUnderOverloadButNoSmallWrite() {
    sendBulksFasterThanTheyComplete(100, true);

    assertThat(refusals).isNotEmpty().allMatch(failure -> failure.status() == 429);
    int attemptCount = attempts.size();
    coordinator.precheckWrites("listings", 1, 1 << 20);
    submitWrite();
    assertThat(attempts).hasSize(attemptCount + 1);
    assertThat(attempts.getLast().request().imported()).isFalse();
  }

  @Test
  void refusesImportsItselfWhileThePrimaryRejectsThem() {
    coordinator = new DocumentCoordinator(startCoordinatorProcess(), view, master);
    promoteCopy(0, 1);

    for (int attemptIndex = 0; attemptIndex < 200; attemptIndex++) {
      IntStream.range(0, 3).forEach(_ -> submitWrites(100));
      awaitAttempt(attemptIndex)
          .sendReply(new WriteResponse.NotExecuted(ShardFailures.createOverloaded(SHARD_ID, 200)));
    }

    assertThat(refusals)
        .anyMatch(failure -> failure.status() == 429 && failure.reason().contains("arrive faster"));
  }

  @Test
  void refusesNoWriteThatThePrimaryHasNotQueued() {
    sendBulksFasterThanTheyComplete(50, false);

    assertThat(refusals).isEmpty();
    assertThat(attempts).hasSize(600);
  }

  @Test
  void refusesNoMultiGetBecauseOfASlowNetwork() {
    coordinator = new DocumentCoordinator(startCoordinatorProcess(), view, master);
    promoteCopy(0, 1);
    getOutcome = new GetResponse.Completed(Collections.nCopies(100, null));
    simulation.getNetwork().addDelayRule((_, _, _) -> Nanos.ofMillis(60));
    List<ReadOutcome> reads = new ArrayList<>();
    for (int count = 0; count < 500; count++) {
      coordinator.readDocuments(
          Collections.nCopies(
              100, new DocumentRead("listings", "1", null, SourceFilter.ALL, false)),
          Callback.createCallback(reads::addAll, failure -> refusals.add(failure.getFailure())));
      simulation.runFor(Nanos.ofMillis(10));
    }
    simulation.runFor(Nanos.ofMillis(200));

    assertThat(refusals.size()).isZero();
    assertThat(reads.size()).isEqualTo(500 * 100);
  }

  /** The primary answers one bulk in three, and reports a queue time if {@code isQueued}. */
  private void sendBulksFasterThanTheyComplete(int itemCount, boolean isQueued) {
    coordinator = new DocumentCoordinator(startCoordinatorProcess(), view, master);
    promoteCopy(0, 1);
    WriteResponse.Outcome outcome =
        new WriteResponse.Completed(Collections.nCopies(itemCount, CREATED));
    for (int attemptIndex = 0; attemptIndex < 200; attemptIndex++) {
      IntStream.range(0, 3).forEach(_ -> submitWrites(itemCount));
      awaitAttempt(attemptIndex)
          .reply()
          .onSuccess(new WriteResponse(List.of(outcome), 0, isQueued ? Nanos.ofSeconds(10) : 0));
    }
    simulation.runFor(Nanos.ofMillis(5));
  }

  @Test
  void rejectsWritesBeyondTheInFlightLimitUntilEarlierOnesComplete() {
    promoteCopy(0, 1);
    submitWrite();
    submitWrite();
    assertThat(refusals).extracting(Failure::status).containsExactly(429);
    awaitAttempt(0).sendReply(new WriteResponse.Completed(List.of(CREATED)));
    assertThat(awaitResult()).isEqualTo(CREATED);
    submitWrite();
    assertThat(attempts).hasSize(2);
  }
}
