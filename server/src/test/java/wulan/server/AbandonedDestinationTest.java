package wulan.server;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.SplittableRandom;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The snapshot has {@code cars-2}, whose live reindex failed after one of two documents. */
class AbandonedDestinationTest {
  private static final String RESTORE_PATH =
      "/_snapshot/backups/failed/_restore?wait_for_completion=true";
  private static final String REINDEX_BODY =
      "{'source':{'index':'cars'},'dest':{'index':'cars-2'},'swap_alias':'cars'}";

  @AutoClose private TestCluster cluster;

  @BeforeEach
  void takeSnapshotAfterFailedJob(@TempDir Path directory) throws IOException {
    Path backups = Files.createDirectory(directory.resolve("backups"));
    cluster = new TestCluster(directory, 1, "--repository-path", backups.toString());
    cluster.sendExpecting(
        200, "PUT", "/_snapshot/backups", "{'type':'fs','settings':{'location':'market'}}");
    cluster.sendExpecting(200, "PUT", "/cars-1", "{'aliases':{'cars':{}}}");
    cluster.sendExpecting(
        200, "PUT", "/cars-2", "{'mappings':{'properties':{'price':{'type':'long'}}}}");
    cluster.sendExpecting(201, "PUT", "/cars/_doc/1", "{'price':'1'}");
    cluster.sendExpecting(201, "PUT", "/cars/_doc/2", "{'price':'negotiable'}");
    cluster.sendExpecting(400, "POST", "/_reindex", REINDEX_BODY);
    cluster.sendOk("PUT", "/_snapshot/backups/failed?wait_for_completion=true", null);
  }

  @Test
  void restoresTheNamedDestinationOnlyWithPartial() {
    cluster.sendOk("DELETE", "/cars-2", null);

    assertThat(cluster.sendExpecting(500, "POST", RESTORE_PATH, "{'indices':'cars-2'}").toString())
        .contains("ended without a swap", "partial=true");
    cluster.sendExpecting(200, "POST", RESTORE_PATH, "{'indices':'cars-2','partial':true}");
  }

  @Test
  void replacesNoCompleteIndexThroughAPattern() {
    cluster.sendOk("DELETE", "/cars-2", null);
    cluster.sendExpecting(200, "PUT", "/cars-2", "{}");
    cluster.sendExpecting(200, "POST", "/_reindex", REINDEX_BODY);
    cluster.sendOk("DELETE", "/cars-1", null);
    cluster.sendOk("POST", "/cars-2/_close", null);

    assertThat(cluster.sendExpecting(500, "POST", RESTORE_PATH, "{'indices':'*-2'}").toString())
        .contains("ended without a swap");
    cluster.sendOk("POST", "/cars-2/_open", null);
    cluster.sendOk("GET", "/_cluster/health/cars-2?wait_for_status=yellow", null);
    cluster.sendOk("PUT", "/_snapshot/backups/later?wait_for_completion=true", null);
    cluster.sendOk("POST", "/cars-2/_close", null);
    cluster.sendExpecting(
        200, "POST", RESTORE_PATH.replace("failed", "later"), "{'indices':'cars-2'}");
  }

  @Test
  void secondLiveReindexWaitsForASnapshotThatPrecedesTheFirst() throws Exception {
    cluster.sendOk("DELETE", "/cars-2", null);
    cluster.sendExpecting(200, "PUT", "/cars-2", "{}");
    cluster.sendExpecting(200, "PUT", "/cars-3", "{}");
    String text = new SplittableRandom(1).longs(50_000).boxed().toList().toString();
    cluster.sendExpecting(201, "PUT", "/ballast/_doc/1", "{'text':'" + text + "'}");
    String rate = "{'transient':{'indices.recovery.max_bytes_per_sec':%s}}";
    cluster.sendExpecting(200, "PUT", "/_cluster/settings", rate.formatted("'1kb'"));
    cluster.sendOk("PUT", "/_snapshot/backups/slow", null);
    cluster.sendExpecting(200, "POST", "/_reindex", REINDEX_BODY);
    String secondBody = REINDEX_BODY.replace("cars-2", "cars-3");

    assertThat(cluster.sendExpecting(409, "POST", "/_reindex", secondBody).toString())
        .contains("snapshot [backups:slow]");

    cluster.sendExpecting(200, "PUT", "/_cluster/settings", rate.formatted("null"));
    TestCluster.waitUntil(
        () ->
            cluster.sendOk("GET", "/_snapshot/backups/slow", null).toString().contains("SUCCESS"));
    cluster.sendExpecting(200, "POST", "/_reindex", secondBody);
  }

  @Test
  void restoresLaterWritesOfClientsWithTheWholeCluster() {
    cluster.sendExpecting(201, "PUT", "/cars-2/_doc/3", "{}");
    cluster.sendOk("PUT", "/_snapshot/backups/later?wait_for_completion=true", null);
    cluster.sendOk("DELETE", "/cars-1,cars-2", null);

    cluster.sendExpecting(200, "POST", RESTORE_PATH.replace("failed", "later"), "{}");

    cluster.sendOk("GET", "/cars-2/_doc/3", null);
  }
}
