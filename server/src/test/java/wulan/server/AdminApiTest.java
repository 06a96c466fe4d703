package wulan.server;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.apache.hc.core5.http.HttpHost;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.opensearch.client.json.jackson.JacksonJsonpMapper;
import org.opensearch.client.opensearch.OpenSearchClient;
import org.opensearch.client.opensearch.cluster.health.ClusterHealthLevel;
import org.opensearch.client.transport.OpenSearchTransport;
import org.opensearch.client.transport.httpclient5.ApacheHttpClient5TransportBuilder;
import wulan.runtime.Json;

/** The index and cluster endpoints on a healthy cluster. */
class AdminApiTest {
  private static TestCluster cluster;

  @BeforeAll
  static void startCluster(@TempDir Path directory) throws IOException {
    cluster = new TestCluster(directory, 2);
    cluster.sendOk("PUT", "/existing", null);
  }

  @AfterAll
  static void stopCluster() throws IOException {
    cluster.close();
  }

  @Test
  void indexExpandsItsReplicasToBothNodes() {
    cluster.sendRequest(
        "PUT",
        "/expanded",
        """
        {"settings": {"number_of_replicas": 0, "auto_expand_replicas": "0-2",
                      "routing.allocation.total_shards_per_node": 1}}""");

    assertThat(cluster.sendRequest("GET", "/expanded/_settings", null).body())
        .contains("\"number_of_replicas\":\"1\"", "\"auto_expand_replicas\":\"0-2\"");
    assertThat(
            cluster
                .sendRequest("GET", "/_cluster/health/expanded?wait_for_status=green", null)
                .status())
        .isEqualTo(200);
    cluster.sendRequest("DELETE", "/expanded", null);
  }

  @Test
  void allocationAdviceIsEmptyWithoutAMeasuredLoad() {
    TestCluster.Response response = cluster.sendRequest("GET", "/_cluster/allocation/advice", null);

    assertThat(response.body()).isEqualTo("{\"load_measured\":false,\"indices\":[]}");
  }

  @Test
  void createdIndexIsGreenAndDescribedOnEveryNode() {
    JsonNode created =
        cluster.sendOk(
            "PUT",
            "/cars",
            """
        {"settings": {"index": {"number_of_shards": 3}, "refresh_interval": "2s"},
         "mappings": {"properties": {"price": {"type": "long"}}},
         "aliases": {"vehicles": {"routing": "7"}}}""");
    assertThat(created.path("shards_acknowledged").asBoolean()).isTrue();
    JsonNode index = cluster.sendOk(1, "GET", "/vehicles", null).path("cars");
    assertThat(index.at("/settings/index/refresh_interval").asText()).isEqualTo("2s");
    assertThat(index.at("/mappings/properties/price/type").asText()).isEqualTo("long");
    assertThat(index.at("/aliases/vehicles/search_routing").asText()).isEqualTo("7");
    assertThat(cluster.sendOk("GET", "/_cluster/health/cars", null).path("active_shards").asInt())
        .isEqualTo(6);
    for (String action : List.of("_refresh", "_flush", "_forcemerge?max_num_segments=1")) {
      assertThat(cluster.sendOk("POST", "/cars/" + action, null).path("_shards"))
          .isEqualTo(Json.parseJson("{\"total\":6,\"successful\":6,\"failed\":0}"));
    }
    cluster.sendOk("DELETE", "/ca*", null);
    assertThat(cluster.sendRequest(1, "HEAD", "/cars", null).status()).isEqualTo(404);
  }

  @Test
  void catTablesCountSortAndFormat() {
    cluster.sendOk(
        "PUT", "/cat-a", "{\"mappings\":{\"properties\":{\"parts\":{\"type\":\"nested\"}}}}");
    cluster.sendOk("PUT", "/cat-a/_doc/1?refresh", "{\"parts\":[{\"n\":1},{\"n\":2}]}");
    cluster.sendOk("PUT", "/cat-bb", "{\"settings\":{\"number_of_shards\":10}}");
    assertThat(cluster.sendRequest("GET", "/_cat/count/cat-*?h=count", null).body())
        .isEqualTo("1\n");
    assertThat(cluster.sendRequest("GET", "/_cat/indices/cat-*?v&h=i,pri&s=pri:desc", null).body())
        .isEqualTo("i      pri\ncat-bb  10\ncat-a    1\n");
    assertThat(
            cluster.sendOk("GET", "/_cat/shards/cat-a?format=json", null).findValuesAsText("node"))
        .containsExactlyInAnyOrder("node-0", "node-1");
    assertThat(
            cluster
                .sendOk("GET", "/_cat/nodes?format=json&bytes=b&h=heap.max", null)
                .findValuesAsText("heap.max"))
        .hasSize(2)
        .containsOnly(Long.toString(Runtime.getRuntime().maxMemory()));
    assertThat(cluster.sendRequest("GET", "/_cat/cluster_manager?h=node&local", null).body())
        .isEqualTo("node-0\n");
    assertThat(cluster.sendOk("GET", "/_nodes/_all/http", null).findValuesAsText("publish_address"))
        .containsExactly(cluster.getUri(0).getAuthority(), cluster.getUri(1).getAuthority());
  }

  @Test
  void blocksRefuseWritesAndMetadataChanges() {
    cluster.sendOk("PUT", "/blocked", "{\"settings\":{\"blocks.write\":true}}");
    assertThat(cluster.sendRequest(1, "PUT", "/blocked/_doc/1", "{}").status()).isEqualTo(403);
    cluster.sendOk(
        "PUT", "/blocked/_settings", "{\"blocks.write\":null,\"blocks.read_only\":true}");
    assertThat(cluster.sendRequest(1, "DELETE", "/blocked/_doc/1", null).status()).isEqualTo(403);
    assertThat(cluster.sendRequest("DELETE", "/blocked", null).status()).isEqualTo(403);
    assertThat(cluster.sendRequest("PUT", "/blocked/_alias/other", null).status()).isEqualTo(403);
    assertThat(
            cluster
                .sendRequest("PUT", "/blocked/_settings", "{\"refresh_interval\":\"5s\"}")
                .status())
        .isEqualTo(403);
    assertThat(
            cluster
                .sendOk("GET", "/_cluster/state/blocks", null)
                .at("/blocks/indices/blocked")
                .has("5"))
        .isTrue();
    cluster.sendOk("PUT", "/blocked/_settings", "{\"blocks.read_only\":false}");
    cluster.sendOk(1, "PUT", "/blocked/_doc/1", "{}");
  }

  @Test
  void officialJavaClientParsesTheAdministrativeResponses() throws IOException {
    try (OpenSearchTransport transport =
        ApacheHttpClient5TransportBuilder.builder(HttpHost.create(cluster.getUri(1)))
            .setMapper(new JacksonJsonpMapper())
            .build()) {
      OpenSearchClient client = new OpenSearchClient(transport);
      String index = "typed";
      client
          .indices()
          .create(
              request -> request.index(index).settings(settings -> settings.numberOfReplicas(2)));
      client
          .indices()
          .updateAliases(
              request ->
                  request.actions(
                      action -> action.add(add -> add.index(index).alias("typed-alias"))));
      client
          .indices()
          .putSettings(
              request ->
                  request
                      .index(index)
                      .settings(settings -> settings.refreshInterval(time -> time.time("2s"))));
      client
          .indices()
          .putMapping(
              request ->
                  request
                      .index(index)
                      .properties("city", field -> field.keyword(keyword -> keyword)));
      assertThat(client.indices().get(request -> request.index(index)).get(index).aliases())
          .containsKey("typed-alias");
      assertThat(client.indices().getAlias(request -> request.index(index)).result())
          .containsKey(index);
      assertThat(
              client
                  .indices()
                  .getSettings(request -> request.index(index).includeDefaults(true))
                  .result())
          .containsKey(index);
      assertThat(
              client
                  .indices()
                  .getMapping(request -> request.index(index))
                  .get(index)
                  .mappings()
                  .properties())
          .containsKey("city");
      assertThat(client.indices().forcemerge(request -> request.index(index)).shards().successful())
          .isEqualTo(2);
      assertThat(
              client
                  .cluster()
                  .health(request -> request.index(index).level(ClusterHealthLevel.Shards))
                  .indices()
                  .get(index)
                  .shards())
          .hasSize(1);
      assertThat(client.cluster().getSettings().persistent()).isEmpty();
      assertThat(client.cluster().allocationExplain().index()).isEqualTo(index);
      assertThat(
              client
                  .cluster()
                  .allocationExplain(
                      request ->
                          request
                              .index(index)
                              .shard(0)
                              .primary(true)
                              .includeDiskInfo(true)
                              .includeYesDecisions(true))
                  .currentState())
          .isEqualTo("started");
      assertThat(client.nodes().info().nodes()).hasSize(2);
      assertThat(client.cat().shards(request -> request.index(index)).valueBody()).hasSize(3);
      assertThat(
              client.cat().indices(request -> request.index(index)).valueBody().getFirst().health())
          .isEqualTo("yellow");
      assertThat(client.cat().nodes().valueBody()).hasSize(2);
      assertThat(client.indices().delete(request -> request.index(index)).acknowledged()).isTrue();
    }
  }

  @Test
  void healthWaitTimesOutWith408() {
    for (String query :
        List.of("/missing?", "?wait_for_nodes=gt(2)&", "/existing?wait_for_active_shards=3&")) {
      TestCluster.Response response =
          cluster.sendRequest("GET", "/_cluster/health" + query + "timeout=30ms", null);
      assertThat(response.status()).isEqualTo(408);
      assertThat(response.parseJson().path("timed_out").asBoolean()).isTrue();
    }
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
      PUT    | /existing                   |                                             | already exists
      PUT    | /Upper                      |                                             | lowercase
      PUT    | /bad                        | {"setting":{}}                              | [setting]
      PUT    | /bad                        | {"settings":[]}                             | [settings]
      PUT    | /bad                        | {"settings":{"colour":1}}                   | index.colour
      PUT    | /bad                        | {"settings":{"number_of_shards":0}}         | number_of_shards
      PUT    | /bad                        | {"settings":{"number_of_replicas":[1]}}     | number_of_replicas
      PUT    | /bad                        | {"settings":{"analysis.x":[{}]}}            | index.analysis.x
      PUT    | /bad                        | {"settings":{"translog.durability":"never"}} | never
      PUT    | /bad                        | {"aliases":{"bad":{}}}                      | same name
      PUT    | /bad?wait_for_active_shards=3 |                                           | wait_for_active_shards
      PUT    | /existing/_alias/a          | {"filter":{"nonsense":{}}}                  | nonsense
      PUT    | /existing/_alias/a          | {"index_routing":"1,2"}                     | routing
      PUT    | /existing/_settings         | {"refresh_interval":"soon"}                 | soon
      PUT    | /existing/_mapping          |                                             | body
      POST   | /_aliases                   | {"actions":[{"add":{"index":"existing"}}]}  | [alias]
      POST   | /_aliases                   | {"actions":[7]}                             | [actions]
      PUT    | /_cluster/settings          | {"persistent":{"colour":1}}                 | colour
      GET    | /_cluster/health?wait_for_nodes=x |                                       | wait_for_nodes
      POST   | /_cluster/allocation/explain | {"index":"existing","shard":1,"primary":true} | [shard]
      POST   | /_cluster/reroute           | {"commands":[{"allocate_stale_primary":{"index":"existing","shard":0,"node":"node-1"}}]} | accept_data_loss
      DELETE | /_nodes/node-1              |                                             | online
      GET    | /_cat/indices?s=colour      |                                             | colour
      GET    | /_cat/indices?bytes=colour  |                                             | colour
      """)
  void badRequestIsA400ThatNamesTheCause(
      String method, String path, String body, String expectedText) {
    TestCluster.Response response = cluster.sendRequest(method, path, body);
    assertThat(response.status()).as(response.body()).isEqualTo(400);
    assertThat(response.body()).contains(expectedText);
  }
}
