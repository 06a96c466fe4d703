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
  }

  @Test
  void refusesSnapshotsUntilEachRepositoryIsMountedOrRegisteredAgain() throws IOException {
    Path usedDirectory = directory.resolve("repositories/used");
    Files.move(usedDirectory, directory.resolve("unmounted"));
    Files.createDirectory(usedDirectory);
    Files.delete(directory.resolve("repositories/unused/registered"));
    startCluster();

    assertThat(takeSnapshot("used")).contains("not mounted");
    assertThat(takeSnapshot("unused")).contains("not mounted");

    Files.move(directory.resolve("unmounted"), usedDirectory, StandardCopyOption.REPLACE_EXISTING);

    cluster.sendExpecting(
        200,
        "PUT",
        "/_snapshot/unused?verify=false",
        "{'type':'fs','settings':{'location':'unused'}}");
    assertThat(takeSnapshot("unused")).contains("SUCCESS");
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
}
