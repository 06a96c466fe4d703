package wulan.server;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class HealthWithoutMasterTest {
  private static final List<String> HEALTH_PATHS =
      List.of(
          "/_cluster/health?timeout=100ms",
          "/_cluster/health/listings?cluster_manager_timeout=100ms",
          "/_cat/health?cluster_manager_timeout=100ms");

  @TempDir Path directory;

  @Test
  void healthNeedsAMasterAndReadinessOnlyAStateLease() throws Exception {
    try (TestCluster cluster = new TestCluster(directory, 3)) {
      cluster.sendOk("PUT", "/listings", null);
      cluster.waitForGreen();

      cluster.stopNode(0);
      TestCluster.waitUntil(
          () -> !fetchLocalHealth(cluster).path("discovered_master").asBoolean(true));
      assertHealthIsUnavailable(cluster, "no master is elected");
      assertThat(fetchLocalHealth(cluster).path("status").asText()).isEqualTo("red");
      assertThat(fetchLocalHealth(cluster).at("/waiting_for/0/reason").asText())
          .contains("no master is elected");
      assertThat(fetchLocalHealth(cluster).at("/indices/listings/status").asText())
          .isEqualTo("green");
      assertThat(cluster.sendRequest(1, "GET", "/_metrics", null).body())
          .contains(
              "wulan_cluster_status{status=\"red\"} 1.0", "wulan_cluster_master_reachable 0.0");
      assertThat(cluster.sendOk(1, "GET", "/_ready", null).path("status").asText())
          .isEqualTo("ready");

      cluster.stopNode(2);
      TestCluster.waitUntil(() -> cluster.sendRequest(1, "HEAD", "/_ready", null).status() == 503);
      assertHealthIsUnavailable(cluster, "confirm this node's cluster state");
      assertLocalHealthIsRed(cluster);

      cluster.stopNode(1);
      cluster.startNode(1);
      assertThat(cluster.sendRequest(1, "GET", "/_ready", null))
          .isEqualTo(new TestCluster.Response(503, "{\"status\":\"not_joined\"}"));
      assertHealthIsUnavailable(cluster, "has not joined");
      assertLocalHealthIsRed(cluster);

      cluster.startNode(2);
      cluster.startNode(0);
      cluster.waitForGreen();
      cluster.sendOk(1, "GET", "/_ready", null);
    }
  }

  private static JsonNode fetchLocalHealth(TestCluster cluster) {
    return cluster.sendOk(1, "GET", "/_cluster/health?local=true&level=shards", null);
  }

  private static void assertHealthIsUnavailable(TestCluster cluster, String reason) {
    for (String path : HEALTH_PATHS) {
      TestCluster.Response response = cluster.sendRequest(1, "GET", path, null);
      assertThat(response.status()).as(path).isEqualTo(503);
      assertThat(response.body()).contains("cluster_manager_not_discovered_exception", reason);
    }
  }

  private static void assertLocalHealthIsRed(TestCluster cluster) {
    assertThat(fetchLocalHealth(cluster).findValuesAsText("status")).containsOnly("red");
    assertThat(cluster.sendRequest(1, "GET", "/_cat/health?local=true&h=status", null).body())
        .isEqualToIgnoringWhitespace("red");
    assertThat(cluster.sendOk(1, "GET", "/_ui/status", null).path("health").asText())
        .isEqualTo("red");
    String waitPath = "/_cluster/health?local=true&wait_for_status=yellow&timeout=50ms";
    assertThat(cluster.sendRequest(1, "GET", waitPath, null).status()).isEqualTo(408);
  }
}
