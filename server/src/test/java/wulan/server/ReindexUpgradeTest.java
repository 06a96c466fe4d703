package wulan.server;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import wulan.server.formats.FixtureCluster;

/**
 * Reindexes onto copies that release 0.3.0 has made. In {@code 0.3.0-moved-copies.zip}, it has
 * copied each alias {@code NAME} to the alias {@code NAME-copy}, and has then changed the source as
 * the test describes.
 */
class ReindexUpgradeTest {
  private static final String MOVED_COPIES = "0.3.0-moved-copies.zip";
  private static final String APPLY_DELETES = ",'deletes':'apply'";
  private static final String FIRST_ROUTING = LiveReindexTest.findRouting(0);
  private static final String SECOND_ROUTING = LiveReindexTest.findRouting(1);

  @TempDir Path directory;
  @AutoClose private TestCluster cluster;

  /**
   * The listings {@code deleted}, {@code edited} and {@code later} were copied after a move and an
   * edit without a version, so their {@code _version} is higher in the copy. The first was then
   * deleted and the second edited in the source, without a version.
   */
  @Test
  void mergesTheRecordsOfFormatVersion3() throws IOException {
    startCluster("0.3.0-reindexed.zip");
    cluster.sendOk("DELETE", "/earlier-source/_doc/later?routing=b", null);

    JsonNode response =
        cluster.sendExpecting(
            200,
            "POST",
            "/_reindex",
            "{'conflicts':'proceed','source':{'index':'earlier-source'},'dest':{'index':'earlier-copy','version_type':'external','deletes':'apply'}}");

    assertThat(response.path("deleted").asInt()).isEqualTo(2);
    JsonNode hits = cluster.sendOk("GET", "/earlier-copy/_search", null);
    assertThat(hits.findValuesAsText("_id")).containsExactly("edited");
    assertThat(hits.findValuesAsText("price")).containsExactly("1");
    cluster.sendExpecting(
        409, "PUT", "/earlier-copy/_doc/deleted?version_type=external&version=3", "{}");
  }

  /**
   * Two listings have moved from the routing {@code a} to {@code b}, and {@code sold-before} was
   * then deleted. Format version 3 keeps no former routing, so the tombstones lack that of the
   * copies.
   */
  @Test
  void deletesACopyWhoseRoutingHasChangedInsideItsShard() throws IOException {
    startCluster(MOVED_COPIES);
    cluster.sendOk(
        "DELETE", "/rerouted/_doc/sold-after?version_type=external&version=4&routing=b", null);

    JsonNode reported =
        cluster.sendExpecting(
            200, "POST", "/_reindex?conflicts=proceed", createBody("rerouted", ""));
    JsonNode applied = sendReindex(200, "rerouted", APPLY_DELETES);

    assertThat(reported.path("version_conflicts").asInt()).isEqualTo(2);
    assertThat(applied.path("deleted").asInt()).isEqualTo(2);
    assertThat(listCopiedRoutings("rerouted")).isEmpty();
  }

  /** The listing has moved to a routing of the copy's other shard, and was then deleted. */
  @Test
  void deletesACopyThatHasMovedToAnotherShard() throws IOException {
    startCluster(MOVED_COPIES);
    assertThat(listCopiedRoutings("sold")).containsExactly(FIRST_ROUTING);

    sendReindex(200, "sold", APPLY_DELETES);

    assertThat(listCopiedRoutings("sold")).isEmpty();
  }

  /** The listing was copied with the external version 1, and has moved with version 3. */
  @Test
  void deletesTheFormerCopyOfALiveDocumentThatHasMoved() throws IOException {
    startCluster(MOVED_COPIES);

    JsonNode response = sendReindex(200, "moved", APPLY_DELETES);

    assertThat(response.path("deleted").asInt()).isOne();
    assertThat(listCopiedRoutings("moved")).containsExactly(SECOND_ROUTING);
  }

  /** The listing of {@code unversioned} has moved like that of {@code moved}, without versions. */
  @ParameterizedTest
  @ValueSource(strings = {"unversioned", "source replaced", "destination replaced"})
  void reportsAMovedDocumentWhoseCopyNamesNoSource(String cause) throws IOException {
    startCluster(MOVED_COPIES);
    String source = cause.equals("unversioned") ? cause : "moved";
    if (!cause.equals("unversioned")) {
      String alias = cause.equals("source replaced") ? "moved" : "moved-copy";
      cluster.sendOk("PUT", "/" + alias + "-2", "{\"settings\":{\"number_of_shards\":2}}");
      cluster.sendExpecting(
          200,
          "POST",
          "/_reindex",
          "{'source':{'index':'%1$s'},'dest':{'index':'%1$s-2'},'swap_alias':'%1$s'}"
              .formatted(alias));
    }
    cluster.sendOk("DELETE", "/" + source + "/_doc/1?routing=" + SECOND_ROUTING, null);

    JsonNode response = sendReindex(409, source, APPLY_DELETES);

    assertThat(response.at("/failures/0/cause/reason").asText()).contains("a new index");
    assertThat(listCopiedRoutings(source)).containsExactly(FIRST_ROUTING);
    cluster.sendOk("DELETE", "/" + source + "-copy/_doc/1?routing=" + FIRST_ROUTING, null);
    sendReindex(200, source, APPLY_DELETES);
  }

  /** The listing was copied without a routing or an external version. */
  @Test
  void reportsADeletedDocumentWhoseCopyHasNoExternalVersion() throws IOException {
    startCluster(MOVED_COPIES);
    cluster.sendOk("DELETE", "/plain/_doc/1", null);

    JsonNode response = sendReindex(409, "plain", APPLY_DELETES);

    assertThat(response.at("/failures/0/cause/reason").asText()).contains("a new index");
    cluster.sendOk("GET", "/plain-copy/_doc/1", null);
  }

  /** The source has version 3, so only the client's version 9 is known to be newer. */
  @ParameterizedTest
  @ValueSource(ints = {2, 9})
  void keepsAClientsWriteUnderAFormerRouting(int version) throws IOException {
    startCluster(MOVED_COPIES);
    String path = "/moved-copy/_doc/1?version_type=external&version=%d&routing=%s";
    cluster.sendOk("PUT", path.formatted(version, FIRST_ROUTING), "{}");

    sendReindex(version == 9 ? 200 : 409, "moved", APPLY_DELETES);

    assertThat(listCopiedRoutings("moved")).contains(FIRST_ROUTING);
  }

  /**
   * The copy of {@code moved} is the state of its source before the move, as a snapshot would be.
   */
  @Test
  void reportsTheFormerRoutingOfAnEarlierSourceInANewDestination() throws IOException {
    startCluster(MOVED_COPIES);
    cluster.sendExpecting(200, "PUT", "/fresh", "{'settings':{'number_of_shards':2}}");
    String body = "{'source':{'index':'%s'},'dest':{'index':'fresh','deletes':'apply'}}";
    cluster.sendExpecting(200, "POST", "/_reindex", body.formatted("moved-copy"));

    JsonNode response = cluster.sendExpecting(409, "POST", "/_reindex", body.formatted("moved"));

    assertThat(response.path("version_conflicts").asInt()).isOne();
  }

  /** A throttled live reindex of the alias {@code live} has copied two of its three listings. */
  @Test
  void endsALiveReindexOfFormatVersion3WithoutASwap() throws IOException {
    startCluster(MOVED_COPIES);
    String task = "74e54840d2aa:235617538097710";

    cluster.sendRequest("POST", "/_reindex/" + task + "/_rethrottle?requests_per_second=-1", null);

    JsonNode outcome =
        cluster.sendOk("GET", "/_tasks/" + task + "?wait_for_completion&timeout=90s", null);
    assertThat(outcome.toString()).contains("start it again");
    cluster.sendOk("PUT", "/live/_doc/3", "{}");
    JsonNode hits = cluster.sendOk("GET", "/live/_search", null);
    assertThat(hits.findValuesAsText("_index")).hasSize(4).containsOnly("live-1");
  }

  /** The index {@code unwritten} has no store, as after a power loss during its creation. */
  @Test
  void startsAShardThatWasNeverWritten() throws IOException {
    startCluster(MOVED_COPIES);

    cluster.sendExpecting(201, "PUT", "/unwritten/_doc/1", "{}");
  }

  private void startCluster(String archiveName) throws IOException {
    FixtureCluster.extractArchive(
        Path.of("src/test/resources/data-directories", archiveName), directory.resolve("node-0"));
    cluster = new TestCluster(directory, 1);
    cluster.waitForGreen();
  }

  private JsonNode sendReindex(int expectedStatus, String source, String destinationOptions) {
    return cluster.sendExpecting(
        expectedStatus, "POST", "/_reindex", createBody(source, destinationOptions));
  }

  private static String createBody(String source, String destinationOptions) {
    return "{'source':{'index':'%1$s'},'dest':{'index':'%1$s-copy'%2$s}}"
        .formatted(source, destinationOptions);
  }

  private List<String> listCopiedRoutings(String source) {
    return cluster.sendOk("GET", "/" + source + "-copy/_search", null).findValuesAsText("_routing");
  }
}
