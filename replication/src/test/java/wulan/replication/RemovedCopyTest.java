package wulan.replication;

import static org.assertj.core.api.Assertions.assertThat;
import static wulan.replication.ShardFixture.SHARD;
import static wulan.replication.ShardFixture.createIndexItem;
import static wulan.replication.ShardFixture.createItem;

import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import wulan.api.job.JobPosition;
import wulan.api.write.RefreshPolicy;
import wulan.api.write.WriteItem;
import wulan.replication.ShardFixture.Reply;
import wulan.replication.job.CursorRecord;
import wulan.replication.protocol.MaintenanceRequest;
import wulan.replication.protocol.SummaryRequest;
import wulan.replication.protocol.WriteResponse;
import wulan.state.StateChange;
import wulan.state.job.Job;

/** No response proves a write while a removed copy can answer a search without it. */
class RemovedCopyTest {
  private static final long JOB_ID = 5;
  private static final WriteItem DELETE = createItem("a", new WriteItem.Delete());

  private final ShardFixture fixture = new ShardFixture(3, 2);
  private final DataNode first = fixture.nodes.get(0);
  private final DataNode second = fixture.nodes.get(1);
  private final DataNode third = fixture.nodes.get(2);

  @BeforeEach
  void writeDocument() {
    fixture.putDocument("a", "1");
    fixture.refreshShard();
  }

  @Test
  void writeWaitsForARemovedReplica() {
    isolateNode(second);

    assertWaitsForLease(second, fixture.startWrite(first, DELETE));
  }

  @Test
  void writeWaitsForADeposedPrimary() {
    isolateNode(first);
    fixture.runForMillis(200);

    assertWaitsForLease(first, fixture.startWrite(second, DELETE));
  }

  @Test
  void importWaitsForARemovedReplica() {
    WriteItem[] items = new WriteItem[ShardFixture.IMPORT_ITEM_COUNT];
    Arrays.setAll(items, index -> createIndexItem("imported-" + index, "1"));
    isolateNode(second);

    assertWaitsForLease(second, fixture.startWrite(first, items));
  }

  @Test
  void notFoundAndRecognizedRetryWaitLikeTheWriteThatTheyProve() {
    isolateNode(second);
    long requestId = fixture.createRequestId();
    fixture.startWrite(
        first, requestId, RefreshPolicy.NONE, fixture.createAttempt(first, 1, DELETE));
    fixture.runForMillis(500);

    assertWaitsForLease(
        second,
        fixture.startWrite(first, DELETE),
        fixture.startWrite(
            first, requestId, RefreshPolicy.NONE, fixture.createAttempt(first, 2, DELETE)));
  }

  @Test
  void jobSummaryAndDrainWaitLikeTheBatchThatTheyProve() {
    Job.Header header =
        new Job.Header(
            JOB_ID,
            first.getId(),
            "delete",
            "",
            "listings",
            0,
            true,
            List.of(SHARD.index()),
            null,
            null,
            List.of(),
            0);
    fixture.master.commitBatch(
        builder ->
            builder.applyChange(
                new StateChange.PutJob(new Job(header, null, null, 1, 1, false, null))));
    fixture.runForMillis(100);
    isolateNode(second);
    WriteItem advance =
        new WriteItem(
            CursorRecord.ID,
            null,
            new WriteItem.Delete(),
            new WriteItem.AdvanceCursor(
                JOB_ID, 0, JobPosition.START, new long[0], null, null, null, 0));
    Reply<WriteResponse.Outcome> batch = fixture.startWrite(first, advance, DELETE);
    fixture.runForMillis(500);
    Reply<SummaryRequest.Summary> summary =
        fixture.callNode(
            first,
            new SummaryRequest(0, ShardFixture.TIMEOUT_NANOS, SHARD, JOB_ID),
            response -> response);

    assertWaitsForLease(
        second, batch, summary, fixture.startMaintenance(first, new MaintenanceRequest.Drain()));
    assertThat(summary.value.cursors()).hasSize(1);
  }

  @Test
  void writeWaitsForACopyThatTheMasterHasRetired() {
    second.link.setConnected(false);
    new RecoveryFixture(fixture).retireCopy(second);
    fixture.runForMillis(100);

    assertWaitsForLease(second, fixture.startWrite(first, DELETE));
  }

  @Test
  void relocationTargetWaitsForARemovalBeforeItsAssignment() {
    isolateNode(second);
    fixture.startWrite(first, DELETE);
    fixture.runForMillis(200);
    fixture.addCopy(third, first);
    fixture.waitUntil(() -> fixture.findPrimary() == third);
    fixture.runForMillis(100);

    assertWaitsForLease(second, fixture.startWrite(third, DELETE));
  }

  @Test
  void restartedPrimaryWaitsForARemovalBeforeItsRestart() {
    isolateNode(second);
    fixture.startWrite(first, DELETE);
    fixture.runForMillis(200);
    first.crashNode();
    first.startNode();
    fixture.waitUntil(() -> fixture.findPrimary() == first);
    fixture.runForMillis(100);

    assertWaitsForLease(second, fixture.startWrite(first, DELETE));
  }

  @Test
  void waitingWriteCausesNoRejectionAndDelaysNoGet() {
    isolateNode(second);
    String largeValue = "x".repeat((int) DataNode.OPTIONS.maxInFlightBytes() / 2);
    Reply<WriteResponse.Outcome> large =
        fixture.startWrite(first, createIndexItem("b", largeValue));
    fixture.runForMillis(500);
    assertThat(fixture.getDocument("a")).isEqualTo("1");

    assertWaitsForLease(second, large, fixture.startWrite(first, DELETE));
  }

  private void isolateNode(DataNode node) {
    node.link.setConnected(false);
    fixture.nodes.stream()
        .filter(other -> other != node)
        .forEach(other -> fixture.partitionNodes(node, other));
    node.markOnline(false);
  }

  /** Expects {@code replies} to succeed, but only after the lease of {@code removed} has ended. */
  private void assertWaitsForLease(DataNode removed, Reply<?>... replies) {
    assertThat(removed.searchDocument("a")).isEqualTo("1");
    assertThat(removed.isReadable()).isTrue();

    fixture.waitUntil(() -> Arrays.stream(replies).anyMatch(reply -> reply.done));

    assertThat(removed.isReadable()).as("the removed copy is readable").isFalse();
    for (Reply<?> reply : replies) {
      Object response = fixture.awaitReply(reply);
      assertThat(response).isNotNull();
      if (response instanceof WriteResponse.Outcome) {
        assertThat(response).isInstanceOf(WriteResponse.Completed.class);
      }
    }
  }
}
