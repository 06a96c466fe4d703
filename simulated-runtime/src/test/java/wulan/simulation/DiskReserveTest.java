package wulan.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.SplittableRandom;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import wulan.runtime.disk.Disk;
import wulan.runtime.disk.DiskFile;
import wulan.runtime.disk.DiskReserve;

/** A copy-on-write disk is full, and has a reserve of two files. */
class DiskReserveTest {
  private final SimulatedDisk disk = new SimulatedDisk();
  private Disk directory;
  private DiskReserve reserve;
  private DiskFile file;

  @BeforeEach
  void fillDisk() throws IOException {
    directory = disk.getRoot().openDirectory("reserve");
    reserve = new DiskReserve(directory);
    reserve.allocateFiles(2, new SplittableRandom(1));
    file = reserve.wrapFile(disk.getRoot().openFile("log"));
    file.writeBytes(0, ByteBuffer.allocate(8192));
    disk.setCopyOnWrite(true);
    disk.setCapacity(disk.getUsedBytes());
  }

  @Test
  void overwritesSucceedUntilTheReserveIsUsedUp() throws IOException {
    for (byte value = 1; value <= 2; value++) {
      file.writeBytes(5, ByteBuffer.wrap(new byte[] {value}));
      assertThat(file.readBytes(5, 1)).containsExactly(value);
      disk.setCapacity(disk.getUsedBytes());
    }

    assertThatThrownBy(() -> file.writeBytes(5, ByteBuffer.allocate(1)))
        .hasMessageContaining("No space");
  }

  @Test
  void aFileDoesNotGrowIntoTheReserve() throws IOException {
    assertThatThrownBy(() -> file.writeBytes(8192, ByteBuffer.allocate(1)))
        .hasMessageContaining("No space");

    assertThat(directory.listFiles()).hasSize(2);
  }

  @Test
  void theReserveIsRestoredOnlyOnceThereIsSpace() throws IOException {
    file.writeBytes(0, ByteBuffer.allocate(1));
    reserve.allocateFiles(2, new SplittableRandom(2));
    assertThat(directory.listFiles()).hasSize(1);

    disk.setCapacity(1 << 30);
    reserve.allocateFiles(2, new SplittableRandom(3));

    assertThat(directory.listFiles()).hasSize(2);
  }
}
