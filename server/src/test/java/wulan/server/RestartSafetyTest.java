package wulan.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.file.Path;
import java.util.HexFormat;
import java.util.List;
import java.util.Random;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Restarts that follow only {@code /_ready}. Node 0 is the master, and holds no copy. */
class RestartSafetyTest {
  private static final int DOCUMENT_COUNT = 30;

  @TempDir Path directory;

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void restartedNodeIsFirstReadyWhenItsCopiesAreInSync(boolean emptyDisk) throws Exception {
    try (TestCluster cluster = startCluster()) {
      if (emptyDisk) {
        cluster.getOptions(2).dataDirectory = directory.resolve("empty");
      }
      restartWithStalledCatchUp(cluster);

      assertThat(cluster.sendRequest(2, "GET", "/_ready", null))
          .isEqualTo(new TestCluster.Response(503, "{\"status\":\"catching_up\"}"));

      setRecoveryRate(cluster, "1gb");
      waitUntilReady(cluster, 2);
      assertThat(fetchLocalHealth(cluster, 2).path("status").asText()).isEqualTo("green");
    }
  }

  @Test
  void readyNodeStaysReadyDuringALaterRecovery() throws Exception {
    try (TestCluster cluster = startCluster()) {
      cluster.sendExpecting(200, "PUT", "/listings/_settings", "{'number_of_replicas':0}");
      waitUntilReady(cluster, 1);
      waitUntilReady(cluster, 2);
      writeDocuments(cluster);
      setRecoveryRate(cluster, "1kb");

      cluster.sendExpecting(200, "PUT", "/listings/_settings", "{'number_of_replicas':1}");

      for (int index : List.of(1, 2)) {
        TestCluster.waitUntil(
            () -> fetchLocalHealth(cluster, index).path("initializing_shards").asInt() > 0);
        cluster.sendOk(index, "GET", "/_ready", null);
      }
    }
  }

  @Test
  void nodeWithTheOnlyInSyncCopyServesUntilTheOtherHasCaughtUp() throws Exception {
    try (ExecutorService executor = Executors.newSingleThreadExecutor();
        TestCluster cluster = startCluster("--shutdown-catch-up-timeout", "2m")) {
      restartWithStalledCatchUp(cluster);

      Future<?> stop =
          executor.submit(
              () -> {
                cluster.stopNodeGracefully(1);
                return null;
              });
      assertThatThrownBy(() -> stop.get(3, TimeUnit.SECONDS)).isInstanceOf(TimeoutException.class);
      cluster.sendOk(1, "GET", "/_ready", null);
      setRecoveryRate(cluster, "1gb");
      stop.get();

      JsonNode count = cluster.sendOk("GET", "/listings/_count", null);
      assertThat(count.path("count").asInt()).as("%s", count).isEqualTo(DOCUMENT_COUNT);
      cluster.sendOk("PUT", "/listings/_doc/new", "{}");
    }
  }

  @Test
  void stopEndsAtItsTimeoutAndTheCopyWithoutASourceBecomesReady() throws Exception {
    try (TestCluster cluster = startCluster("--shutdown-catch-up-timeout", "1s")) {
      restartWithStalledCatchUp(cluster);

      cluster.stopNodeGracefully(1);

      waitUntilReady(cluster, 2);
      assertThat(fetchLocalHealth(cluster, 2).path("status").asText()).isEqualTo("red");
    }
  }

  /** After a crash, a copy is promoted only once the other one has reported. */
  @Test
  void dataNodesStartOneAtATimeAfterACrashOfAll() throws Exception {
    try (TestCluster cluster = startCluster()) {
      writeDocuments(cluster);
      cluster.stopNode(1);
      cluster.stopNode(2);

      for (int index : List.of(1, 2)) {
        cluster.startNode(index);
        waitUntilReady(cluster, index);
      }

      cluster.waitForGreen();
      assertThat(cluster.sendOk("GET", "/listings/_count", null).path("count").asInt())
          .isEqualTo(DOCUMENT_COUNT);
    }
  }

  private TestCluster startCluster(String... arguments) throws IOException {
    TestCluster cluster = new TestCluster(directory, 3, arguments);
    for (int index : List.of(1, 2)) {
      cluster.getOptions(index).shutdownGrace = "0";
    }
    cluster.sendOk("PUT", "/_cluster/drain/node-0", null);
    cluster.sendExpecting(
        200,
        "PUT",
        "/listings",
        "{'settings':{'number_of_shards':2},'mappings':{'dynamic':false}}");
    cluster.waitForGreen();
    return cluster;
  }

  /** Returns once node 2 has joined again, and lacks documents that it receives at 1 KB/s. */
  private static void restartWithStalledCatchUp(TestCluster cluster) throws Exception {
    cluster.stopNodeGracefully(2);
    writeDocuments(cluster);
    setRecoveryRate(cluster, "1kb");
    cluster.startNode(2);
    cluster.sendOk(2, "GET", "/_cluster/health?wait_for_nodes=3", null);
    for (int index : List.of(1, 2)) {
      TestCluster.waitUntil(
          () -> {
            JsonNode health = fetchLocalHealth(cluster, index);
            return health.path("initializing_shards").asInt() > 0 && !health.has("replaying_nodes");
          });
    }
  }

  private static void writeDocuments(TestCluster cluster) {
    byte[] photo = new byte[200_000];
    for (int id = 0; id < DOCUMENT_COUNT; id++) {
      new Random(id).nextBytes(photo);
      cluster.sendExpecting(
          201,
          "PUT",
          "/listings/_doc/" + id,
          "{'photo':'" + HexFormat.of().formatHex(photo) + "'}");
    }
  }

  private static void setRecoveryRate(TestCluster cluster, String rate) {
    cluster.sendExpecting(
        200,
        "PUT",
        "/_cluster/settings",
        "{'transient':{'indices.recovery.max_bytes_per_sec':'" + rate + "'}}");
  }

  private static void waitUntilReady(TestCluster cluster, int index) throws Exception {
    TestCluster.waitUntil(() -> cluster.sendRequest(index, "GET", "/_ready", null).status() == 200);
  }

  private static JsonNode fetchLocalHealth(TestCluster cluster, int index) {
    return cluster.sendOk(index, "GET", "/_cluster/health?local=true", null);
  }
}
