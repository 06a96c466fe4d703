package wulan.server;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Deletions in a repository that keeps a damaged snapshot whose parent was deleted. */
class DamagedSnapshotSweepTest {
  @ParameterizedTest
  @CsvSource({"-manifest-, false", "-manifest-, true", "-index-, false"})
  void deletesTheBlobsOfLaterSnapshots(String namePart, boolean isMissing, @TempDir Path directory)
      throws IOException {
    try (SnapshotCluster backups = new SnapshotCluster(directory, 1)) {
      backups.createIndex("cars", "");
      backups.takeSnapshot("backups/parent", "cars");
      backups.takeSnapshot("backups/damaged", "cars");
      backups.send(200, "DELETE", "/_snapshot/backups/parent", null);
      Path blob = backups.listBlobs("backups", namePart).getFirst();
      if (isMissing) {
        Files.delete(blob);
      } else {
        Files.writeString(blob, "corrupt bytes");
      }
      List<Path> keptBlobs = backups.listBlobs("backups/shards", "");
      backups.writeDocument("cars", "second");
      backups.takeSnapshot("backups/later", "cars");

      backups.send(200, "DELETE", "/_snapshot/backups/later", null);
      assertThat(backups.listBlobs("backups/shards", "")).isEqualTo(keptBlobs);

      backups.send(200, "DELETE", "/_snapshot/backups/damaged", null);
      assertThat(backups.listBlobs("backups/shards", "")).noneMatch(Files::isRegularFile);
    }
  }
}
