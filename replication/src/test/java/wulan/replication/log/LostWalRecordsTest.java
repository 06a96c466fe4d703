package wulan.replication.log;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import wulan.engineapi.store.Operation;
import wulan.replication.testing.MemoryStoreProvider;
import wulan.replication.testing.StoreModel;
import wulan.runtime.IndexUuid;
import wulan.runtime.Nanos;
import wulan.runtime.NodeRuntime;
import wulan.runtime.ShardId;
import wulan.runtime.disk.Disk;
import wulan.runtime.disk.DiskFile;
import wulan.simulation.SimulatedMachine;
import wulan.simulation.Simulation;
import wulan.wal.Positions;

/** A copy lacks operations, and no gap in its sequence numbers shows that. */
final class LostWalRecordsTest {
  private static final ShardId SHARD_ID = new ShardId(new IndexUuid(1), 0);
  private static final ShardId OTHER_SHARD_ID = new ShardId(new IndexUuid(2), 0);

  private final Simulation simulation = new Simulation(1);
  private final SimulatedMachine machine = simulation.addMachine("node");
  private NodeLog nodeLog;
  private ShardLog log;

  @Test
  void earlierRepairDoesNotHideNewCorruption() throws IOException {
    openLog();
    appendEntry(1);
    long entryPosition = appendEntry(1);
    repairAfterUnrelatedCorruption();

    corruptGroup(entryPosition);
    restartNode();

    assertThat(log.isDamaged()).isTrue();
  }

  @Test
  void earlierRepairDoesNotReviveATruncatedEntry() throws IOException {
    openLog();
    appendEntry(1);
    appendEntry(1);
    log.truncateAfter(0);
    long entryPosition = appendEntry(2);
    repairAfterUnrelatedCorruption();

    corruptGroup(entryPosition);
    restartNode();

    assertThat(log.isDamaged()).isTrue();
  }

  @Test
  void detectsThatTheFirstSegmentIsMissing() throws IOException {
    openLog();
    appendEntry(1);
    startSegment();

    deleteSegment(1);
    restartNode();

    assertThat(log.isDamaged()).isTrue();
  }

  @Test
  void detectsAMissingSegmentWhoseEntriesFollowTheLastRelease() throws IOException {
    openLog();
    appendUnrelatedRecord();
    startSegment();
    releaseSegment();
    appendEntry(1);
    startSegment();
    assertThat(log.isDamaged()).isFalse();

    deleteSegment(2);
    restartNode();
    assertThat(log.isDamaged()).isTrue();

    nodeLog.getLog(OTHER_SHARD_ID).repairLog();
    restartNode();
    assertThat(log.isDamaged()).as("after the repair of another shard").isTrue();

    log.repairLog();
    restartNode();
    assertThat(log.isDamaged()).as("after its own repair").isFalse();
  }

  @Test
  void detectsAMissingSegmentWhoseEntriesPrecedeTheLastRelease() throws IOException {
    openLog();
    appendUnrelatedRecord();
    startSegment();
    appendEntry(1);
    startSegment();
    releaseSegment();
    restartNode();
    assertThat(log.isDamaged()).isFalse();

    deleteSegment(2);
    restartNode();

    assertThat(log.isDamaged()).isTrue();
  }

  @Test
  void releaseKeepsAShardWithoutAStoreUnwritten() throws IOException {
    openLog();
    ShardId restoredShard = new ShardId(new IndexUuid(4), 0);
    appendUnrelatedRecord();
    syncGroup();
    machine.killProcess();
    openLog();
    nodeLog.getLog(restoredShard).resetLog(() -> {});
    releaseSegment();
    machine.killProcess();

    openLog();

    assertThat(nodeLog.hasReplayedRecords(SHARD_ID)).isFalse();
    assertThat(nodeLog.hasReplayedRecords(restoredShard)).isTrue();
  }

  @Test
  void segmentThatWasReleasedBeforeTheUpgradeIsNotMissing() throws IOException {
    openLog();
    appendUnrelatedRecord();
    startSegment();
    // A checkpoint of format version 2 has no position.
    nodeLog.appendRecord(
        new WalRecord.Checkpoint(
            List.of(log.summarizeLog()), WalRecord.Checkpoint.UNKNOWN_POSITION));
    syncGroup();
    deleteSegment(1);
    restartNode();
    log.repairLog();

    restartNode();

    assertThat(nodeLog.getLog(new ShardId(new IndexUuid(3), 0)).isDamaged()).isFalse();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void commitOfAnotherHistoryIsNotJoinedToTheLog(boolean released) throws IOException {
    openLog();
    appendEntry(1);
    appendEntry(3);
    restartWithCommit(1, log.getTerms());
    if (released) {
      releaseSegment();
      assertThat(log.getFirstSeqNo()).isEqualTo(2);
    }
    appendEntry(3);
    TermHistory otherHistory = TermHistory.EMPTY.extendHistory(1, 0).extendHistory(2, 1);

    restartWithCommit(1, otherHistory);

    assertThat(log.isDamaged()).isTrue();
    assertThat(log.getLastSeqNo()).isEqualTo(1);
    restartWithCommit(1, otherHistory);
    assertThat(log.isDamaged()).as("until it is repaired").isTrue();
    log.repairLog();
    appendEntry(4);
    restartWithCommit(1, otherHistory);
    assertThat(log.isDamaged()).isFalse();
    assertThat(log.getTerms()).isEqualTo(otherHistory.extendHistory(4, 2));
  }

  private void repairAfterUnrelatedCorruption() throws IOException {
    long position = appendUnrelatedRecord();
    appendUnrelatedRecord();
    corruptGroup(position);
    restartNode();
    assertThat(log.isDamaged()).isTrue();
    log.repairLog();
    restartNode();
    assertThat(log.isDamaged()).isFalse();
  }

  /** Returns the position of the entry's group, which has one block. */
  private long appendEntry(long primaryTerm) {
    long seqNo = log.getLastSeqNo() + 1;
    Operation write =
        new Operation(primaryTerm, seqNo, "id", null, seqNo + 1, new byte[10], 0, -1, 0);
    log.appendEntries(List.of(new LogEntry(write, seqNo + 1, 0, false)), () -> {});
    return syncGroup();
  }

  private long appendUnrelatedRecord() {
    nodeLog.getLog(OTHER_SHARD_ID).resetLog(() -> {});
    return syncGroup();
  }

  private long syncGroup() {
    simulation.runFor(Nanos.ofSeconds(1));
    return nodeLog.getWal().getDurablePosition() - 4096;
  }

  private void releaseSegment() {
    nodeLog.releaseOldestSegment(0, () -> {});
    syncGroup();
  }

  /** Each process writes to a new segment. */
  private void startSegment() throws IOException {
    restartNode();
    appendUnrelatedRecord();
  }

  private void corruptGroup(long position) throws IOException {
    DiskFile file = openWalDirectory().openFile(formatName(Positions.getSegment(position)));
    file.writeBytes(Positions.getOffset(position), ByteBuffer.allocate(64));
    file.syncFile();
  }

  private void deleteSegment(long segment) throws IOException {
    assertThat(openWalDirectory().listFiles()).contains(formatName(segment));
    openWalDirectory().deleteFile(formatName(segment));
  }

  private Disk openWalDirectory() throws IOException {
    return machine.getDisk().getRoot().openDirectory("wal");
  }

  private static String formatName(long segment) {
    return "segment-000000000" + segment;
  }

  private void restartNode() throws IOException {
    restartWithCommit(-1, TermHistory.EMPTY);
  }

  private void restartWithCommit(long commitSeqNo, TermHistory commitTerms) throws IOException {
    syncGroup();
    machine.killProcess();
    openLog();
    log.attachCommit(commitSeqNo, commitTerms);
  }

  private void openLog() throws IOException {
    NodeRuntime runtime = machine.startProcess();
    nodeLog = new NodeLog(runtime, new MemoryStoreProvider(machine, StoreModel.FREE), 1 << 20, 64);
    log = nodeLog.getLog(SHARD_ID);
  }
}
