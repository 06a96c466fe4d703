package wulan.server;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import wulan.runtime.Json;

/**
 * The search endpoints on three nodes, and the ways in which they differ from OpenSearch on
 * purpose.
 */
class SearchApiTest {
  private static final int CLUSTER_SIZE = 3;
  private static final int DOCUMENT_COUNT = 240;

  private static TestCluster cluster;

  @BeforeAll
  static void startCluster(@TempDir Path directory) throws IOException {
    cluster = new TestCluster(directory, CLUSTER_SIZE);
    createIndex(cluster, "listings", 1);
  }

  @AfterAll
  static void stopCluster() throws IOException {
    cluster.close();
  }

  /**
   * Document {@code i} has the price {@code i % 3}, the seller {@code s(i % 7)} and the address
   * {@code 10.0.0.i}.
   */
  private static void createIndex(TestCluster target, String name, int replicaCount) {
    target.sendOk(
        "PUT",
        "/" + name,
        """
        {"settings": {"number_of_shards": 6, "number_of_replicas": %d},
         "mappings": {"properties": {"title": {"type": "text"}, "price": {"type": "long"},
           "seller": {"type": "keyword"}, "address": {"type": "ip"}, "time": {"type": "date"}}}}"""
            .formatted(replicaCount));
    target.waitForGreen();
    writeDocuments(target, name, IntStream.range(0, DOCUMENT_COUNT));
  }

  private static void writeDocuments(TestCluster target, String name, IntStream ids) {
    String bulk =
        ids.mapToObj(
                id ->
                    """
        {"index": {"_id": "%d"}}
        {"title": "%s", "price": %d, "seller": "s%d", "address": "10.0.0.%d", "time": "2025-01-0%d"}
        """
                        .formatted(
                            id,
                            id % 10 == 0 ? "sepeda lipat" : "sepeda",
                            id % 3,
                            id % 7,
                            id,
                            1 + id % 9))
            .collect(Collectors.joining());
    assertThat(
            target
                .sendOk("POST", "/" + name + "/_bulk?refresh=true", bulk)
                .get("errors")
                .asBoolean())
        .isFalse();
  }

  private static JsonNode sendSearch(String body) {
    return cluster.sendOk("POST", "/listings/_search", body);
  }

  private static List<String> listIds(JsonNode response) {
    return response.at("/hits/hits").valueStream().map(hit -> hit.get("_id").asText()).toList();
  }

  @Test
  void refusesTheOpenContextsOfAnUnreadableIndex() {
    cluster.sendOk("PUT", "/archived/_doc/1", "{}");
    cluster.sendOk("PUT", "/archived/_doc/2", "{}");
    String pointInTime =
        "{\"pit\": {\"id\": %s}}"
            .formatted(
                cluster
                    .sendOk("POST", "/archived/_search/point_in_time?keep_alive=1m", null)
                    .path("pit_id"));
    String scroll =
        "{\"scroll\": \"1m\", \"scroll_id\": %s}"
            .formatted(
                cluster
                    .sendOk("POST", "/archived/_search?scroll=1m&size=1", null)
                    .path("_scroll_id"));

    cluster.sendExpecting(200, "PUT", "/archived/_settings", "{'index.blocks.read': true}");
    cluster.sendExpecting(403, "POST", "/_search", pointInTime);
    cluster.sendExpecting(403, "POST", "/_search/scroll", scroll);
    cluster.sendExpecting(200, "PUT", "/archived/_settings", "{'index.blocks.read': false}");
    assertThat(cluster.sendOk("POST", "/_search/scroll", scroll).at("/hits/hits")).hasSize(1);

    cluster.sendOk("POST", "/archived/_close", null);
    cluster.sendExpecting(400, "POST", "/_search", pointInTime);
    cluster.sendOk("DELETE", "/archived", null);
  }

  @Test
  void pagesOverTiesInTheSameOrderOnEveryCopy() {
    createIndex(cluster, "ties", 1);
    // Edits and a merge give the copies other doc IDs than their documents had at first.
    writeDocuments(cluster, "ties", IntStream.range(0, DOCUMENT_COUNT).filter(id -> id % 4 == 0));
    cluster.sendOk("POST", "/ties/_forcemerge?max_num_segments=1", null);
    writeDocuments(cluster, "ties", IntStream.range(0, DOCUMENT_COUNT).filter(id -> id % 5 == 0));
    for (String sort : List.of("\"price\"", "{\"seller\": \"desc\"}", "\"_score\"")) {
      List<String> pagedIds = new ArrayList<>();
      for (int page = 0; page < DOCUMENT_COUNT / 20; page++) {
        pagedIds.addAll(
            listIds(
                cluster.sendOk(
                    page % CLUSTER_SIZE,
                    "POST",
                    "/ties/_search?preference=" + (page % 2 == 0 ? "_primary" : "_replica"),
                    "{\"sort\": [%s], \"from\": %d, \"size\": 20}".formatted(sort, 20 * page))));
      }
      assertThat(pagedIds)
          .hasSize(DOCUMENT_COUNT)
          .doesNotHaveDuplicates()
          .isEqualTo(
              listIds(
                  cluster.sendOk(
                      "POST", "/ties/_search", "{\"sort\": [%s], \"size\": 500}".formatted(sort))));
    }
  }

  @Test
  void reportsMissingShardsAndRefusesToHideThem(@TempDir Path directory) throws Exception {
    try (TestCluster damaged = new TestCluster(directory, CLUSTER_SIZE)) {
      createIndex(damaged, "single", 0);
      String scrollId =
          damaged.sendOk("POST", "/single/_search?scroll=1m", null).get("_scroll_id").asText();
      damaged.stopNode(2);
      JsonNode response =
          damaged.sendOk(
              "POST", "/single/_search?size=500&allow_partial_search_results=true", null);
      JsonNode shards = response.get("_shards");
      for (String path :
          List.of("/single/_search", "/single/_count", "/single/_search?timeout=1m")) {
        assertThat(damaged.sendExpecting(503, "POST", path, "{}").at("/error/_shards"))
            .isEqualTo(shards.<ObjectNode>deepCopy().retain("total", "successful", "failed"));
      }
      damaged.sendOk("POST", "/single/_count?allow_partial_search_results=true", null);
      damaged.sendExpecting(
          200,
          "PUT",
          "/_cluster/settings",
          "{'persistent': {'search.default_allow_partial_results': true}}");
      assertThat(shards.get("failed").asInt())
          .isPositive()
          .isEqualTo(shards.get("failures").size());
      assertThat(shards.get("failed").asInt() + shards.get("successful").asInt()).isEqualTo(6);
      assertThat(shards.get("failures"))
          .allSatisfy(failure -> assertThat(failure.at("/reason/reason").asText()).isNotEmpty());
      assertThat(listIds(response)).hasSize(response.at("/hits/total/value").asInt());
      assertThat(damaged.sendOk("POST", "/single/_count", null).at("/_shards/failed"))
          .isEqualTo(shards.get("failed"));
      assertThat(
              damaged
                  .sendOk("POST", "/single/_search?filter_path=_shards.failed", null)
                  .at("/_shards/failed"))
          .isEqualTo(shards.get("failed"));
      for (String path :
          List.of(
              "/single/_search?filter_path=hits.hits",
              "/single/_search?filter_path=-_shards",
              "/single/_count?filter_path=count",
              "/single/_search?allow_partial_search_results=false",
              "/single/_search?scroll=1m",
              "/single/_search/point_in_time?keep_alive=1m",
              "/_search/scroll?scroll=1m&scroll_id=" + scrollId)) {
        assertThat(damaged.sendRequest("POST", path, null).status()).as(path).isEqualTo(503);
      }
      assertThat(
              damaged
                  .sendOk("POST", "/single/_msearch?filter_path=responses.status", "{}\n{}\n")
                  .at("/responses/0/status")
                  .asInt())
          .isEqualTo(503);

      damaged.sendExpecting(
          200,
          "PUT",
          "/_cluster/settings",
          "{'persistent': {'search.default_allow_partial_results': false}}");
      damaged.sendExpecting(503, "POST", "/single/_search", "{}");
      damaged.sendExpecting(503, "POST", "/single/_count", "{}");
      damaged.sendExpecting(200, "POST", "/single/_search?allow_partial_search_results=true", "{}");
      String searches = "{}\n{}\n{\"allow_partial_search_results\": true}\n{}\n";
      assertThat(damaged.sendOk("POST", "/single/_msearch", searches).get("responses"))
          .map(item -> item.get("status").asInt())
          .containsExactly(503, 200);
    }
  }

  @Test
  void keepsAScrollAndAPointInTimeFreeOfLaterWrites() {
    createIndex(cluster, "export", 1);
    String pointInTime =
        cluster
            .sendOk("POST", "/export/_search/point_in_time?keep_alive=1m", null)
            .get("pit_id")
            .asText();
    JsonNode page =
        cluster.sendOk("POST", "/export/_search?scroll=1m&size=50&sort=address:desc", null);
    cluster.sendOk(
        "POST", "/export/_delete_by_query?refresh=true", "{\"query\": {\"term\": {\"price\": 1}}}");
    List<String> ids = new ArrayList<>();
    for (int i = 0; !listIds(page).isEmpty(); i++) {
      ids.addAll(listIds(page));
      page = cluster.sendOk(i % CLUSTER_SIZE, "POST", "/_search/scroll", formatScroll(page));
    }
    assertThat(ids)
        .isEqualTo(
            IntStream.range(0, DOCUMENT_COUNT).mapToObj(Integer::toString).toList().reversed());
    String body = "{\"pit\": {\"id\": \"" + pointInTime + "\"}}";
    assertThat(cluster.sendOk(1, "POST", "/_search", body).at("/hits/total/value").asInt())
        .isEqualTo(DOCUMENT_COUNT);
    cluster.sendOk(2, "DELETE", "/_search/point_in_time", "{\"pit_id\": \"" + pointInTime + "\"}");
    cluster.sendOk(2, "DELETE", "/_search/scroll/" + page.get("_scroll_id").asText(), null);
    assertThat(cluster.sendRequest("POST", "/_search", body).status()).isEqualTo(404);
    assertThat(cluster.sendRequest("POST", "/_search/scroll", formatScroll(page)).status())
        .isEqualTo(404);
  }

  @Test
  void refusesARepeatedFirstScrollIdUnlessTheClusterSettingAllowsIt() {
    createIndex(cluster, "repeated", 1);
    String firstId =
        formatScroll(
            cluster.sendOk("POST", "/repeated/_search?scroll=1m&size=1&sort=address", null));
    assertThat(listIds(cluster.sendOk("POST", "/_search/scroll", firstId))).containsExactly("1");

    assertThat(
            cluster
                .sendExpecting(409, "POST", "/_search/scroll", firstId)
                .at("/error/reason")
                .asText())
        .contains("[_scroll_id] of the latest response", "[search.scroll.allow_first_id_reuse]");

    String settings = "{'transient': {'search.scroll.allow_first_id_reuse': %s}}";
    cluster.sendExpecting(200, "PUT", "/_cluster/settings", settings.formatted("true"));
    try {
      assertThat(listIds(cluster.sendOk("POST", "/_search/scroll", firstId))).containsExactly("2");
    } finally {
      cluster.sendExpecting(200, "PUT", "/_cluster/settings", settings.formatted("null"));
    }
  }

  @Test
  void readsManyScrollPagesInAJob() {
    createIndex(cluster, "paged", 0);
    cluster.sendExpecting(200, "PUT", "/paged/_settings", "{'max_result_window': 7}");
    String body =
        "{'max_docs': 50, 'source': {'index': 'paged', 'sort': 'address', 'size': 5}, 'dest': {'index': 'paged-copy'}}";

    assertThat(cluster.sendExpecting(200, "POST", "/_reindex", body).path("created").asInt())
        .isEqualTo(50);
  }

  private static String formatScroll(JsonNode page) {
    return "{\"scroll\": \"1m\", \"scroll_id\": " + page.get("_scroll_id") + "}";
  }

  @Test
  void pagesWithSearchAfterOnEveryKindOfKey() {
    for (String sort :
        List.of(
            "\"price\", \"_id\"",
            "{\"_id\": \"desc\"}",
            "{\"time\": \"desc\"}, \"address\"",
            "\"seller\", {\"address\": \"desc\"}")) {
      JsonNode all = sendSearch("{\"sort\": [%s], \"size\": 60}".formatted(sort));
      JsonNode rest =
          sendSearch(
              "{\"sort\": [%s], \"size\": 30, \"search_after\": %s}"
                  .formatted(sort, all.at("/hits/hits/29/sort")));
      assertThat(listIds(rest)).as(sort).isEqualTo(listIds(all).subList(30, 60));
    }
    assertThat(sendSearch("{\"sort\": \"address\"}").at("/hits/hits/2/sort/0").asText())
        .isEqualTo("10.0.0.2");
  }

  @Test
  void scoresEqualDocumentsEquallyOnlyWithGlobalStatistics() {
    String body = "{\"query\": {\"match\": {\"title\": \"lipat\"}}, \"size\": 50}";
    assertThat(Set.copyOf(sendSearch(body).findValues("_score"))).hasSizeGreaterThan(1);
    assertThat(
            Set.copyOf(
                cluster
                    .sendOk("POST", "/listings/_search?search_type=dfs_query_then_fetch", body)
                    .findValues("_score")))
        .hasSize(1);
  }

  @Test
  void appliesMinScoreToFacetsButNotThePostFilter() {
    JsonNode response =
        sendSearch(
            """
        {"query": {"bool": {"must": {"match_all": {}}, "should": {"term": {"seller": "s0"}}}}, "min_score": 1.5,
         "post_filter": {"term": {"price": 0}}, "aggs": {"count": {"value_count": {"field": "price"}}}}""");
    assertThat(response.at("/aggregations/count/value").asInt()).isEqualTo(35);
    assertThat(response.at("/hits/total/value").asInt()).isEqualTo(12);
  }

  @Test
  void collapsesAcrossShardsWithInnerHits() {
    JsonNode response =
        sendSearch(
            """
        {"sort": "address", "from": 2, "size": 3, "docvalue_fields": ["time"],
         "collapse": {"field": "seller", "inner_hits": {"name": "last", "size": 1, "sort": {"address": "desc"}}}}""");
    assertThat(listIds(response)).containsExactly("2", "3", "4");
    JsonNode first = response.at("/hits/hits/0");
    assertThat(first.get("fields"))
        .isEqualTo(
            Json.parseJson("{\"time\": [\"2025-01-03T00:00:00.000Z\"], \"seller\": [\"s2\"]}"));
    assertThat(first.at("/inner_hits/last/hits/total/value").asInt()).isEqualTo(34);
    assertThat(listIds(first.at("/inner_hits/last"))).containsExactly("233");
  }

  @Test
  void countsExactlyUpToTheTrackingLimit() {
    assertThat(sendSearch("{\"track_total_hits\": 239}").at("/hits/total"))
        .isEqualTo(Json.parseJson("{\"value\": 239, \"relation\": \"gte\"}"));
    assertThat(sendSearch("{\"track_total_hits\": 240}").at("/hits/total"))
        .isEqualTo(Json.parseJson("{\"value\": 240, \"relation\": \"eq\"}"));
    assertThat(sendSearch("{\"track_total_hits\": false}").get("hits").has("total")).isFalse();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
      ?sise=5                  | {}                                                 | sise
      ?preference=_nearest     | {}                                                 | _nearest
      ?scroll=2d               | {}                                                 | search.max_keep_alive
      ?size=2147483647&from=5  | {}                                                 | max_result_window
      ?size=1                  | {"ext": {}}                                        | ext
      ?size=1                  | {"sort": "title"}                                  | title
      ?size=1                  | {"sort": "absent"}                                 | absent
      ?size=1                  | {"sort": "price", "search_after": ["cheap"]}       | cheap
      ?size=1                  | {"sort": "price", "search_after": [1, 2]}          | search_after
      ?size=1                  | {"sort": {"_geo_distance": {"price": "0,0"}}}      | price
      ?size=1                  | {"collapse": {"field": "time"}}                    | time
      ?size=1                  | {"docvalue_fields": [{"field": "price", "format": "#.#.#"}]} | #.#.#
      ?size=1                  | {"pit": {"id": "garbage"}}                         | garbage
      """)
  void refusesBadInputAndNamesTheCause(String parameters, String body, String expectedText) {
    TestCluster.Response response =
        cluster.sendRequest("POST", "/listings/_search" + parameters, body);
    assertThat(response.status()).as(response.body()).isEqualTo(400);
    assertThat(response.body()).contains(expectedText);
  }
}
