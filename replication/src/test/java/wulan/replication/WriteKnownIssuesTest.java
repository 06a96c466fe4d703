package wulan.replication;

import static org.assertj.core.api.Assertions.assertThat;
import static wulan.replication.ShardFixture.createIndexItem;
import static wulan.replication.ShardFixture.createItem;
import static wulan.replication.ShardFixture.getResults;
import static wulan.replication.ShardFixture.toBytes;
import static wulan.replication.ShardFixture.toSource;

import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;
import wulan.api.write.WriteItem;
import wulan.api.write.WriteResult;
import wulan.runtime.NodeRuntime;

/** The open bugs of the write path. Each test asserts the right behavior. */
final class WriteKnownIssuesTest extends WriteTestBase {
  @Test
  @ExpectedToFail(
      value = "A replica's backlog is bounded by its operations and bytes, but not by their cost.",
      withExceptions = AssertionError.class)
  void costlyWritesWaitForAReplicaThatIndexesSlowly() {
    for (NodeRuntime.Pool pool :
        List.of(NodeRuntime.Pool.WRITE, NodeRuntime.Pool.REFRESH, NodeRuntime.Pool.IMPORT)) {
      replica.machine.setPoolStalled(pool, true);
    }

    ShardFixture.Reply<?> reply =
        fixture.startWrite(
            primary,
            IntStream.range(0, 20)
                .mapToObj(i -> createIndexItem("costly" + i, "1"))
                .toArray(WriteItem[]::new));
    fixture.runForMillis(5000);

    assertThat(reply.done)
        .as("20 costly writes are acknowledged, and the replica has indexed none")
        .isFalse();
  }

  @Test
  @ExpectedToFail(
      value =
          "A retried update returns no source if a later write has replaced a large value of it.",
      withExceptions = AssertionError.class)
  void retriedUpdateReturnsASourceWhoseLargeValueWasReplaced() {
    fixture.nodes.forEach(node -> node.stores.separateValues());
    writeItems(
        createItem("a", new WriteItem.Index(toBytes("{'text':'" + "x".repeat(10_000) + "'}"))));
    fixture.refreshShard();
    long requestId = fixture.createRequestId();
    WriteItem update = createItem("a", new WriteItem.Update(toSource("1"), null, true, true));
    awaitResults(startAttempt(primary, requestId, 1, update));
    fixture.putDocument("a", "2");

    WriteResult retried =
        getResults(fixture.awaitReply(startAttempt(primary, requestId, 2, update))).getFirst();

    assertThat(((WriteResult.Success) retried).source()).as("the returned source").isNotNull();
  }
}
