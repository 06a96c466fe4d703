package wulan.server.formats;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import wulan.runtime.Json;
import wulan.server.TestCluster;
import wulan.server.launcher.NodeClient;

/** Restores, extends and prunes a snapshot repository that a release has written. */
class SnapshotFixtureTest {
  private static final int LISTING_COUNT = 30;
  private static final String RESTORE_PATH =
      "/_snapshot/backups/%s/_restore?wait_for_completion=true";

  @TempDir Path directory;

  private static Path getArchivePath(String release) {
    return Path.of("src/test/resources/data-directories", release + "-repository.zip");
  }

  @ParameterizedTest(name = "release {0}")
  @ValueSource(strings = {"0.2.0", "0.3.0", "0.4.0", "0.5.0"})
  void opensRepositoryOfRelease(String release) throws Exception {
    FixtureCluster.extractArchive(getArchivePath(release), directory);
    JsonNode expected = Json.parseJson(Files.readAllBytes(directory.resolve("expected.json")));
    try (TestCluster cluster = startCluster()) {
      checkRestore(cluster, "first", expected.get("first"));
      checkRestore(cluster, "second", expected.get("second"));

      // The second snapshot shares blobs with the first.
      cluster.sendExpecting(200, "DELETE", "/_snapshot/backups/first", null);
      checkRestore(cluster, "second", expected.get("second"));

      writeListings(cluster, 3);
      JsonNode third = takeSnapshot(cluster, "third");
      cluster.sendExpecting(200, "DELETE", "/_snapshot/backups/second", null);
      checkRestore(cluster, "third", third);

      if (expected.has("features")) {
        cluster.sendExpecting(
            200, "POST", RESTORE_PATH.formatted("features"), "{'include_global_state':true}");
        cluster.waitForGreen();
        for (JsonNode exchange : expected.get("features")) {
          createClient(cluster).checkExchange(exchange, "");
        }
      }
    }
  }

  /** Lets a released build write the fixture; see docs/formats.md. */
  @Test
  @EnabledIfSystemProperty(named = "wulan.fixture.release", matches = ".+")
  void generateFixture() throws Exception {
    ObjectNode expected = Json.createObject();
    try (TestCluster cluster = startCluster()) {
      cluster.sendExpecting(200, "PUT", "/_index_template/cars", "{'index_patterns':['cars*']}");
      cluster.sendExpecting(
          200,
          "PUT",
          "/listings",
          """
          {'settings':{'number_of_shards':2,'number_of_replicas':0},'aliases':{'current':{}},
           'mappings':{'properties':{'photo':{'type':'binary'},'number':{'type':'long'}}}}""");
      writeListings(cluster, 1);
      expected.set("first", takeSnapshot(cluster, "first"));
      writeListings(cluster, 2);
      expected.set("second", takeSnapshot(cluster, "second"));

      FixtureFeatures.writeContent(createClient(cluster));
      cluster.sendExpecting(
          200,
          "PUT",
          "/_snapshot/backups/features?wait_for_completion=true",
          "{'indices':'" + FixtureFeatures.INDEX_PATTERN + "'}");
      expected.set(
          "features",
          FixtureFeatures.recordExchanges(createClient(cluster))
              .add(Version5Features.recordRefusedRestore(createClient(cluster))));
    }
    Path archivePath = getArchivePath(System.getProperty("wulan.fixture.release"));
    assertThat(archivePath).doesNotExist();
    try (FileSystem archive = FileSystems.newFileSystem(archivePath, Map.of("create", true))) {
      FixtureCluster.copyTree(directory.resolve("backups"), archive.getPath("backups"));
      Files.write(archive.getPath("expected.json"), Json.toBytes(expected));
    }
  }

  private TestCluster startCluster() throws IOException {
    Path location = Files.createDirectories(directory.resolve("backups"));
    TestCluster cluster = new TestCluster(directory, 1, "--repository-path", location.toString());
    cluster.sendExpecting(
        200,
        "PUT",
        "/_snapshot/backups",
        "{'type':'fs','settings':{'location':'" + location + "'}}");
    return cluster;
  }

  private static FixtureClient createClient(TestCluster cluster) {
    return (method, path, body) -> {
      TestCluster.Response response = cluster.sendRequest(method, path, body);
      return new NodeClient.Response(response.status(), response.parseJson());
    };
  }

  /** Replaces, updates or deletes every {@code round}th listing. */
  private static void writeListings(TestCluster cluster, int round) {
    for (int number = 0; number < LISTING_COUNT; number += round) {
      String path = "/listings/_doc/" + number + "?version_type=external&version=" + 10 * round;
      if (round > 1 && number % 5 == 1) {
        cluster.sendRequest("DELETE", path, null);
      } else if (round > 1 && number % 5 == 2) {
        cluster.sendOk(
            "POST", "/listings/_update/" + number, "{\"doc\":{\"price\":" + round + "}}");
      } else {
        cluster.sendOk(
            "PUT",
            path,
            "{\"title\":\"Sepeda lipat %d\",\"number\":%d,\"photo\":\"%s\"}"
                .formatted(
                    round, number, ("QUJ" + round).repeat(number % 4 == 0 ? 10_000 + number : 1)));
      }
    }
  }

  /** Returns the responses that a restore of the new snapshot must give. */
  private static JsonNode takeSnapshot(TestCluster cluster, String name) {
    JsonNode response =
        cluster.sendOk("PUT", "/_snapshot/backups/" + name + "?wait_for_completion=true", null);
    assertThat(response.at("/snapshot/state").asText()).isEqualTo("SUCCESS");
    return recordResponses(cluster);
  }

  private static void checkRestore(TestCluster cluster, String name, JsonNode expected) {
    cluster.sendOk("DELETE", "/listings?ignore_unavailable=true", null);
    cluster.sendExpecting(
        200, "POST", RESTORE_PATH.formatted(name), "{'include_global_state':true}");
    cluster.waitForGreen();
    assertThat(recordResponses(cluster)).as("snapshot %s", name).isEqualTo(expected);
  }

  private static JsonNode recordResponses(TestCluster cluster) {
    ArrayNode responses = Json.createObject().arrayNode();
    responses.add(cluster.sendOk("GET", "/listings/_mapping", null));
    responses.add(cluster.sendOk("GET", "/_index_template", null));
    responses.add(
        cluster.sendOk(
            "GET",
            "/current/_search?q=sepeda&size=100&sort=number&version&filter_path=hits",
            null));
    for (int number = 0; number < LISTING_COUNT; number++) {
      // The conflict names the version of the document or of its tombstone.
      responses.add(
          cluster
              .sendExpecting(
                  409, "PUT", "/current/_doc/" + number + "?version_type=external&version=5", "{}")
              .at("/error/reason"));
    }
    return responses;
  }
}
