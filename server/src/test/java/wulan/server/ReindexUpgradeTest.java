package wulan.server;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import wulan.server.formats.FixtureCluster;

/**
 * Reindexes across the finalization of an upgrade from release 0.3.0. That release has copied the
 * listings {@code deleted}, {@code edited} and {@code later} from {@code earlier-source} to {@code
 * earlier-copy}, where their {@code _version} is higher, each after a move and an edit without a
 * version. It has then deleted the first and edited the second in the source, without a version.
 */
class ReindexUpgradeTest {
  private static final String ROUTING = "?routing=b";
  private static final String COPY =
      "{'conflicts':'proceed','source':{'index':'earlier-source'},'dest':{'index':'earlier-copy'%s}}";
  private static final String COPY_CARS =
      "{'source':{'index':'cars'},'dest':{'index':'cars-copy'%s}}";
  private static final String APPLY_DELETES = COPY_CARS.formatted(",'deletes':'apply'");

  /** Returns one node whose cluster has format version 3. */
  static TestCluster startUnfinalizedCluster(Path directory) throws IOException {
    FixtureCluster.extractArchive(
        Path.of("src/test/resources/data-directories/0.3.0-reindexed.zip"),
        directory.resolve("node-0"));
    TestCluster cluster = new TestCluster(directory, 1);
    cluster.waitForGreen();
    return cluster;
  }

  @Test
  void mergesTheRecordsOfFormatVersion3(@TempDir Path directory) throws IOException {
    try (TestCluster cluster = startUnfinalizedCluster(directory)) {
      String body = COPY.formatted(",'version_type':'external','deletes':'apply'");
      assertThat(cluster.sendExpecting(400, "POST", "/_reindex", body).toString())
          .contains("[dest.deletes]", "finalize-upgrade");
      cluster.sendOk("POST", "/_cluster/upgrade/_finalize", null);
      cluster.sendOk("DELETE", "/earlier-source/_doc/later" + ROUTING, null);

      JsonNode response = cluster.sendExpecting(200, "POST", "/_reindex", body);

      assertThat(response.path("deleted").asInt()).isEqualTo(2);
      JsonNode hits = cluster.sendOk("GET", "/earlier-copy/_search", null);
      assertThat(hits.findValuesAsText("_id")).containsExactly("edited");
      assertThat(hits.findValuesAsText("price")).containsExactly("1");
      cluster.sendExpecting(
          409, "PUT", "/earlier-copy/_doc/deleted?version_type=external&version=3", "{}");
    }
  }

  /** Format version 3 keeps no former routing, so the tombstones lack that of the copies. */
  @Test
  void deletesACopyWhoseRoutingHasChangedInsideItsShardBeforeTheFinalization(
      @TempDir Path directory) throws IOException {
    try (TestCluster cluster = startUnfinalizedCluster(directory)) {
      String path = "/cars/_doc/%s?refresh&version_type=external&version=%d&routing=%s";
      String body = "{'source':{'index':'cars'},'dest':{'index':'cars-copy'%s}}";
      List<String> ids = List.of("sold-before", "sold-after");
      ids.forEach(id -> cluster.sendOk("PUT", path.formatted(id, 1, "a"), "{}"));
      cluster.sendExpecting(200, "POST", "/_reindex", body.formatted(""));
      for (String id : ids) {
        cluster.sendOk("DELETE", path.formatted(id, 2, "a"), null);
        cluster.sendOk("PUT", path.formatted(id, 3, "b"), "{}");
      }
      cluster.sendOk("DELETE", path.formatted("sold-before", 4, "b"), null);
      cluster.sendOk("POST", "/_cluster/upgrade/_finalize", null);
      cluster.sendOk("DELETE", path.formatted("sold-after", 4, "b"), null);

      JsonNode reported =
          cluster.sendExpecting(200, "POST", "/_reindex?conflicts=proceed", body.formatted(""));
      JsonNode applied =
          cluster.sendExpecting(200, "POST", "/_reindex", body.formatted(",'deletes':'apply'"));

      assertThat(reported.path("version_conflicts").asInt()).isEqualTo(2);
      assertThat(applied.path("deleted").asInt()).isEqualTo(2);
      assertThat(cluster.sendOk("GET", "/cars-copy/_count", null).path("count").asInt()).isZero();
    }
  }

  @Test
  void deletesACopyThatHasMovedToAnotherShardBeforeTheFinalization(@TempDir Path directory)
      throws IOException {
    try (TestCluster cluster = startUnfinalizedCluster(directory)) {
      String path = "/cars/_doc/sold?refresh&version_type=external&version=%d&routing=%s";
      String body = "{'source':{'index':'cars'},'dest':{'index':'cars-copy'%s}}";
      cluster.sendExpecting(200, "PUT", "/cars-copy", "{'settings':{'number_of_shards':2}}");
      cluster.sendOk("PUT", path.formatted(1, LiveReindexTest.findRouting(0)), "{}");
      cluster.sendExpecting(200, "POST", "/_reindex", body.formatted(""));
      cluster.sendOk("DELETE", path.formatted(2, LiveReindexTest.findRouting(0)), null);
      cluster.sendOk("PUT", path.formatted(3, LiveReindexTest.findRouting(1)), "{}");
      cluster.sendOk("DELETE", path.formatted(4, LiveReindexTest.findRouting(1)), null);
      cluster.sendOk("POST", "/_cluster/upgrade/_finalize", null);

      cluster.sendExpecting(200, "POST", "/_reindex", body.formatted(",'deletes':'apply'"));

      assertThat(cluster.sendOk("GET", "/cars-copy/_count", null).path("count").asInt()).isZero();
    }
  }

  @Test
  void deletesTheFormerCopyOfALiveDocumentThatMovedBeforeTheFinalization(@TempDir Path directory)
      throws IOException {
    try (TestCluster cluster = startUnfinalizedCluster(directory)) {
      copyAndMove(cluster, true);

      JsonNode response = cluster.sendExpecting(200, "POST", "/_reindex", APPLY_DELETES);

      assertThat(response.path("deleted").asInt()).isOne();
      assertThat(listCopiedRoutings(cluster)).containsExactly(LiveReindexTest.findRouting(1));
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"unversioned", "source replaced", "destination replaced"})
  void reportsAMovedDocumentWhoseCopyNamesNoSource(String cause, @TempDir Path directory)
      throws IOException {
    try (TestCluster cluster = startUnfinalizedCluster(directory)) {
      copyAndMove(cluster, !cause.equals("unversioned"));
      if (!cause.equals("unversioned")) {
        String alias = cause.equals("source replaced") ? "cars" : "cars-copy";
        cluster.sendOk("PUT", "/" + alias + "-2", "{\"settings\":{\"number_of_shards\":2}}");
        cluster.sendExpecting(
            200,
            "POST",
            "/_reindex",
            "{'source':{'index':'%1$s'},'dest':{'index':'%1$s-2'},'swap_alias':'%1$s'}"
                .formatted(alias));
      }
      cluster.sendOk("DELETE", "/cars/_doc/1?routing=" + LiveReindexTest.findRouting(1), null);

      JsonNode response = cluster.sendExpecting(409, "POST", "/_reindex", APPLY_DELETES);

      assertThat(response.at("/failures/0/cause/reason").asText()).contains("a new index");
      assertThat(listCopiedRoutings(cluster)).containsExactly(LiveReindexTest.findRouting(0));
      cluster.sendOk("DELETE", "/cars-copy/_doc/1?routing=" + LiveReindexTest.findRouting(0), null);
      cluster.sendExpecting(200, "POST", "/_reindex", APPLY_DELETES);
    }
  }

  @Test
  void reportsADeletedDocumentWhoseCopyHasNoExternalVersion(@TempDir Path directory)
      throws IOException {
    try (TestCluster cluster = startUnfinalizedCluster(directory)) {
      cluster.sendOk("PUT", "/cars/_doc/1?refresh", "{}");
      cluster.sendExpecting(200, "POST", "/_reindex", COPY_CARS.formatted(""));
      cluster.sendOk("POST", "/_cluster/upgrade/_finalize", null);
      cluster.sendOk("DELETE", "/cars/_doc/1", null);

      JsonNode response = cluster.sendExpecting(409, "POST", "/_reindex", APPLY_DELETES);

      assertThat(response.at("/failures/0/cause/reason").asText()).contains("a new index");
      cluster.sendOk("GET", "/cars-copy/_doc/1", null);
      String overwrite = COPY_CARS.formatted(",'deletes':'apply','version_type':'internal'");
      assertThat(cluster.sendExpecting(200, "POST", "/_reindex", overwrite).path("deleted").asInt())
          .isOne();
    }
  }

  /** The source has version 3, so only the client's version 9 is known to be newer. */
  @ParameterizedTest
  @ValueSource(ints = {2, 9})
  void keepsAClientsWriteUnderAFormerRouting(int version, @TempDir Path directory)
      throws IOException {
    try (TestCluster cluster = startUnfinalizedCluster(directory)) {
      copyAndMove(cluster, true);
      String path = "/cars-copy/_doc/1?version_type=external&version=%d&routing=%s";
      cluster.sendOk("PUT", path.formatted(version, LiveReindexTest.findRouting(0)), "{}");

      cluster.sendExpecting(version == 9 ? 200 : 409, "POST", "/_reindex", APPLY_DELETES);

      assertThat(listCopiedRoutings(cluster)).contains(LiveReindexTest.findRouting(0));
    }
  }

  /** Copies a document, moves it to the copy's other shard, and finalizes the upgrade. */
  private static void copyAndMove(TestCluster cluster, boolean versioned) {
    cluster.sendExpecting(200, "PUT", "/cars-1", "{'aliases':{'cars':{}}}");
    cluster.sendExpecting(
        200,
        "PUT",
        "/cars-copy-1",
        "{'settings':{'number_of_shards':2},'aliases':{'cars-copy':{}}}");
    String path =
        "/cars/_doc/1?routing=%s" + (versioned ? "&version_type=external&version=%d" : "");
    cluster.sendOk("PUT", path.formatted(LiveReindexTest.findRouting(0), 1), "{}");
    cluster.sendExpecting(200, "POST", "/_reindex", COPY_CARS.formatted(""));
    cluster.sendOk("PUT", path.formatted(LiveReindexTest.findRouting(1), 3), "{}");
    cluster.sendOk("POST", "/_cluster/upgrade/_finalize", null);
  }

  private static List<String> listCopiedRoutings(TestCluster cluster) {
    return cluster.sendOk("GET", "/cars-copy/_search", null).findValuesAsText("_routing");
  }

  @Test
  void completesALiveReindexThatStartedBeforeTheFinalization(@TempDir Path directory)
      throws Exception {
    try (TestCluster cluster = startUnfinalizedCluster(directory)) {
      cluster.sendExpecting(200, "PUT", "/cars-1", "{'aliases':{'cars':{}}}");
      cluster.sendExpecting(200, "PUT", "/cars-2", "{'settings':{'number_of_shards':2}}");
      String path = "/cars/_doc/%d?routing=%s";
      for (int id = 0; id < 3; id++) {
        cluster.sendOk("PUT", path.formatted(id, LiveReindexTest.findRouting(0)), "{}");
      }
      String task = LiveReindexTest.startPausedSwap(cluster, "cars");
      cluster.sendOk("PUT", path.formatted(0, LiveReindexTest.findRouting(1)), "{}");
      cluster.sendOk("POST", "/_cluster/upgrade/_finalize", null);
      cluster.sendOk("PUT", path.formatted(1, LiveReindexTest.findRouting(1)), "{}");

      cluster.sendOk("POST", "/_reindex/" + task + "/_rethrottle?requests_per_second=-1", null);

      JsonNode outcome =
          cluster.sendOk("GET", "/_tasks/" + task + "?wait_for_completion&timeout=90s", null);
      assertThat(outcome.at("/response/alias_swapped").asBoolean()).isTrue();
      assertThat(cluster.sendOk("GET", "/cars/_search", null).findValuesAsText("_id"))
          .containsExactlyInAnyOrder("0", "1", "2");
    }
  }
}
