package wulan.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import wulan.runtime.disk.MirroredRecordFile;
import wulan.runtime.disk.RecordFile;

class RecordFileTest {
  record Counter(long value) {}

  /** The disk gives freed space to nobody, as if another program took it at once. */
  @Test
  void reservedFileIsRewrittenRepeatedlyOnADiskThatStaysFull() throws IOException {
    SimulatedDisk disk = new SimulatedDisk();
    RecordFile<Counter> file = new RecordFile<>(disk.getRoot(), "counter", Counter.class);
    writeCounter(file, 0);
    disk.setFull(true);

    for (int value = 1; value <= 5; value++) {
      writeCounter(file, value);
    }

    assertThat(file.readRecord()).isEqualTo(new Counter(5));
  }

  @Test
  void powerLossAtAnyStepKeepsTheReserveOfAFullDisk() throws IOException {
    for (int run = 0; run < 600; run++) {
      SimulatedDisk disk = new SimulatedDisk();
      RecordFile<Counter> file = new RecordFile<>(disk.getRoot(), "counter", Counter.class);
      writeCounter(file, 0);
      writeCounter(file, 1);
      disk.setFull(true);
      disk.losePowerAfter(run % 60);
      try {
        for (long value = 2; ; value++) {
          writeCounter(file, value);
        }
      } catch (SimulatedDisk.PowerLoss _) {
        disk.losePower(new SplittableRandom(run));
      }

      if (run >= 300) {
        file.reserveNextWrite();
      }
      file.writeRecord(new Counter(0));

      assertThat(file.readRecord()).isEqualTo(new Counter(0));
    }
  }

  @Test
  void interruptedExchangeOfEqualValuesKeepsTheReserveOfAFullDisk() throws IOException {
    SimulatedDisk disk = new SimulatedDisk();
    RecordFile<Counter> file = new RecordFile<>(disk.getRoot(), "counter", Counter.class);
    writeCounter(file, 0);
    file.writeRecord(new Counter(0));
    disk.getRoot().renameFile("counter.tmp", "counter.old");
    disk.setFull(true);

    file.writeRecord(new Counter(1));

    assertThat(file.readRecord()).isEqualTo(new Counter(1));
  }

  @Test
  void powerLossAtAnyStepOfEqualWritesKeepsTheReserveOfAFullDisk() throws IOException {
    for (int run = 0; run < 600; run++) {
      SimulatedDisk disk = new SimulatedDisk();
      RecordFile<Counter> file = new RecordFile<>(disk.getRoot(), "counter", Counter.class);
      writeCounter(file, 1);
      disk.setFull(true);
      disk.losePowerAfter(run % 60);
      try {
        while (true) {
          file.writeRecord(new Counter(1));
        }
      } catch (SimulatedDisk.PowerLoss _) {
        disk.losePower(new SplittableRandom(run));
      }

      assertThat(file.readRecord()).isEqualTo(new Counter(1));
      file.writeRecord(new Counter(2));
      assertThat(file.readRecord()).isEqualTo(new Counter(2));
    }
  }

  @Test
  void doesNotReuseALinkToTheCurrentFile() throws IOException {
    SimulatedDisk disk = new SimulatedDisk();
    RecordFile<Counter> file = new RecordFile<>(disk.getRoot(), "counter", Counter.class);
    file.writeRecord(new Counter(1));
    disk.getRoot().linkFile("counter", "counter.old");

    file.reserveNextWrite();

    assertThat(file.readRecord()).isEqualTo(new Counter(1));
  }

  @Test
  void powerLossAtAnyStepKeepsTheLastOrTheInterruptedValue() throws IOException {
    for (int run = 0; run < 600; run++) {
      SimulatedDisk disk = new SimulatedDisk();
      RecordFile<Counter> file = new RecordFile<>(disk.getRoot(), "counter", Counter.class);
      writeCounter(file, 0);
      disk.losePowerAfter(run % 60);
      long value = 0;
      try {
        while (true) {
          writeCounter(file, ++value);
        }
      } catch (SimulatedDisk.PowerLoss _) {
        disk.losePower(new SplittableRandom(run));
      }

      assertThat(file.readRecord().value()).isBetween(value - 1, value);
      writeCounter(file, 50);
      writeCounter(file, 51);
      assertThat(file.readRecord()).isEqualTo(new Counter(51));
    }
  }

  @Test
  void overwritesAnUnreadableTemporaryFile() throws IOException {
    SimulatedDisk disk = new SimulatedDisk();
    RecordFile<Counter> file = new RecordFile<>(disk.getRoot(), "counter", Counter.class);
    writeCounter(file, 0);
    SimulatedDisk.setUnreadableBlock(disk.getRoot().openFile("counter.tmp"), 0);

    writeCounter(file, 1);

    assertThat(file.readRecord()).isEqualTo(new Counter(1));
  }

  @Test
  void readsTheMirrorOfAMissingFile() throws IOException {
    SimulatedDisk disk = new SimulatedDisk();
    MirroredRecordFile<Counter> file =
        new MirroredRecordFile<>(disk.getRoot(), "counter", Counter.class);
    assertThat(file.readRecord()).isNull();
    file.writeRecord(new Counter(1));

    disk.getRoot().deleteFile("counter");

    assertThat(file.readRecord()).isEqualTo(new Counter(1));
  }

  private static void writeCounter(RecordFile<Counter> file, long value) throws IOException {
    file.writeRecord(new Counter(value));
    file.reserveNextWrite();
  }
}
