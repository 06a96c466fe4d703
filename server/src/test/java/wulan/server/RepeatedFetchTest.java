package wulan.server;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A hit that an earlier search has fetched, and so has cached, is right for each later search. */
class RepeatedFetchTest {
  private static TestCluster cluster;

  @BeforeAll
  static void startCluster(@TempDir Path directory) throws IOException {
    cluster = new TestCluster(directory, 1);
  }

  @AfterAll
  static void stopCluster() throws IOException {
    cluster.close();
  }

  @Test
  void appliesTheOptionsOfEachSearch() {
    createIndex("options", "{}");
    cluster.sendExpecting(201, "PUT", "/options/_doc/%C3%A9?routing=%C3%BC", "{'a':1,'b':'red'}");

    for (int round = 0; round < 2; round++) {
      JsonNode plainHit = fetchHit("options", "{}");
      assertThat(plainHit.path("_id").asText()).isEqualTo("é");
      assertThat(plainHit.path("_routing").asText()).isEqualTo("ü");
      assertThat(plainHit.path("_source")).hasToString("{\"a\":1,\"b\":\"red\"}");
      assertThat(fetchHit("options", "{'_source':'a'}").path("_source")).hasToString("{\"a\":1}");
      assertThat(fetchHit("options", "{'_source':{'excludes':'a'}}").path("_source"))
          .hasToString("{\"b\":\"red\"}");
      assertThat(fetchHit("options", "{'_source':false}").has("_source")).isFalse();
      assertThat(fetchHit("options", "{'version':true}").path("_version").asLong()).isPositive();
      assertThat(fetchHit("options", "{'seq_no_primary_term':true}").path("_primary_term").asLong())
          .isPositive();
      assertThat(fetchHit("options", "{'fields':['a']}").has("fields")).isTrue();
      assertThat(fetchHit("options", "{'explain':true}").has("_explanation")).isTrue();
      assertThat(
              fetchHit("options", "{'query':{'match_all':{'_name':'n'}}}").has("matched_queries"))
          .isTrue();
    }
  }

  @Test
  void returnsTheLatestDocumentOfARecreatedIndex() {
    for (int value : List.of(1, 3)) {
      createIndex("recreated", "{}");
      cluster.sendExpecting(201, "PUT", "/recreated/_doc/1", "{'a':" + value + "}");
      assertThat(fetchHit("recreated", "{}").at("/_source/a").asInt()).isEqualTo(value);

      cluster.sendExpecting(200, "PUT", "/recreated/_doc/1", "{'a':" + (value + 1) + "}");
      assertThat(fetchHit("recreated", "{}").at("/_source/a").asInt()).isEqualTo(value + 1);
      cluster.sendExpecting(200, "DELETE", "/recreated", null);
    }
  }

  @Test
  void listsIgnoredFieldsEachTime() {
    createIndex("ignored", "{'properties':{'a':{'type':'long','ignore_malformed':true}}}");
    cluster.sendExpecting(201, "PUT", "/ignored/_doc/1", "{'a':'many'}");

    for (int round = 0; round < 2; round++) {
      assertThat(fetchHit("ignored", "{}").path("_ignored")).hasToString("[\"a\"]");
    }
  }

  @Test
  void returnsSourcesAroundTheSizeLimitOfAnEntry() {
    createIndex("sizes", "{'dynamic':false}");
    for (int length = 16_300; length < 16_400; length += 3) {
      cluster.sendExpecting(
          length == 16_300 ? 201 : 200,
          "PUT",
          "/sizes/_doc/1",
          "{'a':'" + "x".repeat(length) + "'}");
      for (int round = 0; round < 2; round++) {
        assertThat(fetchHit("sizes", "{}").at("/_source/a").asText()).hasSize(length);
      }
    }
  }

  private static void createIndex(String name, String mapping) {
    cluster.sendExpecting(
        200,
        "PUT",
        "/" + name,
        "{'settings':{'number_of_shards':1,'number_of_replicas':0},'mappings':" + mapping + "}");
  }

  private static JsonNode fetchHit(String index, String body) {
    return cluster.sendExpecting(200, "POST", "/" + index + "/_search", body).at("/hits/hits/0");
  }
}
