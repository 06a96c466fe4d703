package wulan.replication;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import wulan.api.write.RefreshPolicy;
import wulan.api.write.WriteItem;
import wulan.engineapi.store.ShardStore;
import wulan.replication.log.ShardLog;
import wulan.replication.protocol.WriteRequest;
import wulan.runtime.IndexUuid;
import wulan.runtime.NodeRuntime;
import wulan.runtime.ShardId;
import wulan.runtime.disk.Disk;
import wulan.runtime.disk.DiskFile;

class WalRetentionTest {
  private final ShardFixture fixture = new ShardFixture(1, 2);
  private final DataNode replica = fixture.nodes.get(1);

  @Test
  void largeLogThatAwaitsAFlushIsNotRewritten() throws IOException {
    writeWhileReplicaCannotFlush();
    fixture.runForMillis(5000);

    assertThat(measureLargestSegment(replica)).isLessThan(2L * DataNode.OPTIONS.segmentBytes());

    replica.link.receivesStates = true;
    fixture.assertConverges(List.of(replica));
    fixture.waitUntil(
        () ->
            replica.service.getStats().walSegmentCount()
                <= DataNode.OPTIONS.retainedSegmentCount());
  }

  @Test
  void logThatAwaitsItsTurnToFlushIsNotRewritten() throws IOException {
    ShardId earlierShard = new ShardId(new IndexUuid(1), 0);
    fixture.createIndex(earlierShard, fixture.nodes);
    fixture.runForMillis(500);
    replica.link.receivesStates = false;
    WriteItem item =
        ShardFixture.createItem("a", new WriteItem.Index(ShardFixture.toBytes("{'price':1}")));
    fixture.awaitReply(
        fixture.startWrite(
            fixture.nodes.getFirst(),
            fixture.createRequestId(),
            RefreshPolicy.NONE,
            new WriteRequest.Shard(earlierShard, 1, 1, false, -1, List.of(item))));

    for (int i = 0; i < 60; i++) {
      fixture.putDocument("b", "x".repeat(40_000));
      fixture.runForMillis(300);
      assertThat(measureLargestSegment(replica)).isLessThan(2L * DataNode.OPTIONS.segmentBytes());
    }
  }

  @Test
  void evenlyWrittenCopiesCommitInTurnBeforeTheWalIsFull() {
    ShardFixture single = new ShardFixture(1, 1);
    DataNode node = single.nodes.getFirst();
    List<ShardId> shards =
        IntStream.range(100, 116).mapToObj(uuid -> new ShardId(new IndexUuid(uuid), 0)).toList();
    shards.forEach(shard -> single.createIndex(shard, List.of(node)));
    single.runForMillis(500);
    byte[] source = ShardFixture.toBytes("{'value':'" + "x".repeat(500) + "'}");
    WriteItem item = ShardFixture.createItem("a", new WriteItem.Index(source));

    for (int write = 0; node.service.getStats().walSegmentCount() < 3; write++) {
      ShardId shard = shards.get(write % shards.size());
      single.awaitReply(
          single.startWrite(
              node,
              single.createRequestId(),
              RefreshPolicy.NONE,
              new WriteRequest.Shard(shard, 1, 1, false, -1, List.of(item))));
      single.runForMillis(20);
    }

    assertThat(
            shards.stream()
                .filter(shard -> node.stores.findStore(shard).getLastCommit().seqNo() >= 0))
        .hasSizeBetween(shards.size() / 4, shards.size() * 3 / 4);
  }

  @Test
  void largeLogIsNotRewrittenWhileItsStoreOpens() throws IOException {
    writeWhileReplicaCannotFlush();
    replica.machine.killProcess();
    replica.machine.setPoolStalled(NodeRuntime.Pool.BACKGROUND, true);
    replica.startNode();
    fixture.runForMillis(500);
    replica.machine.setPoolStalled(NodeRuntime.Pool.BACKGROUND, false);

    for (int i = 0; i < 100; i++) {
      fixture.runForMillis(5);
      assertThat(measureLargestSegment(replica)).isLessThan(2L * DataNode.OPTIONS.segmentBytes());
    }
  }

  @Test
  void logOfAFailedStoreIsRewrittenInBatchesAndOnlyAfterOtherWrites() throws IOException {
    ShardFixture single = new ShardFixture(1, 1);
    DataNode node = single.nodes.getFirst();
    node.runtime.getFormat().raiseVersion(1, 3);
    ShardId otherShard = new ShardId(new IndexUuid(8), 0);
    single.createIndex(otherShard, List.of(node));
    single.putDocument("a", "1");
    node.getStore().startFailingCommits();
    for (int count = 0; count < 100; count++) {
      single.putDocument("a", "x".repeat(40_000));
    }
    Disk directory = node.machine.getDisk().getRoot().openDirectory("wal");
    String oldestSegment =
        Collections.min(
            directory.listFiles().stream().filter(name -> name.startsWith("segment-")).toList());
    node.stores.failOpening(ShardFixture.SHARD);
    node.getStore()
        .setFault(new ShardStore.Fault("Too many open files", ShardStore.Fault.Kind.TRANSIENT));

    new RecoveryFixture(single).rollOverWal(otherShard);
    single.runForMillis(10_000);

    assertThat(measureLargestSegment(node)).isLessThan(2L * ShardLog.BATCH_BYTES);
    List<String> segments = List.copyOf(directory.listFiles());
    assertThat(segments).doesNotContain(oldestSegment);
    single.runForMillis(10_000);
    assertThat(directory.listFiles()).containsExactlyElementsOf(segments);
  }

  /** The replica lacks a mapping, which delays its flush. */
  private void writeWhileReplicaCannotFlush() {
    replica.link.receivesStates = false;
    fixture.writeItems(
        ShardFixture.createItem("a", new WriteItem.Index(ShardFixture.toBytes("{'price':1}"))));
    fixture.rollOverWal();
  }

  private static long measureLargestSegment(DataNode node) throws IOException {
    Disk directory = node.machine.getDisk().getRoot().openDirectory("wal");
    long maxBytes = 0;
    for (String name : directory.listFiles()) {
      try (DiskFile file = directory.openFile(name)) {
        maxBytes = Math.max(maxBytes, file.getSize());
      }
    }
    return maxBytes;
  }
}
