package wulan.server;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Versions, blocks, required copies and memory bounds of writes, through HTTP on two nodes. */
class WriteRulesApiTest {
  private static TestCluster cluster;

  @BeforeAll
  static void startCluster(@TempDir Path directory) throws IOException {
    cluster = new TestCluster(directory, 2);
  }

  @AfterAll
  static void stopCluster() throws IOException {
    cluster.close();
  }

  @Test
  void acceptsEveryEventOfAFeedBesideUnversionedWrites() {
    String event = "/feed/_doc/1?version_type=external&version=";
    cluster.sendExpecting(201, "PUT", event + 10, "{'status':'active'}");
    cluster.sendExpecting(200, "POST", "/feed/_update/1", "{'doc':{'views':1}}");
    cluster.sendExpecting(200, "POST", "/feed/_update_by_query", null);
    cluster.sendExpecting(200, "POST", "/feed/_forcemerge", null);
    cluster.sendExpecting(200, "PUT", event + 11, "{'status':'expired'}");
    cluster.sendExpecting(200, "POST", "/feed/_delete_by_query", "{'query':{'match_all':{}}}");
    cluster.sendExpecting(200, "POST", "/feed/_forcemerge", null);
    cluster.sendExpecting(409, "PUT", event + 11, "{'status':'expired'}");

    JsonNode renewed = cluster.sendExpecting(201, "PUT", event + 12, "{'status':'active'}");

    assertThat(renewed.path("_version").asInt()).isEqualTo(15);
  }

  @Test
  void reindexCopiesTheExternalVersionAndLaterUnversionedEdits() {
    String reindex =
        "{'source':{'index':'original'},'dest':{'index':'copy','version_type':'external'}}";
    String event = "/_doc/1?version_type=external&version=";
    cluster.sendExpecting(201, "PUT", "/original" + event + 10, "{'status':'active'}");
    for (int views = 1; views <= 2; views++) {
      cluster.sendExpecting(
          200, "POST", "/original/_update/1?refresh", "{'doc':{'views':" + views + "}}");
      cluster.sendExpecting(200, "POST", "/_reindex", reindex);
      JsonNode copy = cluster.sendExpecting(200, "GET", "/copy/_doc/1", null);
      assertThat(copy.at("/_source/views").asInt()).isEqualTo(views);
      assertThat(copy.path("_version").asInt()).isEqualTo(10 + views);
    }
    cluster.sendExpecting(409, "POST", "/_reindex", reindex);

    cluster.sendExpecting(409, "PUT", "/copy" + event + 10, "{'status':'active'}");
    cluster.sendExpecting(200, "PUT", "/copy" + event + 11, "{'status':'sold'}");
    cluster.sendExpecting(409, "POST", "/_reindex", reindex);
  }

  @Test
  void restoresACopyOverTheTombstonesOfADeleteByQuery() {
    String reindex =
        "{'source':{'index':'%s'},'dest':{'index':'%s','version_type':'external_gte'}}";
    cluster.sendExpecting(201, "PUT", "/live/_doc/1?version_type=external&version=5&refresh", "{}");
    cluster.sendExpecting(200, "POST", "/_reindex?refresh", reindex.formatted("live", "backup"));
    cluster.sendExpecting(200, "POST", "/live/_delete_by_query", "{'query':{'match_all':{}}}");

    JsonNode response =
        cluster.sendExpecting(200, "POST", "/_reindex", reindex.formatted("backup", "live"));

    assertThat(response.path("created").asInt()).isOne();
  }

  @Test
  void updatesCarryExternalVersionsAloneAndInBulk() {
    cluster.sendExpecting(
        201,
        "POST",
        "/partial/_update/1?version=5&version_type=external",
        "{'doc':{'status':'active'},'doc_as_upsert':true}");

    JsonNode response =
        cluster.sendExpecting(
            200,
            "POST",
            "/partial/_bulk",
            """
            {'update':{'_id':'1','version':7,'version_type':'external'}}
            {'doc':{'status':'active'}}
            {'update':{'_id':'1','version':6,'version_type':'external'}}
            {'doc':{'status':'sold'}}
            {'update':{'_id':'1','version':8}}
            {'doc':{'status':'sold'}}
            """);

    assertThat(listStatuses(response)).containsExactly(200, 409, 400);
    assertThat(response.at("/items/0/update/result").asText()).isEqualTo("updated");
  }

  @Test
  void loweredTombstoneRetentionAppliesAtOnce() throws Exception {
    String event = "/restored/_doc/1?version_type=external&version=";
    cluster.sendExpecting(404, "DELETE", event + 6, null);
    cluster.sendExpecting(409, "PUT", event + 5, "{}");

    cluster.sendExpecting(200, "PUT", "/restored/_settings", "{'gc_deletes':'0s'}");

    TestCluster.waitUntil(() -> cluster.sendRequest("PUT", event + 5, "{}").status() == 201);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
          by-block    | PUT  | _block/write |                       | 403
          by-settings | PUT  | _settings    | {'blocks.write':true} | 403
          by-close    | POST | _close       |                       | 400
          """)
  void blockRefusesAWriteThatWaitsForCopies(
      String index, String method, String endpoint, String body, int expectedStatus) {
    cluster.sendExpecting(200, "PUT", "/" + index, "{'settings':{'number_of_replicas':2}}");
    CompletableFuture<TestCluster.Response> write =
        CompletableFuture.supplyAsync(
            () ->
                cluster.sendRequest(
                    1, "PUT", "/" + index + "/_doc/1?wait_for_active_shards=all", "{}"));
    cluster.sendExpecting(
        503, "PUT", "/" + index + "/_doc/2?wait_for_active_shards=all&timeout=300ms", "{}");

    JsonNode response = cluster.sendExpecting(200, method, "/" + index + "/" + endpoint, body);

    assertThat(response.path("acknowledged").asBoolean()).isTrue();
    assertThat(write.join().status()).isEqualTo(expectedStatus);
  }

  @Test
  void blockIsNotAcknowledgedUntilEveryShardHasDrained(@TempDir Path directory) throws IOException {
    String exclusion = "{'transient':{'cluster.routing.allocation.exclude._name':%s}}";
    String timeout = "?cluster_manager_timeout=1s";
    try (TestCluster single = new TestCluster(directory, 1)) {
      single.sendExpecting(200, "PUT", "/_cluster/settings", exclusion.formatted("'node-0'"));
      single.sendExpecting(200, "PUT", "/red?wait_for_active_shards=0", null);

      assertThat(
              List.of(
                  single.sendExpecting(200, "PUT", "/red/_block/write" + timeout, null),
                  single.sendExpecting(
                      200, "PUT", "/red/_settings" + timeout, "{'blocks.write':true}"),
                  single.sendExpecting(200, "POST", "/red/_close" + timeout, null)))
          .extracting(response -> response.path("acknowledged").asText())
          .containsOnly("false");

      single.sendExpecting(200, "PUT", "/_cluster/settings", exclusion.formatted("null"));
      assertThat(
              single
                  .sendExpecting(200, "POST", "/red/_close", null)
                  .path("acknowledged")
                  .asBoolean())
          .isTrue();
    }
  }

  @Test
  void indexSettingRequiresCopiesUnlessTheRequestOverridesIt() {
    cluster.sendExpecting(
        400, "PUT", "/durable", "{'settings':{'write.wait_for_active_shards':3}}");
    cluster.sendExpecting(
        200,
        "PUT",
        "/durable",
        "{'settings':{'number_of_replicas':2,'write.wait_for_active_shards':'all'}}");
    cluster.sendExpecting(503, "PUT", "/durable/_doc/1?timeout=200ms", "{}");
    cluster.sendExpecting(201, "PUT", "/durable/_doc/1?wait_for_active_shards=2", "{}");

    cluster.sendExpecting(200, "PUT", "/durable/_settings", "{'write.wait_for_active_shards':2}");

    cluster.sendExpecting(200, "PUT", "/durable/_doc/1", "{}");
    cluster.sendExpecting(400, "PUT", "/durable/_settings", "{'number_of_replicas':0}");
  }

  @ParameterizedTest
  @CsvSource({"?require_alias=true,false", "'',true"})
  void noItemCreatesAnIndexWhereAnAliasIsRequired(String parameter, boolean requiredByItem) {
    JsonNode response =
        cluster.sendExpecting(
            200,
            "POST",
            "/missing-alias/_bulk" + parameter,
            """
            {'delete':{'_id':'1','version':2,'version_type':'external'}}
            {'index':{'_id':'2'}}
            {}
            {'index':{'_id':'3'%s}}
            {}
            """
                .formatted(requiredByItem ? ",'require_alias':true" : ""));

    assertThat(listStatuses(response)).containsExactly(404, 404, 404);
    cluster.sendExpecting(404, "GET", "/missing-alias", null);
  }

  @Test
  void executesABulkOfUpdatesBeyondTheUpdateAndResponseMemory() {
    cluster.sendExpecting(
        200, "PUT", "/large", "{'settings':{'number_of_shards':4},'mappings':{'dynamic':false}}");
    StringBuilder documents = new StringBuilder();
    StringBuilder updates = new StringBuilder();
    for (int id = 0; id < 120; id++) {
      documents.append("{'index':{'_id':%d}}\n{'text':'%s'}\n".formatted(id, "x".repeat(100_000)));
      updates.append("{'update':{'_id':%d}}\n{'doc':{'price':2}}\n".formatted(id));
    }
    cluster.sendExpecting(200, "POST", "/large/_bulk", documents.toString());
    setMemoryLimits("'1mb'");
    try {
      JsonNode response =
          cluster.sendExpecting(200, "POST", "/large/_bulk?_source=price", updates.toString());

      assertThat(listStatuses(response)).hasSize(120).containsOnly(200);
      assertThat(response.at("/items/119/update/get/_source")).hasToString("{\"price\":2}");
    } finally {
      setMemoryLimits("null");
    }
  }

  private static void setMemoryLimits(String json) {
    cluster.sendExpecting(
        200,
        "PUT",
        "/_cluster/settings",
        "{'transient':{'document.max_update_memory':%s,'http.max_response_size':%s}}"
            .formatted(json, json));
  }

  private static List<Integer> listStatuses(JsonNode bulkResponse) {
    return bulkResponse.path("items").findValues("status").stream().map(JsonNode::asInt).toList();
  }
}
