package wulan.replication;

import static org.assertj.core.api.Assertions.assertThat;
import static wulan.replication.ShardFixture.createIndexItem;
import static wulan.replication.ShardFixture.createItem;
import static wulan.replication.ShardFixture.getResults;
import static wulan.replication.ShardFixture.toSource;

import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import wulan.api.write.WriteItem;
import wulan.api.write.WriteResult;
import wulan.replication.ShardFixture.Reply;
import wulan.replication.protocol.WriteResponse;
import wulan.state.index.IndexSettings;

/** No answer confirms a write that fewer copies hold than the client requires. */
final class RequiredCopiesTest extends WriteTestBase {
  private final long requestId = fixture.createRequestId();
  private final WriteItem item = createIndexItem("a", "sold");

  @BeforeEach
  void requireAllCopies() {
    fixture.putIndexSetting(IndexSettings.REQUIRED_COPY_COUNT.key(), "all");
    fixture.putDocument("a", "active");
    replica.machine.setPaused(true);
  }

  @Test
  void copyLostAfterAppendGivesUnknownOutcomeThatNoRepetitionConfirms() {
    assertThat(fixture.awaitReply(startAttempt(primary, requestId, 1, item)))
        .isInstanceOf(WriteResponse.Unknown.class);
    assertThat(fixture.getDocument("a")).isEqualTo("sold");

    assertThat(fixture.awaitReply(startAttempt(primary, requestId, 2, item)))
        .isInstanceOf(WriteResponse.Unknown.class);
    for (WriteItem repetition :
        List.of(
            item,
            createUpdate("a", "sold"),
            createItem("a", new WriteItem.Create(toSource("sold"))))) {
      assertThat(fixture.awaitReply(fixture.startWrite(primary, repetition)))
          .isInstanceOf(WriteResponse.NotExecuted.class);
    }
  }

  @Test
  void noOpAndConflictThatBeganBeforeRemovalAreNotConfirmed() {
    List<Reply<WriteResponse.Outcome>> replies =
        List.of(
            fixture.startWrite(primary, item),
            fixture.startWrite(primary, createUpdate("a", "sold")),
            fixture.startWrite(primary, createItem("a", new WriteItem.Create(toSource("sold")))));

    assertThat(replies.stream().map(fixture::awaitReply))
        .allMatch(WriteResponse.Unknown.class::isInstance);
  }

  @Test
  void writeIsAcknowledgedWhenCopyReturnsWithinTimeout() {
    Reply<WriteResponse.Outcome> reply = fixture.startWrite(primary, item);
    fixture.waitUntil(() -> !fixture.isActive(replica));
    fixture.runForMillis(1000);
    assertThat(reply.done).isFalse();

    replica.machine.setPaused(false);

    WriteResult.Success result =
        (WriteResult.Success) getResults(fixture.awaitReply(reply)).getFirst();
    assertThat(result.successfulCopyCount()).isEqualTo(2);
    assertThat(replica.service.getDurableSeqNo(ShardFixture.SHARD)).isEqualTo(result.seqNo());
  }
}
