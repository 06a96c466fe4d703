package wulan.server.query;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import picocli.CommandLine;
import wulan.bench.BenchCommand;
import wulan.server.TestCluster;

/** {@code wulan bench vectors}, on an index that is small enough to be searched exactly. */
class VectorBenchmarkTest {
  private static final int ROW_COUNT = 2500;
  private static final int DIMENSION = 40;

  @TempDir Path directory;

  @Test
  void acceptsExactAnswersUnderEditsAndReportsWrongOnes() throws IOException {
    try (TestCluster cluster = new TestCluster(directory, 1)) {
      String output = runBenchmark(cluster, writeEmbeddings(1), "all", 0);
      assertThat(output).contains("| none | 100 | 1.000 |", "RESULT wrong_answers=0");

      output = runBenchmark(cluster, writeEmbeddings(2), "run", 1);
      assertThat(output).contains("WRONG query ");
    }
  }

  private Path writeEmbeddings(int seed) throws IOException {
    String header =
        "{'descr': '<f4', 'fortran_order': False, 'shape': (%d, %d), }\n"
            .formatted(ROW_COUNT, DIMENSION);
    ByteBuffer buffer =
        ByteBuffer.allocate(10 + header.length() + Float.BYTES * ROW_COUNT * DIMENSION)
            .order(ByteOrder.LITTLE_ENDIAN);
    buffer.put("\u0093NUMPY\1\0".getBytes(ISO_8859_1)).putShort((short) header.length());
    buffer.put(header.getBytes(ISO_8859_1));
    for (Random random = new Random(seed); buffer.hasRemaining(); ) {
      buffer.putFloat((float) random.nextGaussian());
    }
    return Files.write(directory.resolve(seed + ".npy"), buffer.array());
  }

  private static String runBenchmark(
      TestCluster cluster, Path embeddings, String phase, int expectedExitCode) {
    StringWriter output = new StringWriter();
    int exitCode =
        new CommandLine(new BenchCommand())
            .setCaseInsensitiveEnumValuesAllowed(true)
            .setOut(new PrintWriter(output))
            .execute(
                "vectors",
                "--urls=" + cluster.getUri(0),
                "--embeddings=" + embeddings,
                "--phase=" + phase,
                "--shards=2",
                "--warmup=0s",
                "--duration=1s",
                "--rate=30");
    assertThat(exitCode).as(output.toString()).isEqualTo(expectedExitCode);
    return output.toString();
  }
}
