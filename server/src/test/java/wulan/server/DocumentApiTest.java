package wulan.server;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The document API on two nodes. JSON is written with single quotes. */
class DocumentApiTest {
  private static TestCluster cluster;

  @BeforeAll
  static void startCluster(@TempDir Path directory) throws IOException {
    cluster = new TestCluster(directory, 2);
  }

  @AfterAll
  static void stopCluster() throws IOException {
    cluster.close();
  }

  private static JsonNode sendRequest(int expectedStatus, String method, String path, String body) {
    return cluster.sendExpecting(expectedStatus, method, path, body);
  }

  private static List<Integer> listStatuses(JsonNode bulkResponse) {
    return bulkResponse.path("items").findValues("status").stream().map(JsonNode::asInt).toList();
  }

  private static long getStateVersion() {
    return sendRequest(200, "GET", "/_cluster/state/version", null).path("version").asLong();
  }

  @Test
  void executesTheItemsOfOneIdInOrderAndIsolatesInvalidOnes() {
    sendRequest(
        200,
        "PUT",
        "/ordered",
        "{'settings':{'number_of_shards':3},'mappings':{'properties':{'price':{'type':'long'}}}}");
    JsonNode response =
        sendRequest(
            200,
            "POST",
            "/ordered/_bulk",
            """
        {'index':{'_id':'1'}}
        {'price':1,'rating':4.50}
        {'update':{'_id':'1'}}
        {'doc':{'price':'Rp 2'}}
        {'update':{'_id':'1'}}
        {'doc':{'price':3}}
        {'index':{'_id':'2'}}
        {'price':
        {'create':{'_id':'1'}}
        {}
        {'index':{'_index':'Invalid'}}
        {}
        {'delete':{'_id':'2'}}
        """);
    assertThat(listStatuses(response)).containsExactly(201, 400, 200, 400, 409, 400, 404);
    assertThat(response.findValuesAsText("line")).containsExactly("4", "8", "12");
    assertThat(cluster.sendRequest(1, "GET", "/ordered/_source/1", null).body())
        .isEqualTo("{\"price\":3,\"rating\":4.50}");
  }

  @Test
  void commitsTheNewFieldsOfABulkRequestInOneStateVersion() {
    sendRequest(200, "PUT", "/fields", null);
    cluster.waitForGreen();
    long versionBefore = getStateVersion();
    JsonNode response =
        sendRequest(
            200,
            "POST",
            "/fields/_bulk",
            IntStream.range(0, 500)
                .mapToObj(i -> "{'index':{}}\n{'field" + i + "':1}\n")
                .collect(Collectors.joining()));
    assertThat(listStatuses(response)).hasSize(500).containsOnly(201);
    assertThat(getStateVersion()).isEqualTo(versionBefore + 1);
    assertThat(sendRequest(200, "GET", "/fields/_mapping", null).at("/fields/mappings/properties"))
        .hasSize(500);
  }

  @Test
  void acceptsEveryConcurrentWriteThatFitsTheTypeThatWon() {
    sendRequest(200, "PUT", "/race", "{'settings':{'number_of_shards':4}}");
    JsonNode response =
        sendRequest(
            200,
            "POST",
            "/race/_bulk",
            IntStream.range(0, 40)
                .mapToObj(
                    i ->
                        "{'index':{'_id':"
                            + i
                            + "}}\n{'size':"
                            + (i % 2 == 0 ? "1" : "{'width':1}")
                            + ",'own"
                            + i
                            + "':1}\n")
                .collect(Collectors.joining()));
    int winningParity =
        sendRequest(200, "GET", "/race/_mapping", null)
                .at("/race/mappings/properties/size")
                .has("type")
            ? 0
            : 1;
    assertThat(listStatuses(response))
        .isEqualTo(
            IntStream.range(0, 40).mapToObj(i -> i % 2 == winningParity ? 201 : 400).toList());
  }

  @Test
  void keepsTheTombstoneOfAnExternalVersionAcrossRestartRecoveryAndFailover(@TempDir Path directory)
      throws IOException {
    try (TestCluster ownCluster = new TestCluster(directory, 2)) {
      Runnable assertLateWriteRefused =
          () ->
              assertThat(
                      ownCluster
                          .sendRequest("PUT", "/sold/_doc/1?version=2&version_type=external", "{}")
                          .status())
                  .isEqualTo(409);
      ownCluster.sendOk(
          "PUT",
          "/sold",
          """
          {"settings": {"number_of_replicas": 0, "unassigned.node_left.delayed_timeout": "60s"}}""");
      ownCluster.sendOk("PUT", "/sold/_doc/1?version=1&version_type=external", "{}");
      ownCluster.sendOk("DELETE", "/sold/_doc/1?version=3&version_type=external", null);
      ownCluster.sendOk("POST", "/sold/_forcemerge?max_num_segments=1", null);
      ownCluster.sendOk("POST", "/sold/_flush", null);
      for (int node = 0; node < 2; node++) {
        ownCluster.stopNode(node);
        ownCluster.startNode(node);
        ownCluster.waitForGreen();
      }
      assertLateWriteRefused.run();

      // Moving the only copy to a new node makes a recovered copy the primary.
      ownCluster.addNode();
      ownCluster.sendOk(
          "PUT",
          "/_cluster/settings",
          """
          {"persistent": {"cluster.routing.allocation.exclude._name": "node-0,node-1"}}""");
      ownCluster.sendOk(
          "GET",
          "/_cluster/health?wait_for_events=languid&wait_for_no_relocating_shards=true&wait_for_no_initializing_shards=true&timeout=90s",
          null);
      assertThat(
              ownCluster
                  .sendOk("GET", "/_cat/shards/sold?format=json", null)
                  .findValuesAsText("node"))
          .containsExactly("node-2");
      assertLateWriteRefused.run();
      assertThat(
              ownCluster
                  .sendRequest("PUT", "/sold/_doc/1?version=4&version_type=external", "{}")
                  .status())
          .isEqualTo(201);
    }
  }

  @Test
  void copiesAndDeletesByQueryInSeveralPages() {
    sendRequest(200, "PUT", "/source", "{'settings':{'number_of_shards':3}}");
    sendRequest(
        200,
        "POST",
        "/source/_bulk?refresh",
        IntStream.range(0, 25)
            .mapToObj(
                i ->
                    "{'index':{'_id':"
                        + i
                        + ",'routing':'seller"
                        + i % 4
                        + "'}}\n{'price':"
                        + i
                        + ",'note':'x'}\n")
            .collect(Collectors.joining()));
    String reindexBody =
        "{'source':{'index':'source','size':10,'_source':['price']},'dest':{'index':'copy','op_type':'create'}}";

    JsonNode copied = sendRequest(200, "POST", "/_reindex?refresh=true", reindexBody);
    assertThat(List.of(copied.path("created").asInt(), copied.path("batches").asInt()))
        .containsExactly(25, 3);
    JsonNode document = sendRequest(200, "GET", "/copy/_doc/5?routing=seller1", null);
    assertThat(document.path("_routing").asText() + document.path("_source"))
        .isEqualTo("seller1{\"price\":5}");
    assertThat(sendRequest(409, "POST", "/_reindex", reindexBody).path("failures")).hasSize(10);

    JsonNode deleted =
        sendRequest(
            200,
            "POST",
            "/source/_delete_by_query?refresh=true&scroll_size=7&max_docs=15",
            "{'query':{'range':{'price':{'gte':5}}}}");
    assertThat(deleted.path("deleted").asInt()).isEqualTo(15);
    assertThat(sendRequest(200, "GET", "/source/_count", null).path("count").asInt()).isEqualTo(10);
  }

  @Test
  void keepsADocumentThatNoLongerMatchesTheDeleteQuery() {
    sendRequest(200, "PUT", "/renewed", "{'settings':{'refresh_interval':-1}}");
    sendRequest(201, "PUT", "/renewed/_doc/1?refresh", "{'expired':true}");
    sendRequest(200, "PUT", "/renewed/_doc/1", "{'expired':false}");
    assertThat(
            sendRequest(200, "GET", "/renewed/_doc/1?realtime=false", null)
                .path("_version")
                .asInt())
        .isEqualTo(1);
    JsonNode response =
        sendRequest(
            200, "POST", "/renewed/_delete_by_query", "{'query':{'term':{'expired':true}}}");
    assertThat(response.path("deleted").asInt()).isZero();
    assertThat(sendRequest(200, "GET", "/renewed/_doc/1", null).path("_version").asInt())
        .isEqualTo(2);
  }
}
