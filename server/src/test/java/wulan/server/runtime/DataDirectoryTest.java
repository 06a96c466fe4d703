package wulan.server.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import wulan.runtime.disk.DiskFile;
import wulan.runtime.disk.DiskReserve;

class DataDirectoryTest {
  @Test
  void filesOfACopyOnWriteFileSystemUseItsReserve(@TempDir Path path) throws IOException {
    try (DataDirectory directory = DataDirectory.openDirectory(path, _ -> "btrfs");
        DiskFile file = directory.disk().openDirectory("wal").openFile("segment")) {
      assertThat(directory.disk().openDirectory("reserve").listFiles()).hasSize(64);
      assertThat(Files.size(path.resolve("reserve/63"))).isEqualTo(1 << 20);
      assertThat(file.getClass().getEnclosingClass()).isEqualTo(DiskReserve.class);
    }
  }

  @Test
  void otherFileSystemsHaveNoReserve(@TempDir Path path) throws IOException {
    try (DataDirectory directory = DataDirectory.openDirectory(path, _ -> "ext4")) {
      assertThat(directory.disk().reserve()).isNull();
      assertThat(path.resolve("reserve")).doesNotExist();
    }
  }
}
