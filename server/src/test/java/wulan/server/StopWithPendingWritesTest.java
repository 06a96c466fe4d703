package wulan.server;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import wulan.runtime.network.Lane;

/** A node without copies stops while the node of one of two primaries executes nothing. */
class StopWithPendingWritesTest {
  private static final int PRIMARY_NODE = 1;
  private static final int STOPPING_NODE = 2;

  @TempDir Path directory;
  private final ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor();
  private final CountDownLatch primaryResumed = new CountDownLatch(1);
  private TestCluster cluster;

  @AfterEach
  void stopCluster() throws IOException {
    primaryResumed.countDown();
    cluster.close();
    executor.close();
  }

  @Test
  void waitsForAWriteThatItsPrimaryExecutesLate() throws Exception {
    startCluster("60s");
    Future<TestCluster.Response> write = sendBulkToBlockedPrimary();
    var _ =
        executor.submit(
            () -> {
              Thread.sleep(Duration.ofSeconds(20));
              primaryResumed.countDown();
              return null;
            });

    cluster.stopNodeGracefully(STOPPING_NODE);

    assertThat(write.get().parseJson().findValuesAsText("status"))
        .containsExactly("201", "201", "201");
  }

  @Test
  void reportsTheOutcomeOfEachItemAfterItsTimeout() throws Exception {
    startCluster("0");
    Future<TestCluster.Response> write = sendBulkToBlockedPrimary();
    Future<TestCluster.Response> unsentWrite =
        executor.submit(
            () ->
                cluster.sendRequest(
                    STOPPING_NODE,
                    "PUT",
                    "/degraded/_doc/1?wait_for_active_shards=all&timeout=10m",
                    "{}"));
    Future<TestCluster.Response> forceMerge =
        executor.submit(
            () -> cluster.sendRequest(STOPPING_NODE, "POST", "/slow/_forcemerge", null));
    Thread.sleep(Duration.ofSeconds(1));

    cluster.stopNodeGracefully(STOPPING_NODE);

    JsonNode items = write.get().parseJson().path("items");
    // The second item is not sent, because it waits for the round of the first, which has its ID.
    assertThat(items.findValuesAsText("status")).containsExactly("201", "429", "503");
    assertThat(items.at("/2/index/error/type").asText())
        .isEqualTo("unknown_write_outcome_exception");
    assertThat(unsentWrite.get().status()).isEqualTo(429);
    assertThat(forceMerge.get().status()).isIn(200, 503);
  }

  private void startCluster(String catchUpTimeout) throws IOException {
    cluster = new TestCluster(directory, 3, "--shutdown-catch-up-timeout", catchUpTimeout);
    cluster.sendOk("PUT", "/_cluster/drain/node-2", null);
    cluster.sendExpecting(
        200,
        "PUT",
        "/_cluster/settings",
        "{'transient':{'cluster.routing.rebalance.enable':'none'}}");
    cluster.sendOk("PUT", "/_cluster/drain/node-1", null);
    for (String name : List.of("slow", "fast", "degraded")) {
      cluster.sendExpecting(
          200, "PUT", "/" + name, "{'settings':{'number_of_shards':1,'number_of_replicas':0}}");
    }
    cluster.sendOk("DELETE", "/_cluster/drain/node-1", null);
    cluster.sendExpecting(
        200,
        "POST",
        "/_cluster/reroute",
        "{'commands':[{'move':{'index':'slow','shard':0,'from_node':'node-0','to_node':'node-1'}}]}");
    cluster.sendOk("GET", "/_cluster/health?wait_for_no_relocating_shards", null);
    cluster.sendExpecting(200, "PUT", "/degraded/_settings", "{'number_of_replicas':2}");
  }

  /** Returns once the first item is executed. */
  private Future<TestCluster.Response> sendBulkToBlockedPrimary() throws Exception {
    cluster
        .getNode(PRIMARY_NODE)
        .getRuntime()
        .getLane(Lane.Kind.DATA)
        .scheduler()
        .executeTask(this::awaitResumption);
    String body =
        """
        {"index":{"_index":"fast","_id":"1"}}
        {}
        {"index":{"_index":"slow","_id":"1"}}
        {}
        {"index":{"_index":"slow","_id":"2"}}
        {}
        """;
    Future<TestCluster.Response> write =
        executor.submit(
            () -> cluster.sendRequest(STOPPING_NODE, "POST", "/_bulk?timeout=10m", body));
    TestCluster.waitUntil(() -> cluster.sendRequest("GET", "/fast/_doc/1", null).status() == 200);
    return write;
  }

  private void awaitResumption() {
    try {
      primaryResumed.await();
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    }
  }
}
