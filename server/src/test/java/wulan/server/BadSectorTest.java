package wulan.server;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.apache.lucene.util.IOUtils;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Starts the only node of a cluster with each sector of its files overwritten in turn. */
class BadSectorTest {
  private static final int SECTOR_BYTES = 4096;
  private static final String LARGE_ID = "large";
  private static final List<String> IDS =
      List.of(LARGE_ID, "flushed-1", "flushed-2", "logged-1", "logged-2");

  @Test
  void noSectorLosesAShardOrADocumentWhoseRecordIsElsewhere(@TempDir Path directory)
      throws Exception {
    try (TestCluster cluster = new TestCluster(directory, 1)) {
      cluster.sendOk(
          "PUT", "/ads", "{\"settings\":{\"number_of_shards\":1,\"number_of_replicas\":0}}");
      for (String id : IDS) {
        cluster.sendOk("PUT", "/ads/_doc/" + id, formatSource(id));
        if (id.equals("flushed-2")) {
          cluster.sendOk("POST", "/ads/_flush", null);
        }
      }
      cluster.stopNode(0);
      Path dataDirectory = cluster.getDataDirectory(0);
      Map<Path, byte[]> files = readFiles(dataDirectory);

      for (Map.Entry<Path, byte[]> file : files.entrySet()) {
        byte[] content = file.getValue();
        for (int start = 0; start < content.length; start += SECTOR_BYTES) {
          byte[] sector =
              Arrays.copyOfRange(content, start, Math.min(content.length, start + SECTOR_BYTES));
          // Of the space that is only reserved, one sector of each file is enough.
          if (start > 0 && isZero(content, start - SECTOR_BYTES, start + sector.length)) {
            continue;
          }
          writeFiles(dataDirectory, files);
          Files.write(file.getKey(), replaceSector(content, start));
          cluster.startNode(0);
          String text = new String(sector, ISO_8859_1);
          String fileName = file.getKey().getFileName().toString();
          for (String id : IDS) {
            assertDocument(
                cluster,
                id,
                (fileName.startsWith("values-") && id.equals(LARGE_ID))
                    || (file.getKey().getParent().endsWith("index")
                        && text.contains("{\"title\":\"" + id)),
                "offset " + start + " of " + dataDirectory.relativize(file.getKey()));
          }
          cluster.sendOk("PUT", "/ads/_doc/new", formatSource("new"));
          cluster.stopNode(0);
        }
      }
    }
  }

  /**
   * A record or a large value has no redundancy on a sole copy, so a get of a corrupt one is an
   * error.
   */
  private static void assertDocument(
      TestCluster cluster, String id, boolean isRecordCorrupt, String description) {
    TestCluster.Response response = cluster.sendRequest("GET", "/ads/_doc/" + id, null);
    assertThat(response.status())
        .as("%s: %s", description, response.body())
        .isEqualTo(isRecordCorrupt ? 500 : 200);
    assertThat(response.body()).as(description).contains(isRecordCorrupt ? id : formatSource(id));
  }

  private static String formatSource(String id) {
    String text = id.equals(LARGE_ID) ? "motor ".repeat(400) : "";
    return "{\"title\":\"%s\",\"text\":\"%s\"}".formatted(id, text);
  }

  private static boolean isZero(byte[] content, int start, int end) {
    return Arrays.equals(content, start, end, new byte[end - start], 0, end - start);
  }

  private static byte[] replaceSector(byte[] content, int start) {
    byte[] sector = new byte[Math.min(SECTOR_BYTES, content.length - start)];
    new SplittableRandom(start).nextBytes(sector);
    byte[] damaged = content.clone();
    System.arraycopy(sector, 0, damaged, start, sector.length);
    return damaged;
  }

  private static Map<Path, byte[]> readFiles(Path directory) throws IOException {
    Map<Path, byte[]> files = new TreeMap<>();
    try (Stream<Path> paths = Files.walk(directory)) {
      for (Path path : paths.filter(Files::isRegularFile).toList()) {
        files.put(path, Files.readAllBytes(path));
      }
    }
    return files;
  }

  private static void writeFiles(Path directory, Map<Path, byte[]> files) throws IOException {
    IOUtils.rm(directory);
    for (Map.Entry<Path, byte[]> file : files.entrySet()) {
      Files.createDirectories(file.getKey().getParent());
      Files.write(file.getKey(), file.getValue());
    }
  }
}
