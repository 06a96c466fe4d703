package wulan.server;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** What health and the metrics of node-0 show of the faults of other nodes. */
class OutageMetricsTest {
  private TestCluster cluster;

  @BeforeEach
  void startCluster(@TempDir Path directory) throws IOException {
    cluster = new TestCluster(directory, 2);
    cluster.sendExpecting(
        200, "PUT", "/cars", "{'settings':{'number_of_shards':2,'number_of_replicas':0}}");
    cluster.waitForGreen();
  }

  @AfterEach
  void stopCluster() throws IOException {
    cluster.close();
  }

  @Test
  void showsARedShardAnOfflineNodeAndPartialSearches() throws IOException {
    assertThat(listSamples())
        .contains(
            "wulan_cluster_status{status=\"green\"} 1.0",
            "wulan_cluster_voters 1.0",
            "wulan_partial_searches_total 0.0");

    cluster.stopNode(1);
    cluster.sendOk("GET", "/_cluster/health?wait_for_nodes=1", null);
    cluster.sendOk("GET", "/cars/_search?allow_partial_search_results=true", null);
    cluster.sendOk("GET", "/cars/_count?allow_partial_search_results=true", null);
    cluster.sendExpecting(
        200,
        "POST",
        "/_msearch?allow_partial_search_results=true",
        "{'index':'cars'}\n{}\n{'index':'absent'}\n{}\n");

    assertThat(listSamples())
        .contains(
            "wulan_cluster_status{status=\"green\"} 0.0",
            "wulan_cluster_status{status=\"red\"} 1.0",
            "wulan_cluster_red_shards 1.0",
            "wulan_cluster_shard_copies{state=\"active\"} 1.0",
            "wulan_cluster_shard_copies{state=\"unassigned\"} 1.0",
            "wulan_cluster_nodes{state=\"offline\"} 1.0",
            "wulan_partial_searches_total 3.0",
            "wulan_http_failed_items_total{method=\"POST\",route=\"/_msearch\",status=\"404\"} 1.0");
  }

  @Test
  void countsTheFailedItemsOfABulkRequest() {
    cluster.sendExpecting(200, "PUT", "/boats", "{'settings':{'index.blocks.write':true}}");

    cluster.sendExpecting(
        200,
        "POST",
        "/_bulk",
        "{'index':{'_index':'boats'}}\n{}\n".repeat(2) + "{'index':{'_index':'cars'}}\n{}\n");

    assertThat(listSamples())
        .filteredOn(sample -> sample.startsWith("wulan_http_failed_items"))
        .containsExactly(
            "wulan_http_failed_items_total{method=\"POST\",route=\"/_bulk\",status=\"403\"} 2.0");
  }

  /** The elected master's list lacks the address of node-1, so it never makes that node a voter. */
  @Test
  void everyNodeIsYellowWhileAnOnlineMasterCannotVote() throws Exception {
    cluster.stopNode(1);
    NodeOptions options = cluster.getOptions(1);
    options.roles = cluster.getOptions(0).roles;
    options.masterAddresses =
        List.of(cluster.getOptions(0).transportAddress, options.transportAddress);
    cluster.startNode(1);
    cluster.sendOk(
        "GET", "/_cluster/health/cars?wait_for_status=green&wait_for_nodes=2&timeout=90s", null);

    JsonNode health =
        cluster.sendExpecting(
            408, "GET", "/_cluster/health?wait_for_status=green&timeout=1s", null);

    assertThat(health.path("status").asText()).isEqualTo("yellow");
    assertThat(health.path("missing_voters"))
        .extracting(JsonNode::asText)
        .containsExactly("node-1");
    assertThat(cluster.sendRequest("GET", "/_cat/health?h=status", null).body())
        .isEqualToIgnoringWhitespace("yellow");
    assertThat(listSamples())
        .contains("wulan_cluster_missing_voters 1.0", "wulan_cluster_voters 1.0");
  }

  private List<String> listSamples() {
    return cluster.sendRequest("GET", "/_metrics", null).body().lines().toList();
  }
}
