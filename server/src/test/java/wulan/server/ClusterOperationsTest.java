package wulan.server;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Operators' tasks on a cluster whose nodes come and go. */
class ClusterOperationsTest {
  private static final int DOCUMENT_COUNT = 40;

  private TestCluster cluster;

  @BeforeEach
  void startCluster(@TempDir Path directory) throws IOException {
    cluster = new TestCluster(directory, 3);
  }

  @AfterEach
  void stopCluster() throws IOException {
    cluster.close();
  }

  @Test
  void searchSynonymsChangeOnAnOpenIndexAndSurviveFailoverAndRestart() throws IOException {
    cluster.sendOk(
        "PUT",
        "/ads",
        """
        {"settings": {"number_of_shards": 3, "analysis": {
           "filter": {"slang": {"type": "synonym_graph", "synonyms": ["hp, ponsel"]}},
           "analyzer": {"indexing": {"tokenizer": "standard"}, "searching": {"tokenizer": "standard", "filter": ["slang"]}}}},
         "mappings": {"properties": {"title": {"type": "text", "analyzer": "indexing", "search_analyzer": "searching"}}}}""");
    indexDocuments("ads");
    String search = "/ads/_count?q=title:motor";
    assertThat(cluster.sendOk("GET", search, null).path("count").asInt()).isZero();
    cluster.sendOk(
        "PUT", "/ads/_settings", "{\"analysis.filter.slang.synonyms\": [\"motor, honda\"]}");
    assertThat(
            cluster
                .sendRequest(
                    "PUT", "/ads/_settings", "{\"analysis.analyzer.indexing.filter\": [\"slang\"]}")
                .body())
        .contains("a mapped field is indexed with it");
    assertThat(
            cluster
                .sendRequest(
                    "PUT", "/ads/_settings", "{\"analysis.filter.slang.type\": \"nonsense\"}")
                .status())
        .isEqualTo(400);
    for (int node = 0; node < 3; node++) {
      assertThat(cluster.sendOk(node, "GET", search, null).path("count").asInt())
          .isEqualTo(DOCUMENT_COUNT);
      cluster.stopNode(node);
      assertThat(cluster.sendOk((node + 1) % 3, "GET", search, null).path("count").asInt())
          .isEqualTo(DOCUMENT_COUNT);
      cluster.startNode(node);
      cluster.waitForGreen();
    }
  }

  @Test
  void drainsForgetsAndReplacesANode() throws Exception {
    cluster.sendOk("PUT", "/ads", "{\"settings\": {\"number_of_shards\": 6}}");
    indexDocuments("ads");
    cluster.sendOk(
        "PUT",
        "/_cluster/settings",
        "{\"persistent\": {\"cluster.routing.allocation.exclude._name\": \"node-2\"}}");
    TestCluster.waitUntil(
        () -> !cluster.sendRequest("GET", "/_cat/shards", null).body().contains("node-2"));
    cluster.stopNode(2);
    cluster.waitForGreen();
    assertThat(cluster.sendOk("GET", "/_cluster/state/nodes", null).path("offline_nodes"))
        .hasSize(1);
    cluster.sendOk("DELETE", "/_nodes/node-2", null);
    assertThat(cluster.sendOk("GET", "/_cluster/state/nodes", null).path("offline_nodes"))
        .isEmpty();
    cluster.addNode();
    TestCluster.waitUntil(
        () ->
            cluster.sendRequest("GET", "/_cat/allocation?h=shards", null).body().equals("4\n4\n4\n")
                && cluster.sendOk("GET", "/_cluster/health", null).path("relocating_shards").asInt()
                    == 0);
    assertThat(cluster.sendOk("GET", "/ads/_count", null).path("count").asInt())
        .isEqualTo(DOCUMENT_COUNT);
  }

  @Test
  void explainsALostShardAndAcceptsItsLoss() throws Exception {
    cluster.sendOk(
        "PUT",
        "/_cluster/settings",
        "{\"persistent\": {\"cluster.routing.rebalance.enable\": \"none\"}}");
    cluster.sendOk(
        "PUT", "/ads", "{\"settings\": {\"number_of_shards\": 3, \"number_of_replicas\": 0}}");
    int shard =
        cluster
            .sendOk("GET", "/_cat/shards?format=json&s=node", null)
            .path(1)
            .path("shard")
            .asInt();
    String command =
        "{\"commands\": [{\"%s\": {\"index\": \"ads\", \"shard\": " + shard + ", %s}}]}";
    cluster.sendOk(
        "POST",
        "/_cluster/reroute",
        command.formatted("move", "\"from_node\": \"node-1\", \"to_node\": \"node-2\""));
    cluster.sendOk("GET", "/_cluster/health?wait_for_no_relocating_shards", null);
    // The former primary stays in sync until its successor has removed it, and could be promoted.
    TestCluster.waitUntil(
        () ->
            cluster
                    .sendOk("GET", "/_cluster/state/metadata", null)
                    .at("/metadata/indices/ads/in_sync_allocations/" + shard)
                    .size()
                == 1);
    cluster.stopNode(2);
    JsonNode health = cluster.sendOk("GET", "/_cluster/health?wait_for_nodes=2", null);
    assertThat(health.path("status").asText()).isEqualTo("red");
    assertThat(health.path("waiting_for").findValuesAsText("reason"))
        .hasSize(2)
        .allMatch(reason -> reason.contains("node-2"));
    assertThat(
            cluster
                .sendOk("GET", "/_cluster/allocation/explain", null)
                .path("allocate_explanation")
                .asText())
        .contains("node-2");
    cluster.sendOk(
        "POST",
        "/_cluster/reroute",
        command.formatted(
            "allocate_empty_primary", "\"node\": \"node-1\", \"accept_data_loss\": true"));
    TestCluster.Response refresh = cluster.sendRequest("POST", "/ads/_refresh", null);
    assertThat(refresh.status()).isEqualTo(503);
    assertThat(refresh.parseJson().at("/_shards/successful").asInt()).isEqualTo(2);
    assertThat(refresh.parseJson().at("/_shards/failed").asInt()).isEqualTo(1);
  }

  @Test
  void refreshFollowsAFailover() throws IOException {
    cluster.sendOk(
        "PUT", "/ads", "{\"settings\": {\"number_of_shards\": 3, \"refresh_interval\": -1}}");
    cluster.stopNode(2);
    indexDocuments("ads");
    assertThat(cluster.sendOk("GET", "/ads/_count", null).path("count").asInt())
        .isEqualTo(DOCUMENT_COUNT);
    JsonNode health = cluster.sendOk("GET", "/_cluster/health", null);
    assertThat(health.path("status").asText()).isEqualTo("yellow");
    assertThat(health.path("delayed_unassigned_shards").asInt()).isEqualTo(2);
  }

  @Test
  void allocationOutlastsManyFailuresOfACopy() throws Exception {
    cluster.sendOk("PUT", "/ads", "{\"settings\": {\"number_of_replicas\": 0}}");
    indexDocuments("ads");
    String primaryNode = cluster.sendRequest("GET", "/_cat/shards?h=node", null).body().strip();
    List<Path> shardDirectories = new ArrayList<>();
    for (int node = 0; node < 3; node++) {
      if (!primaryNode.equals("node-" + node)) {
        Path directory = cluster.getDataDirectory(node).resolve("shards");
        Files.delete(directory);
        shardDirectories.add(Files.createFile(directory));
      }
    }
    cluster.sendOk("PUT", "/ads/_settings", "{\"number_of_replicas\": 1}");
    TestCluster.waitUntil(
        () ->
            cluster
                    .sendRequest("GET", "/_cluster/allocation/explain", null)
                    .parseJson()
                    .at("/unassigned_info/failed_allocation_attempts")
                    .asInt()
                > 5);
    for (Path directory : shardDirectories) {
      Files.delete(directory);
      Files.createDirectory(directory);
    }
    cluster.waitForGreen();
  }

  private void indexDocuments(String index) {
    String bulk = "{\"index\":{}}\n{\"title\":\"honda\"}\n".repeat(DOCUMENT_COUNT);
    assertThat(cluster.sendOk("POST", "/" + index + "/_bulk", bulk).path("errors").asBoolean())
        .isFalse();
    assertThat(
            cluster.sendOk("POST", "/" + index + "/_refresh", null).at("/_shards/failed").asInt())
        .isZero();
  }
}
