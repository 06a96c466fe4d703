package wulan.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.Arrays;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import picocli.CommandLine.Model.CommandSpec;
import wulan.server.security.SecurityDirectory;

/** The commands' handling of options, and their errors for invalid ones. */
class CommandErrorTest {
  @TempDir Path directory;

  /** Runs {@code command} with DIR replaced by the test's directory, and returns its errors. */
  private String runCommand(int expectedStatus, String command) {
    StringWriter errors = new StringWriter();
    int status =
        Wulan.createCommandLine()
            .setErr(new PrintWriter(errors))
            .execute(
                Arrays.stream(command.split(" "))
                    .map(word -> word.replace("DIR", directory.toString()))
                    .toArray(String[]::new));
    assertThat(status).as(errors.toString()).isEqualTo(expectedStatus);
    return errors.toString();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
      2 | node --datadir DIR | --data-dir
      2 | node --http 9200 | HOST:PORT
      2 | node --config DIR/absent.yml | absent.yml
      2 | node --data-dir DIR --shutdown-grace 7 | --shutdown-grace
      2 | node --data-dir DIR --warm-up 20 | --warm-up
      2 | node --data-dir DIR --block-cache-size lots | --block-cache-size
      2 | node --data-dir DIR --max-content-length lots | --max-content-length
      1 | node --data-dir DIR --security-dir DIR | ca.pem; --security-dir must be
      1 | node --data-dir DIR --max-content-length 0b | must be positive
      1 | node --data-dir DIR --roles data --transport 0.0.0.0:1 --masters 127.0.0.1:2 | --transport-bind
      1 | cluster start --dir DIR --heap 1gb | --heap must be
      1 | cluster start --dir DIR --http-port 65400 | --http-port must be from 1 to 65030
      """)
  void printsShortErrorAndWritesNoFile(int expectedStatus, String command, String expectedText) {
    assertThat(runCommand(expectedStatus, command))
        .startsWith("wulan: ")
        .contains(expectedText)
        .doesNotContain("Usage:");
    assertThat(directory).isEmptyDirectory();
  }

  @Test
  void readsSampleConfigurationAndPrefersCommandLine() {
    String sample = Path.of(System.getProperty("wulan.home"), "config", "wulan.yml").toString();
    CommandSpec node =
        Wulan.createCommandLine()
            .parseArgs("node", "--zone", "zone-b", "--config", sample)
            .subcommand()
            .commandSpec();
    assertThat(node.findOption("--name").<String>getValue()).isEqualTo("data-0");
    assertThat(node.findOption("--zone").<String>getValue()).isEqualTo("zone-b");
    assertThat(node.findOption("--masters").<Iterable<?>>getValue()).hasSize(3);
  }

  @ParameterizedTest
  @CsvSource({"data_dir: /data, is not an option", "masters:, has no value", "'', must consist of"})
  void refusesInvalidConfigurationFile(String content, String expectedText) throws IOException {
    Files.writeString(directory.resolve("wulan.yml"), content);
    assertThat(runCommand(2, "node --config DIR/wulan.yml")).contains("wulan.yml", expectedText);
  }

  @Test
  void refusesToDropDataRoleOfNodeWithCopies() throws IOException {
    try (TestCluster cluster = new TestCluster(directory, 1)) {
      cluster.sendOk("PUT", "/listings/_doc/1", "{}");
      cluster.stopNode(0);
      assertThat(runCommand(1, "node --roles master --data-dir DIR/node-0"))
          .contains("--roles must include data");
      cluster.startNode(0);
      cluster.sendOk("GET", "/listings/_doc/1", null);
    }
  }

  @Test
  void refusesExpiredCertificateAndRenewsItForSameHosts() throws IOException {
    SecurityDirectory security = new SecurityDirectory(directory.resolve("node"));
    Instant nextWeek = Instant.now().plus(Duration.ofDays(7));
    runCommand(0, "admin create-certificates --dir DIR --days 1 --hosts *.example.com,192.0.2.1");
    assertThatThrownBy(() -> security.validateFiles(nextWeek))
        .hasMessageContaining("node.pem expired");
    runCommand(0, "admin create-certificates --dir DIR");
    security.validateFiles(nextWeek);
    assertThat(security.readCertificateHosts()).containsExactly("*.example.com", "192.0.2.1");
  }

  @Test
  void refusesUnknownLogLevel() {
    NodeCommand.validateLogLevel("warn");
    assertThatThrownBy(() -> NodeCommand.validateLogLevel("warning"))
        .hasMessageContaining("WULAN_LOG_LEVEL");
  }
}
