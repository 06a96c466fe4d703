package wulan.server.formats;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import wulan.server.TestCluster;

/**
 * Upgrades a node of release 0.3.0 with two repositories: {@code used} has the snapshot {@code
 * monday}, and {@code unused} has only the marker of its registration.
 */
class RegisteredRepositoryFixtureTest {
  private static final String FINALIZE_PATH = "/_cluster/upgrade/_finalize";

  @TempDir Path directory;
  @AutoClose private TestCluster cluster;

  @BeforeEach
  void extractFixture() throws IOException {
    FixtureCluster.extractArchive(
        Path.of("src/test/resources/data-directories/0.3.0-registered-repositories.zip"),
        directory);
  }

  @Test
  void takesTheFirstSnapshotOfAnUnusedRepository() throws IOException {
    startCluster();

    assertThat(takeSnapshot("unused")).contains("SUCCESS");
    cluster.sendOk("POST", FINALIZE_PATH, null);
  }

  @Test
  void refusesToFinalizeUntilEachRepositoryIsMountedOrRegisteredAgain() throws IOException {
    Path usedDirectory = directory.resolve("repositories/used");
    Files.move(usedDirectory, directory.resolve("unmounted"));
    Files.createDirectory(usedDirectory);
    Files.delete(directory.resolve("repositories/unused/registered"));
    startCluster();

    assertThat(takeSnapshot("used")).contains("not mounted");
    assertThat(takeSnapshot("unused")).contains("not mounted");
    assertThat(cluster.sendExpecting(400, "POST", FINALIZE_PATH, null).toString())
        .contains("[unused, used]", "not mounted");

    Files.move(directory.resolve("unmounted"), usedDirectory, StandardCopyOption.REPLACE_EXISTING);
    assertThat(cluster.sendExpecting(400, "POST", FINALIZE_PATH, null).toString())
        .contains("repositories [unused]");
    assertThat(getFormatVersion()).isEqualTo(3);

    cluster.sendExpecting(
        200,
        "PUT",
        "/_snapshot/unused?verify=false",
        "{'type':'fs','settings':{'location':'unused'}}");
    cluster.sendOk("POST", FINALIZE_PATH, null);
    assertThat(getFormatVersion()).isGreaterThan(3);
    cluster.sendOk("GET", "/_snapshot/used/monday", null);
  }

  private void startCluster() throws IOException {
    cluster =
        new TestCluster(
            directory, 1, "--repository-path", directory.resolve("repositories").toString());
  }

  private String takeSnapshot(String repository) {
    return cluster
        .sendRequest("PUT", "/_snapshot/" + repository + "/tuesday?wait_for_completion=true", null)
        .body();
  }

  private int getFormatVersion() {
    return cluster.sendOk("GET", "/_cluster/upgrade", null).path("format_version").asInt();
  }
}
