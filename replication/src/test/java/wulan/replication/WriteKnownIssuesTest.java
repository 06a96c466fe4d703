package wulan.replication;

import static org.assertj.core.api.Assertions.assertThat;
import static wulan.replication.ShardFixture.createIndexItem;
import static wulan.replication.ShardFixture.createItem;
import static wulan.replication.ShardFixture.getResults;
import static wulan.replication.ShardFixture.toBytes;
import static wulan.replication.ShardFixture.toSource;

import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;
import wulan.api.write.WriteItem;
import wulan.api.write.WriteResult;

/** The open bugs of the write path. Each test asserts the right behavior. */
final class WriteKnownIssuesTest extends WriteTestBase {
  @Test
  @ExpectedToFail(
      value =
          "A retried no-op returns no source if a later item of its bulk has replaced a large value.",
      withExceptions = AssertionError.class)
  void retriedNoopReturnsASourceWhoseLargeValueWasReplaced() {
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

    assertThat(((WriteResult.Success) retried).source()).as("the returned source").isNotNull();
  }

  @Test
  @ExpectedToFail(
      value =
          "A retried update returns no source if its document has changed and the WAL lacks it.",
      withExceptions = AssertionError.class)
  void retriedUpdateReturnsASourceThatTheWalHasReleased() {
    fixture.putDocument("a", "0");
    long requestId = fixture.createRequestId();
    WriteItem update = createItem("a", new WriteItem.Update(toSource("1"), null, true, true));
    awaitResults(startAttempt(primary, requestId, 1, update));
    fixture.putDocument("a", "2");
    fixture.rollOverWal();

    WriteResult retried =
        getResults(fixture.awaitReply(startAttempt(primary, requestId, 2, update))).getFirst();

    assertThat(((WriteResult.Success) retried).source())
        .as("the returned source")
        .isEqualTo(toSource("1"));
  }
}
