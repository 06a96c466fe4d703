package wulan.server;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.TimeUnit;
import java.util.zip.CRC32C;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import wulan.runtime.codec.FormatVersions;
import wulan.server.runtime.DataDirectory;

/** The data directories that a node refuses to open. */
class DataDirectoryTest {
  @TempDir Path directory;

  private static void setFormatVersion(Path file, int version) throws IOException {
    ByteBuffer content = ByteBuffer.wrap(Files.readAllBytes(file)).putInt(0, version);
    CRC32C checksum = new CRC32C();
    checksum.update(content.slice(0, 4));
    checksum.update(content.slice(8, content.limit() - 8));
    Files.write(file, content.putInt(4, (int) checksum.getValue()).array());
  }

  /** A cyclic link makes each access fail, as an I/O error does. */
  @Test
  void takesNoNewIdentityIfTheNodeFileIsUnreadable() throws IOException {
    Files.createSymbolicLink(directory.resolve("node"), Path.of("node"));

    assertThatThrownBy(() -> DataDirectory.openDirectory(directory).close())
        .hasMessageContaining("symbolic links");
  }

  @Test
  void refusesNewerFormatVersionAndLeavesDataIntact() throws IOException {
    try (TestCluster cluster = new TestCluster(directory, 1)) {
      cluster.sendOk("PUT", "/listings/_doc/1", "{}");
      cluster.stopNode(0);
      Path file = cluster.getDataDirectory(0).resolve("node");
      int newerVersion = FormatVersions.getLatest() + 1;
      setFormatVersion(file, newerVersion);
      assertThatThrownBy(() -> cluster.startNode(0))
          .hasMessage(
              "cannot open data directory %s: file node has format version %d, but this release reads versions up to %d",
              cluster.getDataDirectory(0), newerVersion, FormatVersions.getLatest());
      setFormatVersion(file, FormatVersions.getLatest());
      cluster.startNode(0);
      cluster.sendOk("GET", "/listings/_doc/1", null);
    }
  }

  @Test
  void releasesDirectoryAfterFailedStart() throws IOException {
    try (TestCluster cluster = new TestCluster(directory, 1)) {
      cluster.stopNode(0);
      Path shards = cluster.getDataDirectory(0).resolve("shards");
      Files.delete(shards);
      Files.createFile(shards);
      assertThatThrownBy(() -> cluster.startNode(0)).hasMessageContaining(shards.toString());
      Files.delete(shards);
      cluster.startNode(0);
      cluster.waitForGreen();
    }
  }

  @Test
  void refusesSecondProcessOnLockedDirectory() throws Exception {
    try (TestCluster cluster = new TestCluster(directory, 1)) {
      int port = TestCluster.findFreePortRange(2);
      Process second =
          new ProcessBuilder(
                  Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                  "-Xmx128m",
                  "-cp",
                  System.getProperty("java.class.path"),
                  Wulan.class.getName(),
                  "node",
                  "--data-dir",
                  cluster.getDataDirectory(0).toString(),
                  "--http",
                  "127.0.0.1:" + port,
                  "--transport",
                  "127.0.0.1:" + (port + 1))
              .redirectErrorStream(true)
              .start();
      try {
        assertThat(second.waitFor(2, TimeUnit.MINUTES)).isTrue();
        assertThat(second.exitValue()).isEqualTo(1);
        assertThat(new String(second.getInputStream().readAllBytes(), UTF_8))
            .contains(
                "cannot open data directory "
                    + cluster.getDataDirectory(0)
                    + ": it is in use by another process");
      } finally {
        second.destroyForcibly();
      }
      cluster.sendOk("PUT", "/listings/_doc/1", "{}");
    }
  }
}
