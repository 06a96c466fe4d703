package wulan.faults;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import wulan.faults.load.HttpSession;
import wulan.server.launcher.NodeProcess;

/** Killed, paused and restarted processes. */
class ProcessFaultTest extends FaultScenario {
  @Test
  void servesAllRequestsWhileOneNodeIsKilled() throws Exception {
    startWarmCluster(3);
    for (List<NodeProcess> target :
        List.of(List.of(load.fetchElectedMaster()), load.fetchCopyHolders(0).subList(0, 1))) {
      long startMicros = load.getTimeMicros();
      cluster.killNodes(target);
      load.waitUntilWritable(cluster.getNodesExcept(target));
      load.waitUntilMetadataChanges();
      load.runLoad(SHORT_LOAD);
      load.recoverCluster();
      expectNoFailedRequest(cluster.getNodesExcept(target), startMicros);
    }
  }

  @Test
  void losesNoWriteWhenAllNodesAreKilled() throws Exception {
    startCluster(3);
    for (int round = 0; round < 3; round++) {
      cluster.killNodes(cluster.getNodes());
      load.recoverCluster();
      load.runLoad(SHORT_LOAD);
    }
  }

  @Test
  void servesAllRequestsWhileOneNodeIsPaused() throws Exception {
    startWarmCluster(3);
    for (List<NodeProcess> target :
        List.of(List.of(load.fetchElectedMaster()), load.fetchCopyHolders(0).subList(0, 1))) {
      long startMicros = load.getTimeMicros();
      cluster.pauseNodes(target);
      load.waitUntilWritable(cluster.getNodesExcept(target));
      load.waitUntilMetadataChanges();
      load.runLoad(LONG_FAULT);
      load.recoverCluster();
      expectNoFailedRequest(cluster.getNodesExcept(target), startMicros);
    }
  }

  @Test
  void electsAMasterWhenOneOfTwoKilledMastersRestarts() throws Exception {
    startCluster(3);
    for (int restartedIndex = 0; restartedIndex < 2; restartedIndex++) {
      NodeProcess elected = load.fetchElectedMaster();
      List<NodeProcess> targets =
          List.of(elected, cluster.getNodesExcept(List.of(elected)).getFirst());
      cluster.killNodes(targets);
      load.runLoad(SHORT_LOAD);
      cluster.startNodes(List.of(targets.get(restartedIndex)));
      load.waitUntilMetadataChanges();
      load.recoverCluster();
    }
  }

  @Test
  void servesHealthyShardsWithoutAnyMaster() throws Exception {
    startWarmCluster(3);
    long startMicros = load.getTimeMicros();
    cluster.killNodes(cluster.getMasters());
    load.runLoad(LONG_FAULT);
    load.waitUntilWritable(cluster.getDataNodes());
    load.recoverCluster();
    expectNoFailedRequest(cluster.getDataNodes(), startMicros);
  }

  @Test
  void refusesWritesWhileOnlyAStaleCopyRuns() throws Exception {
    startCluster(3);
    List<NodeProcess> holders = load.fetchCopyHolders(0);
    List<NodeProcess> lastInSync = holders.subList(0, 1);
    List<NodeProcess> stale = holders.subList(1, 2);
    cluster.killNodes(stale);
    load.waitUntilWritable(lastInSync);
    cluster.killNodes(lastInSync);
    cluster.startNodes(stale);
    HttpSession session = load.openSession(stale.getFirst());
    load.waitUntil(
        () -> session.sendGet("/_cluster/health").json().path("number_of_data_nodes").asInt() == 2,
        () -> "the stale node to join");
    load.runLoad(LONG_FAULT);

    assertThat(session.sendGet("/_cluster/health").json().path("status").asText()).isEqualTo("red");
    String deletes =
        IntStream.range(0, 64)
            .mapToObj(number -> "{\"delete\": {\"_id\": \"probe" + number + "\"}}\n")
            .collect(Collectors.joining());
    assertThat(
            session
                .sendRequest("POST", "/listings/_bulk?timeout=1s", deletes)
                .json()
                .findValuesAsText("type"))
        .contains("unavailable_shards_exception");
    assertThat(
            session
                .sendRequest(
                    "POST",
                    "/_cluster/allocation/explain",
                    """
        {"index": "listings", "shard": 0, "primary": true}""")
                .json()
                .path("allocate_explanation")
                .asText())
        .contains(lastInSync.getFirst().name());
    assertThat(session.sendGet("/listings/_search").json().at("/error/_shards/failed").asInt())
        .isPositive();
    assertThat(
            session
                .sendGet("/listings/_search?allow_partial_search_results=true")
                .json()
                .at("/_shards/failures")
                .findValuesAsText("shard"))
        .contains("0");
  }

  @Test
  void failsNoRequestWhileNodesAreDrainedAndOneIsKilled() throws Exception {
    startWarmCluster(4);
    NodeProcess master = cluster.getMasters().getFirst();
    long startMicros = load.getTimeMicros();
    List<NodeProcess> drainedNodes = cluster.getDataNodes().subList(0, 2);
    List<NodeProcess> killed = cluster.getDataNodes().subList(2, 3);
    for (NodeProcess drained : drainedNodes) {
      HttpSession session = load.openSession(master);
      assertThat(
              session
                  .sendRequest(
                      "PUT",
                      "/_cluster/settings",
                      "{\"persistent\": {\"cluster.routing.allocation.exclude._name\": \""
                          + drained.name()
                          + "\"}}")
                  .isOk())
          .isTrue();
      cluster.killNodes(killed);
      load.recoverCluster();
      load.waitUntil(
          () ->
              IntStream.range(0, options.shardCount)
                  .noneMatch(shard -> load.fetchCopyHolders(shard).contains(drained)),
          () -> "the copies to leave " + drained.name());
      load.recoverCluster();
    }
    expectNoFailedRequest(cluster.getNodesExcept(killed), startMicros);
  }

  @Test
  void failsNoRequestToARunningNodeInARollingRestart() throws Exception {
    startWarmCluster(3);
    for (NodeProcess node : cluster.getNodes()) {
      long startMicros = load.getTimeMicros();
      load.logStep("terminating " + node.name());
      cluster.terminateNode(node);
      load.recoverCluster();
      expectNoFailedRequest(cluster.getNodesExcept(List.of(node)), startMicros);
    }
  }
}
