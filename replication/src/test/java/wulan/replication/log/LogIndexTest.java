package wulan.replication.log;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import net.jqwik.api.Example;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;
import wulan.engineapi.store.Operation;
import wulan.replication.ReplicationOptions;
import wulan.runtime.IndexUuid;
import wulan.runtime.Nanos;
import wulan.runtime.ShardId;

/** Compares the term history and the request table with a plain list of entries. */
final class LogIndexTest {
  @Property(tries = 50)
  void findsTheSameRequestsAsAScan(@ForAll long seed) {
    SplittableRandom random = new SplittableRandom(seed);
    LogIndex index = new LogIndex(ReplicationOptions.DEFAULT.requestTableSize());
    List<LogEntry> entries = new ArrayList<>();
    for (long nanos = 0; nanos < Nanos.ofSeconds(300); nanos += Nanos.ofSeconds(1)) {
      if (random.nextInt(10) == 0) {
        entries.subList(Math.max(0, entries.size() - random.nextInt(40)), entries.size()).clear();
        index.truncateAfter(entries.size() - 1L);
      }
      long requestId = random.nextLong(200);
      for (int item = random.nextInt(20); item >= 0; item--) {
        entries.add(createEntry(1, entries.size(), requestId));
        index.addEntries(List.of(entries.getLast()), 0, nanos);
      }

      long soughtId = random.nextLong(200);
      assertThat(
              index.requests.findMatches(soughtId).reversed().stream()
                  .map(RequestTable.Match::seqNo))
          .containsExactlyElementsOf(
              entries.stream()
                  .filter(entry -> entry.requestId() == soughtId)
                  .map(entry -> entry.operation().seqNo())
                  .filter(seqNo -> seqNo > index.requests.getHorizon())
                  .toList());
    }
    assertThat(entries.size() - 1 - index.requests.getHorizon())
        .isBetween((long) RequestTable.MIN_SIZE, 1300L);
  }

  /** Request times are random, and the table is sometimes replaced by a snapshot of itself. */
  @Property(tries = 200)
  void coversNoRequestWithAnEvictedOperation(@ForAll long seed) {
    SplittableRandom random = new SplittableRandom(seed);
    LogIndex index = new LogIndex(8);
    List<LogEntry> entries = new ArrayList<>();
    int coveredCount = 0;
    for (int step = 0; step < 300; step++) {
      long requestTime = 1 + step + random.nextLong(20);
      for (int item = random.nextInt(3); item >= 0; item--) {
        Operation operation = createEntry(1, entries.size(), 0).operation();
        entries.add(new LogEntry(operation, step, item, false, List.of(), requestTime));
        index.addEntries(List.of(entries.getLast()), 0, 0);
      }
      if (random.nextInt(20) == 0) {
        RequestTable.Snapshot snapshot = index.requests.createSnapshot();
        entries.subList(Math.max(0, entries.size() - random.nextInt(12)), entries.size()).clear();
        if (random.nextBoolean()) {
          index.truncateAfter(entries.size() - 1L);
        } else {
          index.restartAt(entries.size());
          index.requests.restoreSnapshot(snapshot, 0);
        }
      }

      for (LogEntry entry : entries) {
        if (index.requests.coversRequest(entry.requestId(), entry.requestTime(), -1)) {
          assertThat(index.requests.findMatches(entry.requestId()))
              .anyMatch(match -> match.seqNo() == entry.operation().seqNo());
        }
      }
      coveredCount += index.requests.coversRequest(-1, step + 21, -1) ? 1 : 0;
    }
    assertThat(coveredCount).as("steps that cover a lost request with a later time").isEqualTo(300);
  }

  @Example
  void replayedTimeBoundDoesNotCoverOperationsThatCanHaveBeenReplaced() {
    List<Consumer<LogIndex>> replacements =
        List.of(index -> index.truncateAfter(5), LogIndex::recordCorruption);
    assertThat(coversLaterRequestAfterReplay(_ -> {}, 9)).isTrue();
    assertThat(coversLaterRequestAfterReplay(_ -> {}, 10)).isFalse();
    assertThat(replacements).noneMatch(change -> coversLaterRequestAfterReplay(change, 9));
  }

  @Example
  void timeBoundOmitsTheEntriesThatTheWalStillHas() {
    LogIndex index = new LogIndex(100);
    for (int seqNo = 0; seqNo < 10; seqNo++) {
      Operation operation = createEntry(1, seqNo, 0).operation();
      index.addEntries(
          List.of(new LogEntry(operation, seqNo, 0, false, List.of(), 100 + seqNo)), 0, 0);
    }

    index.positions.removeBefore(4);

    assertThat(index.computeTimeBound()).isEqualTo(new RequestTable.TimeBound(0, 3, 103));
  }

  /** Replays a summary up to sequence number 9 and {@code change}, and attaches a commit. */
  private static boolean coversLaterRequestAfterReplay(
      Consumer<LogIndex> change, long commitSeqNo) {
    LogIndex index = new LogIndex(8);
    index.replayTimeBound(
        new WalRecord.Summary(
            new ShardId(new IndexUuid(1), 0),
            9,
            9,
            false,
            1,
            new RequestTable.TimeBound(0, 9, 100)));
    change.accept(index);
    index.attachCommit(commitSeqNo, TermHistory.EMPTY.extendHistory(1, 0));
    assertThat(index.requests.coversRequest(1, 100, -1)).isFalse();
    return index.requests.coversRequest(1, 101, -1);
  }

  @Property(tries = 10)
  void horizonRarelyMovesUnderSteadyWrites(
      @ForAll @IntRange(min = 100, max = 1000) int writesPerSecond) {
    LogIndex index = new LogIndex(ReplicationOptions.DEFAULT.requestTableSize());
    Set<Long> horizons = new HashSet<>();
    int writeCount = 200 * writesPerSecond;
    for (int seqNo = 0; seqNo < writeCount; seqNo++) {
      index.addEntries(
          List.of(createEntry(1, seqNo, seqNo)), 0, Nanos.ofSeconds(seqNo) / writesPerSecond);
      horizons.add(index.requests.getHorizon());
    }

    assertThat(horizons).hasSizeBetween(10, 100);
  }

  @Example
  void sizeOfAnEntryIncludesItsRouting() {
    Operation cursors = new Operation(1, 0, "", "x".repeat(100_000), 1, null, 0, -1, 0);

    assertThat(cursors.estimateBytes()).isGreaterThan(100_000);
    assertThat(new LogEntry(cursors, 0, 0, false).estimateBytes()).isGreaterThan(100_000);
  }

  @Property(tries = 300)
  void matchPointIsTheEndOfTheCommonPrefix(@ForAll long seed) {
    SplittableRandom random = new SplittableRandom(seed);
    List<Long> first = extendLog(List.of(), 1, random);
    List<Long> second = extendLog(first.subList(0, random.nextInt(first.size() + 1)), 100, random);
    int commonLength = 0;
    while (commonLength < Math.min(first.size(), second.size())
        && first.get(commonLength).equals(second.get(commonLength))) {
      commonLength++;
    }

    TermHistory primaryTerms = toHistory(second).extendHistory(1000, second.size());

    assertThat(toHistory(first).findMatchPoint(primaryTerms, first.size() - 1L))
        .isEqualTo(commonLength - 1L);
  }

  private static List<Long> extendLog(List<Long> prefix, long firstTerm, SplittableRandom random) {
    List<Long> terms = new ArrayList<>(prefix);
    long term = firstTerm;
    for (int remaining = random.nextInt(12); remaining > 0; remaining--) {
      term += random.nextInt(3) / 2;
      terms.add(term);
    }
    return terms;
  }

  private static TermHistory toHistory(List<Long> terms) {
    TermHistory history = TermHistory.EMPTY;
    for (int seqNo = 0; seqNo < terms.size(); seqNo++) {
      history = history.extendHistory(terms.get(seqNo), seqNo);
    }
    return history;
  }

  private static LogEntry createEntry(long term, long seqNo, long requestId) {
    return new LogEntry(
        new Operation(term, seqNo, "id", null, 1, null, 0, 1, 0), requestId, 0, false);
  }
}
