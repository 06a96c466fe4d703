package wulan.server;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import wulan.runtime.Json;
import wulan.server.formats.FixtureCluster;

/** Opens the data directory of a one-node cluster that a release has written. */
class DataDirectoryFixtureTest {
  private static final Path FIXTURE_DIRECTORY = Path.of("src/test/resources/data-directories");
  private static final String MAPPING =
      """
      {"properties": {"city": {"type": "keyword"}, "location": {"type": "geo_point"},
        "price": {"type": "long"}, "title": {"type": "text", "analyzer": "indonesian"}}}""";

  /** The source of each live document by ID. 1 is flushed; 2 and 5 are last written in the WAL. */
  private static final Map<String, String> EXPECTED_SOURCES =
      Map.of(
          "1", formatListing("sepeda gunung", "jakarta", 100),
          "2", formatListing("sepeda lipat", "bandung", 250),
          "5", formatListing("sepeda anak", "jakarta", 500));

  @TempDir Path directory;

  @ParameterizedTest(name = "release {0}")
  @ValueSource(strings = "0.1.0")
  void opensDataDirectoryOfRelease(String release) throws IOException {
    FixtureCluster.extractArchive(
        FIXTURE_DIRECTORY.resolve(release + ".zip"), directory.resolve("node-0"));
    try (TestCluster cluster = new TestCluster(directory, 1)) {
      cluster.waitForGreen();
      JsonNode index = cluster.sendOk("GET", "/listings", null).path("listings");
      assertThat(index.path("mappings")).isEqualTo(Json.parseJson(MAPPING));
      assertThat(index.at("/settings/index/number_of_shards").asInt()).isEqualTo(2);
      assertThat(cluster.sendOk("GET", "/_cluster/settings?flat_settings", null).path("persistent"))
          .isEqualTo(Json.parseJson("{\"action.auto_create_index\":\"false\"}"));
      EXPECTED_SOURCES.forEach(
          (id, source) -> {
            JsonNode document = cluster.sendOk("GET", "/listings/_doc/" + id, null);
            assertThat(document.path("_source")).isEqualTo(Json.parseJson(source));
            assertThat(document.path("_version").asInt()).isEqualTo(id.equals("2") ? 2 : 1);
          });
      for (String id : List.of("3", "4")) {
        assertThat(cluster.sendRequest("GET", "/listings/_doc/" + id, null).status())
            .isEqualTo(404);
        assertThat(cluster.sendRequest("PUT", formatExternalPath(id, 8), "{}").status())
            .as("a write that is older than the tombstone of %s", id)
            .isEqualTo(409);
      }

      cluster.sendOk("POST", "/listings/_refresh", null);
      assertThat(searchIds(cluster, "/listings", "{\"match_all\":{}}"))
          .containsExactly("1", "2", "5");
      assertThat(
              searchIds(cluster, "/listings", "{\"match_phrase\":{\"title\":\"sepeda gunung\"}}"))
          .containsExactly("1");
      assertThat(
              searchIds(
                  cluster,
                  "/listings",
                  "{\"geo_distance\":{\"distance\":\"1km\",\"location\":\"-6.2,106.8\"}}"))
          .containsExactly("1", "2", "5");
      assertThat(searchIds(cluster, "/jakarta", "{\"match_all\":{}}")).containsExactly("1", "5");

      cluster.sendOk("PUT", "/listings/_doc/6", formatListing("meja", "jakarta", 50));
      cluster.sendOk("POST", "/listings/_forcemerge?max_num_segments=1", null);
      cluster.sendOk("POST", "/listings/_refresh", null);
      assertThat(searchIds(cluster, "/jakarta", "{\"match_all\":{}}"))
          .containsExactly("6", "1", "5");
    }
  }

  @Test
  void healthNamesTheIndicesWithOldAnalysis() throws IOException {
    FixtureCluster.extractArchive(
        FIXTURE_DIRECTORY.resolve("0.1.0.zip"), directory.resolve("node-0"));
    try (TestCluster cluster = new TestCluster(directory, 1)) {
      cluster.waitForGreen();
      cluster.sendOk("PUT", "/newer", null);

      JsonNode health = cluster.sendOk("GET", "/_cluster/health", null);

      assertThat(health.at("/old_analysis/indices"))
          .extracting(JsonNode::asText)
          .contains("listings")
          .doesNotContain("newer");
      assertThat(health.has("unfinalized_upgrade")).isFalse();
      assertThat(cluster.sendOk("GET", "/_cluster/health/newer", null).has("old_analysis"))
          .isFalse();
      assertThat(cluster.sendOk("GET", "/_ui/status", null).path("warnings").toString())
          .contains("analysis rules", "listings");
    }
  }

  @Test
  void unversionedWriteKeepsTheVersionOfFormat1AsExternalVersion() throws IOException {
    FixtureCluster.extractArchive(
        FIXTURE_DIRECTORY.resolve("0.1.0.zip"), directory.resolve("node-0"));
    try (TestCluster cluster = new TestCluster(directory, 1)) {
      cluster.waitForGreen();
      Map.of("1", 1, "2", 2, "5", 1)
          .forEach(
              (id, version) -> {
                cluster.sendExpecting(
                    200, "POST", "/listings/_update/" + id, "{'doc':{'price':1}}");
                cluster.sendExpecting(409, "PUT", formatExternalPath(id, version), "{}");
                cluster.sendExpecting(200, "PUT", formatExternalPath(id, version + 1), "{}");
              });

      // The tombstones were written long ago by the wall clock, but start at age 0.
      cluster.sendExpecting(200, "PUT", "/listings/_settings", "{'gc_deletes':'10m'}");
      cluster.sendOk("POST", "/listings/_forcemerge?max_num_segments=1", null);
      cluster.sendExpecting(409, "PUT", formatExternalPath("3", 8), "{}");
      cluster.sendExpecting(409, "PUT", formatExternalPath("4", 8), "{}");
    }
  }

  @Test
  void opensARestoredIndexThatHadNoWrite() throws IOException {
    extractRestoredIndex();

    assertThat(getRestoredListingStatus()).isEqualTo(200);
  }

  @Test
  void detectsTheMissingStoreOfAShardThatRelease030HasWritten() throws IOException {
    Path dataDirectory = directory.resolve("node-0");
    FixtureCluster.extractArchive(FIXTURE_DIRECTORY.resolve("0.3.0-reindexed.zip"), dataDirectory);
    Files.move(dataDirectory.resolve("shards"), directory.resolve("unmounted-shards"));

    try (TestCluster cluster = new TestCluster(directory, 1)) {
      cluster.sendExpecting(503, "PUT", "/earlier-copy/_doc/1?timeout=2s", "{}");
    }

    assertThat(dataDirectory.resolve("shards")).isEmptyDirectory();
  }

  @Test
  void detectsTheMissingStoreOfARestoredIndexAtTheFirstStart() throws IOException {
    Files.move(extractRestoredIndex().resolve("shards"), directory.resolve("unmounted"));

    assertThat(getRestoredListingStatus()).isEqualTo(503);

    // The refusal has created no store, so the directory is still empty.
    Path shardsDirectory = directory.resolve("node-0/shards");
    Files.move(
        directory.resolve("unmounted"), shardsDirectory, StandardCopyOption.REPLACE_EXISTING);
    assertThat(getRestoredListingStatus()).isEqualTo(200);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "{'query_string':{'query':'<none>'}}",
        "{'query_string':{'query':'<none>','default_field':'tenant'}}",
        "{'multi_match':{'query':'acme','type':'most_fields','fields':['tenant','owner','city'],'minimum_should_match':2}}",
        "{'query_string':{'query':'acme','type':'most_fields','fields':['tenant','owner','city'],'minimum_should_match':2}}"
      })
  void refusesASwapThatWouldReadAnAliasFilterByNewRules(String filter) throws IOException {
    extractRestoredIndex();
    try (TestCluster cluster = new TestCluster(directory, 1)) {
      cluster.sendOk("POST", "/_cluster/upgrade/_finalize", null);
      cluster.sendOk("PUT", "/listings-2", null);
      cluster.sendOk("PUT", "/listings-3", null);
      cluster.sendExpecting(
          200,
          "PUT",
          "/listings*/_mapping",
          "{'properties':{'tenant':{'type':'keyword'},'city':{'type':'keyword'},'owner':{'type':'alias','path':'tenant'}}}");
      String swap = "{'source':{'index':'shop'},'dest':{'index':'listings-2'},'swap_alias':'shop'}";
      cluster.sendOk("PUT", "/listings/_alias/shop", null);
      cluster.sendExpecting(200, "PUT", "/listings/_alias/confined", "{'filter':" + filter + "}");

      assertThat(cluster.sendExpecting(400, "POST", "/_reindex", swap).toString())
          .contains("alias [confined]", "other documents");

      cluster.sendExpecting(
          200,
          "PUT",
          "/listings/_alias/confined",
          "{'filter':{'query_string':{'query':'acme tenant:<b'}}}");
      cluster.sendExpecting(200, "POST", "/_reindex", swap);
      // Between two new indices, the filter keeps its meaning.
      cluster.sendExpecting(200, "PUT", "/listings-2/_alias/confined", "{'filter':" + filter + "}");
      cluster.sendExpecting(200, "POST", "/_reindex", swap.replace("-2", "-3"));
    }
  }

  private Path extractRestoredIndex() throws IOException {
    Path dataDirectory = directory.resolve("node-0");
    FixtureCluster.extractArchive(FIXTURE_DIRECTORY.resolve("0.2.0-restored.zip"), dataDirectory);
    return dataDirectory;
  }

  private int getRestoredListingStatus() throws IOException {
    try (TestCluster cluster = new TestCluster(directory, 1)) {
      return cluster.sendRequest("GET", "/listings/_doc/1", null).status();
    }
  }

  private static String formatListing(String title, String city, int price) {
    return "{\"title\":\"%s\",\"city\":\"%s\",\"price\":%d,\"location\":\"-6.2,106.8\"}"
        .formatted(title, city, price);
  }

  private static String formatExternalPath(String id, int version) {
    return "/listings/_doc/" + id + "?version_type=external&version=" + version;
  }

  private static List<String> searchIds(TestCluster cluster, String indexPath, String query) {
    return cluster
        .sendOk("POST", indexPath + "/_search?sort=price", "{\"query\":" + query + "}")
        .findValuesAsText("_id");
  }
}
