package wulan.faults.check;

import static org.assertj.core.api.Assertions.assertThat;
import static wulan.faults.history.Event.Outcome.APPLIED_TO_ABSENT;
import static wulan.faults.history.Event.Outcome.APPLIED_TO_EXISTING;
import static wulan.faults.history.Event.Outcome.FAILED;
import static wulan.faults.history.Event.Outcome.UNKNOWN;
import static wulan.faults.history.Event.WriteKind.INDEX;

import java.util.List;
import java.util.Set;
import wulan.faults.check.Violation.Rule;
import wulan.faults.history.Call;
import wulan.faults.history.Document;
import wulan.faults.history.Event;
import wulan.faults.history.Event.CopyScan;
import wulan.faults.history.Event.Get;
import wulan.faults.history.Event.Outcome;
import wulan.faults.history.Event.Refresh;
import wulan.faults.history.Event.Search;
import wulan.faults.history.Event.SearchKind;
import wulan.faults.history.Event.ShardCounts;
import wulan.faults.history.Event.StatePoll;
import wulan.faults.history.Event.Write;
import wulan.faults.history.Event.WriteKind;
import wulan.faults.history.History;
import wulan.faults.history.Key;
import wulan.faults.history.Revision;

/**
 * Creates and checks events. A call at time {@code t} lasts from {@code 10t} to {@code 10t + 5}.
 */
abstract class HistoryCheckerFixture {
  static final Key KEY = new Key(0, 0);
  static final ShardCounts COMPLETE = new ShardCounts(2, 2, 2, 0, Set.of());
  static final Write FIRST = createWrite(1, 101, INDEX, APPLIED_TO_ABSENT, 1);
  static final Write SECOND = createWrite(2, 102, INDEX, APPLIED_TO_EXISTING, 2);
  static final Document OTHER_DOCUMENT =
      new Document(new Key(KEY.group(), 1), new Revision(1, 2, 1, 0), 102, 102, true);
  static final Write OTHER_WRITE =
      new Write(
          createCall(1, 200),
          OTHER_DOCUMENT.key(),
          102,
          INDEX,
          0,
          0,
          APPLIED_TO_ABSENT,
          false,
          OTHER_DOCUMENT.revision());
  static final List<Document> SORTED_HITS = List.of(OTHER_DOCUMENT, createDocument(101, 1));
  static final List<Double> SORT_VALUES = List.of(102.0, 101.0);

  static void assertValid(Event... events) {
    assertThat(HistoryChecker.findContradictions(new History(List.of(events)))).isEmpty();
  }

  static void assertViolates(Rule rule, Event... events) {
    assertThat(HistoryChecker.findContradictions(new History(List.of(events))))
        .extracting(Violation::rule)
        .contains(rule);
  }

  static Call createCall(long time, int status) {
    return new Call("node", 10 * time, 10 * time, 10 * time + 5, status, "");
  }

  static Revision createRevision(long version) {
    return version == 0 ? null : new Revision(version, version, 1, 0);
  }

  static Document createDocument(long writeId, long version) {
    return new Document(KEY, createRevision(version), writeId, writeId, true);
  }

  static Write createWrite(long time, long writeId, WriteKind kind, Outcome outcome, long version) {
    return new Write(
        createCall(time, outcome == FAILED || outcome == UNKNOWN ? 503 : 200),
        KEY,
        writeId,
        kind,
        0,
        0,
        outcome,
        false,
        createRevision(version));
  }

  static Get createGet(long time, long writeId, long version) {
    return new Get(createCall(time, 200), KEY, true, createDocument(writeId, version));
  }

  static Refresh createRefresh(long time) {
    return new Refresh(createCall(time, 200), true);
  }

  static Search createSearch(long time, ShardCounts shards, Document... hits) {
    return new Search(
        createCall(time, 200),
        KEY.group(),
        shards,
        false,
        hits.length,
        List.of(hits),
        List.of(),
        null,
        SearchKind.SCORED,
        List.of(),
        false);
  }

  static CopyScan createScan(String nodeName, Document... documents) {
    return new CopyScan(createCall(9, 200), 0, false, 0, nodeName, List.of(documents));
  }

  /** Returns a poll of {@code node}, whose state has one active copy on each of {@code holders}. */
  static StatePoll createPoll(long time, String clusterUuid, long version, String hash) {
    return new StatePoll(createCall(time, 200), clusterUuid, version, hash, "master");
  }
}
