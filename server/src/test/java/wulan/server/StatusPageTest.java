package wulan.server;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Reads {@code /_ui/status} from node-1 of three nodes, of which node-0 is the only master. */
class StatusPageTest {
  private TestCluster cluster;

  @BeforeEach
  void startCluster(@TempDir Path directory) throws IOException {
    cluster = new TestCluster(directory, 3);
    cluster.sendExpecting(200, "PUT", "/cars", "{'settings':{'number_of_shards':3}}");
    cluster.waitForGreen();
  }

  @AfterEach
  void stopCluster() throws IOException {
    cluster.close();
  }

  @Test
  void isNotGreenWithTheShardMapFromBeforeTheNodeJoined() throws Exception {
    cluster.stopNodeGracefully(1);
    cluster.stopNodeGracefully(0);
    cluster.startNode(1);
    cluster.startNode(0);

    // Each request keeps a shard map in the cache.
    TestCluster.waitUntil(
        () -> {
          cluster.sendOk(1, "GET", "/_ui/shards", null);
          return cluster.sendRequest(1, "GET", "/_cluster/health?timeout=1ms", null).status()
              == 200;
        });

    JsonNode status = fetchStatus();
    if (status.path("nodes").isEmpty()) {
      assertThat(status.path("health").asText()).isEqualTo("red");
      assertThat(status.path("warnings")).isNotEmpty();
    }
    TestCluster.waitUntil(() -> fetchStatus().path("health").asText().equals("green"));
    assertThat(fetchStatus().path("activeCount").asInt()).isEqualTo(6);
  }

  @Test
  void namesALostMasterAsAMasterWithTheRemedy() throws Exception {
    cluster.stopNode(0);

    TestCluster.waitUntil(() -> fetchStatus().path("master").isNull());

    assertThat(fetchStatus().path("warnings"))
        .extracting(JsonNode::asText)
        .anySatisfy(
            warning -> assertThat(warning).contains("These masters", "node-0", "force-master"));
  }

  private JsonNode fetchStatus() {
    return cluster.sendOk(1, "GET", "/_ui/status", null);
  }
}
