package wulan.wal;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.fail;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import wulan.runtime.Nanos;
import wulan.runtime.codec.FormatVersions;
import wulan.runtime.disk.CorruptDataException;
import wulan.runtime.disk.Disk;
import wulan.runtime.disk.DiskFile;
import wulan.simulation.SimulatedDisk;
import wulan.simulation.SimulatedMachine;
import wulan.simulation.Simulation;

class WriteAheadLogTest {
  private static final int SEGMENT_BYTES = 32 * 1024;
  private static final long TIMEOUT_NANOS = Nanos.ofSeconds(5);

  private Simulation simulation = new Simulation(1);
  private SimulatedMachine machine = simulation.addMachine("node");
  private final SortedMap<Long, byte[]> replayed = new TreeMap<>();
  private int corruptionCount;

  private WriteAheadLog openLog() throws IOException {
    replayed.clear();
    corruptionCount = 0;
    return new WriteAheadLog(
        machine.startProcess(),
        SEGMENT_BYTES,
        new WriteAheadLog.Visitor() {
          @Override
          public void onRecord(long position, byte[] record) {
            replayed.put(position, record);
          }

          @Override
          public void onCorruption(long start, long end) {
            corruptionCount++;
          }
        });
  }

  private long appendDurably(WriteAheadLog log, byte[] record) {
    long position = log.appendRecord(ByteBuffer.wrap(record));
    simulation.runUntil(() -> log.getDurablePosition() > position, TIMEOUT_NANOS);
    return position;
  }

  @Test
  void frozenLogReportsNothingMoreAsDurable() throws IOException {
    WriteAheadLog log = openLog();
    long firstPosition = appendDurably(log, new byte[1]);
    log.appendRecord(ByteBuffer.wrap(new byte[2]));
    log.awaitDurable(() -> fail("a record became durable in a frozen log"));

    long frozenPosition = log.freezeLog();
    simulation.runFor(TIMEOUT_NANOS);

    assertThat(frozenPosition).isGreaterThan(firstPosition).isEqualTo(log.getDurablePosition());
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void restoresAnyOneCorruptOrUnreadableBlock(boolean unreadable) throws IOException {
    finalizeUpgrade();
    SortedMap<Long, byte[]> records = new TreeMap<>();
    // The records of 4,060 and 8,154 bytes end with a block, and within its last checksum.
    for (int[] lengths : new int[][] {{1}, {9000, 4060, 8154, 1}, {20_000}}) {
      WriteAheadLog log = startLog();
      for (int length : lengths) {
        byte[] record = new byte[length];
        simulation.getRandom().nextBytes(record);
        records.put(appendDurably(log, record), record);
      }
      simulation.runFor(TIMEOUT_NANOS);
      machine.killProcess();
    }
    SimulatedDisk original = machine.getDisk();
    for (long segment = 1; segment <= 3; segment++) {
      String name = SegmentFiles.formatName(segment);
      for (long block = 0; block < openDirectory().openFile(name).getSize() / 4096; block++) {
        machine.replaceDisk(original.copyDisk());
        damageBlock(openDirectory().openFile(name), block, unreadable);

        WriteAheadLog log = startLog();

        assertThat(corruptionCount).as("block %d of %s", block, name).isZero();
        assertThat(replayed).as("block %d of %s", block, name).containsExactlyEntriesOf(records);
        damageBlock(openDirectory().openFile(name), block, unreadable);
        for (Map.Entry<Long, byte[]> record : records.entrySet()) {
          assertThat(log.readRecord(record.getKey())).isEqualTo(record.getValue());
        }
        machine.killProcess();
      }
    }
  }

  private static void damageBlock(DiskFile file, long block, boolean unreadable)
      throws IOException {
    if (unreadable) {
      SimulatedDisk.setUnreadableBlock(file, block);
    } else {
      byte[] bytes = new byte[4096];
      new SplittableRandom(block).nextBytes(bytes);
      file.writeBytes(block * bytes.length, ByteBuffer.wrap(bytes));
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void keepsDurableRecordsThroughPowerLossAtAnyOperation(boolean hasParity) throws IOException {
    for (int seed = 0; seed < 300; seed++) {
      simulation = new Simulation(seed);
      machine = simulation.addMachine("node");
      if (hasParity) {
        finalizeUpgrade();
      }
      SortedMap<Long, byte[]> durable = new TreeMap<>();
      for (int run = 0; run < 5; run++) {
        WriteAheadLog log = openLog();
        assertThat(corruptionCount).as("seed %d", seed).isZero();
        for (Map.Entry<Long, byte[]> entry : durable.entrySet()) {
          assertThat(replayed.get(entry.getKey())).as("seed %d", seed).isEqualTo(entry.getValue());
        }
        durable.putAll(replayed.tailMap(durable.isEmpty() ? Long.MAX_VALUE : durable.firstKey()));
        machine.getDisk().losePowerAfter(simulation.getRandom().nextInt(80));
        appendUntilStopped(log, durable);
      }
    }
  }

  private void appendUntilStopped(WriteAheadLog log, SortedMap<Long, byte[]> durable) {
    SplittableRandom random = simulation.getRandom();
    while (machine.isRunning()) {
      byte[] record = new byte[random.nextInt(9_000)];
      random.nextBytes(record);
      long position = log.appendRecord(ByteBuffer.wrap(record));
      log.awaitDurable(() -> durable.put(position, record));
      if (durable.size() > 20) {
        durable.remove(durable.firstKey());
        log.releaseRange(0, durable.firstKey());
      }
      simulation.runFor(random.nextLong(Nanos.ofMillis(1)));
    }
  }

  @Test
  void reportsCorruptionBeforeValidGroup() throws IOException {
    WriteAheadLog log = openLog();
    long first = appendDurably(log, new byte[] {1});
    long damaged = appendDurably(log, new byte[] {2});
    long last = appendDurably(log, new byte[] {3});
    machine
        .getDisk()
        .getRoot()
        .openDirectory("wal")
        .openFile("segment-0000000001")
        .writeBytes(Positions.getOffset(damaged) + 8, ByteBuffer.wrap(new byte[] {9}));
    assertThatThrownBy(() -> log.readRecord(damaged)).isInstanceOf(CorruptDataException.class);
    assertThat(log.readRecord(last)).containsExactly(3);
    machine.killProcess();
    openLog();
    assertThat(corruptionCount).isEqualTo(1);
    assertThat(replayed).containsOnlyKeys(first, last);
  }

  @Test
  void groupThatWasTakenForATornTailIsNotReplayedAfterALaterOne() throws IOException {
    WriteAheadLog log = openLog();
    long first = appendDurably(log, new byte[] {1});
    long offset = Positions.getOffset(appendDurably(log, new byte[] {2})) + 8;
    machine.killProcess();
    Disk directory = machine.getDisk().getRoot().openDirectory("wal");
    directory.openFile("segment-0000000001").writeBytes(offset, ByteBuffer.wrap(new byte[] {9}));
    long last = appendDurably(openLog(), new byte[] {3});
    machine.killProcess();
    directory.openFile("segment-0000000001").writeBytes(offset, ByteBuffer.wrap(new byte[] {2}));

    openLog();

    assertThat(replayed).containsOnlyKeys(first, last);
    assertThat(corruptionCount).isZero();
  }

  @Test
  void groupThatAnIdleProcessTookForATornTailIsNotReplayed() throws IOException {
    WriteAheadLog log = openLog();
    long first = appendDurably(log, new byte[] {1});
    long offset = Positions.getOffset(appendDurably(log, new byte[] {2})) + 8;
    machine.killProcess();
    Disk directory = machine.getDisk().getRoot().openDirectory("wal");
    directory.openFile("segment-0000000001").writeBytes(offset, ByteBuffer.wrap(new byte[] {9}));
    openLog().recordReplayedEnd();
    simulation.runFor(TIMEOUT_NANOS);
    machine.killProcess();
    directory.openFile("segment-0000000001").writeBytes(offset, ByteBuffer.wrap(new byte[] {2}));

    openLog();

    assertThat(replayed).containsOnlyKeys(first);
  }

  @Test
  void idleRestartsAppendNoGroupThatCouldBecomeCorrupt() throws IOException {
    appendDurably(startLog(), new byte[] {1});
    for (int restartCount = 0; restartCount < 2; restartCount++) {
      simulation.runFor(TIMEOUT_NANOS);
      machine.killProcess();
      startLog();
    }
    simulation.runFor(TIMEOUT_NANOS);

    assertThat(openDirectory().listFiles())
        .filteredOn(name -> name.startsWith("segment-"))
        .containsExactly("segment-0000000001");
  }

  @Test
  void idleRestartsOnAFullDiskLeaveNoPendingWrite() throws IOException {
    appendDurably(startLog(), new byte[] {1});
    simulation.runFor(TIMEOUT_NANOS);
    machine.getDisk().setFull(true);
    for (int restartCount = 1; restartCount <= 3; restartCount++) {
      machine.killProcess();
      WriteAheadLog log = openLog();
      AtomicBoolean durable = new AtomicBoolean();

      log.recordReplayedEnd();
      log.awaitDurable(() -> durable.set(true));
      simulation.runFor(TIMEOUT_NANOS);

      assertThat(durable).as("restart %d", restartCount).isTrue();
      assertThat(log.getOldestPendingSyncNanos()).isZero();
    }
  }

  @Test
  void groupThatWasDiscardedOnAFullDiskAfterAPowerLossIsNotReplayed() throws IOException {
    for (int seed = 0; seed < 20; seed++) {
      simulation = new Simulation(seed);
      machine = simulation.addMachine("node");
      WriteAheadLog log = startLog();
      long first = appendDurably(log, new byte[] {1});
      long last = appendDurably(log, new byte[] {2});
      machine.losePower();
      machine.getDisk().setFull(true);
      invertByte(last);
      startLog();
      machine.losePower();
      invertByte(last);

      startLog();

      assertThat(replayed).as("seed %d", seed).containsOnlyKeys(first);
    }
  }

  @Test
  void reportsCorruptionOfALastGroupThatAnIdleProcessHasReplayed() throws IOException {
    long position = appendDurably(startLog(), new byte[] {1});
    machine.killProcess();
    startLog();
    machine.killProcess();
    invertByte(position);

    appendDurably(startLog(), new byte[] {2});
    assertThat(corruptionCount).isEqualTo(1);

    machine.killProcess();
    startLog();
    assertThat(corruptionCount).isEqualTo(1);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void replaysEveryRecordIfTheEndFileIsDamaged(boolean unreadable) throws IOException {
    long position = appendDurably(startLog(), new byte[] {1});
    machine.killProcess();
    DiskFile endFile = openDirectory().openFile("end");
    if (unreadable) {
      SimulatedDisk.setUnreadable(endFile, true);
    } else {
      SimulatedDisk.corruptByte(endFile, 8);
    }

    startLog();

    assertThat(replayed).containsOnlyKeys(position);
    assertThat(new EndFile(openDirectory()).findEnd().nextSegment()).isEqualTo(2);
  }

  /** Release 0.3.0 neither reads nor writes {@code wal/end}. */
  @Test
  void keepsWhatARolledBackProcessHasReplayedAndAppended() throws IOException {
    long first = appendDurably(startLog(), new byte[] {1});
    machine.killProcess();
    invertByte(first);
    startLog();
    machine.killProcess();
    invertByte(first);
    openDirectory().renameFile("end", "hidden");
    long second = appendDurably(openLog(), new byte[] {2});
    machine.killProcess();
    openDirectory().renameFile("hidden", "end");

    startLog();

    assertThat(replayed).containsOnlyKeys(first, second);
    assertThat(corruptionCount).isZero();
  }

  @Test
  void refusesToStartIfTheEndOfItsSegmentsCannotBeRecorded() throws IOException {
    appendDurably(openLog(), new byte[] {1});
    machine.killProcess();
    machine.getDisk().setFull(true);

    assertThatThrownBy(this::startLog).hasMessageContaining("cannot write wal/end");
  }

  @Test
  void allocatesTheEndFileOfANewLogOnceTheDiskHasSpace() throws IOException {
    finalizeUpgrade();
    machine.getDisk().setFull(true);
    WriteAheadLog log = startLog();
    simulation.runFor(TIMEOUT_NANOS);
    machine.getDisk().setFull(false);
    long position = appendDurably(log, new byte[] {1});
    simulation.runFor(TIMEOUT_NANOS);
    machine.killProcess();
    machine.getDisk().setFull(true);

    startLog();

    assertThat(replayed).containsOnlyKeys(position);
  }

  @Test
  void givesNoIdToTheFirstLogOfANode() throws IOException {
    assertThat(startLog().getLogId()).isEqualTo(WriteAheadLog.NO_LOG_ID);
  }

  /** With {@code releasedCount}, the original's names overlap all, some or none of the new ones. */
  @ParameterizedTest
  @ValueSource(ints = {0, 1, 4})
  void replaysOnlyTheOriginalLogAfterItIsCopiedIntoItsReplacement(int releasedCount)
      throws IOException {
    List<Long> positions = appendSegments(startLog(), 5);
    machine.killProcess();
    Map<String, byte[]> originalFiles = removeFiles();
    finalizeUpgrade();
    WriteAheadLog replacement = startLog();
    appendSegments(replacement, 2);
    machine.killProcess();
    assertThat(startLog().getLogId()).isEqualTo(replacement.getLogId()).isPositive();
    assertThat(replayed).hasSize(2);
    machine.killProcess();
    for (long segment = releasedCount + 1L; segment <= 5; segment++) {
      String name = SegmentFiles.formatName(segment);
      DiskFile file = openDirectory().openFile(name);
      file.truncateFile(0);
      file.writeBytes(0, ByteBuffer.wrap(originalFiles.get(name)));
    }

    WriteAheadLog log = startLog();

    assertThat(log.getLogId()).isEqualTo(WriteAheadLog.NO_LOG_ID);
    assertThat(replayed.keySet()).containsExactlyElementsOf(positions.subList(releasedCount, 5));
    assertThat(corruptionCount).isZero();
    assertThat(openDirectory().listFiles())
        .filteredOn(name -> name.startsWith("replaced-"))
        .hasSize(Math.min(2, releasedCount));
  }

  /** Opens the log as a node does. */
  private WriteAheadLog startLog() throws IOException {
    WriteAheadLog log = openLog();
    log.recordReplayedEnd();
    return log;
  }

  private void finalizeUpgrade() throws IOException {
    machine.startProcess().getFormat().raiseVersion(1, FormatVersions.getLatest());
    machine.killProcess();
  }

  /** Fills each of {@code count} segments with one record, and returns their positions. */
  private List<Long> appendSegments(WriteAheadLog log, int count) {
    List<Long> positions = new ArrayList<>();
    while (positions.size() < count) {
      positions.add(appendDurably(log, new byte[SEGMENT_BYTES]));
    }
    return positions;
  }

  /** Empties the log's directory, and returns the content of each file. */
  private Map<String, byte[]> removeFiles() throws IOException {
    Map<String, byte[]> contents = new TreeMap<>();
    for (String name : openDirectory().listFiles()) {
      DiskFile file = openDirectory().openFile(name);
      contents.put(name, file.readBytes(0, (int) file.getSize()));
      openDirectory().deleteFile(name);
    }
    return contents;
  }

  private void invertByte(long position) throws IOException {
    SimulatedDisk.corruptByte(
        openDirectory().openFile(SegmentFiles.formatName(Positions.getSegment(position))),
        Positions.getOffset(position));
  }

  private Disk openDirectory() throws IOException {
    return machine.getDisk().getRoot().openDirectory("wal");
  }

  @Test
  void haltsOnFailedSyncAndRewritesCachedGroupOnRestart() throws IOException {
    WriteAheadLog log = openLog();
    simulation.runFor(TIMEOUT_NANOS);
    machine.getDisk().failNextSync();
    long position = log.appendRecord(ByteBuffer.wrap(new byte[] {1}));
    simulation.runFor(TIMEOUT_NANOS);
    assertThat(machine.getHaltReason()).contains("fsync");
    assertThat(log.getDurablePosition()).isZero();
    openLog();
    machine.losePower();
    openLog();
    assertThat(replayed).containsOnlyKeys(position);
  }

  @Test
  void resumesWhenFullDiskIsFreed() throws IOException {
    WriteAheadLog log = openLog();
    machine.getDisk().setFull(true);
    long position = log.appendRecord(ByteBuffer.wrap(new byte[SEGMENT_BYTES * 2]));
    simulation.runFor(TIMEOUT_NANOS);
    assertThat(log.getOldestPendingSyncNanos()).isGreaterThan(Nanos.ofSeconds(4));
    machine.getDisk().setFull(false);
    simulation.runUntil(() -> log.getDurablePosition() > position, TIMEOUT_NANOS);
    assertThat(log.readRecord(position)).hasSize(SEGMENT_BYTES * 2);
  }

  @Test
  void boundsFileCountWhenSegmentsAreReleased() throws IOException {
    WriteAheadLog log = openLog();
    for (int i = 0; i < 200; i++) {
      log.releaseRange(0, appendDurably(log, new byte[5_000]));
    }
    simulation.runFor(TIMEOUT_NANOS);
    assertThat(machine.getDisk().getRoot().openDirectory("wal").listFiles())
        .containsExactly("segment-0000000050", "spare", "spare.next");
  }
}
