package wulan.master.allocation;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import wulan.runtime.IndexUuid;
import wulan.runtime.Nanos;
import wulan.runtime.NodeId;
import wulan.state.ClusterState;
import wulan.state.StateBuilder;
import wulan.state.StateChange;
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
  void mergesGroupsOfSmallShardsAndEvensOutSharedHosts() {
    ZipfTraffic.Outcome fixed =
        measureLayout("small grid", createCluster("grid", 850, 8), false).steady();
    Cluster cluster = createCluster("grid", 850, 8);
    ZipfTraffic.Outcome resized = measureLayout("small grid", cluster, true).steady();

    assertThat(cluster.master().recoveryCount).as("moves of 24,000 copies").isLessThan(13_000);
    assertThat(resized.meanFanOut()).isLessThan(0.9 * fixed.meanFanOut());
    assertThat(resized.maxHostLoad()).isLessThan(0.7 * fixed.maxHostLoad());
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

  @Test
  void splitsMergedGroupsOnceTheirShardsHaveGrown() {
    Cluster cluster = createCluster("grid", 850, 1);
    ModelMaster master = cluster.master();
    cluster.traffic().runSeconds(master, 200);
    assertThat(Placements.findMaxGroupSize(master.getState())).isGreaterThanOrEqualTo(20);

    new ZipfTraffic(cluster.traffic().indices(), FULL_SHARD_SIZE).runSeconds(master, 300);

    assertThat(Placements.findMaxGroupSize(master.getState())).isLessThan(20);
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
    if (layout.equals("grid")) {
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
        "%s, load-sized %s: fan-out %.1f, load mean %.1f max %.1f, hottest host %.1f, after losing one of the 5 hottest nodes %.1f, %d moves, %d to %d copies a node, %d repeated pairs%n",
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
    master.addNodes(400, 3, nodesPerHost);
    long startNanos = System.nanoTime();
    List<IndexUuid> indices = new ArrayList<>();
    for (int i = 0; i < 120; i++) {
      indices.add(master.createIndex("listings-" + i, 100, 1));
    }
    System.out.printf(
        "%s: placed 24,000 copies in %d ms%n",
        layout, Nanos.toMillis(System.nanoTime() - startNanos));
    assertThat(Placements.isComplete(master.getState())).isTrue();
    Collections.shuffle(indices, new SplittableRandom(1));
    return new Cluster(master, new ZipfTraffic(indices, documentsPerShard));
  }
}
