package wulan.faults.check;

import static org.assertj.core.api.Assertions.assertThat;
import static wulan.faults.history.Event.Outcome.APPLIED_TO_ABSENT;
import static wulan.faults.history.Event.Outcome.APPLIED_TO_EXISTING;
import static wulan.faults.history.Event.Outcome.CONFLICT;
import static wulan.faults.history.Event.Outcome.MISSING;
import static wulan.faults.history.Event.Outcome.UNKNOWN;
import static wulan.faults.history.Event.WriteKind.DELETE;
import static wulan.faults.history.Event.WriteKind.INDEX;
import static wulan.faults.history.Event.WriteKind.PUBLISH;
import static wulan.faults.history.Event.WriteKind.REPUBLISH;
import static wulan.faults.history.Event.WriteKind.SELL;
import static wulan.faults.history.Event.WriteKind.UPDATE;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import wulan.faults.check.Violation.Rule;
import wulan.faults.history.Document;
import wulan.faults.history.Event;
import wulan.faults.history.Event.CopyScan;
import wulan.faults.history.Event.Facets;
import wulan.faults.history.Event.Get;
import wulan.faults.history.Event.PageStatus;
import wulan.faults.history.Event.Recovery;
import wulan.faults.history.Event.Search;
import wulan.faults.history.Event.SearchKind;
import wulan.faults.history.Event.ShardCounts;
import wulan.faults.history.Event.Write;
import wulan.faults.history.History;

/** As {@link HistoryCheckerTest}, for the rules about searches. */
class SearchHistoryCheckerTest extends HistoryCheckerFixture {
  @Test
  void detectsAPartialResultThatTheSearchHasNotAllowed() {
    ShardCounts partial = new ShardCounts(2, 2, 1, 1, Set.of(0));
    assertValid(createSearch(2, partial));
    assertViolates(
        Rule.SHARD_ACCOUNTING,
        new Search(
            createCall(2, 200),
            KEY.group(),
            partial,
            false,
            0,
            List.of(),
            List.of(),
            null,
            SearchKind.SCORED,
            List.of(),
            true));
  }

  @Test
  void detectsAnErrorThatMiscountsItsShards() {
    assertViolates(
        Rule.SHARD_ACCOUNTING,
        new Search(
            createCall(2, 503),
            KEY.group(),
            new ShardCounts(2, 2, 2, 0, Set.of()),
            false,
            0,
            List.of(),
            List.of(),
            null,
            SearchKind.SCORED,
            List.of(),
            true));
  }

  @Test
  void detectsFacetsThatDisagreeWithTheHits() {
    List<Document> hits = List.of(createDocument(101, 1));
    assertValid(
        FIRST,
        new Search(
            createCall(2, 200),
            KEY.group(),
            COMPLETE,
            false,
            1,
            hits,
            List.of(),
            new Facets(1, 101),
            SearchKind.SCORED,
            List.of(),
            false));
    assertViolates(
        Rule.WRONG_CONTENT,
        FIRST,
        new Search(
            createCall(2, 200),
            KEY.group(),
            COMPLETE,
            false,
            1,
            hits,
            List.of(),
            new Facets(2, 101),
            SearchKind.SCORED,
            List.of(),
            false));
  }

  @ParameterizedTest
  @EnumSource
  void detectsHitsInTheWrongOrder(SearchKind kind) {
    assertValid(FIRST, OTHER_WRITE, createOrderedSearch(kind, SORTED_HITS, SORT_VALUES));
    assertViolates(
        Rule.WRONG_CONTENT,
        FIRST,
        OTHER_WRITE,
        createOrderedSearch(kind, SORTED_HITS.reversed(), SORT_VALUES.reversed()));
    List<Double> missingValues = List.of(Search.MISSING_SORT_VALUE, Search.MISSING_SORT_VALUE);
    assertViolates(
        Rule.WRONG_CONTENT,
        FIRST,
        OTHER_WRITE,
        createOrderedSearch(kind, SORTED_HITS, missingValues));
  }

  @ParameterizedTest
  @EnumSource(names = {"SORTED", "POINT_IN_TIME"})
  void detectsAnIgnoredSort(SearchKind kind) {
    for (List<Double> sortValues : List.of(List.of(1.0, 1.0), SORT_VALUES)) {
      assertViolates(
          Rule.WRONG_CONTENT,
          FIRST,
          OTHER_WRITE,
          createOrderedSearch(kind, SORTED_HITS.reversed(), sortValues));
    }
  }

  @ParameterizedTest
  @EnumSource(names = {"SCROLL", "POINT_IN_TIME"})
  void detectsAnIncompleteLaterPage(SearchKind kind) {
    PageStatus completePage = new PageStatus(COMPLETE, false);
    assertValid(
        FIRST,
        OTHER_WRITE,
        createOrderedSearch(kind, SORTED_HITS, SORT_VALUES, completePage, completePage));
    for (PageStatus page :
        List.of(
            new PageStatus(createPartialCounts(0), false),
            new PageStatus(new ShardCounts(2, 1, 1, 0, Set.of()), false),
            new PageStatus(COMPLETE, true))) {
      assertViolates(
          Rule.SHARD_ACCOUNTING,
          FIRST,
          OTHER_WRITE,
          createOrderedSearch(kind, SORTED_HITS, SORT_VALUES, completePage, page));
    }
  }

  @ParameterizedTest
  @EnumSource
  void rejectsARecordingInWhichOneKindOfSearchNeverHadTwoHits(SearchKind missingKind) {
    List<Event> events = new ArrayList<>();
    for (SearchKind kind : SearchKind.values()) {
      int hitCount = kind == missingKind ? 1 : 2;
      events.add(
          createOrderedSearch(
              kind, SORTED_HITS.subList(0, hitCount), SORT_VALUES.subList(0, hitCount)));
    }
    assertThat(HistoryChecker.findViolations(new History(events)))
        .filteredOn(violation -> violation.evidence().startsWith("no search"))
        .containsExactly(
            new Violation(
                Rule.INCOMPLETE_HISTORY,
                "no search of the kind " + missingKind + " succeeded with several hits"));
  }

  @Test
  void checksAStoredHistoryWithoutSearchKinds(@TempDir Path directory) throws IOException {
    Path file = directory.resolve("history.jsonl");
    new History(
            List.of(
                FIRST,
                OTHER_WRITE,
                createOrderedSearch(SearchKind.SORTED, SORTED_HITS, SORT_VALUES)))
        .writeHistory(file);
    Files.writeString(
        file, Files.readString(file).replace(",\"kind\":\"SORTED\",\"pages\":[]", ""));

    History history = History.readHistory(file);

    assertThat(HistoryChecker.findContradictions(history)).isEmpty();
    assertThat(history.findMissingSearchKinds()).isEmpty();
  }

  @Test
  void detectsASoldListingThatReturns() {
    Write publish = createWrite(1, 101, PUBLISH, APPLIED_TO_ABSENT, 1);
    Write sell = createWrite(2, 102, SELL, APPLIED_TO_EXISTING, 2);
    assertValid(publish, sell, createWrite(3, 103, REPUBLISH, CONFLICT, 0));
    assertViolates(
        Rule.SOLD_LISTING_RETURNED,
        publish,
        sell,
        createWrite(3, 103, REPUBLISH, APPLIED_TO_ABSENT, 1));
  }

  @Test
  void detectsASearchHitThatIsRolledBack() {
    Write unknown = createWrite(2, 102, INDEX, UNKNOWN, 0);
    Search search = createSearch(3, COMPLETE, createDocument(102, 2));
    assertValid(FIRST, unknown, search, createWrite(4, 103, INDEX, APPLIED_TO_EXISTING, 3));
    assertViolates(
        Rule.DIRTY_READ,
        FIRST,
        unknown,
        search,
        createWrite(4, 103, INDEX, APPLIED_TO_EXISTING, 2));
    assertViolates(Rule.STALE_GET, FIRST, unknown, search, createGet(4, 101, 1));
  }

  @Test
  void detectsASearchThatMissesAWriteOfUnknownOutcomeAfterARefresh() {
    Write unknown = createWrite(2, 102, INDEX, UNKNOWN, 0);
    Get get = createGet(3, 102, 2);
    Search search = createSearch(5, COMPLETE, createDocument(101, 1));
    assertValid(FIRST, unknown, get, createRefresh(3), search);
    assertValid(FIRST, unknown, get, createRefresh(5), search);
    assertViolates(Rule.STALE_SEARCH, FIRST, unknown, get, createRefresh(4), search);
  }

  @Test
  void detectsASearchThatMissesAnAcknowledgedWrite() {
    assertValid(FIRST, SECOND, createSearch(2, COMPLETE, createDocument(101, 1)));
    assertViolates(
        Rule.STALE_SEARCH, FIRST, SECOND, createSearch(3, COMPLETE, createDocument(101, 1)));
    assertViolates(Rule.SILENTLY_PARTIAL_SEARCH, FIRST, createSearch(2, COMPLETE));
  }

  @Test
  void detectsAStaleSearchWhileANodeLacksAStateVersion() {
    assertViolates(
        Rule.STALE_SEARCH,
        FIRST,
        SECOND,
        createSearch(4, COMPLETE, createDocument(101, 1)),
        createPoll(0, "uuid", 1, "one"),
        createPoll(9, "uuid", 3, "three"));
  }

  @Test
  void detectsASearchThatMissesADeleteWhoseRepetitionReturnedNotFound() {
    Write unknownDelete = createWrite(2, 102, DELETE, UNKNOWN, 0);
    Search search = createSearch(4, COMPLETE, createDocument(101, 1));
    assertValid(FIRST, unknownDelete, search);
    assertViolates(
        Rule.STALE_SEARCH, FIRST, unknownDelete, createWrite(3, 103, UPDATE, MISSING, 0), search);
  }

  @Test
  void detectsASilentlyPartialSearch() {
    assertValid(FIRST, createRefresh(2), createSearch(3, createPartialCounts(0)));
    assertViolates(
        Rule.SILENTLY_PARTIAL_SEARCH, FIRST, createRefresh(2), createSearch(3, COMPLETE));
  }

  @Test
  void detectsWrongShardCounts() {
    assertViolates(Rule.SHARD_ACCOUNTING, createSearch(1, new ShardCounts(2, 2, 1, 0, Set.of())));
    assertViolates(Rule.SHARD_ACCOUNTING, createSearch(1, new ShardCounts(2, 1, 1, 0, Set.of())));
    assertViolates(Rule.SHARD_ACCOUNTING, createSearch(1, new ShardCounts(2, 2, 1, 1, Set.of())));
  }

  @Test
  void detectsAPartialSearchThatNamesAnotherShard() {
    Document document = createDocument(101, 1);
    CopyScan scan = createScan("a", document);
    assertValid(FIRST, createRefresh(2), createSearch(3, createPartialCounts(0)), scan);
    assertValid(FIRST, createRefresh(2), createSearch(3, createPartialCounts(1), document), scan);
    assertViolates(
        Rule.SILENTLY_PARTIAL_SEARCH,
        FIRST,
        createRefresh(2),
        createSearch(3, createPartialCounts(1)),
        scan);
    assertViolates(
        Rule.SHARD_ACCOUNTING, FIRST, createSearch(3, createPartialCounts(0), document), scan);
  }

  @Test
  void detectsATimeoutWithoutAFailedShardAndAWrongTotal() {
    assertViolates(
        Rule.SHARD_ACCOUNTING,
        new Search(
            createCall(1, 200),
            0,
            COMPLETE,
            true,
            0,
            List.of(),
            List.of(),
            null,
            SearchKind.SCORED,
            List.of(),
            false));
    assertViolates(
        Rule.WRONG_CONTENT,
        new Search(
            createCall(1, 200),
            0,
            createPartialCounts(0),
            false,
            1,
            List.of(),
            List.of(),
            null,
            SearchKind.SCORED,
            List.of(),
            false));
  }

  @Test
  void detectsASoldListingInASearch() {
    Write publish = createWrite(1, 101, PUBLISH, APPLIED_TO_ABSENT, 1);
    Write sell = createWrite(2, 102, SELL, APPLIED_TO_EXISTING, 2);
    Search search = createSearch(4, COMPLETE, createDocument(101, 1));
    assertViolates(Rule.STALE_SEARCH, publish, sell, search);
  }

  @Test
  void rejectsARecordingInWhichOnlyAFinalSearchSucceeded() {
    Violation expected = new Violation(Rule.INCOMPLETE_HISTORY, "no Search succeeded");
    Recovery recovery = new Recovery(createCall(3, 200), "");
    assertThat(
            HistoryChecker.findViolations(
                new History(List.of(recovery, createSearch(4, COMPLETE)))))
        .contains(expected);
    assertThat(
            HistoryChecker.findViolations(
                new History(List.of(recovery, createSearch(2, COMPLETE)))))
        .doesNotContain(expected);
  }

  private static ShardCounts createPartialCounts(int failedShard) {
    return new ShardCounts(2, 2, 1, 1, Set.of(failedShard));
  }

  private static Search createOrderedSearch(
      SearchKind kind, List<Document> hits, List<Double> sortValues, PageStatus... pages) {
    return new Search(
        createCall(2, 200),
        KEY.group(),
        COMPLETE,
        false,
        hits.size(),
        hits,
        sortValues,
        null,
        kind,
        List.of(pages),
        false);
  }
}
