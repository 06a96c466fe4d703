package wulan.master.allocation;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Locale;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import wulan.state.admin.ReplicaAdviceRequest;
import wulan.state.node.NodeInfo;

/**
 * Prints the moves, fan-out and loads of a placement on {@code -Dwulan.nodes} data nodes, or 400.
 */
class PlacementBenchmark {
  private static final int NODE_COUNT = Integer.getInteger("wulan.nodes", 400);

  private TrafficCluster cluster;

  @ParameterizedTest
  @CsvSource({"1,170000", "8,850"})
  void followReplicaAdvice(int nodesPerHost, int documentsPerShard) {
    startCluster(nodesPerHost, documentsPerShard);
    System.out.println(
        cluster.listAdvice().stream()
            .map(ReplicaAdviceRequest.Advice::recommendedReplicaCount)
            .toList());
    runStep("follow the advice", cluster::followAdvice);
    System.out.println(cluster.listAdvice());
  }

  @ParameterizedTest
  @CsvSource({"1,170000", "8,850"})
  void drainAndLoseNodes(int nodesPerHost, int documentsPerShard) {
    startCluster(nodesPerHost, documentsPerShard);
    List<NodeInfo> drainedNodes = cluster.nodes().subList(0, NODE_COUNT * 8 / 100);
    List<NodeInfo> lostNodes = cluster.listZoneNodes("zone-0").reversed().subList(0, 8);
    runStep(
        "drain " + cluster.countCopies(drainedNodes) + " copies",
        () -> cluster.drainNodes(drainedNodes));
    runStep(
        "lose " + cluster.countCopies(lostNodes) + " copies",
        () -> cluster.master().setOnline(lostNodes, false));
    runStep("replace the lost nodes", () -> cluster.master().replaceNodes(lostNodes));
  }

  @ParameterizedTest
  @CsvSource({"1,170000", "8,850"})
  void loseAZone(int nodesPerHost, int documentsPerShard) {
    startCluster(nodesPerHost, documentsPerShard);
    List<NodeInfo> zoneNodes = cluster.listZoneNodes("zone-0");
    runStep(
        "lose a zone of " + cluster.countCopies(zoneNodes) + " copies",
        () -> cluster.master().setOnline(zoneNodes, false));
    runStep("return that zone", () -> cluster.master().setOnline(zoneNodes, true));
  }

  @Test
  void mergeTheGridsOfAnEarlierRelease() {
    cluster = TrafficCluster.createGridCluster(NODE_COUNT, 8, TrafficCluster.SMALL_SHARD_SIZE);
    runStep("merge grids of small shards", () -> {});
  }

  @Test
  void growShards() {
    startCluster(1, TrafficCluster.SMALL_SHARD_SIZE);
    runStep("grow the shards to 200 MiB", () -> cluster.master().setShardBytes(200 << 20));
  }

  private void startCluster(int nodesPerHost, int documentsPerShard) {
    cluster = TrafficCluster.createCluster(NODE_COUNT, nodesPerHost, documentsPerShard);
    runStep("regroup shards of " + documentsPerShard + " documents", () -> {});
  }

  private void runStep(String name, Runnable action) {
    ModelMaster master = cluster.master();
    master.longestBatchCpuNanos = 0;
    master.handOverCount = 0;
    action.run();
    int moveCount = cluster.runUntilSettled();
    assertThat(Placements.isComplete(master.getState())).isTrue();
    ZipfTraffic.Outcome outcome = cluster.measureLoad();
    System.out.printf(
        Locale.ROOT,
        "%s: %d moves, %d hand-overs, fan-out %.1f, mean load %.2f, hottest node %.2f x, after a loss %.2f x, hottest host %.2f, %d repeated pairs, longest batch %.0f ms of CPU%n",
        name,
        moveCount,
        master.handOverCount,
        outcome.meanFanOut(),
        outcome.meanLoad(),
        outcome.maxLoad() / outcome.meanLoad(),
        cluster.measureMaxLoadAfterLoss() / outcome.meanLoad(),
        outcome.maxHostLoad(),
        Placements.countRepeatedPairs(master.getState()),
        master.longestBatchCpuNanos / 1e6);
  }
}
