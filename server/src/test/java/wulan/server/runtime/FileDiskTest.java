package wulan.server.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;

class FileDiskTest {
  /** The file system of {@code /proc} has no space, and needs no privilege to mount. */
  @Test
  @EnabledOnOs(OS.LINUX)
  void measuresTheFileSystemOfTheStores(@TempDir Path directory) throws IOException {
    FileDisk disk = new FileDisk(directory);
    Files.createSymbolicLink(directory.resolve("shards"), Path.of("/proc"));

    assertThat(disk.getUsage().freeBytes()).isZero();
    assertThat(disk.openDirectory("wal").getUsage().freeBytes()).isPositive();
  }

  @Test
  void distinguishesALinkFromAFileWithEqualBytes(@TempDir Path directory) throws IOException {
    FileDisk disk = new FileDisk(directory);
    Files.copy(Files.writeString(directory.resolve("marks"), "1"), directory.resolve("copy"));
    disk.linkFile("marks", "link");

    assertThat(disk.isSameFile("marks", "link")).isTrue();
    assertThat(disk.isSameFile("marks", "copy")).isFalse();
  }
}
