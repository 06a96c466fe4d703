package wulan.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A flush or a refresh follows the copies of a shard and the indices of an alias. */
class MaintenanceFailoverTest {
  /** The refresh waits for a primary of the index {@code old}, which no node may hold. */
  @Test
  void refreshFollowsItsAliasIfItsIndexIsDeletedMeanwhile(@TempDir Path directory)
      throws Exception {
    try (TestCluster cluster = new TestCluster(directory, 1)) {
      cluster.sendOk(
          "PUT", "/new", "{\"settings\":{\"refresh_interval\":-1,\"number_of_replicas\":0}}");
      cluster.sendOk("PUT", "/new/_doc/1", "{}");
      cluster.sendOk(
          "PUT",
          "/_cluster/settings",
          "{\"persistent\":{\"cluster.routing.allocation.enable\":\"none\"}}");
      cluster.sendOk("PUT", "/old?wait_for_active_shards=0", "{\"aliases\":{\"listings\":{}}}");
      CompletableFuture<TestCluster.Response> refresh =
          CompletableFuture.supplyAsync(
              () -> cluster.sendRequest("POST", "/listings/_refresh", null));
      assertThatThrownBy(() -> refresh.get(1, TimeUnit.SECONDS))
          .isInstanceOf(TimeoutException.class);

      cluster.sendOk(
          "POST",
          "/_aliases",
          "{\"actions\":[{\"remove_index\":{\"index\":\"old\"}},{\"add\":{\"index\":\"new\",\"alias\":\"listings\"}}]}");

      assertThat(refresh.get().status()).as(refresh.get().body()).isEqualTo(200);
      assertThat(cluster.sendOk("GET", "/listings/_count", null).path("count").asInt()).isOne();
    }
  }

  @Test
  void flushSucceedsIfAReplicaLeavesMeanwhile(@TempDir Path directory) throws IOException {
    try (TestCluster cluster = new TestCluster(directory, 1)) {
      cluster.sendOk("PUT", "/listings/_doc/1", "{}");
      int replicaNode = cluster.addNode();
      cluster.waitForGreen();

      cluster.stopNode(replicaNode);
      JsonNode shards =
          cluster.sendExpecting(200, "POST", "/listings/_flush", null).path("_shards");

      assertThat(shards.path("successful").asInt()).isOne();
      assertThat(shards.path("failed").asInt()).isZero();
    }
  }
}
