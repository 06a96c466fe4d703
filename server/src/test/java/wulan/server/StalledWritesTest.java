package wulan.server;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import wulan.state.lease.RemovalFence;

/** One shard with a copy on each of three nodes, of which node-0 is the only master. */
class StalledWritesTest {
  private TestCluster cluster;

  @BeforeEach
  void startCluster(@TempDir Path directory) throws IOException {
    cluster = new TestCluster(directory, 3);
    cluster.sendExpecting(
        200, "PUT", "/cars", "{'settings':{'number_of_shards':1,'number_of_replicas':2}}");
    cluster.waitForGreen();
    cluster.sendOk("PUT", "/cars/_doc/1", "{}");
  }

  @AfterEach
  void stopCluster() throws IOException {
    cluster.close();
  }

  @Test
  void errorHealthPageAndAlertNameTheSameRemedy() throws Exception {
    cluster.stopNodesAtOnce(1, 2);
    TestCluster.waitUntil(() -> fetchHealth().has("stalled_writes"));

    assertThat(cluster.sendExpecting(503, "PUT", "/cars/_doc/2?timeout=2s", "{}").toString())
        .contains(RemovalFence.REMEDY);
    assertStallIsReported("[node-1, node-2]", RemovalFence.REMEDY);
    assertThat(Path.of(System.getProperty("wulan.home"), "deploy/prometheus/alerts.yml"))
        .content()
        .contains(RemovalFence.REMEDY);

    // The shard now has all its copies, and still waits.
    cluster.sendExpecting(200, "PUT", "/cars/_settings?timeout=1s", "{'number_of_replicas':0}");
    assertStallIsReported(RemovalFence.REMEDY);

    assertThat(AdminCommandTest.runAdmin(cluster, "confirm-stopped", "node-*")).isZero();
    cluster.sendOk("PUT", "/cars/_doc/2", "{}");
    assertThat(fetchHealth().has("stalled_writes")).isFalse();
    assertThat(fetchHealth().path("status").asText()).isEqualTo("green");
  }

  @Test
  void reportsShardsWithFewerCopiesThanWritesRequire() throws Exception {
    cluster.sendExpecting(
        200, "PUT", "/cars/_settings", "{'index.write.wait_for_active_shards':'all'}");
    assertThat(fetchHealth().has("stalled_writes")).isFalse();

    cluster.stopNodeGracefully(2);
    cluster.sendOk("GET", "/_cluster/health?wait_for_nodes=2", null);

    assertStallIsReported("[cars]", "index.write.wait_for_active_shards");
  }

  private void assertStallIsReported(String... expectedTexts) {
    JsonNode health = fetchHealth();
    assertThat(health.path("status").asText()).isEqualTo("yellow");
    assertThat(health.path("stalled_writes").toString()).contains(expectedTexts);
    assertThat(cluster.sendOk("GET", "/_ui/status", null).path("warnings").toString())
        .contains(expectedTexts);
    assertThat(cluster.sendRequest("GET", "/_metrics", null).body())
        .contains("wulan_cluster_stalled_shards 1.0");
  }

  private JsonNode fetchHealth() {
    return cluster.sendOk("GET", "/_cluster/health", null);
  }
}
