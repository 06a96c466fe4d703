package wulan.replication;

import static org.assertj.core.api.Assertions.assertThat;
import static wulan.replication.ShardFixture.SHARD;
import static wulan.replication.ShardFixture.createIndexItem;

import com.fasterxml.jackson.databind.node.TextNode;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import wulan.api.write.WriteItem;
import wulan.replication.ShardFixture.Reply;
import wulan.replication.protocol.ShardFailures;
import wulan.replication.protocol.WriteResponse;
import wulan.replication.write.WriteQueue;
import wulan.runtime.Nanos;
import wulan.runtime.NodeRuntime;
import wulan.state.StateChange;
import wulan.state.settings.Settings;

/** Imports yield to small writes and searches, and only overload rejects them. In virtual time. */
final class ImportTest extends WriteTestBase {
  /** The stores index 100 of the smallest imports a second. */
  @BeforeEach
  void startSearchedCopies() {
    for (DataNode node : List.of(primary, replica)) {
      node.stores.setApplyNanos(Nanos.ofMillis(10) / ShardFixture.IMPORT_ITEM_COUNT);
      node.isReadable();
    }
  }

  @Test
  void smallWriteOvertakesAnImportOnItsShard() {
    fixture.putDocument("small", "0");
    Reply<WriteResponse.Outcome> bulk = startImport(10_000);
    fixture.runForMillis(100);

    for (int count = 1; count <= 5; count++) {
      long startNanos = fixture.simulation.getNanos();
      fixture.putDocument("small", Integer.toString(count));
      assertThat(fixture.simulation.getNanos() - startNanos).isLessThan(Nanos.ofMillis(100));
    }

    assertThat(bulk.done).isFalse();
    assertThat(awaitResults(bulk)).hasSize(10_000).containsOnly("CREATED 1");
  }

  @Test
  void searchDoesNotWaitForAnImportButSeesItOnceAcknowledged() {
    replica.machine.setPoolStalled(NodeRuntime.Pool.IMPORT, true);
    Reply<WriteResponse.Outcome> bulk = startImport(ShardFixture.IMPORT_ITEM_COUNT);
    fixture.waitUntil(() -> replica.service.getDurableSeqNo(SHARD) >= 0);
    fixture.runForMillis(100);
    assertThat(bulk.done).isFalse();
    assertThat(replica.isReadable()).isTrue();

    replica.machine.setPoolStalled(NodeRuntime.Pool.IMPORT, false);

    awaitResults(bulk);
    assertThat(replica.searchDocument("id-63")).isNotNull();
  }

  @Test
  void overloadRejectsWhatHasQueuedAndKeepsTheStoresBusy() {
    List<Reply<WriteResponse.Outcome>> replies = sendImports(900, 4);
    fixture.runForMillis(1000);

    assertThat(replies).allMatch(reply -> reply.done);
    long rejectedCount = replies.stream().filter(ImportTest::isShed).count();
    // The stores index 360 requests meanwhile, and at most 100 are admitted at the end.
    assertThat(replies.size() - rejectedCount).isBetween(320L, 460L);
    assertThat(primary.service.getDurableSeqNo(SHARD) + 1)
        .isEqualTo(ShardFixture.IMPORT_ITEM_COUNT * (replies.size() - rejectedCount));
  }

  @Test
  void overloadRejectsSmallWritesAfterTwentyTimesTheDelay() {
    setMaxQueueDelay("5ms");
    primary.stores.setApplyNanos(Nanos.ofMillis(1));
    List<Reply<WriteResponse.Outcome>> replies = new ArrayList<>();
    while (replies.size() < 2000) {
      replies.add(fixture.startWrite(primary, createIndexItem("id", "x".repeat(4000))));
      fixture.simulation.runFor(Nanos.ofMillis(1) / 2);
    }
    replies.forEach(fixture::awaitReply);

    assertThat(replies)
        .filteredOn(ImportTest::isShed)
        .extracting(
            reply ->
                ((WriteResponse.NotExecuted) reply.value)
                    .failure()
                    .details()
                    .get("queue_delay_millis"))
        .isNotEmpty()
        .allMatch(millis -> Long.parseLong(millis) >= 100);
  }

  @Test
  void settingTurnsTheRejectionOff() {
    setMaxQueueDelay("-1");

    sendImports(100, 0).forEach(this::awaitResults);
  }

  @Test
  void poolOfClientsIsNeverRejected() {
    sendImports(WriteQueue.MAX_UNSHED_COUNT, 0).forEach(this::awaitResults);
  }

  @Test
  void backlogOfASilentReplicaIsNotRejected() {
    fixture.partitionNodes(primary, replica);

    List<Reply<WriteResponse.Outcome>> replies = sendImports(100, 25);

    replies.forEach(this::awaitResults);
    assertThat(fixture.isActive(replica)).isFalse();
  }

  private void setMaxQueueDelay(String value) {
    Settings settings =
        new Settings(
            new TreeMap<>(Map.of("cluster.write.max_queue_delay", TextNode.valueOf(value))));
    fixture.master.commitBatch(
        builder -> builder.applyChange(new StateChange.PutSettings(settings, Settings.EMPTY)));
    fixture.runForMillis(200);
  }

  private List<Reply<WriteResponse.Outcome>> sendImports(int count, int intervalMillis) {
    List<Reply<WriteResponse.Outcome>> replies = new ArrayList<>();
    while (replies.size() < count) {
      replies.add(startImport(ShardFixture.IMPORT_ITEM_COUNT));
      fixture.runForMillis(intervalMillis);
    }
    return replies;
  }

  private Reply<WriteResponse.Outcome> startImport(int itemCount) {
    return fixture.startWrite(
        primary,
        IntStream.range(0, itemCount)
            .mapToObj(index -> createIndexItem("id-" + index, "value"))
            .toArray(WriteItem[]::new));
  }

  private static boolean isShed(Reply<WriteResponse.Outcome> reply) {
    return reply.value instanceof WriteResponse.NotExecuted refusal
        && refusal.failure().status() == 429
        && ShardFailures.isOverloaded(refusal.failure());
  }
}
