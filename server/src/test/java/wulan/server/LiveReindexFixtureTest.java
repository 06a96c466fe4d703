package wulan.server;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Nested;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import wulan.server.formats.FixtureCluster;

/** Opens data that release 0.4.0 has stored during or after a live reindex. */
class LiveReindexFixtureTest {
  private static final Path FIXTURE_DIRECTORY = Path.of("src/test/resources/data-directories");

  @TempDir Path directory;
  @AutoClose private TestCluster cluster;

  /** The snapshot {@code during} began when 2 of 3 documents had been copied to {@code live-2}. */
  @Nested
  class SnapshotDuringReindex {
    private static final String RESTORE_PATH =
        "/_snapshot/backups/during/_restore?wait_for_completion=true";

    @BeforeEach
    void restoreSourceIndex() throws IOException {
      FixtureCluster.extractArchive(
          FIXTURE_DIRECTORY.resolve("0.4.0-live-reindex-repository.zip"), directory);
      String location = directory.resolve("backups").toString();
      cluster = new TestCluster(directory, 1, "--repository-path", location);
      cluster.sendExpecting(
          200,
          "PUT",
          "/_snapshot/backups",
          "{'type':'fs','settings':{'location':'" + location + "'}}");
      cluster.sendExpecting(200, "POST", RESTORE_PATH, "{'indices':'live-1'}");
      cluster.waitForGreen();
      assertThat(cluster.sendOk("GET", "/live-1/_count", null).path("count").asInt()).isEqualTo(3);
    }

    @Test
    void restoresNoIncompleteDestination() {
      cluster.sendRequest("POST", RESTORE_PATH, "{\"indices\":\"live-2\"}");

      TestCluster.Response response = cluster.sendRequest("GET", "/live-2/_count", null);
      assertThat(response.status()).as("%s", response.body()).isEqualTo(404);
    }

    @Test
    void omitsTheIncompleteDestinationFromAPattern() {
      cluster.sendOk("DELETE", "/live-1", null);

      cluster.sendExpecting(200, "POST", RESTORE_PATH, "{'indices':'live-*'}");

      cluster.sendExpecting(200, "GET", "/live-1", null);
      cluster.sendExpecting(404, "GET", "/live-2", null);
    }

    @Test
    void restoresTheIncompleteDestinationOnRequest() {
      cluster.sendExpecting(200, "POST", RESTORE_PATH, "{'indices':'live-2','partial':true}");

      cluster.waitForGreen();
      assertThat(cluster.sendOk("GET", "/live-2/_count", null).path("count").asInt()).isEqualTo(2);
    }
  }

  /** The snapshot began before a live reindex into {@code live-2}, and ended after its swap. */
  @Test
  void restoresADestinationOfUnknownCompletenessOnlyWithPartial() throws IOException {
    FixtureCluster.extractArchive(
        FIXTURE_DIRECTORY.resolve("0.4.0-swap-during-snapshot-repository.zip"), directory);
    String location = directory.resolve("backups").toString();
    cluster = new TestCluster(directory, 1, "--repository-path", location);
    cluster.sendExpecting(
        200,
        "PUT",
        "/_snapshot/backups",
        "{'type':'fs','settings':{'location':'" + location + "'}}");
    String restorePath = "/_snapshot/backups/during/_restore?wait_for_completion=true";

    for (String body : List.of("{'indices':'live-2'}", "{'indices':'live-*'}")) {
      assertThat(cluster.sendExpecting(500, "POST", restorePath, body).toString())
          .contains("[live-2] can be the incomplete destination", "partial=true");
    }

    cluster.sendExpecting(200, "POST", restorePath, "{'indices':'live-1'}");
    cluster.sendExpecting(200, "POST", restorePath, "{'indices':'live-2','partial':true}");
  }

  /**
   * The alias {@code merged} has moved to the destination, whose document {@code 1} has the routing
   * {@code a} and the external version 2.
   */
  @Nested
  class SwappedAlias {
    @BeforeEach
    void deleteTheIdUnderAnotherRouting() throws IOException {
      FixtureCluster.extractArchive(
          FIXTURE_DIRECTORY.resolve("0.4.0-swapped.zip"), directory.resolve("node-0"));
      cluster = new TestCluster(directory, 1);
      cluster.waitForGreen();
      cluster.sendOk("GET", "/merged-2/_doc/1?routing=a", null);
      String path = "/feed/_doc/1?version_type=external&routing=b&version=";
      cluster.sendExpecting(201, "PUT", path + 6, "{}");
      cluster.sendExpecting(200, "DELETE", path + 10, null);
    }

    @Test
    void appliesTheDeleteOfAnotherRoutingWithoutAConflict() {
      cluster.sendExpecting(
          200,
          "POST",
          "/_reindex",
          "{'source':{'index':'feed'},'dest':{'index':'merged','deletes':'apply'}}");

      cluster.sendOk("GET", "/merged/_doc/1?routing=a", null);
    }
  }
}
