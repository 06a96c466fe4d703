package wulan.server.formats;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import wulan.server.launcher.NodeProcess;

/** Corrupts one byte of each structure that has redundancy from format version 5 on. */
final class FixtureCorruption {
  /** The last write of a cluster fixture, which a killed node has only in its WAL. */
  static final String LAST_WRITTEN_ID = "last-write-with-parity";

  /**
   * The offset is inside the only record of a small file, and inside the Raft log's first frame.
   */
  private static final int RECORD_OFFSET = 10;

  private FixtureCorruption() {}

  static void corruptRedundantData(NodeProcess node) throws IOException {
    Path directory = Path.of(node.dataDirectory());
    for (String name : List.of("node", "cluster/membership", "cluster/wal-history")) {
      flipBit(directory.resolve(name), RECORD_OFFSET);
    }
    if (node.roles().contains("data")) {
      assertThat(corruptSegments(directory.resolve("shards"), LAST_WRITTEN_ID)).isZero();
      assertThat(corruptSegments(directory.resolve("wal"), LAST_WRITTEN_ID)).isOne();
      assertThat(corruptSegments(directory.resolve("shards"), Version5Features.TOMBSTONE_ID))
          .isOne();
    } else {
      flipBit(directory.resolve("raft/log"), RECORD_OFFSET);
    }
  }

  /**
   * Corrupts the first occurrence of {@code text} in each segment file below {@code directory}, and
   * returns the number of corrupted files.
   */
  private static int corruptSegments(Path directory, String text) throws IOException {
    int fileCount = 0;
    try (Stream<Path> paths = Files.walk(directory)) {
      for (Path file : paths.filter(FixtureCorruption::isSegmentFile).toList()) {
        int offset = Files.readString(file, ISO_8859_1).indexOf(text);
        if (offset >= 0) {
          flipBit(file, offset);
          fileCount++;
        }
      }
    }
    return fileCount;
  }

  private static boolean isSegmentFile(Path path) {
    return path.getFileName().toString().startsWith("segment-");
  }

  private static void flipBit(Path file, int offset) throws IOException {
    byte[] bytes = Files.readAllBytes(file);
    bytes[offset] ^= 1;
    Files.write(file, bytes);
  }
}
