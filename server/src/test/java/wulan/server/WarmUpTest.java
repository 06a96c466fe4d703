package wulan.server;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.RandomAccessFile;
import java.io.StringReader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Properties;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import wulan.runtime.network.NodeAddress;

class WarmUpTest {
  @TempDir Path directory;

  private NodeOptions createOptions() {
    NodeOptions options = new NodeOptions();
    options.dataDirectory = directory;
    options.roles = Set.of(NodeOptions.Role.DATA);
    return options;
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void servesItsLoadAndRemovesItsFilesAndThoseOfAKilledWarmUp(boolean secured) throws Exception {
    NodeOptions options = createOptions();
    options.warmUp = "1s";
    options.securityDirectory = secured ? directory.resolve("unread") : null;
    Files.writeString(
        Files.createDirectories(directory.resolve("warm-up/warm-up-0")).resolve("node"), "torn");

    assertThat(new WarmUp(options, Duration.ofMinutes(3)).runWarmUp()).isTrue();

    assertThat(directory).isEmptyDirectory();
  }

  /** Linux charges a page again after each sync, so a durable WAL would count over 1 GB. */
  @Test
  @EnabledOnOs(OS.LINUX)
  void dirtiesLessThanAHundredMegabytes() throws IOException {
    NodeOptions options = createOptions();
    options.warmUp = "5s";
    long startBytes = readWrittenBytes();

    assertThat(new WarmUp(options, Duration.ofMinutes(3)).runWarmUp()).isTrue();

    assertThat(readWrittenBytes() - startBytes).isLessThan(100_000_000);
  }

  private static long readWrittenBytes() throws IOException {
    Properties counters = new Properties();
    counters.load(new StringReader(Files.readString(Path.of("/proc/self/io"))));
    return Long.parseLong(counters.getProperty("write_bytes"));
  }

  @Test
  void isAutomaticOnlyForADataNodeWithMuchDataOrARemoteMaster() throws IOException {
    NodeOptions options = createOptions();
    assertThat(new WarmUp(options).selectDuration()).isZero();

    options.masterAddresses = List.of(new NodeAddress("master-host", 9700));
    assertThat(new WarmUp(options).selectDuration()).isPositive();
    options.roles = Set.of(NodeOptions.Role.MASTER);
    assertThat(new WarmUp(options).selectDuration()).isZero();

    Path segment = Files.createDirectories(directory.resolve("shards/a")).resolve("segment");
    try (RandomAccessFile sparseFile = new RandomAccessFile(segment.toFile(), "rw")) {
      sparseFile.setLength(256L << 20);
    }
    options = createOptions();
    assertThat(new WarmUp(options).selectDuration()).isPositive();
    options.roles = Set.of(NodeOptions.Role.values());
    assertThat(new WarmUp(options).selectDuration()).as("the only master").isZero();
    options = createOptions();
    options.warmUp = "0";
    assertThat(new WarmUp(options).selectDuration()).isZero();
  }
}
