package wulan.simulator.check;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import wulan.api.write.WriteItem;
import wulan.api.write.WriteResult;
import wulan.engineapi.store.Operation;
import wulan.engineapi.store.StoredDocument;
import wulan.replication.protocol.ShardFailures;
import wulan.runtime.Failure;
import wulan.runtime.IndexUuid;
import wulan.runtime.ShardId;
import wulan.simulator.history.ClientCall;
import wulan.simulator.history.GetCall;
import wulan.simulator.history.WriteCall;
import wulan.state.index.IndexMetadata;
import wulan.state.mapping.Mapping;
import wulan.state.settings.Settings;

/** Each history has the committed writes "first" and "second" of one document, in this order. */
class LinearizabilityCheckerTest {
  private static final IndexMetadata INDEX =
      new IndexMetadata(
          new IndexUuid(1), "listings", 1, 1, Settings.EMPTY, Mapping.EMPTY, new TreeMap<>());
  private static final byte[] SOURCE = "{}".getBytes(UTF_8);
  private static final WriteResult CREATED =
      new WriteResult.Success(WriteResult.Kind.CREATED, 1, 0, 1, 2, 2, null);
  private static final WriteResult UPDATED =
      new WriteResult.Success(WriteResult.Kind.UPDATED, 2, 1, 1, 2, 2, null);

  private final WriteCall first = createWrite("first", 1, 2, CREATED);
  private final WriteCall second = createWrite("second", 3, 6, UPDATED);

  @Test
  void acceptsEitherValueWhileAWriteIsInProgress() {
    assertThat(findViolation(first, second, createGet(4, 9, 1), createGet(5, 8, 0))).isNull();
  }

  @Test
  void rejectsGetOfAnOverwrittenValue() {
    assertThat(findViolation(first, second, createGet(7, 8, 0)))
        .startsWith("P4: a stale or uncommitted value");
  }

  @Test
  void rejectsGetThatGoesBackAfterAnotherGet() {
    WriteCall unanswered =
        createWrite(
            "second",
            3,
            4,
            new WriteResult.Failed(new Failure(503, ShardFailures.UNKNOWN_OUTCOME, "")));
    assertThat(findViolation(first, unanswered, createGet(5, 6, 1))).isNull();
    assertThat(findViolation(first, unanswered, createGet(5, 6, 1), createGet(7, 8, 0)))
        .startsWith("P4: a stale or uncommitted value");
  }

  @Test
  void rejectsGetOfAnUncommittedValue() {
    assertThat(findViolation(first, second, createGet(7, 8, 2)))
        .startsWith("P4: a stale or uncommitted value");
  }

  @Test
  void rejectsLostWrite() {
    assertThat(findViolation(first, second, createWrite("third", 7, 8, UPDATED)))
        .startsWith("P1: an acknowledged write is lost");
  }

  @Test
  void rejectsFailedWriteThatWasApplied() {
    assertThat(
            findViolation(
                first,
                createWrite(
                    "second", 3, 4, new WriteResult.Failed(new Failure(429, "rejected", "")))))
        .startsWith("a write that was reported as failed was applied");
  }

  @Test
  void rejectsWritesThatCommitAgainstRealTime() {
    assertThat(
            findViolation(
                createWrite("second", 1, 2, UPDATED), createWrite("first", 3, 4, CREATED)))
        .startsWith("P4: a write is ordered before");
  }

  private static String findViolation(ClientCall... calls) {
    ShardHistory history = new ShardHistory(new ShardId(INDEX.uuid(), 0));
    history.addOperation(
        new Operation(1, 0, "id", "first", 1, SOURCE, 0, Operation.NO_EXTERNAL_VERSION, 0));
    history.addOperation(
        new Operation(1, 1, "id", "second", 2, SOURCE, 0, Operation.NO_EXTERNAL_VERSION, 0));
    try {
      new LinearizabilityChecker(history, "id").checkCalls(List.of(calls));
      return null;
    } catch (AssertionError violation) {
      return violation.getMessage();
    }
  }

  private static WriteCall createWrite(
      String token, long startTick, long endTick, WriteResult result) {
    WriteCall write =
        new WriteCall(
            INDEX,
            startTick,
            new WriteItem("id", token, new WriteItem.Index(SOURCE), WriteItem.Condition.NONE),
            null);
    write.completeCall(endTick, result);
    return write;
  }

  private static GetCall createGet(long startTick, long endTick, long seqNo) {
    return new GetCall(
        INDEX,
        startTick,
        endTick,
        "id",
        new StoredDocument(
            1, seqNo, seqNo + 1, false, null, SOURCE, 0, Operation.NO_EXTERNAL_VERSION, 0));
  }
}
