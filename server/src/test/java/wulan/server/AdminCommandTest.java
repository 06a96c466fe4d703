package wulan.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.StdErr;
import org.junitpioneer.jupiter.StdIo;

class AdminCommandTest {
  @TempDir Path directory;

  static int runAdmin(TestCluster cluster, String... arguments) {
    return Wulan.createCommandLine()
        .execute(
            Stream.of(
                    Stream.of("admin"),
                    Stream.of(arguments),
                    Stream.of("--url", cluster.getUri(0).toString()))
                .flatMap(words -> words)
                .toArray(String[]::new));
  }

  @Test
  @EnabledIfSystemProperty(named = "user.name", matches = "root", disabledReason = "needs chown")
  @StdIo
  void forceMasterRefusesTheDirectoryOfAnotherUser(StdErr errors) throws IOException {
    Path raft = Files.createDirectory(directory.resolve("raft"));
    Files.setAttribute(raft, "unix:uid", 54_321);

    int status =
        Wulan.createCommandLine()
            .execute(
                "admin", "force-master", "--data-dir", directory.toString(), "--accept-data-loss");

    assertThat(status).isOne();
    assertThat(errors.capturedString()).contains("must run as user 54321");
    assertThat(directory.toFile().list()).containsExactly("raft");
  }

  private static void writeListings(TestCluster cluster, int firstId, int count) {
    String bulk =
        IntStream.range(firstId, firstId + count)
            .mapToObj(id -> "{\"index\":{\"_id\":\"" + id + "\"}}\n{\"price\":" + id + "}\n")
            .collect(Collectors.joining());
    assertThat(cluster.sendOk("POST", "/listings/_bulk", bulk).path("errors").asBoolean(true))
        .isFalse();
  }

  private static int countListings(TestCluster cluster) {
    cluster.sendOk("POST", "/listings/_refresh", null);
    return cluster.sendOk("GET", "/listings/_count", null).path("count").asInt();
  }

  @Test
  void addsDrainsAndForgetsDataNodeWithoutLosingListings() throws IOException {
    try (TestCluster cluster = new TestCluster(directory, 2)) {
      cluster.sendOk("PUT", "/listings", "{\"settings\":{\"number_of_shards\":4}}");
      writeListings(cluster, 0, 200);
      cluster.addNode();
      assertThat(runAdmin(cluster, "drain", "node-9")).isEqualTo(1);
      assertThat(runAdmin(cluster, "forget", "node-1")).isEqualTo(1);
      assertThat(runAdmin(cluster, "drain", "node-1")).isZero();
      assertThat(cluster.getDataDirectory(1).resolve("shards")).isEmptyDirectory();
      cluster.stopNode(1);
      cluster.waitForGreen();
      assertThat(runAdmin(cluster, "forget", "node-1")).isZero();
      assertThat(cluster.sendOk("GET", "/_cluster/settings", null).toString())
          .doesNotContain("node-1");
      assertThat(runAdmin(cluster, "drain", "--undo", "node-1")).isZero();
      assertThat(cluster.sendOk("GET", "/_cluster/settings", null).path("persistent")).isEmpty();
      assertThat(cluster.sendOk("GET", "/_cat/shards?format=json", null).findValuesAsText("node"))
          .hasSize(8)
          .containsOnly("node-0", "node-2");
      assertThat(countListings(cluster)).isEqualTo(200);
    }
  }

  @Test
  void drainWaitsForAScrollThatReadsFromTheNode() throws Exception {
    try (TestCluster cluster = new TestCluster(directory, 2)) {
      cluster.sendOk(
          "PUT", "/listings", "{\"settings\":{\"number_of_shards\":2,\"number_of_replicas\":0}}");
      writeListings(cluster, 0, 20);
      String scrollPath =
          "/_search/scroll/"
              + cluster
                  .sendOk("GET", "/listings/_search?scroll=5m&size=10", null)
                  .path("_scroll_id")
                  .asText();
      CompletableFuture<Integer> drain =
          CompletableFuture.supplyAsync(
              () -> runAdmin(cluster, "drain", "node-1"), Thread::startVirtualThread);
      TestCluster.waitUntil(
          () -> !cluster.sendRequest("GET", "/_cat/shards", null).body().contains("node-1"));

      assertThatThrownBy(() -> drain.get(2, TimeUnit.SECONDS)).isInstanceOf(TimeoutException.class);
      assertThat(cluster.sendOk("GET", scrollPath + "?scroll=5m", null).at("/hits/hits"))
          .hasSize(10);
      cluster.sendOk("DELETE", scrollPath, null);
      assertThat(drain.get()).isZero();
    }
  }

  @Test
  void concurrentDrainsKeepEachOthersExclusions() throws IOException {
    try (TestCluster cluster = new TestCluster(directory, 1)) {
      List<String> names = IntStream.range(0, 10).mapToObj(number -> "old-" + number).toList();
      try (ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor()) {
        names.forEach(
            name -> executor.execute(() -> cluster.sendOk("PUT", "/_cluster/drain/" + name, null)));
      }
      cluster.sendOk("DELETE", "/_cluster/drain/old-0", null);

      assertThat(cluster.sendOk("GET", "/_cluster/settings", null).findValuesAsText("_name"))
          .containsExactly(String.join(",", names.subList(1, 10)));
    }
  }

  @Test
  void failsDrainOfNodeThatStopsBeforeItIsEmpty() throws Exception {
    try (TestCluster cluster = new TestCluster(directory, 2)) {
      cluster.sendOk("PUT", "/listings", "{\"settings\":{\"hidden\":true}}");
      cluster.waitForGreen();
      // The other node has a copy already, so the drain cannot finish.
      CompletableFuture<Integer> drain =
          CompletableFuture.supplyAsync(
              () -> runAdmin(cluster, "drain", "node-1"), Thread::startVirtualThread);
      TestCluster.waitUntil(
          () -> cluster.sendRequest("GET", "/_cluster/settings", null).body().contains("node-1"));
      cluster.stopNode(1);
      assertThat(drain.get()).isEqualTo(1);
    }
  }

  @Test
  void promotesStaleCopyOnlyAfterDataLossIsAccepted() throws IOException {
    try (TestCluster cluster = new TestCluster(directory, 3)) {
      assertThat(runAdmin(cluster, "drain", "node-0")).isZero();
      cluster.sendOk("PUT", "/listings", "{\"settings\":{\"number_of_shards\":1}}");
      cluster.waitForGreen();
      writeListings(cluster, 0, 10);
      cluster.stopNode(1);
      writeListings(cluster, 10, 5);
      cluster.stopNode(2);
      cluster.startNode(1);
      assertThat(
              cluster
                  .sendOk(1, "GET", "/_cluster/health?wait_for_nodes=2", null)
                  .path("status")
                  .asText())
          .isEqualTo("red");
      assertThat(cluster.sendRequest("PUT", "/listings/_doc/x?timeout=200ms", "{}").status())
          .isEqualTo(503);
      assertThat(
              cluster
                  .sendOk(
                      "GET",
                      "/_cluster/allocation/explain",
                      "{\"index\":\"listings\",\"shard\":0,\"primary\":true}")
                  .toString())
          .contains("node-2");
      assertThat(
              runAdmin(
                  cluster,
                  "accept-data-loss",
                  "--index",
                  "listings",
                  "--shard",
                  "0",
                  "--node",
                  "node-1"))
          .isZero();
      writeListings(cluster, 100, 1);
      assertThat(countListings(cluster)).isEqualTo(11);
    }
  }
}
