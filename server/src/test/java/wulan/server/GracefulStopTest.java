package wulan.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.net.ConnectException;
import java.net.Socket;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Random;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import wulan.runtime.NodeId;
import wulan.runtime.NodeIdentity;
import wulan.runtime.network.NodeAddress;
import wulan.state.ClusterState;
import wulan.state.StateBuilder;
import wulan.state.StateChange;
import wulan.state.lease.Grantor;
import wulan.state.lease.GrantorGroup;
import wulan.state.lease.GrantorTable;
import wulan.state.node.NodeInfo;

class GracefulStopTest {
  @TempDir Path directory;

  /** Only a recorded clean shutdown lets one copy start without the other. */
  @ParameterizedTest
  @CsvSource({"false,false", "true,false", "true,true"})
  void masterOutlastsTheDataNodesInAStopOfTheWholeCluster(
      boolean loadBalanced, boolean masterStopsFirst) throws Exception {
    try (TestCluster cluster = new TestCluster(directory, 3, "--shutdown-grace", "6s")) {
      cluster.sendOk("PUT", "/_cluster/drain/node-0", null);
      cluster.sendOk("PUT", "/listings/_doc/1", "{}");
      cluster.waitForGreen();
      if (loadBalanced) {
        cluster.sendOk(1, "GET", "/_ready", null);
        cluster.sendOk(2, "GET", "/_ready", null);
      }
      try (ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor()) {
        for (int index : List.of(0, 1, 2)) {
          var _ =
              executor.submit(
                  () -> {
                    if (masterStopsFirst && index > 0) {
                      TestCluster.waitUntil(
                          () ->
                              cluster
                                      .sendOk(index, "GET", "/_cluster/health?local=true", null)
                                      .path("number_of_nodes")
                                      .asInt()
                                  < 3);
                    }
                    cluster.stopNodeGracefully(index);
                    return null;
                  });
        }
      }

      cluster.startNode(0);
      cluster.startNode(1);
      // The sole master needs an answer from each witness's address. With another name, the empty
      // node is no report about the absent copy.
      cluster.getOptions(2).name = "replacement";
      cluster.getOptions(2).dataDirectory = directory.resolve("replacement");
      cluster.startNode(2);
      assertThat(cluster.sendOk("GET", "/listings/_doc/1", null).path("found").asBoolean())
          .isTrue();
    }
  }

  @ParameterizedTest
  @CsvSource({"0,3,false", "1,3,false", "2,3,true", "2,1,false"})
  void dataNodeDetectsAnOfflineFollowerThatEndsTheQuorum(
      int stoppedFollowerCount, int voterCount, boolean expected) {
    StateBuilder builder = new StateBuilder(ClusterState.EMPTY);
    List<Grantor> voters = new ArrayList<>();
    for (int id = 1; id <= 4; id++) {
      NodeAddress address = new NodeAddress("node-" + id, 9700);
      boolean stopped = id <= stoppedFollowerCount;
      NodeInfo node =
          new NodeInfo(
              new NodeIdentity(new NodeId(id), 1, address),
              "node-" + id,
              address,
              "",
              id <= 3,
              id == 4,
              !stopped,
              false);
      builder.applyChange(new StateChange.PutNode(stopped ? node.withShuttingDown() : node));
      if (id <= 3 && id > 3 - voterCount) {
        voters.add(Grantor.createGrantor(node.identity()));
      }
    }
    GrantorGroup group = new GrantorGroup(GrantorGroup.Kind.VOTERS, voters, 1, 0);
    builder.applyChange(new StateChange.PutGrantors(new GrantorTable(List.of(group), 0)));
    builder.applyChange(new StateChange.SetMaster(1, new NodeId(3), ClusterState.DEFAULT_NAME, 1));

    assertThat(GracefulStop.isQuorumStopping(builder.getState(), new NodeId(4)))
        .isEqualTo(expected);
  }

  @Test
  void onlyNodeCreatesIndicesAndRunsJobsDuringItsGracePeriod() throws Exception {
    try (TestCluster cluster = new TestCluster(directory, 1, "--shutdown-grace", "10s");
        ExecutorService executor = Executors.newSingleThreadExecutor()) {
      cluster.sendOk("PUT", "/listings/_doc/1", "{}");
      cluster.sendOk("GET", "/_ready", null);
      var stop =
          executor.submit(
              () -> {
                cluster.stopNodeGracefully(0);
                return null;
              });
      TestCluster.waitUntil(
          () -> cluster.sendRequest("GET", "/_ready", null).body().contains("shutting_down"));

      cluster.sendExpecting(201, "PUT", "/created/_doc/1", "{}");
      cluster.sendExpecting(200, "POST", "/listings/_update_by_query", null);

      stop.get();
    }
  }

  @Test
  void servesWithConnectionCloseWhileReadinessFailsAndThenClosesIdleConnections() throws Exception {
    try (TestCluster cluster = new TestCluster(directory, 2, "--shutdown-grace", "3s")) {
      cluster.sendOk("PUT", "/listings/_doc/1", "{}");
      cluster.waitForGreen();
      cluster.sendOk(1, "GET", "/_ready", null);
      URI uri = cluster.getUri(1);
      try (Socket used = new Socket(uri.getHost(), uri.getPort());
          Socket idle = new Socket(uri.getHost(), uri.getPort());
          ExecutorService executor = Executors.newSingleThreadExecutor()) {
        var stop =
            executor.submit(
                () -> {
                  cluster.stopNodeGracefully(1);
                  return null;
                });
        TestCluster.waitUntil(
            () -> cluster.sendRequest(1, "GET", "/_ready", null).body().contains("shutting_down"));

        used.getOutputStream()
            .write(
                "GET /listings/_doc/1 HTTP/1.1\r\nHost: localhost\r\n\r\n"
                    .getBytes(StandardCharsets.UTF_8));
        assertThat(new String(used.getInputStream().readAllBytes(), StandardCharsets.UTF_8))
            .contains("200 OK", "connection: close", "\"found\":true");
        assertThat(idle.getInputStream().read()).isEqualTo(-1);
        assertThatThrownBy(() -> new Socket(uri.getHost(), uri.getPort()).close())
            .isInstanceOf(ConnectException.class);
        stop.get();
      }

      TestCluster.waitUntil(
          () ->
              cluster.sendOk("GET", "/_cluster/health", null).path("number_of_nodes").asInt() == 1);
      cluster.sendOk("PUT", "/listings/_doc/2?refresh=true", "{}");
    }
  }

  @Test
  void answersClientsThatWaitForAJobOrARefresh() throws Exception {
    try (TestCluster cluster = new TestCluster(directory, 2);
        ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor()) {
      cluster.sendOk("PUT", "/_cluster/drain/node-1", null);
      for (String path : List.of("/expired/_doc/1", "/expired/_doc/2")) {
        cluster.sendOk("PUT", path, "{}");
      }
      cluster.sendExpecting(200, "PUT", "/listings", "{'settings':{'refresh_interval':'1h'}}");
      String deletion = "/expired/_delete_by_query?scroll_size=1&requests_per_second=0.001";
      var job =
          executor.submit(
              () -> cluster.sendRequest(1, "POST", deletion, "{\"query\":{\"match_all\":{}}}"));
      TestCluster.waitUntil(
          () -> cluster.sendOk("GET", "/expired/_count", null).path("count").asInt() == 1);
      var write =
          executor.submit(
              () ->
                  cluster.sendRequest(
                      1, "PUT", "/listings/_doc/1?refresh=wait_for&timeout=10m", "{}"));
      TestCluster.waitUntil(
          () -> cluster.sendRequest("GET", "/listings/_doc/1", null).status() == 200);

      String taskId =
          cluster
              .sendOk("GET", "/_tasks?group_by=parents&actions=*byquery", null)
              .path("tasks")
              .fieldNames()
              .next();
      try (Socket taskWaiter =
          new Socket(cluster.getUri(1).getHost(), cluster.getUri(1).getPort())) {
        // The response to the first of two pipelined requests shows that the second was received.
        taskWaiter.setSoTimeout(120_000);
        taskWaiter
            .getOutputStream()
            .write(
                ("HEAD / HTTP/1.1\r\nHost: localhost\r\n\r\nGET /_tasks/"
                        + taskId
                        + "?wait_for_completion=true&timeout=1h HTTP/1.1\r\nHost: localhost\r\n\r\n")
                    .getBytes(StandardCharsets.UTF_8));
        assertThat(taskWaiter.getInputStream().read()).isEqualTo('H');

        cluster.stopNodeGracefully(1);

        assertThat(new String(taskWaiter.getInputStream().readAllBytes(), StandardCharsets.UTF_8))
            .contains("HTTP/1.1 503", "this node is stopping");
      }
      assertThat(write.get().status()).isEqualTo(201);
      assertThat(job.get().status()).isEqualTo(424);
      cluster.sendOk("GET", "/_tasks/" + job.get().parseJson().at("/error/task").asText(), null);
    }
  }

  @Test
  void answersClientsThatWaitForASnapshotOrARestore(@TempDir Path repositories) throws Exception {
    try (ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor();
        TestCluster cluster =
            new TestCluster(directory, 2, "--repository-path", repositories.toString())) {
      cluster.sendOk("PUT", "/_cluster/drain/node-1", null);
      cluster.sendExpecting(
          200,
          "PUT",
          "/listings",
          "{'settings':{'number_of_shards':4},'mappings':{'dynamic':false}}");
      // The throttle grants the first transfer at once, so each run needs several.
      byte[] photo = new byte[100_000];
      for (int id = 0; id < 20; id++) {
        new Random(id).nextBytes(photo);
        cluster.sendExpecting(
            201,
            "PUT",
            "/listings/_doc/" + id,
            "{'photo':'" + HexFormat.of().formatHex(photo) + "'}");
      }
      for (String name : List.of("first", "second")) {
        cluster.sendExpecting(
            200,
            "PUT",
            "/_snapshot/" + name,
            "{'type':'fs','settings':{'location':'" + name + "'}}");
      }
      cluster.sendOk("PUT", "/_snapshot/first/daily?wait_for_completion=true", null);
      cluster.sendExpecting(
          200,
          "PUT",
          "/_cluster/settings",
          "{'transient':{'indices.recovery.max_bytes_per_sec':'1kb'}}");
      var snapshot =
          executor.submit(
              () ->
                  cluster.sendRequest(
                      1,
                      "PUT",
                      "/_snapshot/second/daily?wait_for_completion=true",
                      "{\"indices\":\"listings\"}"));
      var restore =
          executor.submit(
              () ->
                  cluster.sendRequest(
                      1,
                      "POST",
                      "/_snapshot/first/daily/_restore?wait_for_completion=true",
                      "{\"rename_pattern\":\"listings\",\"rename_replacement\":\"restored\"}"));
      TestCluster.waitUntil(
          () -> cluster.sendOk("GET", "/_snapshot/_progress", null).path("runs").size() == 2);

      cluster.stopNodeGracefully(1);

      for (TestCluster.Response response : List.of(snapshot.get(), restore.get())) {
        assertThat(response.status()).as(response.body()).isEqualTo(424);
        assertThat(response.body()).contains("/_snapshot/_progress");
      }
      assertThat(cluster.sendOk("GET", "/_snapshot/_progress", null).path("runs")).hasSize(2);
    }
  }

  @ParameterizedTest
  @CsvSource({"OPTIONS, /_ready", "GET, /_ready?pretty", "GET, /_ready/"})
  void reportsReadinessAndGrantsTheGracePeriodToEachKindOfProbe(String method, String path)
      throws Exception {
    try (TestCluster cluster = new TestCluster(directory, 1, "--shutdown-grace", "2s")) {
      TestCluster.waitUntil(() -> cluster.sendRequest(method, path, null).status() == 200);
      assertThat(cluster.sendRequest(method, path, null).body()).contains("status");
      long startNanos = System.nanoTime();

      cluster.stopNodeGracefully(0);

      assertThat(Duration.ofNanos(System.nanoTime() - startNanos))
          .isGreaterThan(Duration.ofSeconds(2));
    }
  }
}
