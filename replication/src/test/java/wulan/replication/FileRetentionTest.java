package wulan.replication;

import static org.assertj.core.api.Assertions.assertThat;
import static wulan.replication.ShardFixture.SHARD;
import static wulan.replication.ShardFixture.createIndexItem;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import wulan.replication.protocol.CopyStats;
import wulan.runtime.IndexUuid;
import wulan.runtime.ShardId;
import wulan.runtime.disk.Disk;
import wulan.runtime.disk.DiskFile;
import wulan.simulation.SimulatedDisk;
import wulan.simulation.SimulatedMachine;
import wulan.state.StateChange;

/** Files are deleted, replaced or truncated only on evidence. */
final class FileRetentionTest {
  private static final ShardId OTHER_SHARD = new ShardId(new IndexUuid(8), 0);

  private final ShardFixture fixture = new ShardFixture(4, 2);
  private final RecoveryFixture recovery = new RecoveryFixture(fixture);
  private final DataNode first = fixture.nodes.get(0);
  private final DataNode second = fixture.nodes.get(1);
  private final DataNode third = fixture.nodes.get(2);

  @BeforeEach
  void writeDocument() {
    fixture.putDocument("a", "1");
  }

  /** Without a flush, the restart loses the commit point, which then shows nothing to protect. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void assignedCopyOfAnEarlierHistoryIsNotTruncatedOrReplaced(boolean flushed) {
    loseWriteToAnOldDisk(flushed);

    first.startNode();
    fixture.addCopy(first, null);

    assertFirstIsRetainedAndCanBeChosen();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void unassignedFilesOfAnEarlierHistoryAreNotDeleted(boolean flushed) {
    loseWriteToAnOldDisk(flushed);
    fixture.addCopy(third, null);
    fixture.assertConverges(List.of(second, third));

    first.startNode();

    assertFirstIsRetainedAndCanBeChosen();
  }

  @Test
  void retainedLogSurvivesTheRecyclingOfTheWalAndARestart() {
    loseWriteToAnOldDisk(false);
    first.startNode();
    fixture.createIndex(OTHER_SHARD, List.of(first));

    recovery.rollOverWal(OTHER_SHARD);
    recovery.rollOverWal(OTHER_SHARD);
    assertThat(first.service.getStats().walSegmentCount())
        .isLessThanOrEqualTo(2 * DataNode.OPTIONS.retainedSegmentCount() + 3);
    first.crashNode();
    first.startNode();

    assertFirstIsRetainedAndCanBeChosen();
  }

  @Test
  void retainedLogSurvivesOneStartWithoutItsStore() throws IOException {
    removeRetainedStore();
    first.startNode();
    fixture.runForMillis(10_000);
    first.crashNode();
    moveStore("unmounted", "stores");

    first.startNode();

    assertFirstIsRetainedAndCanBeChosen();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void retainedLogSurvivesAnAssignmentWithoutItsStore(boolean storeReturns) throws IOException {
    removeRetainedStore();
    first.startNode();
    fixture.addCopy(first, null);

    fixture.runForMillis(10_000);

    assertThat(fixture.getRouting().findRetainedFiles(first.getId())).isNotNull();
    if (storeReturns) {
      first.crashNode();
      moveStore("unmounted", "stores");
      first.startNode();
      assertFirstIsRetainedAndCanBeChosen();
    } else {
      fixture.acceptDataLoss(second);
      fixture.addCopy(first, null);
      fixture.assertConverges(List.of(first, second));
      assertThat(first.searchDocument("a")).isEqualTo("1");
    }
  }

  @Test
  void retainedLogSurvivesAFailedInspectionOfItsMissingStore() throws IOException {
    removeRetainedStore();
    first.startNode();
    first.stores.setUnreadable(true);
    fixture.runForMillis(200); // The assignment arrives before the inspection is repeated.
    first.stores.setUnreadable(false);
    fixture.addCopy(first, null);
    fixture.runForMillis(10_000);
    first.crashNode();
    moveStore("unmounted", "stores");

    first.startNode();

    assertFirstIsRetainedAndCanBeChosen();
  }

  /** The refusal of {@code accept-data-loss} for a node without operations uses these stats. */
  @Test
  void retainedLogWithoutItsStoreReportsNoOperation() throws IOException {
    removeRetainedStore();

    first.startNode();
    fixture.runForMillis(10_000);

    assertThat(recovery.listFiles(first).getFirst())
        .returns(SHARD, CopyStats::shardId)
        .returns(-1L, CopyStats::lastSeqNo);
  }

  @Test
  void operatorReleasesRetainedFiles() {
    loseWriteToAnOldDisk(true);
    first.startNode();
    fixture.waitUntil(() -> fixture.getRouting().findRetainedFiles(first.getId()) != null);

    fixture.acceptDataLoss(second);
    fixture.addCopy(first, null);

    fixture.assertConverges(List.of(first, second));
    assertThat(first.searchDocument("a")).isEqualTo("1");
  }

  @Test
  void copyOfAnEarlierHistoryRejoinsIfThePrimaryHasItsWholeLog() {
    crashBoth();
    second.startNode();
    first.forgetNode();
    fixture.putDocument("b", "1");
    assertThat(fixture.getRouting().getHistoryStartTerm()).isPositive();

    first.startNode();
    fixture.addCopy(first, null);

    fixture.assertConverges(List.of(first, second));
  }

  /** The failover had proof, so the old primary's tail cannot have been acknowledged. */
  @Test
  void tailThatWasReplacedWithinAnEarlierHistoryIsTruncated() {
    fixture.partitionNodes(first, second);
    fixture.startWrite(first, createIndexItem("a", "never acknowledged"));
    fixture.runForMillis(100);
    first.crashNode();
    fixture.simulation.getNetwork().healPartitions();
    fixture.putDocument("b", "1");
    second.crashNode();
    second.startNode();
    fixture.putDocument("c", "1");
    assertThat(fixture.getRouting().getHistoryStartTerm()).isPositive();

    first.startNode();

    fixture.assertConverges(List.of(first, second));
    assertThat(first.searchDocument("a")).isEqualTo("1");
  }

  /** The term that was promoted with proof has no operation, so only the routing shows it. */
  @Test
  void tailThatAPrimaryWithoutWritesLackedIsTruncated() {
    fixture.master.commitBatch(builder -> builder.applyChange(new StateChange.SetFormatVersion(3)));
    fixture.nodes.forEach(node -> node.runtime.raiseFormatVersion(0, 3));
    fixture.partitionNodes(first, second);
    fixture.startWrite(first, createIndexItem("a", "never acknowledged"));
    fixture.runForMillis(100);
    first.crashNode();
    fixture.simulation.getNetwork().healPartitions();
    assertThat(fixture.getDocument("a")).isEqualTo("1");
    assertThat(fixture.getCopy(first).isInSync()).isFalse();
    second.crashNode();
    second.startNode();
    fixture.putDocument("c", "1");
    assertThat(fixture.getRouting().getHistoryStartTerm()).isPositive();

    first.startNode();

    fixture.assertConverges(List.of(first, second));
    assertThat(first.searchDocument("a")).isEqualTo("1");
  }

  @Test
  void unassignedFilesAreDeletedOnlyAfterThePrimaryHasAnswered() throws IOException {
    fixture.flushCopy(second);
    fixture.addCopy(third, null);
    fixture.assertConverges(fixture.nodes);
    fixture.flushCopy(second);
    fixture.partitionNodes(first, second);

    recovery.retireCopy(second);
    fixture.runForMillis(60_000);
    assertThat(second.stores.listShards()).containsExactly(SHARD);
    fixture.simulation.getNetwork().healPartitions();
    fixture.runForMillis(10_000);

    assertThat(second.stores.listShards()).isEmpty();
  }

  @Test
  void corruptFilesOfAnEarlierHistoryAreKept() throws IOException {
    loseWriteToAnOldDisk(true);
    try (DiskFile file =
        first.machine.getDisk().getRoot().openDirectory("stores").openFile(SHARD.toString())) {
      SimulatedDisk.corruptByte(file, 20);
    }
    fixture.addCopy(third, null);

    first.startNode();
    fixture.runForMillis(60_000);

    assertThat(first.stores.listShards()).containsExactly(SHARD);
    assertThat(fixture.getRouting().findRetainedFiles(first.getId())).isNotNull();
  }

  /** No client request makes the new primary remove the offline copy that its term waits for. */
  @Test
  void corruptFilesAreReplacedWhileAnIdleTermWaitsForAnOfflineCopy() throws IOException {
    fixture.addCopy(third, null);
    fixture.assertConverges(List.of(first, second, third));
    fixture.flushCopy(third);
    third.crashNode();
    try (DiskFile file =
        third.machine.getDisk().getRoot().openDirectory("stores").openFile(SHARD.toString())) {
      SimulatedDisk.corruptByte(file, 20);
    }
    fixture.putDocument("a", "2");
    first.crashNode();
    fixture.waitUntil(() -> fixture.findPrimary() == second);

    third.startNode();
    fixture.waitUntil(() -> fixture.getCopy(third) == null);
    fixture.addCopy(third, first);

    fixture.waitUntil(() -> fixture.isActive(third));
    fixture.assertConverges(List.of(second, third));
  }

  @Test
  void filesOfAnUnknownIndexAreKeptAndListedUntilItsDeletionIsRecorded() throws IOException {
    fixture.flushCopy(first);
    fixture.putDocument("a", "2");
    first.crashNode();
    SimulatedDisk disk = first.machine.getDisk().copyDisk();
    ScriptedMaster restoredMaster = new ScriptedMaster(fixture.simulation, "restored-master");
    SimulatedMachine machine = fixture.simulation.addMachine("data-3");
    machine.replaceDisk(disk);

    DataNode node = new DataNode(machine, restoredMaster);
    fixture.runForMillis(60_000);

    assertThat(recovery.listFiles(node))
        .singleElement()
        .returns(CopyStats.Phase.RETAINED, CopyStats::phase)
        .returns(1L, CopyStats::lastSeqNo);
    restoredMaster.commitBatch(
        builder -> builder.applyChange(new StateChange.RemoveIndex(SHARD.index())));
    fixture.runForMillis(1000);
    assertThat(node.stores.listShards()).isEmpty();
    assertThat(recovery.listFiles(node)).isEmpty();
  }

  /** Node 0 holds the acknowledged value 2, and node 1 is promoted without it, and written to. */
  private void loseWriteToAnOldDisk(boolean flushed) {
    SimulatedDisk backup = second.machine.getDisk().copyDisk();
    fixture.putDocument("a", "2");
    if (flushed) {
      fixture.flushCopy(first);
    }
    crashBoth();
    second.machine.replaceDisk(backup);
    second.startNode();
    first.forgetNode();
    fixture.putDocument("b", "1");
    assertThat(fixture.getDocument("a")).isEqualTo("1");
  }

  private void assertFirstIsRetainedAndCanBeChosen() {
    fixture.runForMillis(60_000);
    assertThat(fixture.getRouting().findRetainedFiles(first.getId()).lastSeqNo()).isEqualTo(1);
    assertThat(fixture.getCopy(first)).as("a copy that would occupy a recovery slot").isNull();
    assertThat(recovery.listFiles(first).getFirst())
        .returns(CopyStats.Phase.RETAINED, CopyStats::phase)
        .returns(1L, CopyStats::lastTerm)
        .returns(1L, CopyStats::lastSeqNo);

    fixture.acceptDataLoss(first);

    assertThat(fixture.findPrimary()).isSameAs(first);
    assertThat(fixture.getDocument("a")).isEqualTo("2");
  }

  /**
   * Leaves node 0 stopped, with an unflushed entry that the primary lacks and without its store.
   */
  private void removeRetainedStore() throws IOException {
    fixture.createIndex(OTHER_SHARD, List.of(first));
    fixture.flushCopy(first);
    recovery.rollOverWal(OTHER_SHARD);
    loseWriteToAnOldDisk(false);
    fixture.addCopy(third, null);
    fixture.assertConverges(List.of(second, third));
    moveStore("stores", "unmounted");
  }

  private void moveStore(String sourceName, String targetName) throws IOException {
    Disk source = first.machine.getDisk().getRoot().openDirectory(sourceName);
    Disk target = first.machine.getDisk().getRoot().openDirectory(targetName);
    try (DiskFile input = source.openFile(SHARD.toString());
        DiskFile output = target.openFile(SHARD.toString())) {
      output.writeBytes(0, ByteBuffer.wrap(input.readBytes(0, (int) input.getSize())));
      output.syncFile();
    }
    source.deleteFile(SHARD.toString());
    source.syncDirectory();
    target.syncDirectory();
  }

  private void crashBoth() {
    first.machine.losePower();
    second.machine.losePower();
    fixture.master.commitBatch(
        builder -> List.of(first, second).forEach(node -> node.markOnline(builder, false)));
  }
}
