package wulan.faults.check;

import static org.assertj.core.api.Assertions.assertThat;
import static wulan.faults.history.Event.Outcome.APPLIED_TO_ABSENT;
import static wulan.faults.history.Event.Outcome.APPLIED_TO_EXISTING;
import static wulan.faults.history.Event.Outcome.CONFLICT;
import static wulan.faults.history.Event.Outcome.FAILED;
import static wulan.faults.history.Event.Outcome.MISSING;
import static wulan.faults.history.Event.Outcome.UNKNOWN;
import static wulan.faults.history.Event.WriteKind.COMPARE_AND_SET;
import static wulan.faults.history.Event.WriteKind.CREATE;
import static wulan.faults.history.Event.WriteKind.DELETE;
import static wulan.faults.history.Event.WriteKind.INDEX;
import static wulan.faults.history.Event.WriteKind.UPDATE;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import wulan.faults.check.Violation.Rule;
import wulan.faults.history.Call;
import wulan.faults.history.Document;
import wulan.faults.history.Event;
import wulan.faults.history.Event.CopyScan;
import wulan.faults.history.Event.Get;
import wulan.faults.history.Event.MetadataChange;
import wulan.faults.history.Event.MetadataRead;
import wulan.faults.history.Event.Outcome;
import wulan.faults.history.Event.Recovery;
import wulan.faults.history.Event.StatePoll;
import wulan.faults.history.Event.Write;
import wulan.faults.history.Event.WriteKind;
import wulan.faults.history.History;
import wulan.faults.history.Key;
import wulan.faults.history.Revision;

/**
 * Each test plants a violation, most beside a valid history that differs in one event. A call at
 * time {@code t} lasts from {@code 10t} to {@code 10t + 5}, so calls with equal times overlap.
 */
class HistoryCheckerTest extends HistoryCheckerFixture {
  @Test
  void detectsAStaleGet() {
    assertValid(FIRST, SECOND, createGet(2, 101, 1), createGet(2, 102, 2));
    assertViolates(Rule.STALE_GET, FIRST, SECOND, createGet(3, 101, 1));
    assertViolates(Rule.STALE_GET, FIRST, createEmptyGet(3));
  }

  @Test
  void detectsAGetThatReturnsLessThanAnEarlierGet() {
    Write unknown = createWrite(2, 102, INDEX, UNKNOWN, 0);
    assertValid(FIRST, unknown, createGet(3, 101, 1), createGet(4, 102, 2));
    assertViolates(Rule.STALE_GET, FIRST, unknown, createGet(3, 102, 2), createGet(4, 101, 1));
  }

  @Test
  void detectsADeletedDocumentThatReturns() {
    Write unknownDelete = createWrite(2, 102, DELETE, UNKNOWN, 0);
    assertValid(FIRST, unknownDelete, createGet(3, 101, 1), createEmptyGet(4));
    assertViolates(Rule.STALE_GET, FIRST, unknownDelete, createEmptyGet(3), createGet(4, 101, 1));
    assertViolates(
        Rule.STALE_GET,
        FIRST,
        createWrite(2, 102, DELETE, APPLIED_TO_EXISTING, 2),
        createGet(3, 101, 1));
  }

  @Test
  void detectsAnAbsenceThatPrecedesTheDelete() {
    assertViolates(
        Rule.STALE_GET,
        FIRST,
        createEmptyGet(2),
        createWrite(3, 102, DELETE, APPLIED_TO_EXISTING, 2));
  }

  @Test
  void detectsALostWriteThatIsOverwrittenUnread() {
    assertViolates(
        Rule.LOST_WRITE, FIRST, SECOND, createWrite(3, 103, INDEX, APPLIED_TO_EXISTING, 2));
  }

  @Test
  void detectsWritesOrderedAgainstRealTime() {
    assertValid(SECOND, createWrite(2, 101, INDEX, APPLIED_TO_ABSENT, 1));
    assertViolates(Rule.LOST_WRITE, SECOND, createWrite(3, 101, INDEX, APPLIED_TO_ABSENT, 1));
  }

  @Test
  void detectsARepeatedWrite() {
    Write third = createWrite(3, 103, INDEX, APPLIED_TO_EXISTING, 3);
    assertValid(FIRST, createWrite(2, 102, INDEX, UNKNOWN, 0), third);
    assertViolates(Rule.REPEATED_WRITE, FIRST, third);
    assertViolates(Rule.REPEATED_WRITE, FIRST, createGet(2, 101, 2));
  }

  @Test
  void detectsAFailedWriteThatWasApplied() {
    Write failed = createWrite(2, 102, INDEX, FAILED, 0);
    assertValid(FIRST, failed, createGet(3, 101, 1));
    assertViolates(Rule.FAILED_WRITE_APPLIED, FIRST, failed, createGet(3, 102, 2));
    assertViolates(
        Rule.REPEATED_WRITE, FIRST, failed, createWrite(3, 103, INDEX, APPLIED_TO_EXISTING, 3));
  }

  @Test
  void detectsAWrongCompareAndSetResult() {
    assertValid(FIRST, SECOND, createCompareAndSet(3, 2, APPLIED_TO_EXISTING, 3));
    assertValid(FIRST, SECOND, createCompareAndSet(2, 1, CONFLICT, 0));
    assertViolates(
        Rule.WRONG_WRITE_RESULT, FIRST, SECOND, createCompareAndSet(3, 1, APPLIED_TO_EXISTING, 3));
    assertViolates(Rule.WRONG_WRITE_RESULT, FIRST, SECOND, createCompareAndSet(3, 2, CONFLICT, 0));
  }

  @Test
  void detectsASuccessfulCompareAndSetWithATokenFromBeforeALiveReindex() {
    assertValid(FIRST, createCompareAndSetAfterSwap(1));
    assertViolates(Rule.WRONG_WRITE_RESULT, FIRST, createCompareAndSetAfterSwap(0));
  }

  @Test
  void detectsAResultThatContradictsExistence() {
    assertValid(FIRST, createWrite(2, 102, CREATE, CONFLICT, 0));
    assertViolates(Rule.WRONG_WRITE_RESULT, createWrite(2, 102, CREATE, CONFLICT, 0));
    assertViolates(Rule.WRONG_WRITE_RESULT, FIRST, createWrite(2, 102, UPDATE, MISSING, 0));
    assertViolates(
        Rule.WRONG_WRITE_RESULT, FIRST, createWrite(2, 102, CREATE, APPLIED_TO_ABSENT, 2));
  }

  @Test
  void detectsWrongContent() {
    Write update = createWrite(2, 102, UPDATE, APPLIED_TO_EXISTING, 2);
    assertValid(
        FIRST,
        update,
        new Get(
            createCall(3, 200), KEY, true, new Document(KEY, createRevision(2), 102, 101, true)));
    assertViolates(Rule.WRONG_CONTENT, FIRST, update, createGet(3, 102, 2));
    assertViolates(Rule.WRONG_CONTENT, FIRST, createGet(3, 999, 1));
    assertViolates(
        Rule.WRONG_CONTENT,
        FIRST,
        createSearch(3, COMPLETE, createDocument(101, 1), createDocument(101, 1)));
  }

  @Test
  void detectsDivergentOrIncompleteCopies() {
    CopyScan current = createScan("a", createDocument(101, 1));
    assertValid(FIRST, createRefresh(2), current, createScan("b", createDocument(101, 1)));
    assertViolates(Rule.DIVERGENT_COPIES, FIRST, createRefresh(2), current, createScan("b"));
    assertViolates(
        Rule.SILENTLY_PARTIAL_SEARCH, FIRST, createRefresh(2), createScan("a"), createScan("b"));
  }

  @Test
  void detectsAStateVersionThatDecreasesWithinOneProcess() {
    StatePoll refused = new StatePoll(createCall(2, Call.NOT_SENT), "", 0, "", "");
    assertValid(createPoll(1, "uuid", 5, "five"), refused, createPoll(3, "uuid", 4, "four"));
    assertViolates(
        Rule.STATE_ORDER, createPoll(1, "uuid", 5, "five"), createPoll(3, "uuid", 4, "four"));
  }

  @Test
  void acceptsALowerStateVersionOnlyFromAPollThatSpansARefusedConnection() {
    StatePoll first = createPoll(1, "uuid", 5, "five");
    StatePoll slow = new StatePoll(new Call("node", 20, 20, 90, 200, ""), "", 0, "", "");
    String refusal = "java.net.ConnectException";

    assertValid(
        first,
        slow,
        new Event.MetadataRead(new Call("node", 30, 30, 35, Call.NOT_SENT, refusal), Set.of()));
    assertViolates(
        Rule.STATE_ORDER,
        first,
        slow,
        new Event.MetadataRead(new Call("other", 30, 30, 35, Call.NOT_SENT, refusal), Set.of()));
    assertViolates(
        Rule.STATE_ORDER,
        first,
        slow,
        new Event.MetadataRead(new Call("node", 95, 95, 99, Call.NOT_SENT, refusal), Set.of()));
  }

  @Test
  void detectsTwoHashChains() {
    assertViolates(
        Rule.STATE_HASH, createPoll(1, "uuid", 5, "five"), createPoll(2, "uuid", 5, "other"));
    assertViolates(
        Rule.STATE_HASH, createPoll(1, "uuid", 5, "five"), createPoll(2, "other", 6, "six"));
  }

  @Test
  void detectsAnUndoneMetadataChange() {
    MetadataChange field = new MetadataChange(createCall(1, 200), "index/field", false, true);
    MetadataChange deletion = new MetadataChange(createCall(2, 200), "index", true, true);
    assertValid(field, deletion, new MetadataRead(createCall(3, 200), Set.of()));
    assertViolates(
        Rule.METADATA_UNDONE, field, new MetadataRead(createCall(3, 200), Set.of("index")));
    assertViolates(
        Rule.METADATA_UNDONE, deletion, new MetadataRead(createCall(3, 200), Set.of("index")));
  }

  @Test
  void detectsAnUnexpectedErrorAndAMissingRecovery() {
    assertValid(new Get(createCall(1, 503), KEY, false, null));
    assertViolates(Rule.UNEXPECTED_ERROR, new Get(createCall(1, 404), KEY, false, null));
    assertViolates(Rule.UNEXPECTED_ERROR, new Get(createCall(1, 500), KEY, false, null));
    assertViolates(Rule.NO_RECOVERY, new Recovery(createCall(1, 200), "timed out"));
  }

  @Test
  void acceptsAFailureWithStatus409OnlyAsTheVersionConflictOfACompareAndSet() {
    String conflict = "version_conflict_engine_exception";
    assertValid(FIRST, createFailedWrite(COMPARE_AND_SET, conflict));
    assertViolates(Rule.UNEXPECTED_ERROR, FIRST, createFailedWrite(INDEX, conflict));
    assertViolates(
        Rule.UNEXPECTED_ERROR,
        FIRST,
        createFailedWrite(COMPARE_AND_SET, "illegal_state_exception"));
  }

  @Test
  void acceptsAnotherSequenceNumberOfAWriteOnlyAfterAnAliasSwap() {
    assertValid(FIRST, createGetOfFirst(new Revision(1, 77, 10_001, 1)));
    assertViolates(Rule.REPEATED_WRITE, FIRST, createGetOfFirst(new Revision(1, 77, 2, 0)));
    assertViolates(Rule.REPEATED_WRITE, FIRST, createGetOfFirst(new Revision(2, 77, 10_001, 1)));
  }

  @Test
  void detectsAStaleCopyInASupersededScan() {
    Write unknown = createWrite(1, 101, INDEX, UNKNOWN, 0);
    CopyScan current = createScan("a", createDocument(101, 1)).markSuperseded();
    CopyScan stale = createScan("b").markSuperseded();
    assertValid(unknown, createRefresh(2), current, stale);
    assertViolates(Rule.SILENTLY_PARTIAL_SEARCH, FIRST, createRefresh(2), current, stale);
  }

  @Test
  void detectsADocumentThatIsStoredTwice() {
    Document document = createDocument(101, 1);
    assertViolates(Rule.WRONG_CONTENT, FIRST, createScan("a", document, document));
    assertViolates(
        Rule.WRONG_CONTENT,
        FIRST,
        createScan("a", document),
        new CopyScan(createCall(9, 200), 0, false, 1, "a", List.of(document)));
  }

  @Test
  void detectsAnAlteredSource() {
    assertViolates(
        Rule.WRONG_CONTENT,
        FIRST,
        createSearch(2, COMPLETE, new Document(KEY, createRevision(1), 101, 101, false)));
  }

  @Test
  void detectsASequenceNumberThatTwoKeysOfAShardShare() {
    Key otherKey = new Key(0, 1);
    Write other =
        new Write(
            createCall(2, 200),
            otherKey,
            102,
            INDEX,
            0,
            0,
            APPLIED_TO_ABSENT,
            false,
            createRevision(1));
    Document otherDocument = new Document(otherKey, createRevision(1), 102, 102, true);
    assertValid(
        FIRST,
        other,
        createScan("a", createDocument(101, 1)),
        new CopyScan(createCall(9, 200), 0, false, 1, "a", List.of(otherDocument)));
    assertViolates(
        Rule.LOST_WRITE, FIRST, other, createScan("a", createDocument(101, 1), otherDocument));
  }

  @Test
  void detectsReorderedBulkItems() {
    assertValid(FIRST, createWrite(1, 102, INDEX, APPLIED_TO_EXISTING, 2));
    assertViolates(Rule.BULK_ORDER, FIRST, createWrite(1, 100, INDEX, APPLIED_TO_EXISTING, 2));
  }

  @Test
  void detectsARetryableItemBeforeAnAppliedItemOfItsDocument() {
    Write sale = createWrite(2, 103, DELETE, APPLIED_TO_EXISTING, 2);
    assertValid(FIRST, sale, createWrite(2, 104, INDEX, UNKNOWN, 0));
    assertViolates(
        Rule.RETRY_UNDOES_WRITE,
        FIRST,
        createWrite(2, 102, WriteKind.NO_OP_UPDATE, UNKNOWN, 0),
        sale);
  }

  @Test
  void detectsANoOpOfAStaleVersionAndOneThatWrites() {
    assertValid(FIRST, SECOND, createNoOp(3, 2));
    assertViolates(Rule.WRONG_WRITE_RESULT, FIRST, SECOND, createNoOp(3, 1));
    assertViolates(
        Rule.WRONG_WRITE_RESULT,
        FIRST,
        createWrite(2, 102, WriteKind.NO_OP_UPDATE, APPLIED_TO_EXISTING, 2));
  }

  @Test
  void rejectsARecordingInWhichNoGetSucceeded() {
    History history = new History(List.of(FIRST, new Get(createCall(2, 503), KEY, false, null)));
    assertThat(HistoryChecker.findViolations(history))
        .contains(new Violation(Rule.INCOMPLETE_HISTORY, "no Get succeeded"))
        .doesNotContain(new Violation(Rule.INCOMPLETE_HISTORY, "no Write succeeded"));
  }

  @Test
  void readsTheHistoryThatItWrote(@TempDir Path directory) throws IOException {
    History history =
        new History(
            List.of(
                FIRST,
                createEmptyGet(2),
                createSearch(3, COMPLETE, createDocument(101, 1)),
                createRefresh(4),
                createScan("a"),
                createPoll(10, "uuid", 1, "one"),
                new MetadataChange(createCall(11, 200), "index", false, true),
                new MetadataRead(createCall(12, 200), Set.of("index")),
                new Recovery(createCall(13, 200), "")));
    history.writeHistory(directory.resolve("history.jsonl"));
    assertThat(History.readHistory(directory.resolve("history.jsonl"))).isEqualTo(history);
  }

  private static Write createCompareAndSet(
      long time, long expectedVersion, Outcome outcome, long version) {
    return new Write(
        createCall(time, 200),
        KEY,
        200,
        COMPARE_AND_SET,
        expectedVersion,
        0,
        outcome,
        false,
        createRevision(version));
  }

  private static Write createCompareAndSetAfterSwap(long expectedGeneration) {
    return new Write(
        createCall(2, 200),
        KEY,
        200,
        COMPARE_AND_SET,
        1,
        expectedGeneration,
        APPLIED_TO_EXISTING,
        false,
        new Revision(2, 77, 10_001, 1));
  }

  private static Write createFailedWrite(WriteKind kind, String errorType) {
    Call call = new Call("a", 20, 20, 25, 409, errorType + ": reason");
    return new Write(call, KEY, 200, kind, 1, 0, FAILED, false, null);
  }

  private static Get createGetOfFirst(Revision revision) {
    return new Get(createCall(2, 200), KEY, true, new Document(KEY, revision, 101, 101, true));
  }

  private static Write createNoOp(long time, long version) {
    return new Write(
        createCall(time, 200),
        KEY,
        200,
        WriteKind.NO_OP_UPDATE,
        version,
        0,
        Outcome.UNCHANGED,
        false,
        null);
  }

  private static Get createEmptyGet(long time) {
    return new Get(createCall(time, 404), KEY, true, null);
  }
}
