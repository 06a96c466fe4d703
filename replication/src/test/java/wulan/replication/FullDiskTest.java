package wulan.replication;

import static org.assertj.core.api.Assertions.assertThat;
import static wulan.replication.ShardFixture.SHARD;
import static wulan.replication.ShardFixture.createIndexItem;

import java.io.IOException;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import wulan.replication.ShardFixture.Reply;
import wulan.replication.protocol.WriteResponse;
import wulan.replication.testing.StoreModel;
import wulan.runtime.Failure;
import wulan.runtime.NodeRuntime;
import wulan.runtime.disk.Disk;
import wulan.simulation.SimulatedDisk;
import wulan.state.StateChange;
import wulan.state.settings.ClusterSettings;
import wulan.state.shard.ShardRouting;

/** A full disk refuses writes, and affects nothing else. */
final class FullDiskTest {
  private static final int STORE_BYTES = 16 << 20;
  private static final long LARGE_CAPACITY_BYTES = 1L << 30;

  private final ShardFixture fixture = new ShardFixture(4, 2);
  private final RecoveryFixture recovery = new RecoveryFixture(fixture);
  private final DataNode first = fixture.nodes.get(0);
  private final DataNode second = fixture.nodes.get(1);

  @BeforeEach
  void fillShard() {
    recovery.setStoreModel(new StoreModel(STORE_BYTES, 0));
    fixture.putDocument("a", "1");
    recovery.rollOverWal(SHARD);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void writesAreRefusedBeforeAnyCopysDiskIsFullAndResumeWithFreeSpace(int nodeIndex) {
    ShardRouting routing = fixture.getRouting();
    SimulatedDisk disk = fixture.nodes.get(nodeIndex).machine.getDisk();
    disk.setCapacity(disk.getUsedBytes() + STORE_BYTES / 8);

    Failure refusal = writeUntilRefused();

    assertThat(refusal.status()).isEqualTo(429);
    assertThat(refusal.reason()).contains("flood-stage watermark", "[data-" + nodeIndex + "]");
    fixture.runForMillis(30_000);
    assertCopiesServe();
    assertThat(fixture.getRouting()).isEqualTo(routing);
    disk.setCapacity(LARGE_CAPACITY_BYTES);
    fixture.runForMillis(1500);
    fixture.putDocument("a", "2");
  }

  @Test
  void operationsThatAwaitTheirCommitCountAsUsedSpace() {
    SimulatedDisk disk = first.machine.getDisk();
    fixture.flushCopy(first);
    first.machine.setPoolStalled(NodeRuntime.Pool.BACKGROUND, true);
    disk.setCapacity(disk.getUsedBytes() + STORE_BYTES / 4);
    long seqNo = first.service.getDurableSeqNo(SHARD);

    writeUntilRefused();

    long uncommittedBytes = 10_000 * (first.service.getDurableSeqNo(SHARD) - seqNo);
    assertThat(first.service.createNodeReport().diskUsage().freeBytes())
        .isGreaterThan(uncommittedBytes);
  }

  @Test
  void staleCopyAtTheFloodStageIsReturnedToTheMaster() {
    second.crashNode();
    fixture.putDocument("a", "2");
    SimulatedDisk disk = second.machine.getDisk();
    disk.setCapacity(disk.getUsedBytes() + STORE_BYTES / 100);

    second.startNode();

    fixture.waitUntil(() -> fixture.getCopy(second) == null);
    fixture.runForMillis(5000);
    assertThat(recovery.listFiles(second)).isNotEmpty();
  }

  @Test
  void writesAreRefusedWhileOnlyTheFileSystemOfTheWalIsFull() {
    first.machine.getDisk().setUsage("wal", new Disk.Usage(1 << 20, 1 << 10));

    assertThat(writeUntilRefused().status()).isEqualTo(429);

    first.machine.getDisk().setUsage("wal", new Disk.Usage(1 << 20, 1 << 19));
    fixture.runForMillis(1500);
    fixture.putDocument("a", "2");
    assertThat(first.service.createNodeReport().diskUsage().totalBytes()).isGreaterThan(1 << 20);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void movedCopyIsDeletedWhileTheWalCannotBeWritten(boolean losesPower) {
    DataNode third = fixture.nodes.get(2);
    fixture.addCopy(third, null);
    fixture.assertConverges(fixture.nodes);
    SimulatedDisk disk = second.machine.getDisk();
    disk.setCopyOnWrite(true);
    disk.setFull(true);
    fixture.runForMillis(2000);

    recovery.retireCopy(second);

    fixture.waitUntil(() -> disk.getUsedBytes() < STORE_BYTES);
    if (losesPower) {
      second.crashNode();
    }
    disk.setFull(false);
    if (losesPower) {
      second.startNode();
    }
    fixture.addCopy(second, null);
    fixture.assertConverges(fixture.nodes);
  }

  @Test
  void reservedBytesFollowTheWatermarksAndTheUncommittedBytes() {
    first.machine.getDisk().setCapacity(LARGE_CAPACITY_BYTES);
    fixture.runForMillis(1500);
    recovery.putClusterSetting("cluster.routing.allocation.disk.threshold_enabled", "false");
    fixture.putDocument("a", "2");
    fixture.runForMillis(200);
    long uncommittedBytes = first.service.computeReservedDiskBytes(ClusterSettings.LOW_WATERMARK);
    assertThat(uncommittedBytes).isBetween(1L, (long) STORE_BYTES);

    recovery.putClusterSettings(
        Map.of(
            ClusterSettings.LOW_WATERMARK.key(), "75%",
            ClusterSettings.FLOOD_STAGE_WATERMARK.key(), "10mb"));
    fixture.runForMillis(100);

    assertThat(first.service.computeReservedDiskBytes(ClusterSettings.LOW_WATERMARK))
        .isEqualTo(LARGE_CAPACITY_BYTES / 4 + uncommittedBytes);
    assertThat(first.service.computeReservedDiskBytes(ClusterSettings.FLOOD_STAGE_WATERMARK))
        .isEqualTo((10 << 20) + uncommittedBytes);
  }

  @Test
  void watermarkFollowsItsSetting() {
    first.machine.getDisk().setCapacity(LARGE_CAPACITY_BYTES);
    fixture.runForMillis(1500);

    recovery.putClusterSetting("cluster.routing.allocation.disk.watermark.flood_stage", "1gb");
    assertThat(writeUntilRefused().status()).isEqualTo(429);

    recovery.putClusterSetting("cluster.routing.allocation.disk.threshold_enabled", "false");
    fixture.putDocument("a", "2");
  }

  @Test
  void walGivesUpItsOlderSegmentsAtTheFloodStage() {
    SimulatedDisk disk = first.machine.getDisk();
    fixture.flushCopy(first);

    disk.setCapacity(disk.getUsedBytes());
    fixture.runForMillis(5000);

    assertThat(first.service.getStats().walSegmentCount()).isEqualTo(2);
  }

  /** The master takes a node whose fsync is overdue offline, which would end its searches. */
  @Test
  void walThatWaitsForSpaceIsNotReportedAsAStalledDisk() {
    first.machine.getDisk().setFull(true);

    Reply<WriteResponse.Outcome> write =
        fixture.startWrite(first, createIndexItem("b", "x".repeat(500_000)));
    fixture.runForMillis(20_000);

    assertThat(write.done).isFalse();
    assertThat(first.service.createNodeReport().oldestPendingSyncNanos()).isZero();
    assertCopiesServe();
    first.machine.getDisk().setFull(false);
    ShardFixture.getResults(fixture.awaitReply(write));
  }

  @Test
  void indexIsDeletedWhileTheWalCannotBeWritten() throws IOException {
    first.machine.getDisk().setFull(true);
    fixture.startWrite(first, createIndexItem("b", "x".repeat(500_000)));
    fixture.runForMillis(1000);

    fixture.master.commitBatch(
        builder -> builder.applyChange(new StateChange.RemoveIndex(SHARD.index())));
    fixture.runForMillis(1000);

    assertThat(first.stores.listShards()).isEmpty();
  }

  @Test
  void nodesRestartRepeatedlyWithoutAFreeByte() {
    List<DataNode> holders = List.of(first, second);
    holders.forEach(fixture::flushCopy);
    for (int restart = 0; restart < 3; restart++) {
      for (DataNode node : holders) {
        node.machine.killProcess();
        node.machine.getDisk().setCapacity(node.machine.getDisk().getUsedBytes());
      }
      fixture.master.commitBatch(
          builder -> holders.forEach(node -> node.markOnline(builder, false)));

      holders.forEach(DataNode::startNode);

      fixture.assertConverges(holders);
      assertCopiesServe();
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 20})
  void fullCopyThatIsBehindNeitherCatchesUpNorBlocksWrites(int absenceSeconds) {
    second.crashNode();
    fixture.putDocument("a", "2");
    recovery.writeForSeconds(absenceSeconds);
    SimulatedDisk disk = second.machine.getDisk();
    disk.setCapacity(disk.getUsedBytes() + STORE_BYTES / 40);

    second.startNode();
    recovery.writeForSeconds(20);

    assertThat(fixture.isActive(second)).isFalse();
    assertThat(recovery.listCatchUpOperations()).isEmpty();
    disk.setCapacity(LARGE_CAPACITY_BYTES);
    fixture.assertConverges(List.of(first, second));
  }

  private Failure writeUntilRefused() {
    for (int i = 0; i < 1000; i++) {
      fixture.runForMillis(100);
      if (fixture.awaitReply(
              fixture.startWrite(first, createIndexItem("new-" + i, "x".repeat(10_000))))
          instanceof WriteResponse.NotExecuted(Failure failure)) {
        return failure;
      }
    }
    throw new AssertionError("no write was refused");
  }

  private void assertCopiesServe() {
    assertThat(fixture.getDocument("a")).isEqualTo("1");
    assertThat(List.of(first, second)).allMatch(DataNode::isReadable);
  }
}
