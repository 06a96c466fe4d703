package wulan.server;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;
import wulan.runtime.Nanos;

/** Compares the shipped systemd unit with the docs. */
class SystemdUnitTest {
  @Test
  void allowsWritesToTheDocumentedRepositoryPath() throws IOException {
    Matcher option =
        Pattern.compile("--repository-path (/[\\w/]+)")
            .matcher(Files.readString(Path.of("../docs/guide/snapshots.md")));

    assertThat(option.find()).isTrue();
    assertThat(Files.readAllLines(Path.of("../config/wulan.service")))
        .contains("ReadWritePaths=-" + option.group(1));
  }

  @Test
  void stopTimeoutExceedsTheLongestGracefulStop() throws IOException {
    Matcher timeout =
        Pattern.compile("(?m)^TimeoutStopSec=(\\d+)$")
            .matcher(Files.readString(Path.of("../config/wulan.service")));

    assertThat(timeout.find()).isTrue();
    assertThat(Nanos.ofSeconds(Long.parseLong(timeout.group(1))))
        .isGreaterThan(
            GracefulStop.computeMaxStopNanos(
                new NodeOptions().getShutdownGraceNanos(),
                new NodeOptions().getShutdownCatchUpTimeoutNanos()));
  }
}
