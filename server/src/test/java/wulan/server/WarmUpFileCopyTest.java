package wulan.server;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import wulan.bench.http.ClientSettings;

class WarmUpFileCopyTest {
  /** File names are random, so a replica that had received operations would have other ones. */
  @Test
  void replicaReceivesTheFilesOfItsPrimary(@TempDir Path directory) throws IOException {
    try (TestCluster cluster = new TestCluster(directory, 2);
        WarmUpFileCopy copy = new WarmUpFileCopy(ClientSettings.createSettings(List.of(cluster.getUri(0))))) {
      copy.copyShard();

      assertThat(listValueFiles(cluster.getDataDirectory(0)))
          .isNotEmpty()
          .containsExactlyInAnyOrderElementsOf(listValueFiles(cluster.getDataDirectory(1)));
    }
  }

  private static List<String> listValueFiles(Path dataDirectory) throws IOException {
    try (Stream<Path> shards = Files.list(dataDirectory.resolve("shards"));
        Stream<Path> files =
            Files.list(shards.map(shard -> shard.resolve("index")).filter(Files::isDirectory).findAny().orElseThrow())) {
      return files.map(file -> file.getFileName().toString()).filter(name -> name.startsWith("values")).toList();
    }
  }
}
