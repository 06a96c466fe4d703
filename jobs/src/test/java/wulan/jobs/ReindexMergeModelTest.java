package wulan.jobs;

import static org.assertj.core.api.Assertions.assertThat;
import static wulan.jobs.ModelFeed.Option.EDITS;
import static wulan.jobs.ModelFeed.Option.EQUAL_VERSIONS;
import static wulan.jobs.ModelFeed.Option.INDEX_FIRST;
import static wulan.jobs.ModelFeed.Option.REPLACEMENTS;

import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;
import wulan.api.document.SourceFilter;
import wulan.api.write.CopyRules;
import wulan.api.write.WriteItem;
import wulan.engineapi.store.Operation;
import wulan.jobs.JobAction.VersionType;
import wulan.jobs.ModelIndex.Reindex;
import wulan.jobs.ModelIndex.Write;
import wulan.replication.version.ReplacedRecord;

/**
 * Checks the production merge rule of a reindex on every short feed of one ID. A destination gets
 * the final state of the source and earlier ones, which stand for slices, repeated reindexes,
 * replaced sources and backups.
 */
class ReindexMergeModelTest {
  private static final ModelIndex SOURCE = ModelIndex.createIndex(2);

  private final List<String> violations = new ArrayList<>();
  private long caseCount;
  private long jobCount;

  @AfterEach
  void printCaseCount() {
    System.out.printf("%d violations in %d cases%n", violations.size(), caseCount);
  }

  @ParameterizedTest
  @CsvSource({"UNSET,1,4", "UNSET,3,3", "EXTERNAL,1,3", "EXTERNAL_GTE,1,3"})
  void mergesRecordsInAnyOrder(VersionType versionType, int shardCount, int stepCount) {
    mergeInEveryOrder(versionType, shardCount, stepCount, UnaryOperator.identity());

    assertNoViolation();
  }

  @Test
  void findsWrongOrdersWithoutTheHistoryOfRecords() {
    mergeInEveryOrder(
        VersionType.UNSET,
        1,
        3,
        record -> record.withVersionDetails(record.externalWrite(), record.marker(), null));

    assertThat(violations).isNotEmpty();
  }

  /** Equal versions do not order two routings, so the order within one job matters. */
  @ParameterizedTest
  @CsvSource({"UNSET,1", "UNSET,3", "EXTERNAL,1", "EXTERNAL_GTE,2"})
  void mergesWholeJobsInAnyOrder(VersionType versionType, int shardCount) {
    ModelFeed.generateFeeds(
        SOURCE,
        4,
        Set.of(EDITS, INDEX_FIRST, EQUAL_VERSIONS, REPLACEMENTS),
        feed -> {
          for (ModelIndex earlier : listCompleteStates(feed)) {
            permuteElements(
                List.of(earlier, feed.getFinalState()),
                order -> {
                  ModelIndex destination = ModelIndex.createIndex(shardCount);
                  for (ModelIndex state : order) {
                    destination = destination.mergeIndex(createReindex(versionType, "keep"), state);
                  }
                  checkCopy(feed, destination, order);
                });
          }
        });

    assertNoViolation();
  }

  /**
   * The migration of docs/guide/migration.md: the destination gets the events since before its
   * copy.
   */
  @ParameterizedTest
  @CsvSource({"UNSET,1", "UNSET,2", "EXTERNAL,1", "EXTERNAL,2"})
  void mergesIntoADestinationThatGetsTheFeed(VersionType versionType, int shardCount) {
    ModelFeed.generateFeeds(
        SOURCE,
        4,
        Set.of(),
        feed -> {
          List<Write> writes = feed.writes();
          for (int first = 0; first <= writes.size(); first++) {
            for (ModelIndex copied : feed.states().subList(first, writes.size() + 1)) {
              for (int copyIndex = first; copyIndex <= writes.size(); copyIndex++) {
                ModelIndex destination =
                    applyWrites(ModelIndex.createIndex(shardCount), writes, first, copyIndex)
                        .mergeIndex(createReindex(versionType, "keep"), copied);
                checkCopy(
                    feed,
                    applyWrites(destination, writes, copyIndex, writes.size()),
                    List.of(first, copyIndex, copied.records()));
              }
            }
          }
        });

    assertNoViolation();
  }

  @Test
  void keepsAClientsEditOrDeleteOfTheCopy() {
    ModelFeed.generateFeeds(
        SOURCE,
        3,
        Set.of(EDITS, INDEX_FIRST, REPLACEMENTS),
        feed -> {
          ModelIndex copy =
              ModelIndex.createIndex(1)
                  .mergeIndex(createReindex(VersionType.EXTERNAL, "keep"), feed.getFinalState());
          for (Operation document : copy.listLiveDocuments()) {
            for (String content : new String[] {"edited", null}) {
              ModelIndex edited =
                  copy.applyWrite(new Write(document.routing(), content, WriteItem.Condition.NONE));
              for (ModelIndex state : feed.states()) {
                ModelIndex merged =
                    edited.mergeIndex(createReindex(VersionType.EXTERNAL, "keep"), state);
                checkCase(merged.listContents().equals(edited.listContents()), feed, state);
              }
            }
          }
        });

    assertNoViolation();
  }

  /** A job with a new routing deletes nothing, so the source's last document can remain. */
  @ParameterizedTest
  @EnumSource(names = {"UNSET", "EXTERNAL"})
  void mergesUnderANewRouting(VersionType versionType) {
    ModelFeed.generateFeeds(
        SOURCE,
        4,
        Set.of(EDITS, INDEX_FIRST, REPLACEMENTS),
        feed -> {
          List<String> expected = feed.getFinalState().listContents();
          for (ModelIndex earlier : listCompleteStates(feed)) {
            ModelIndex destination =
                ModelIndex.createIndex(2)
                    .mergeIndex(createReindex(versionType, "=new"), feed.getFinalState())
                    .mergeIndex(createReindex(versionType, "=new"), earlier);
            checkCase(destination.listContents().equals(expected), feed, earlier);
            checkCase(
                !destination.acceptsWrite(
                    new Write("new", "late", new WriteItem.ExternalVersion(1, false))),
                feed,
                earlier);
            destination =
                ModelIndex.createIndex(2)
                    .mergeIndex(createReindex(versionType, "=new"), earlier)
                    .mergeIndex(createReindex(versionType, "=new"), feed.getFinalState());
            checkCase(
                expected.isEmpty() || destination.listContents().equals(expected), feed, earlier);
          }
        });

    assertNoViolation();
  }

  /** Every delete expires at once, as with {@code index.gc_deletes} 0. */
  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3})
  void liveReindexFollowsExpiredDeletes(int shardCount) {
    ModelFeed.generateFeeds(
        SOURCE.withTimes(new ReplacedRecord.Times(0, 1, Long.MIN_VALUE)),
        4,
        Set.of(EDITS, INDEX_FIRST, EQUAL_VERSIONS),
        feed -> {
          Reindex reindex = new Reindex(1, ModelFeed.MIRROR, ModelFeed.MIRROR_RULES, -1);
          for (ModelIndex earlier : listCompleteStates(feed)) {
            List<Operation> changes = new ArrayList<>(feed.getFinalState().records().values());
            changes.removeAll(earlier.records().values());
            permuteElements(
                changes,
                order -> {
                  ModelIndex destination =
                      ModelIndex.createIndex(shardCount).mergeIndex(reindex, earlier);
                  for (Operation record : order) {
                    destination = destination.mergeRecord(reindex, record);
                  }
                  checkCase(
                      destination.listContents().equals(feed.getFinalState().listContents()),
                      feed,
                      order);
                });
          }
        });

    assertNoViolation();
  }

  @Test
  void expiredDeletesRefuseNothingAndAreDropped() {
    ModelFeed.generateFeeds(
        SOURCE,
        3,
        Set.of(EDITS, INDEX_FIRST),
        feed -> {
          ModelIndex expired =
              ModelIndex.createIndex(1)
                  .mergeIndex(createReindex(VersionType.UNSET, "keep"), feed.getFinalState())
                  .withTimes(new ReplacedRecord.Times(10, 5, 5));
          for (Operation document : expired.listLiveDocuments()) {
            Write edit = new Write(document.routing(), "edited", WriteItem.Condition.NONE);
            checkCase(
                expired.applyWrite(edit).records().get(0).countKeyLength()
                    == document.id().length() + document.routing().length(),
                feed,
                edit);
          }
          ModelIndex backup = feed.states().get(1);
          checkCase(
              !expired.listContents().isEmpty()
                  || expired
                      .mergeIndex(createReindex(VersionType.EXTERNAL, "keep"), backup)
                      .listContents()
                      .equals(backup.listContents()),
              feed,
              backup);
        });

    assertNoViolation();
  }

  /** Merges the records of the final state and of two earlier ones, each by a job of its own. */
  private void mergeInEveryOrder(
      VersionType versionType, int shardCount, int stepCount, UnaryOperator<Operation> converter) {
    ModelFeed.generateFeeds(
        SOURCE,
        stepCount,
        Set.of(EDITS, INDEX_FIRST),
        feed -> {
          Set<Set<Operation>> recordSets = new LinkedHashSet<>();
          for (ModelIndex first : feed.states()) {
            for (ModelIndex second : feed.states()) {
              Set<Operation> records = new LinkedHashSet<>(feed.getFinalState().records().values());
              records.addAll(first.records().values());
              records.addAll(second.records().values());
              recordSets.add(records);
            }
          }
          for (Set<Operation> records : recordSets) {
            mergeRemainingRecords(
                feed,
                versionType,
                ModelIndex.createIndex(shardCount),
                records.stream().map(converter).toList());
          }
        });
  }

  private void mergeRemainingRecords(
      ModelFeed feed, VersionType versionType, ModelIndex destination, List<Operation> records) {
    if (records.isEmpty()) {
      checkCase(
          destination.listContents().equals(feed.getFinalState().listContents()),
          feed,
          destination.records());
    }
    for (Operation record : records) {
      mergeRemainingRecords(
          feed,
          versionType,
          destination.mergeRecord(createReindex(versionType, "keep"), record),
          records.stream().filter(other -> !other.equals(record)).toList());
    }
  }

  /** The copy must have the source's document, and must refuse each event of the feed again. */
  private void checkCopy(ModelFeed feed, ModelIndex destination, Object details) {
    checkCase(
        destination.listContents().equals(feed.getFinalState().listContents()), feed, details);
    for (Write write : feed.writes()) {
      if (write.condition() instanceof WriteItem.ExternalVersion event) {
        Write late =
            new Write(
                write.routing(), "late", new WriteItem.ExternalVersion(event.version(), false));
        checkCase(!destination.acceptsWrite(late), feed, List.of(late, details));
      }
    }
  }

  private void checkCase(boolean holds, ModelFeed feed, Object details) {
    caseCount++;
    if (!holds) {
      violations.add(violations.size() < 1000 ? feed.writes() + " with " + details : "");
    }
  }

  private void assertNoViolation() {
    assertThat(caseCount).isGreaterThan(100);
    assertThat(
            violations.stream()
                .filter(text -> !text.isEmpty())
                .min((first, second) -> first.length() - second.length()))
        .isEmpty();
  }

  private Reindex createReindex(VersionType versionType, String routing) {
    JobAction.Copy action =
        new JobAction.Copy(
            "copy",
            SourceFilter.ALL,
            false,
            versionType,
            routing,
            false,
            routing.equals("keep") ? CopyRules.Deletes.APPLY : null);
    return new Reindex(++jobCount, action, action.createRules(true, false, false), Long.MAX_VALUE);
  }

  /** Omits the states in the middle of a move, whose two documents a job reports. */
  private static List<ModelIndex> listCompleteStates(ModelFeed feed) {
    return feed.states().stream().filter(state -> state.listContents().size() < 2).toList();
  }

  private static ModelIndex applyWrites(
      ModelIndex index, List<Write> writes, int startIndex, int endIndex) {
    ModelIndex result = index;
    for (Write write : writes.subList(startIndex, endIndex)) {
      result = result.applyWrite(write);
    }
    return result;
  }

  /** {@code elements} has at most two. */
  private static <T> void permuteElements(List<T> elements, Consumer<List<T>> consumer) {
    consumer.accept(elements);
    consumer.accept(elements.reversed());
  }
}
