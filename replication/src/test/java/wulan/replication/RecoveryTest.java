package wulan.replication;

import static org.assertj.core.api.Assertions.assertThat;
import static wulan.replication.ShardFixture.SHARD;
import static wulan.replication.ShardFixture.createIndexItem;
import static wulan.replication.ShardFixture.getResults;

import com.fasterxml.jackson.databind.node.TextNode;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import wulan.api.write.RefreshPolicy;
import wulan.engineapi.store.StoreFile;
import wulan.master.shard.ShardDescriptions;
import wulan.master.shard.ShardSupervisor;
import wulan.replication.ShardFixture.Reply;
import wulan.replication.protocol.CopyStats;
import wulan.replication.protocol.GetResponse;
import wulan.replication.protocol.MaintenanceRequest;
import wulan.replication.protocol.WriteRequest;
import wulan.replication.protocol.WriteResponse;
import wulan.runtime.IndexUuid;
import wulan.runtime.Nanos;
import wulan.runtime.ShardId;
import wulan.runtime.disk.Disk;
import wulan.runtime.disk.DiskFile;
import wulan.runtime.network.ByteChunk;
import wulan.runtime.network.Message;
import wulan.runtime.network.Rpc;
import wulan.simulation.SimulatedDisk;
import wulan.state.StateChange;
import wulan.state.admin.CapacityReport;
import wulan.state.settings.Settings;

/** Restarts, catch-up, and damaged, full, empty and old disks. */
final class RecoveryTest {
  private final ShardFixture fixture = new ShardFixture(4, 2);
  private final DataNode first = fixture.nodes.get(0);
  private final DataNode second = fixture.nodes.get(1);
  private final DataNode third = fixture.nodes.get(2);

  @BeforeEach
  void writeDocument() {
    fixture.putDocument("a", "1");
  }

  @Test
  void returningCopyCatchesUpFromTheWal() {
    RecoveryFixture recovery = new RecoveryFixture(fixture);
    second.crashNode();
    fixture.putDocument("a", "2");
    fixture.runForMillis(2000);
    second.startNode();

    fixture.assertConverges(List.of(first, second));
    assertThat(fixture.getStats(second).recovery().source()).isEqualTo(first.getId());
    assertThat(fixture.getStats(second).recovery().copiedBytes()).isBetween(1L, 1000L);
    assertThat(recovery.listMessages(Message.class)).isEmpty();
  }

  @Test
  void copyBehindTheWalRecoversFromTheStore() {
    second.crashNode();
    fixture.rollOverWal();
    second.startNode();

    fixture.assertConverges(List.of(first, second));
    assertThat(fixture.getStats(second).recovery().copiedBytes()).isGreaterThan(1_000_000);
    fixture.runForMillis(1000); // The service computes its stats once a second.
    assertThat(first.service.getStats().walSegmentCount())
        .isLessThanOrEqualTo(DataNode.OPTIONS.retainedSegmentCount());
  }

  /** Scenario 30. */
  @Test
  void acknowledgedWritesSurvivePowerLossAtAnyDiskOperation() {
    for (int operationCount = 1; operationCount < 60; operationCount++) {
      first.machine.getDisk().losePowerAfter(operationCount);
      List<String> acknowledged = new ArrayList<>();
      for (int i = 0; first.machine.isRunning(); i++) {
        Reply<WriteResponse.Outcome> write =
            fixture.startWrite(
                fixture.findPrimary(),
                createIndexItem("id-" + i, operationCount + "x".repeat(30_000)));
        fixture.waitUntil(() -> write.done || !first.machine.isRunning());
        if (write.value instanceof WriteResponse.Completed) {
          acknowledged.add("id-" + i);
        }
      }
      second.machine.losePower();
      first.machine.getDisk().losePower(fixture.simulation.getRandom());
      fixture.master.commitBatch(
          builder -> List.of(first, second).forEach(node -> node.markOnline(builder, false)));
      first.startNode();
      second.startNode();

      for (String id : acknowledged) {
        assertThat(fixture.getDocument(id)).startsWith(operationCount + "x");
      }
      fixture.assertConverges(List.of(first, second));
    }
  }

  /** Scenario 31. */
  @Test
  void failedFsyncStopsTheNodeWithoutAcknowledging() {
    fixture.runForMillis(1000); // The allocation of a spare segment would take the failure.
    second.machine.getDisk().failNextSync();
    first.link.setConnected(false);

    Reply<WriteResponse.Outcome> write = fixture.startWrite(first, createIndexItem("a", "2"));
    fixture.runForMillis(5000);

    assertThat(second.machine.getHaltReason()).contains("fsync");
    assertThat(write.done).isFalse();
    first.link.setConnected(true);
    second.startNode();
    fixture.assertConverges(List.of(first, second));
  }

  /** Scenario 32. */
  @Test
  void lastCopyWithFullDiskKeepsItsWrites() {
    second.crashNode();
    fixture.putDocument("a", "2");
    first.machine.getDisk().setFull(true);
    assertThat(
            fixture
                .awaitReply(fixture.startMaintenance(first, new MaintenanceRequest.Flush()))
                .failure())
        .isNotNull();
    fixture.runForMillis(20_000);

    first.machine.getDisk().setFull(false);

    assertThat(fixture.getDocument("a")).isEqualTo("2");
    fixture.flushCopy(first);
  }

  /** Scenario 32. */
  @Test
  void primaryWithFailedStoreIsReplaced() {
    first.getStore().startFailing();
    fixture.putDocument("a", "2");

    fixture.waitUntil(() -> fixture.getCopy(first) == null);
    fixture.addCopy(first, null);

    fixture.assertConverges(List.of(first, second));
    assertThat(first.searchDocument("a")).isEqualTo("2");
  }

  /** Scenario 33. */
  @Test
  void fileCopyRestartsAfterCorruptChunkAndLostSource() {
    fixture.rollOverWal();
    AtomicInteger chunkCount = new AtomicInteger();
    AtomicInteger sentBytes = new AtomicInteger();
    new RecoveryFixture(fixture).putClusterSetting("indices.recovery.max_bytes_per_sec", "4mb");
    fixture
        .simulation
        .getNetwork()
        .addFilter(
            (_, _, message) -> {
              if (message instanceof Rpc.Reply reply
                  && reply.result() instanceof ByteChunk(ByteBuffer bytes)) {
                bytes.put(0, (byte) (bytes.get(0) ^ (chunkCount.incrementAndGet() == 2 ? 1 : 0)));
                sentBytes.addAndGet(bytes.limit());
              }
              return true;
            });
    fixture.addCopy(third, null);
    fixture.waitUntil(() -> chunkCount.get() > 5 && sentBytes.get() > 1 << 20);
    assertThat(fixture.isActive(third)).isFalse();

    first.crashNode();
    fixture.putDocument("a", "2");

    fixture.assertConverges(List.of(second, third));
  }

  /** Scenario 34. */
  @Test
  void fileCopyRespectsTheCeiling() {
    Settings settings =
        new Settings(
            new TreeMap<>(Map.of("indices.recovery.max_bytes_per_sec", TextNode.valueOf("256kb"))));
    fixture.master.commitBatch(
        builder -> builder.applyChange(new StateChange.PutSettings(settings, Settings.EMPTY)));
    fixture.rollOverWal();

    fixture.addCopy(third, null);
    fixture.assertConverges(fixture.nodes);

    CopyStats.Recovery recovery = fixture.getStats(third).recovery();
    assertThat(recovery.elapsedNanos())
        .isGreaterThan(
            Nanos.ofSeconds(recovery.totalBytes() - StoreFile.BLOCK_BYTES) / (256 << 10));
  }

  @Test
  void copyFromTheWalRespectsTheCeilingAndAChangeAppliesAtOnce() {
    RecoveryFixture recovery = new RecoveryFixture(fixture);
    for (int i = 0; i < 2; i++) {
      fixture.putDocument("large-" + i, "x".repeat(40_000));
    }
    fixture.runForMillis(2000);
    recovery.putClusterSetting("indices.recovery.max_bytes_per_sec", "1b");
    // The first batch is granted at once, and leaves the debt for which the second copy waits.
    fixture.addCopy(third, null);
    fixture.assertConverges(fixture.nodes);
    second.crashNode();
    fixture.putDocument("large-0", "y".repeat(40_000));
    fixture.runForMillis(2000);
    second.startNode();

    fixture.runForMillis(60_000);
    assertThat(fixture.isActive(second)).isFalse();
    recovery.putClusterSetting("indices.recovery.max_bytes_per_sec", "10mb");
    fixture.runForMillis(1000);

    assertThat(fixture.isActive(second)).isTrue();
    assertThat(recovery.listMessages(Message.class)).isEmpty();
  }

  @Test
  void primaryReportsItsSizeAndHandsOverWhenTheMasterAsks() {
    fixture.runForMillis(6000);
    assertThat(first.link.lastCapacityReport.bytesByShard()).containsOnlyKeys(SHARD);
    assertThat(first.link.lastCapacityReport.maxSeqNosByShard()).containsOnlyKeys(SHARD);
    assertThat(second.link.lastCapacityReport.bytesByShard()).isEmpty();

    first.link.capacityReply.onSuccess(
        new CapacityReport.Response(Map.of(SHARD, fixture.getCopy(second).allocationId())));

    fixture.waitUntil(() -> fixture.findPrimary() == second);
    assertThat(fixture.getDocument("a")).isEqualTo("1");
    fixture.assertConverges(List.of(first, second));
  }

  /** Scenario 38. */
  @Test
  void nodeKeepsFollowingTheStateWhileAStoreCannotClose() {
    ShardId otherShard = new ShardId(new IndexUuid(8), 0);
    fixture.createIndex(otherShard, List.of(second));
    fixture.runForMillis(100);
    second.machine.setDiskStalled(true);
    fixture.master.commitBatch(
        builder -> builder.applyChange(new StateChange.RemoveIndex(otherShard.index())));

    first.crashNode();
    fixture.runForMillis(100);

    assertThat(second.stores.findStore(otherShard)).as("still closing").isNotNull();
    fixture.runForMillis(1000);
    assertThat(second.service.getStats().primaryCount()).isEqualTo(1);
    assertThat(second.link.getState()).isSameAs(fixture.master.getState());
  }

  @Test
  void shardThatCannotCommitDoesNotPinTheWal() {
    ShardId otherShard = new ShardId(new IndexUuid(8), 0);
    fixture.createIndex(otherShard, List.of(first, fixture.nodes.get(2)));
    fixture.runForMillis(100);
    first.link.setConnected(false);
    fixture.partitionNodes(first, second);
    fixture.startWrite(first, createIndexItem("a", "uncommitted"));

    for (int i = 0; i < 60; i++) {
      WriteRequest.Shard attempt =
          new WriteRequest.Shard(
              otherShard, 1, 1, false, -1, List.of(createIndexItem("b", "x".repeat(40_000))));
      getResults(
          fixture.awaitReply(
              fixture.startWrite(first, fixture.createRequestId(), RefreshPolicy.NONE, attempt)));
      fixture.runForMillis(300);
    }

    assertThat(first.service.getStats().walSegmentCount())
        .isLessThanOrEqualTo(DataNode.OPTIONS.retainedSegmentCount() + 1);
    restartAll();
    assertThat(fixture.getDocument("a")).isEqualTo("uncommitted");
  }

  @Test
  void restartWaitsForAllCopiesAndPromotesTheLongestLog() {
    fixture.partitionNodes(first, second);
    fixture.startWrite(first, createIndexItem("a", "2"));
    fixture.runForMillis(100);
    crashAll();
    fixture.simulation.getNetwork().healPartitions();
    second.startNode();
    fixture.runForMillis(120_000);
    assertThat(fixture.findPrimary()).isNull();

    first.startNode();

    assertThat(fixture.getDocument("a")).isEqualTo("2");
  }

  @Test
  void restartedCopyNeitherServesNorConfirms() {
    first.link.setConnected(false);
    second.machine.killProcess();
    second.startNode();

    Reply<GetResponse.Outcome> get = fixture.startGet(first, "a");
    fixture.runForMillis(10_000);

    assertThat(get.done).isFalse();
    assertThat(second.isReadable()).isFalse();
  }

  @Test
  void oldDiskIsNeverPromoted() {
    SimulatedDisk backup = second.machine.getDisk().copyDisk();
    fixture.putDocument("a", "2");
    crashAll();
    second.machine.replaceDisk(backup);
    second.startNode(true);
    fixture.runForMillis(120_000);
    assertThat(fixture.findPrimary()).isNull();

    first.startNode();

    fixture.assertConverges(List.of(first, second));
    assertThat(second.searchDocument("a")).isEqualTo("2");
  }

  /** Scenario 20. */
  @Test
  void lastCopyOnEmptyDiskLeavesShardUnavailableUntilOverride() {
    second.crashNode();
    fixture.putDocument("a", "2");
    first.crashNode();
    first.machine.replaceDisk(new SimulatedDisk());
    first.startNode();
    second.startNode();
    fixture.runForMillis(120_000);
    assertThat(fixture.findPrimary()).isNull();

    fixture.acceptDataLoss(second);

    assertThat(fixture.getDocument("a")).isEqualTo("1");
  }

  /** Scenario 20. */
  @Test
  void lastCopyWithoutItsStoreIsNeverPromoted() throws IOException {
    second.crashNode();
    fixture.rollOverWal();
    fixture.flushCopy(first);
    fixture.rollOverWal();
    first.crashNode();
    first.machine.getDisk().getRoot().openDirectory("stores").deleteFile(SHARD.toString());

    first.startNode();
    fixture.runForMillis(120_000);

    assertThat(fixture.findPrimary()).isNull();
    assertThat(ShardDescriptions.explainMissingPrimary(fixture.master.getState(), SHARD))
        .contains("failed copy");
  }

  @Test
  void corruptLastCopyIsUnavailableUntilOverrideDiscardsIt() throws IOException {
    second.crashNode();
    fixture.putDocument("a", "2");
    fixture.flushCopy(first);
    try (DiskFile file =
        first.machine.getDisk().getRoot().openDirectory("stores").openFile(SHARD.toString())) {
      file.truncateFile(12);
    }
    first.getStore().startFailing();
    fixture.putDocument("a", "3");
    fixture.runForMillis(60_000);
    assertThat(fixture.findPrimary()).isNull();
    assertThat(ShardDescriptions.explainMissingPrimary(fixture.master.getState(), SHARD))
        .contains("failed copy");

    fixture.acceptDataLoss(first);

    assertThat(fixture.putDocument("b", "1").seqNo()).isZero();
  }

  @Test
  void secondOverrideRebuildsAReturningCopyOfTheAbandonedHistory() {
    second.crashNode();
    fixture.putDocument("a", "2");
    fixture.flushCopy(first);
    first.crashNode();
    second.startNode();
    fixture.acceptDataLoss(second);
    fixture.putDocument("b", "1");

    first.startNode();
    fixture.waitUntil(() -> fixture.getRouting().findRetainedFiles(first.getId()) != null);
    fixture.acceptDataLoss(second);
    fixture.addCopy(first, null);

    fixture.assertConverges(List.of(first, second));
    assertThat(first.searchDocument("a")).isEqualTo("1");
  }

  @Test
  void copyWithCorruptWalIsNeverPromoted() throws IOException {
    fixture.putDocument("b", "2");
    fixture.putDocument("c", "3");
    crashAll();
    Disk wal = first.machine.getDisk().getRoot().openDirectory("wal");
    try (DiskFile segment =
        wal.openFile(
            wal.listFiles().stream()
                .filter(name -> name.startsWith("segment-"))
                .findFirst()
                .orElseThrow())) {
      segment.writeBytes(4096 + 50, ByteBuffer.wrap(new byte[] {1, 2, 3, 4}));
      segment.syncFile();
    }
    first.startNode();
    fixture.runForMillis(120_000);
    assertThat(fixture.findPrimary()).isNull();

    second.startNode();

    fixture.assertConverges(List.of(first, second));
    assertThat(first.searchDocument("b")).isEqualTo("2");
    second.crashNode();
    first.crashNode();
    first.startNode();
    second.forgetNode();
    assertThat(fixture.getDocument("b")).isEqualTo("2");
  }

  @Test
  void filesAreDeletedOnlyOnceTheReplacementIsInSync() throws IOException {
    fixture.flushCopy(first);
    fixture.runForMillis(200);
    fixture.flushCopy(second);
    long allocationId = fixture.getCopy(second).allocationId();
    fixture.master.commitBatch(
        builder ->
            builder.applyChange(
                new StateChange.PutShard(
                    SHARD,
                    ShardSupervisor.retireCopy(
                        builder.getState(), fixture.getRouting(), allocationId))));
    fixture.runForMillis(10_000);
    assertThat(second.stores.listShards()).containsExactly(SHARD);

    fixture.addCopy(third, null);
    fixture.assertConverges(List.of(first, third));
    fixture.runForMillis(100);

    assertThat(second.stores.listShards()).isEmpty();
  }

  private void crashAll() {
    first.machine.losePower();
    second.machine.losePower();
    fixture.master.commitBatch(
        builder -> List.of(first, second).forEach(node -> node.markOnline(builder, false)));
  }

  private void restartAll() {
    crashAll();
    fixture.simulation.getNetwork().healPartitions();
    first.startNode();
    second.startNode();
  }
}
