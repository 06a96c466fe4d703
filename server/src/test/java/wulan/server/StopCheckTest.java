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

/** One shard with its two copies on node-1 and node-2. The only master is node-0. */
class StopCheckTest {
  private TestCluster cluster;

  @BeforeEach
  void startCluster(@TempDir Path directory) throws IOException {
    cluster = new TestCluster(directory, 3, "--zone", "a");
    cluster.sendOk("PUT", "/_cluster/drain/node-0", null);
    cluster.sendExpecting(200, "PUT", "/cars", "{'settings':{'number_of_shards':1}}");
    cluster.waitForGreen();
  }

  @AfterEach
  void stopCluster() throws IOException {
    cluster.close();
  }

  @Test
  void allowsOneCopyToStopButNotTheLast() throws IOException {
    assertThat(AdminCommandTest.runAdmin(cluster, "check-stop", "node-1")).isZero();
    assertThat(listReasons("nodes=node-1,node-2"))
        .containsExactly("1 shards would have no copy that is ready to serve: [cars][0]");

    cluster.stopNodeGracefully(1);
    cluster.sendOk("PUT", "/cars/_doc/1", "{}");

    assertThat(AdminCommandTest.runAdmin(cluster, "check-stop", "node-2")).isOne();
    assertThat(listReasons("nodes=node-1")).as("a node that is already offline").isEmpty();
  }

  @Test
  void countsTheVotersAndTheCopiesThatWritesRequire() {
    cluster.sendExpecting(
        200, "PUT", "/cars/_settings", "{'index.write.wait_for_active_shards':'all'}");

    assertThat(listReasons("nodes=node-1")).singleElement().asString().contains("fewer copies");
    assertThat(listReasons("nodes=node-0"))
        .containsExactly("0 of 1 voters would remain, so no master could be elected");
    assertThat(listReasons("zones=a")).hasSize(2);
    assertThat(AdminCommandTest.runAdmin(cluster, "check-stop", "--zone", "a")).isOne();
  }

  @Test
  void refusesNamesThatMatchNoNode() {
    for (String query : List.of("", "?nodes=node-1,node-9", "?zones=A", "?nodes=data-*")) {
      cluster.sendExpecting(400, "GET", "/_cluster/stop_check" + query, null);
    }
  }

  private List<String> listReasons(String query) {
    JsonNode check = cluster.sendOk("GET", "/_cluster/stop_check?" + query, null);
    assertThat(check.path("safe").asBoolean()).isEqualTo(check.path("reasons").isEmpty());
    return check.path("reasons").valueStream().map(JsonNode::asText).toList();
  }
}
