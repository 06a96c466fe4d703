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
  private static final int DEFAULT_INTERVAL_MILLIS = 10;

  private final ShardFixture fixture = new ShardFixture(5, 2);

  /**
   * The first write of a batch starts an fsync at once, and the others share the next one. With
   * several shards, each node does so for its primaries and for its replicas. Checkpoints add a
   * few.
   */
  @ParameterizedTest
  @CsvSource({"1, 2.4", "2, 3.95", "20, 4.3"})
  void writesOfABatchShareFsyncsOnEachNode(int shardCount, double maxSyncsPerBatch) {
    List<ShardId> shardIds = createShards(shardCount);
    fixture.nodes.forEach(node -> node.machine.setSyncNanos(Nanos.ofMillis(1)));
    List<ReplicationStats> statsBefore = awaitStats();

    List<ShardFixture.Reply<?>> replies = new ArrayList<>();
    for (int batchIndex = 0; batchIndex < BATCH_COUNT; batchIndex++) {
      for (int i = 0; i < BATCH_SIZE; i++) {
        replies.add(startWrite(shardIds, i));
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

  /** For 10 s, 1,000 independent writes a second start at the multiples of the batch interval. */
  @ParameterizedTest
  @CsvSource({"1, 2550", "2, 4250"})
  void independentWritesShareFsyncs(int shardCount, long maxSyncCount) {
    List<ShardId> shardIds = createShards(shardCount);
    ReplicationStats before = awaitStats().getFirst();

    long startNanos = fixture.simulation.getNanos();
    long arrivalNanos = startNanos;
    for (int i = 0; fixture.simulation.getNanos() < startNanos + Nanos.ofSeconds(10); i++) {
      arrivalNanos += (long) (fixture.simulation.getRandom().nextExponential() * 1e6);
      while (fixture.simulation.getNanos() < arrivalNanos) {
        fixture.runForMillis(DEFAULT_INTERVAL_MILLIS);
      }
      startWrite(shardIds, i % 10);
    }

    ReplicationStats after = awaitStats().getFirst();
    assertThat(after.writtenOperationCount() - before.writtenOperationCount())
        .isGreaterThan(9_500 / shardCount);
    assertThat(after.walSyncCount() - before.walSyncCount()).isBetween(900L, maxSyncCount);
  }

  private List<ShardId> createShards(int shardCount) {
    List<ShardId> shardIds = new ArrayList<>(List.of(ShardFixture.SHARD));
    for (int i = 1; i < shardCount; i++) {
      shardIds.add(new ShardId(new IndexUuid(100 + i), 0));
      fixture.createIndex(shardIds.get(i), List.of(getPrimary(i), getPrimary(i + 1)));
    }
    return shardIds;
  }

  private ShardFixture.Reply<?> startWrite(List<ShardId> shardIds, int documentNumber) {
    int shardIndex = documentNumber % shardIds.size();
    return fixture.startWriteToShards(
        getPrimary(shardIndex),
        List.of(shardIds.get(shardIndex)),
        createIndexItem("id-" + documentNumber, "1"));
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
