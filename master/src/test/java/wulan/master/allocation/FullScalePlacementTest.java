package wulan.master.allocation;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import wulan.runtime.Nanos;
import wulan.runtime.NodeId;
import wulan.state.ClusterState;
import wulan.state.StateBuilder;
import wulan.state.StateChange;
import wulan.state.index.IndexSettings;
import wulan.state.node.NodeInfo;
import wulan.state.settings.ClusterSettings;
import wulan.state.shard.ShardRouting;

/** 400 data nodes in 3 zones and 120 indices of 100 shards with 2 copies. Prints its figures. */
class FullScalePlacementTest {
  private static final int FULL_SHARD_SIZE = 170_000;

  private record Cluster(ModelMaster master, ZipfTraffic traffic) {}

  private record LayoutResult(ZipfTraffic.Outcome steady, double maxLoadAfterLoss) {}

  @Test
  void loadSizedGridHasLowerFanOutAndPeakLoadThanTheAlternatives() {
    LayoutResult spread = measureLayout("spread", false);
    LayoutResult fixedGrid = measureLayout("grid", false);
    LayoutResult mirrored = measureLayout("mirrored", false);
    LayoutResult grid = measureLayout("grid", true);
    assertThat(grid.steady().meanFanOut()).isLessThan(spread.steady().meanFanOut() / 2);
    assertThat(grid.steady().maxLoad())
        .isLessThan(spread.steady().maxLoad())
        .isLessThan(fixedGrid.steady().maxLoad());
    assertThat(grid.maxLoadAfterLoss())
        .isLessThan(spread.maxLoadAfterLoss())
        .isLessThan(mirrored.maxLoadAfterLoss());
  }

  @Test
  void rebuildsALostNodeFromManySourcesOntoManyTargets() {
    Cluster cluster = createCluster("grid");
    ModelMaster master = cluster.master();
    assertThat(Placements.countRepeatedPairs(master.getState())).isZero();
    NodeInfo lost = master.getState().nodes().values().iterator().next();
    master.setOnline(List.of(lost), false);
    master.advanceClock(Nanos.ofSeconds(60));
    ClusterState state = master.getState();
    List<ShardRouting> rebuilding =
        Placements.streamShards(state).filter(routing -> routing.copies().size() == 3).toList();
    long sourceCount =
        rebuilding.stream()
            .map(routing -> requireNonNull(routing.findActivePrimary(state)).nodeId())
            .distinct()
            .count();
    long targetCount =
        rebuilding.stream().map(routing -> routing.copies().getLast().nodeId()).distinct().count();
    System.out.printf(
        "node loss: %d copies at once, %d sources, %d targets%n",
        rebuilding.size(), sourceCount, targetCount);
    assertThat(rebuilding).hasSize(60);
    assertThat(sourceCount).isEqualTo(60);
    assertThat(targetCount).isEqualTo(60);
    assertThat(rebuilding.stream().map(routing -> routing.copies().getLast().nodeId()))
        .as("no node is both a source and a target")
        .doesNotContainAnyElementsOf(
            rebuilding.stream()
                .map(routing -> requireNonNull(routing.findActivePrimary(state)).nodeId())
                .toList());
    master.runSeconds(1);
    assertThat(Placements.isComplete(master.getState())).isTrue();
  }

  @Test
  void survivesAndRepairsTheLossOfAZone() {
    ModelMaster master = createCluster("grid").master();
    master.setOnline(
        master.getState().nodes().values().stream()
            .filter(node -> node.zone().equals("zone-0"))
            .toList(),
        false);
    ClusterState state = master.getState();
    assertThat(Placements.streamShards(state))
        .allMatch(routing -> routing.findActivePrimary(state) != null);
    master.runSeconds(59);
    int roundCount = 0;
    long startNanos = System.nanoTime();
    for (; !Placements.isComplete(master.getState()) && roundCount < 100; roundCount++) {
      master.runSeconds(1);
    }
    System.out.printf(
        "zone loss: %d recoveries in %d rounds, %d ms, copies %s%n",
        master.recoveryCount,
        roundCount,
        Nanos.toMillis(System.nanoTime() - startNanos),
        Placements.summarizeCopyCounts(master.getState()));
    assertThat(Placements.isComplete(master.getState())).isTrue();
  }

  @Test
  void splitsOnlyTheBusiestIndicesOfSmallShards() {
    Cluster cluster = createCluster("grid", 850, 8);
    cluster.master().advanceClock(TrackedNode.WARM_UP_NANOS);
    ZipfTraffic.Outcome initial = measureLayout("compact", cluster, false).steady();
    ZipfTraffic.Outcome resized = measureLayout("compact", cluster, true).steady();

    assertThat(initial.meanFanOut()).isLessThan(2.01);
    assertThat(cluster.master().recoveryCount).as("moves of 24,000 copies").isLessThan(2_000);
    assertThat(resized.meanFanOut()).isLessThan(4.5);
    assertThat(resized.maxLoad()).isLessThan(0.55 * initial.maxLoad());
    assertThat(resized.maxHostLoad()).isLessThan(0.7 * initial.maxHostLoad());

    ModelMaster master = cluster.master();
    master.recoveryCount = 0;
    master.putIndexSetting(
        cluster.traffic().indices().getFirst(), IndexSettings.REPLICA_COUNT.key(), 3);
    cluster.traffic().runUntilSettled(master);
    assertThat(master.recoveryCount).as("moves for 200 added copies").isLessThan(2_500);
    assertThat(cluster.traffic().measureLoad(master.getState()).maxHostLoad())
        .isLessThan(1.2 * resized.maxHostLoad());
  }

  @Test
  void movesNoCopyAfterAnElectionUnderSteadyTraffic() {
    Cluster cluster = createCluster("grid");
    ModelMaster master = cluster.master();
    cluster.traffic().runSeconds(master, 300);
    long moveCount = master.recoveryCount;

    master.electMaster();
    cluster.traffic().runSeconds(master, 120);

    assertThat((long) master.recoveryCount).isEqualTo(moveCount);
  }

  private static LayoutResult measureLayout(String layout, boolean withLoadReports) {
    return measureLayout(layout, createCluster(layout), withLoadReports);
  }

  private static LayoutResult measureLayout(
      String layout, Cluster cluster, boolean withLoadReports) {
    ModelMaster master = cluster.master();
    if (withLoadReports) {
      cluster.traffic().runSeconds(master, 300);
      long settledVersion = master.getState().version();
      cluster.traffic().runSeconds(master, 60);
      assertThat(master.getState().version()).isEqualTo(settledVersion);
    }
    if (layout.equals("grid") && cluster.traffic().documentsPerShard() == FULL_SHARD_SIZE) {
      assertThat(Placements.countRepeatedPairs(master.getState())).isZero();
    }
    ZipfTraffic.Outcome steady = cluster.traffic().measureLoad(master.getState());
    var copyCounts = Placements.summarizeCopyCounts(master.getState());
    double maxLoadAfterLoss = 0;
    for (NodeId nodeId : steady.nodesByLoad().subList(0, 5)) {
      StateBuilder loss = new StateBuilder(master.getState());
      loss.applyChange(
          new StateChange.PutNode(
              requireNonNull(master.getState().getNode(nodeId)).withStatus(false, 0)));
      maxLoadAfterLoss =
          Math.max(maxLoadAfterLoss, cluster.traffic().measureLoad(loss.getState()).maxLoad());
    }
    System.out.printf(
        "%s, load-sized %s: fan-out %.1f, load mean %.2f max %.2f, hottest host %.2f, after losing one of the 5 hottest nodes %.2f, %d moves, %d to %d copies a node, %d repeated pairs%n",
        layout,
        withLoadReports,
        steady.meanFanOut(),
        steady.meanLoad(),
        steady.maxLoad(),
        steady.maxHostLoad(),
        maxLoadAfterLoss,
        master.recoveryCount,
        copyCounts.getMin(),
        copyCounts.getMax(),
        Placements.countRepeatedPairs(master.getState()));
    return new LayoutResult(steady, maxLoadAfterLoss);
  }

  private static Cluster createCluster(String layout) {
    return createCluster(layout, FULL_SHARD_SIZE, 1);
  }

  private static Cluster createCluster(String layout, int documentsPerShard, int nodesPerHost) {
    ModelMaster master = new ModelMaster(1);
    master.putClusterSetting(ClusterSettings.LAYOUT.key(), layout);
    TrafficCluster cluster =
        TrafficCluster.createCluster(master, 400, nodesPerHost, documentsPerShard);
    assertThat(Placements.isComplete(master.getState())).isTrue();
    return new Cluster(master, cluster.traffic());
  }
}
