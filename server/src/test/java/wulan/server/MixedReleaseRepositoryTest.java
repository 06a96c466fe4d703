package wulan.server;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import wulan.runtime.codec.BinaryReader;
import wulan.runtime.codec.FormatVersions;

/** The records that a cluster of release 0.2.0 needs in a repository that it shares. */
class MixedReleaseRepositoryTest {
  @Test
  void writesOnlyMetadataInALaterFormatVersion(@TempDir Path directory) throws IOException {
    try (SnapshotCluster backups = new SnapshotCluster(directory, 1)) {
      backups.send(200, "PUT", "/cars", "{'mappings':{'properties':{'photo':{'type':'binary'}}}}");
      backups.send(201, "PUT", "/cars/_doc/1", "{'photo':'" + "QUJD".repeat(10_000) + "'}");

      backups.takeSnapshot("backups/monday", "cars");

      for (String namePart : List.of("value-", "-index-", "-manifest-", "-table-")) {
        checkFormatVersion(backups.listBlobs("backups", namePart), 2);
      }
      for (String namePart : List.of("-metadata-", "-global")) {
        checkFormatVersion(backups.listBlobs("backups", namePart), FormatVersions.getLatest());
      }
      backups.send(200, "DELETE", "/_snapshot/backups/monday", null);
      assertThat(backups.listBlobs("backups", "-metadata-")).isEmpty();
    }
  }

  @Test
  void namesAMissingMetadataBlob(@TempDir Path directory) throws IOException {
    try (SnapshotCluster backups = new SnapshotCluster(directory, 1)) {
      backups.createIndex("cars", "");
      backups.takeSnapshot("backups/monday", "cars");
      backups.send(200, "DELETE", "/cars", null);
      Path blob = backups.listBlobs("backups", "-metadata-").getFirst();

      Files.delete(blob);

      assertThat(backups.send(500, "POST", "/_snapshot/backups/monday/_restore", null).toString())
          .contains(blob.getFileName().toString());
    }
  }

  private static void checkFormatVersion(List<Path> blobs, int expectedVersion) throws IOException {
    assertThat(blobs).isNotEmpty();
    for (Path blob : blobs) {
      assertThat(new BinaryReader(Files.readAllBytes(blob)).readInt())
          .as("format version of %s", blob)
          .isEqualTo(expectedVersion);
    }
  }
}
