package wulan.replication;

import static org.assertj.core.api.Assertions.assertThat;
import static wulan.replication.ShardFixture.createIndexItem;
import static wulan.replication.ShardFixture.createItem;
import static wulan.replication.ShardFixture.getResults;
import static wulan.replication.ShardFixture.toBytes;
import static wulan.replication.ShardFixture.toSource;

import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import wulan.api.write.WriteItem;
import wulan.api.write.WriteResult;

/** A retry returns the first results of the items that a later write of their document follows. */
final class RetriedBulkTest extends WriteTestBase {
  /** The coordinator then returns the current document, with that version's sequence number. */
  @Test
  void retriedNoopWhoseLargeValueWasReplacedKeepsItsResultAndReturnsNoOtherSource() {
    fixture.nodes.forEach(node -> node.stores.separateValues());
    writeItems(
        createItem("a", new WriteItem.Index(toBytes("{'text':'" + "x".repeat(10_000) + "'}"))));
    fixture.refreshShard();
    writeItems(createUpdate("a", "1"));
    long requestId = fixture.createRequestId();
    WriteItem[] items = {
      createItem("a", new WriteItem.Update(toSource("1"), null, true, true)),
      createIndexItem("a", "2")
    };
    awaitResults(startAttempt(primary, requestId, 1, items));

    WriteResult retried =
        getResults(fixture.awaitReply(startAttempt(primary, requestId, 2, items))).getFirst();

    assertThat(describeResults(List.of(retried))).containsExactly("NOOP 2");
    assertThat(((WriteResult.Success) retried).source()).isNull();
  }

  private final long requestId = fixture.createRequestId();

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void everyKindOfUnwrittenItemKeepsItsResultAfterFailover(boolean replaysWal) {
    writeItems(createIndexItem("a", "active"), withVersion(createIndexItem("b", "active"), 5));
    WriteItem[] items = {
      createUpdate("a", "active"),
      createItem("a", new WriteItem.Create(toSource("active"))),
      createItem("a", new WriteItem.Index(toBytes("{'value':1}"))),
      withVersion(createIndexItem("b", "late"), 4),
      createUpdate("c", "early"),
      createUpdate("a", "sold"),
      createUpdate("a", "sold"),
      createIndexItem("c", "active"),
      createDelete("a"),
      createDelete("b")
    };
    List<WriteResult> original =
        getResults(fixture.awaitReply(startAttempt(primary, requestId, 1, items)));
    primary.crashNode();
    if (replaysWal) {
      fixture.putDocument("d", "1");
      replica.crashNode();
      replica.startNode();
      assertThat(fixture.getDocument("d")).isEqualTo("1");
    }

    List<WriteResult> retried =
        getResults(fixture.awaitReply(startAttempt(replica, requestId, 2, items)));

    assertThat(describeResults(retried))
        .containsExactly(
            "NOOP 1",
            "409",
            "400",
            "409",
            "404",
            "UPDATED 2",
            "NOOP 2",
            "CREATED 1",
            "DELETED 3",
            "DELETED 6");
    assertThat(retried)
        .usingRecursiveFieldByFieldElementComparatorIgnoringFields("successfulCopyCount")
        .isEqualTo(original);
    assertThat(fixture.getDocument("a")).isNull();
    assertThat(fixture.getDocument("b")).isNull();
    assertThat(fixture.getDocument("c")).isEqualTo("active");
  }

  @Test
  void noOpKeepsItsResultWhenLaterPartOfRequestWrites() {
    fixture.putDocument("a", "active");
    writeItems(
        createItem(
            "large", new WriteItem.Index(toBytes("{'text':'" + "x".repeat(1_100_000) + "'}"))));
    WriteItem[] items = {
      createUpdate("a", "active"), createUpdate("large", "1"), createUpdate("a", "sold")
    };
    awaitResults(startAttempt(primary, requestId, 1, items));
    primary.crashNode();

    assertThat(awaitResults(startAttempt(replica, requestId, 2, items)))
        .containsExactly("NOOP 1", "UPDATED 2", "UPDATED 2");
    assertThat(fixture.getDocument("a")).isEqualTo("sold");
  }

  @Test
  void retriedUpdateReturnsASourceWhoseLargeValueWasReplaced() {
    fixture.nodes.forEach(node -> node.stores.separateValues());
    String text = "x".repeat(10_000);
    writeItems(createItem("a", new WriteItem.Index(toBytes("{'text':'" + text + "'}"))));
    fixture.refreshShard();
    WriteItem update = createItem("a", new WriteItem.Update(toSource("1"), null, true, true));
    awaitResults(startAttempt(primary, requestId, 1, update));
    fixture.putDocument("a", "2");
    fixture.refreshShard();
    primary.crashNode();

    assertThat(getResults(fixture.awaitReply(startAttempt(replica, requestId, 2, update))))
        .extracting(result -> ((WriteResult.Success) result).source())
        .containsExactly(toBytes("{'text':'%s','value':'1'}".formatted(text)));
  }

  @Test
  void retriedUpdatesReturnTheirOwnSourcesAfterLaterWrites() {
    fixture.nodes.forEach(node -> node.stores.separateValues());
    String text = "x".repeat(10_000);
    writeItems(createItem("a", new WriteItem.Index(toBytes("{'text':'" + text + "'}"))));
    fixture.refreshShard();
    WriteItem[] items =
        Stream.of("1", "1", "2")
            .map(value -> createItem("a", new WriteItem.Update(toSource(value), null, true, true)))
            .toArray(WriteItem[]::new);
    awaitResults(startAttempt(primary, requestId, 1, items));
    writeItems(createUpdate("a", "3"));
    primary.crashNode();

    List<WriteResult> retried =
        getResults(fixture.awaitReply(startAttempt(replica, requestId, 2, items)));

    assertThat(retried)
        .extracting(result -> ((WriteResult.Success) result).source())
        .containsExactlyElementsOf(
            Stream.of("1", "1", "2")
                .map(value -> toBytes("{'text':'%s','value':'%s'}".formatted(text, value)))
                .toList());
  }
}
