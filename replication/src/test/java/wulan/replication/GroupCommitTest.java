package wulan.replication;

import static org.assertj.core.api.Assertions.assertThat;
import static wulan.replication.ShardFixture.createIndexItem;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import wulan.runtime.IndexUuid;
import wulan.runtime.Nanos;
import wulan.runtime.ShardId;

/** Writes that start together, as the coordinators' request batches do, share their fsyncs. */
final class GroupCommitTest {
  private static final int BATCH_COUNT = 100;
  private static final int BATCH_SIZE = 20;
  private static final int BATCH_INTERVAL_MILLIS = 20;

  private final ShardFixture fixture = new ShardFixture(5, 2);

  /**
   * The first write of a batch starts an fsync at once, and the others share the next one. With
   * several shards, each node does so for its primaries and for its replicas. Checkpoints add a
   * few.
   */
  @ParameterizedTest
  @CsvSource({"1, 2.4", "2, 3.95", "20, 4.3"})
  void writesOfABatchShareFsyncsOnEachNode(int shardCount, double maxSyncsPerBatch) {
    List<ShardId> shardIds = new ArrayList<>(List.of(ShardFixture.SHARD));
    for (int i = 1; i < shardCount; i++) {
      shardIds.add(new ShardId(new IndexUuid(100 + i), 0));
      fixture.createIndex(shardIds.get(i), List.of(getPrimary(i), getPrimary(i + 1)));
    }
    fixture.nodes.forEach(node -> node.machine.setSyncNanos(Nanos.ofMillis(1)));
    List<ReplicationStats> statsBefore = awaitStats();

    List<ShardFixture.Reply<?>> replies = new ArrayList<>();
    for (int batchIndex = 0; batchIndex < BATCH_COUNT; batchIndex++) {
      for (int i = 0; i < BATCH_SIZE; i++) {
        int shardIndex = i % shardCount;
        replies.add(
            fixture.startWriteToShards(
                getPrimary(shardIndex),
                List.of(shardIds.get(shardIndex)),
                createIndexItem("id-" + i, "1")));
      }
      fixture.runForMillis(BATCH_INTERVAL_MILLIS);
    }
    fixture.waitUntil(() -> replies.stream().allMatch(reply -> reply.done));

    List<ReplicationStats> statsAfter = awaitStats();
    long writeCount = 0;
    for (int i = 0; i < statsAfter.size(); i++) {
      ReplicationStats before = statsBefore.get(i);
      ReplicationStats after = statsAfter.get(i);
      writeCount += after.writtenOperationCount() - before.writtenOperationCount();
      assertThat(after.walSyncCount() - before.walSyncCount())
          .as("fsyncs of node %d", i)
          .isBetween((long) BATCH_COUNT, (long) (BATCH_COUNT * maxSyncsPerBatch));
    }
    assertThat(writeCount).isEqualTo(BATCH_COUNT * BATCH_SIZE);
  }

  private DataNode getPrimary(int shardIndex) {
    return fixture.nodes.get(shardIndex % 2);
  }

  /** Returns the statistics of the two nodes with copies after their next periodic update. */
  private List<ReplicationStats> awaitStats() {
    fixture.runForMillis(1000);
    return fixture.nodes.stream().limit(2).map(node -> node.service.getStats()).toList();
  }
}
