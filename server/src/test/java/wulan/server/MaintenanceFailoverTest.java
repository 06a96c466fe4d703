package wulan.server;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A flush follows the copies of a shard, and needs only its primary. */
class MaintenanceFailoverTest {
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
