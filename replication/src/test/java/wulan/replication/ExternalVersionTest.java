package wulan.replication;

import static org.assertj.core.api.Assertions.assertThat;
import static wulan.replication.ShardFixture.createIndexItem;
import static wulan.replication.ShardFixture.createItem;
import static wulan.replication.ShardFixture.toSource;

import java.util.List;
import org.junit.jupiter.api.Test;
import wulan.api.write.WriteItem;

/** A feed's external versions beside unversioned writes. */
final class ExternalVersionTest extends WriteTestBase {
  @Test
  void unversionedUpdatesConsumeNoEventAndVersionNeverFalls() {
    assertThat(
            writeItems(
                withVersion(createIndexItem("a", "active"), 10),
                createUpdate("a", "viewed"),
                createIndexItem("a", "edited"),
                withVersion(createIndexItem("a", "repeated"), 10),
                withVersion(createIndexItem("a", "sold"), 11),
                withVersion(createIndexItem("a", "repeated"), 11),
                withVersion(createIndexItem("a", "renewed"), 20)))
        .containsExactly(
            "CREATED 10", "UPDATED 11", "UPDATED 12", "409", "UPDATED 13", "409", "UPDATED 20");
  }

  @Test
  void tombstoneOfUnversionedDeleteKeepsExternalVersionAfterFailover() {
    writeItems(withVersion(createIndexItem("a", "active"), 5), createDelete("a"));
    fixture.rollOverWal();
    primary.crashNode();

    assertThat(
            writeItems(
                withVersion(createIndexItem("a", "late"), 4),
                withVersion(createIndexItem("a", "repeated"), 5),
                withVersion(createIndexItem("a", "renewed"), 6)))
        .containsExactly("409", "409", "CREATED 7");
  }

  @Test
  void firstEventMustExceedTheVersionOfUnversionedWrites() {
    assertThat(
            writeItems(
                createIndexItem("a", "1"),
                createIndexItem("a", "2"),
                withVersion(createIndexItem("a", "outdated"), 2),
                withVersion(createIndexItem("a", "event"), 3)))
        .containsExactly("CREATED 1", "UPDATED 2", "400", "UPDATED 3");
  }

  @Test
  void versionedUpdateThatChangesNothingStillDefeatsOlderEvent() {
    assertThat(
            writeItems(
                withVersion(createIndexItem("a", "active"), 5),
                withVersion(createUpdate("a", "active"), 7),
                withVersion(createUpdate("a", "sold"), 6)))
        .containsExactly("CREATED 5", "UPDATED 7", "409");
    assertThat(fixture.getDocument("a")).isEqualTo("active");
  }

  @Test
  void lateVersionedUpdateDoesNotRecreateDeletedDocument() {
    WriteItem upsert =
        createItem("a", new WriteItem.Update(toSource("new"), toSource("new"), true, false));

    assertThat(
            writeItems(
                withVersion(createDelete("a"), 7),
                withVersion(upsert, 6),
                withVersion(createUpdate("a", "late"), 6),
                withVersion(createUpdate("a", "early"), 8),
                withVersion(upsert, 8)))
        .containsExactly("NOT_FOUND 7", "409", "409", "404", "CREATED 8");
  }

  @Test
  void repeatedEventUndoesNoLaterWrite() {
    WriteItem event = createRepeatableEvent(5, "1");

    assertThat(writeItems(event, event, createUpdate("a", "2"), event, createDelete("a"), event))
        .containsExactly("CREATED 5", "UPDATED 5", "UPDATED 6", "409", "DELETED 7", "409");
  }

  @Test
  void eventAboveUnversionedWritesCanBeRepeatedAfterFailover() {
    WriteItem event = createRepeatableEvent(11, "sold");
    assertThat(writeItems(createRepeatableEvent(10, "1"), createUpdate("a", "2"), event, event))
        .containsExactly("CREATED 10", "UPDATED 11", "UPDATED 12", "UPDATED 12");
    fixture.rollOverWal();
    primary.crashNode();

    assertThat(writeItems(createRepeatableEvent(11, "corrected"), createUpdate("a", "3"), event))
        .containsExactly("UPDATED 12", "UPDATED 13", "409");
  }

  private static WriteItem createRepeatableEvent(long version, String value) {
    return new WriteItem(
        "a",
        null,
        new WriteItem.Index(toSource(value)),
        new WriteItem.ExternalVersion(version, true));
  }

  @Test
  void eventIsAcceptedAtTheHighestVersion() {
    List<String> results =
        writeItems(
            withVersion(createIndexItem("a", "1"), Long.MAX_VALUE - 1),
            createUpdate("a", "2"),
            createUpdate("a", "3"),
            withVersion(createIndexItem("a", "sold"), Long.MAX_VALUE));

    assertThat(results.subList(1, 4))
        .containsExactly("UPDATED " + Long.MAX_VALUE, "409", "UPDATED " + Long.MAX_VALUE);
  }
}
