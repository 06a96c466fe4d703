package wulan.server;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import wulan.runtime.network.NodeAddress;

/** {@code wulan admin confirm-stopped} on real nodes, of which node-0 is the only master. */
class MovedClusterTest {
  @TempDir Path directory;
  private TestCluster cluster;

  @BeforeEach
  void startCluster() throws IOException {
    cluster = new TestCluster(directory, 3);
    cluster.sendOk("PUT", "/listings", "{\"settings\":{\"number_of_replicas\":2}}");
    cluster.waitForGreen();
    cluster.sendOk("PUT", "/listings/_doc/1", "{}");
  }

  @AfterEach
  void stopCluster() throws IOException {
    cluster.close();
  }

  @Test
  void movesEveryNodeAfterACrash() throws Exception {
    for (int index = 0; index < 3; index++) {
      cluster.stopNode(index);
      NodeOptions options = cluster.getOptions(index);
      options.transportAddress = new NodeAddress("127.0.0.1", TestCluster.findFreePortRange(1));
      options.masterAddresses = List.of(cluster.getOptions(0).transportAddress);
    }
    cluster.startNode(0);
    waitForRefusal(0, "confirm-stopped --data-dir");
    assertThat(confirmDirectory(0)).as("the exit status while the master runs").isOne();
    cluster.stopNode(0);

    assertThat(confirmDirectory(0)).isZero();
    for (int index = 0; index < 3; index++) {
      cluster.startNode(index);
    }
    waitForRefusal(1, "wulan admin confirm-stopped node-1");
    waitForRefusal(2, "wulan admin confirm-stopped node-2");
    cluster.sendOk(2, "POST", "/_nodes/node-1,node-2/_confirm_stopped", null);

    cluster.waitForGreen();
    cluster.sendOk(1, "GET", "/listings/_doc/1", null);
    cluster.sendOk(2, "PUT", "/listings/_doc/2", "{}");
  }

  @Test
  void endsTheWaitOfWritesWhileMostDataNodesAreOffline() throws Exception {
    cluster.stopNode(1);
    cluster.stopNode(2);
    cluster.sendOk("GET", "/_cluster/health?wait_for_nodes=1", null);

    assertThat(AdminCommandTest.runAdmin(cluster, "confirm-stopped", "node-*")).isZero();

    cluster.sendOk("PUT", "/listings/_doc/2", "{}");
    cluster.startNode(1);
    cluster.startNode(2);
    cluster.waitForGreen();
  }

  @Test
  void refusesOnlineAndUnknownNodesAndOtherDirectories() throws IOException {
    assertThat(
            cluster.sendExpecting(400, "POST", "/_nodes/node-1/_confirm_stopped", null).toString())
        .contains("[node-1] is online");
    cluster.sendExpecting(400, "POST", "/_nodes/,/_confirm_stopped", null);
    assertThat(AdminCommandTest.runAdmin(cluster, "confirm-stopped", "node-9")).isOne();
    assertThat(AdminCommandTest.runAdmin(cluster, "confirm-stopped")).isOne();
    cluster.stopNode(1);
    assertThat(confirmDirectory(1)).isOne();
  }

  private int confirmDirectory(int nodeIndex) {
    String path = cluster.getDataDirectory(nodeIndex).toString();
    return Wulan.createCommandLine().execute("admin", "confirm-stopped", "--data-dir", path);
  }

  private void waitForRefusal(int nodeIndex, String reason) throws Exception {
    TestCluster.waitUntil(
        () ->
            cluster
                .sendRequest(nodeIndex, "GET", "/_cluster/health?timeout=100ms", null)
                .body()
                .contains(reason));
  }
}
