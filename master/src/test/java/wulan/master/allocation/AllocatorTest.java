package wulan.master.allocation;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static wulan.master.allocation.Placements.countCopies;
import static wulan.master.allocation.Placements.isComplete;
import static wulan.master.allocation.Placements.streamCopies;
import static wulan.master.allocation.Placements.streamShards;
import static wulan.master.allocation.Placements.summarizeCopyCounts;

import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import wulan.runtime.IndexUuid;
import wulan.runtime.Nanos;
import wulan.runtime.NodeId;
import wulan.runtime.NodeIdentity;
import wulan.runtime.ShardId;
import wulan.state.ClusterState;
import wulan.state.StateChange;
import wulan.state.admin.AllocationExplanation;
import wulan.state.admin.ExplainAllocationRequest;
import wulan.state.admin.MetadataRequest;
import wulan.state.admin.MoveCopyRequest;
import wulan.state.index.IndexSettings;
import wulan.state.node.BootSummary;
import wulan.state.node.NodeInfo;
import wulan.state.settings.ClusterSettings;
import wulan.state.settings.Settings;
import wulan.state.shard.ShardCopy;
import wulan.state.shard.ShardRouting;

class AllocatorTest {
  private final ModelMaster master = new ModelMaster(1);

  @ParameterizedTest
  @CsvSource({
    "2,1,5,1",
    "3,1,6,1",
    "4,1,10,1",
    "5,1,7,2",
    "6,3,12,1",
    "9,3,100,2",
    "8,3,100,1",
    "4,1,4,0"
  })
  void placesNewIndicesEvenlyAcrossNodesAndZones(
      int nodeCount, int zoneCount, int shardCount, int replicaCount) {
    master.addNodes(nodeCount, zoneCount);
    for (int i = 0; i < 12; i++) {
      master.createIndex("index-" + i, shardCount, replicaCount);
    }
    assertEvenPlacement(zoneCount, replicaCount);
  }

  @Test
  void placesNewGridsEvenlyAcrossNodesAndZones() {
    master.addNodes(40, 3);
    for (int i = 0; i < 12; i++) {
      master.createGridIndex("index-" + i);
    }
    assertEvenPlacement(3, 1);
  }

  private void assertEvenPlacement(int zoneCount, int replicaCount) {
    ClusterState state = master.getState();
    assertThat(isComplete(state)).isTrue();
    var copyCounts = summarizeCopyCounts(state);
    assertThat(copyCounts.getMax() - copyCounts.getMin()).isLessThanOrEqualTo(1);
    var primaryCounts = Placements.summarizePrimaryCounts(state);
    assertThat((double) primaryCounts.getMax())
        .isLessThanOrEqualTo(1.15 * primaryCounts.getAverage() + 1);
    assertThat(streamShards(state))
        .allMatch(
            routing ->
                Placements.countZones(state, routing) == Math.min(zoneCount, 1 + replicaCount));
    master.runSeconds(10);
    assertThat(master.recoveryCount).isZero();
  }

  @ParameterizedTest
  @CsvSource({"4,1,10,2", "4,2,100,2", "400,1,100,2", "400,3,100,2", "400,3,400,8"})
  void coversAnIndexWithFewNodes(int nodeCount, int zoneCount, int shardCount, int expectedFanOut) {
    master.addNodes(nodeCount, zoneCount);
    IndexUuid index = master.createIndex("listings", shardCount, 1);
    RandomGenerator random = new SplittableRandom(1);
    assertThat(
            IntStream.range(0, 20)
                .map(_ -> Placements.coverIndex(master.getState(), index, random).size())
                .min())
        .hasValue(expectedFanOut);
  }

  @Test
  void placesReplicasOnceANodeJoins() {
    master.addNodes(1, 1);
    IndexUuid index = master.createIndex("listings", 10, 1);
    assertThat(explainMissingCopy(index).decision()).isEqualTo("no");
    master.addNodes(1, 1);
    assertThat(master.recoveryCount).isEqualTo(4);
    master.runSeconds(3);
    assertThat(isComplete(master.getState())).isTrue();
  }

  @Test
  void waitsForTheDelayedTimeoutBeforeRebuilding() {
    List<NodeInfo> lostNodes = master.addNodes(3, 1).subList(0, 1);
    IndexUuid index = master.createIndex("listings", 3, 1);
    master.setOnline(lostNodes, false);
    master.runSeconds(59);
    master.setOnline(lostNodes, true);
    master.setOnline(lostNodes, false);
    master.runSeconds(59);
    assertThat(master.recoveryCount).isZero();
    assertThat(
            IntStream.range(0, 3)
                .mapToObj(
                    number ->
                        master.queryMaster(
                            new ExplainAllocationRequest(new ShardId(index, number), null))))
        .anyMatch(
            explanation ->
                explanation.decision().equals("allocation_delayed")
                    && explanation.explanation().contains("data-0"));
    master.runSeconds(1);
    assertThat(countCopies(master.getState(), lostNodes.getFirst()))
        .as("kept until replaced")
        .isEqualTo(2);
    master.runSeconds(1);
    assertThat(isComplete(master.getState())).isTrue();
    assertThat(master.recoveryCount).isEqualTo(2);
  }

  @ParameterizedTest
  @CsvSource({
    "25000, crash, 15",
    "2000, crash, 43",
    "100, crash, 60",
    "25000, election, 15",
    "25000, shutdown, 60",
    "25000, setting, 60"
  })
  void startsALargeCopyEarlyUnlessItsNodeIsExpectedToReturn(
      long megabytes, String scenario, int expectedSeconds) {
    NodeInfo lost = master.addNodes(3, 1).getFirst();
    IndexUuid index = master.createIndex("listings", 3, 1);
    master.setShardBytes(megabytes * 1_000_000);
    master.runSeconds(10);
    int earlierCount = master.recoveryCount;
    if (scenario.equals("setting")) {
      master.putIndexSetting(index, IndexSettings.NODE_LEFT_DELAY.key(), "60s");
    }
    master.setOnline(List.of(scenario.equals("shutdown") ? shutDownCleanly(lost) : lost), false);
    if (scenario.equals("election")) {
      master.electMaster();
    }

    master.runSeconds(expectedSeconds - 1);
    assertThat(master.recoveryCount).isEqualTo(earlierCount);
    master.runSeconds(2);
    assertThat(master.recoveryCount).isEqualTo(earlierCount + 2);
  }

  @Test
  void rebuildsAtOnceOnANodeThatReturnsWithAnEmptyDisk() {
    NodeInfo lost = master.addNodes(4, 1).getFirst();
    IndexUuid index = master.createIndex("listings", 20, 1);
    master.setOnline(List.of(lost), false);
    NodeInfo wiped =
        new NodeInfo(
            new NodeIdentity(new NodeId(7), 7, lost.getAddress()),
            lost.name(),
            lost.httpAddress(),
            lost.zone(),
            false,
            true,
            true,
            false);
    master.setOnline(List.of(wiped), true);
    master.runSeconds(5);
    assertThat(isComplete(master.getState())).isTrue();
    assertThat(master.recoveryCount).isEqualTo(10);
    assertThat(Placements.coverIndex(master.getState(), index, new SplittableRandom(1))).hasSize(2);
  }

  @Test
  void rebuildsShardsWithTheFewestCopiesFirst() {
    master.putClusterSetting(ClusterSettings.NODE_CONCURRENT_RECOVERIES.key(), 1);
    master.addNodes(2, 1);
    master.putClusterSetting(ClusterSettings.REBALANCE_ENABLE.key(), "none");
    master.createIndex("two-of-three", 8, 2);
    IndexUuid endangered = master.createIndex("one-of-two", 8, 0);
    master.putClusterSetting(ClusterSettings.ALLOCATION_ENABLE.key(), "none");
    master.putIndexSetting(endangered, "index.number_of_replicas", 1);
    master.addNodes(2, 1);
    assertThat(master.recoveryCount).isZero();
    master.putClusterSetting(ClusterSettings.ALLOCATION_ENABLE.key(), "all");
    master.runSeconds(3);
    assertThat(master.recoveryCount).isEqualTo(8);
    assertThat(requireNonNull(master.getState().getIndex(endangered)).shards())
        .allMatch(routing -> routing.copies().size() == 2);
  }

  @Test
  void retriesFailedCopiesWithBackoffAndNeverGivesUp() {
    master.addNodes(2, 1);
    IndexUuid index = master.createIndex("listings", 1, 1);
    ShardId shardId = new ShardId(index, 0);
    for (int failureCount = 1; failureCount <= 50; failureCount++) {
      ShardRouting routing = requireNonNull(master.getState().getShard(shardId));
      assertThat(routing.copies()).hasSize(2);
      ShardCopy primary = requireNonNull(routing.findActivePrimary(master.getState()));
      master.commitBatch(
          builder ->
              builder.applyChange(
                  new StateChange.PutShard(shardId, routing.withCopies(List.of(primary)))));
      long delayNanos =
          Math.min(Nanos.ofSeconds(30), Nanos.ofMillis(250) << Math.min(20, failureCount - 1));
      master.advanceClock(delayNanos - 1);
      assertThat(explainMissingCopy(index).failureCount()).isEqualTo(failureCount);
      assertThat(streamCopies(master.getState())).hasSize(1);
      master.advanceClock(1);
    }
    master.runSeconds(1);
    assertThat(isComplete(master.getState())).isTrue();
  }

  @Test
  void followsTheReplicaCountWithoutDroppingPrimaries() {
    master.addNodes(4, 2);
    IndexUuid index = master.createIndex("listings", 8, 0);
    for (int replicaCount : new int[] {3, 1, 0}) {
      master.putIndexSetting(index, "index.number_of_replicas", replicaCount);
      master.runSeconds(5);
      ClusterState state = master.getState();
      assertThat(isComplete(state)).isTrue();
      assertThat(streamShards(state))
          .allMatch(
              routing -> Placements.countZones(state, routing) == Math.min(2, 1 + replicaCount));
    }
  }

  @Test
  void drainsAnExcludedNodeAcrossAnElection() {
    NodeInfo drained = master.addNodes(4, 1).getFirst();
    master.createIndex("listings", 40, 1);
    master.putClusterSetting(ClusterSettings.EXCLUDED_NAMES.key(), "other,data-0");
    master.electMaster();
    for (int second = 0; second < 20; second++) {
      ClusterState state = master.getState();
      assertThat(streamShards(state))
          .allMatch(routing -> routing.listActiveCopies(state).size() >= 2);
      master.runSeconds(1);
    }
    assertThat(countCopies(master.getState(), drained)).isZero();
    assertThat(isComplete(master.getState())).isTrue();
  }

  @Test
  void keepsCopiesOffFullDisks() {
    List<NodeInfo> nodes = master.addNodes(4, 1);
    master.setDiskUsage(nodes.get(0), 86);
    master.runSeconds(1);
    master.createIndex("listings", 6, 1);
    master.setDiskUsage(nodes.get(1), 95);
    master.runSeconds(2);
    assertThat(countCopies(master.getState(), nodes.get(1))).as("one copy at a time").isEqualTo(3);
    master.runSeconds(10);
    assertThat(nodes.stream().map(node -> countCopies(master.getState(), node)))
        .containsExactly(0L, 0L, 6L, 6L);
  }

  @Test
  void createsAnIndexWhenEveryDiskIsAboveTheWatermark() {
    master.addNodes(2, 1).forEach(node -> master.setDiskUsage(node, 95));
    master.runSeconds(1);
    master.createIndex("listings", 2, 1);
    assertThat(isComplete(master.getState())).isTrue();
  }

  @Test
  void separatesCopiesAgainWhenAZoneReturns() {
    List<NodeInfo> zone =
        master.addNodes(4, 2).stream().filter(node -> node.zone().equals("zone-0")).toList();
    master.createIndex("listings", 8, 1);
    master.setOnline(zone, false);
    master.runSeconds(70);
    assertThat(isComplete(master.getState())).isTrue();
    master.setOnline(zone, true);
    master.runSeconds(10);
    ClusterState state = master.getState();
    assertThat(streamShards(state)).allMatch(routing -> Placements.countZones(state, routing) == 2);
  }

  @ParameterizedTest
  @CsvSource({
    "grid,1,100",
    "grid,12,10",
    "grid,20,1",
    "spread,1,100",
    "spread,12,10",
    "mirrored,3,4"
  })
  void rebalancesOntoANewNodeAndStops(String layout, int indexCount, int shardCount) {
    master.putClusterSetting(ClusterSettings.LAYOUT.key(), layout);
    master.addNodes(4, 1);
    for (int i = 0; i < indexCount; i++) {
      master.createIndex("index-" + i, shardCount, 1);
    }
    master.addNodes(1, 1);
    master.runSeconds(100);
    var counts = summarizeCopyCounts(master.getState());
    assertThat((double) counts.getMax() - counts.getMin())
        .isLessThanOrEqualTo(Math.max(1, 0.11 * counts.getAverage()));
    assertThat((double) master.recoveryCount)
        .isLessThanOrEqualTo(Math.ceil(1.2 * counts.getAverage()));
    assertThat(isComplete(master.getState())).isTrue();
  }

  @Test
  void followsAnExplicitGroupSize() {
    master.addNodes(40, 1);
    for (int i = 0; i < 10; i++) {
      master.createIndex("other-" + i, 100, 1);
    }
    String key = IndexSettings.GROUP_SIZE.key();
    IndexUuid index =
        master.createIndex(
            "listings",
            Settings.EMPTY.withSetting("index.number_of_shards", 20).withSetting(key, 5),
            "{}");
    assertThat(Placements.coverIndex(master.getState(), index, new SplittableRandom(1))).hasSize(4);
    master.advanceClock(TrackedNode.WARM_UP_NANOS);
    master.putIndexSetting(index, key, 1);
    master.runSeconds(60);
    assertThat(Placements.coverIndex(master.getState(), index, new SplittableRandom(1)).size())
        .isGreaterThan(17);
  }

  @Test
  void movesACopyOnRequestOnceAndRefusesAForbiddenTarget() {
    master.putClusterSetting(ClusterSettings.REBALANCE_ENABLE.key(), "none");
    master.addNodes(2, 1);
    ShardId shardId = new ShardId(master.createIndex("listings", 1, 1), 0);
    NodeInfo target = master.addNodes(1, 1).getFirst();
    List<ShardCopy> copies = requireNonNull(master.getState().getShard(shardId)).copies();
    long sourceId = copies.getFirst().allocationId();
    assertThatThrownBy(
            () ->
                master.executeRequest(
                    new MoveCopyRequest(shardId, sourceId, copies.getLast().nodeId())))
        .hasMessageContaining("already on this node");
    for (int attempt = 0; attempt < 2; attempt++) {
      master.executeRequest(new MoveCopyRequest(shardId, sourceId, target.getId()));
      master.executeRequest(new MoveCopyRequest(shardId, sourceId, target.getId()));
      master.runSeconds(1);
    }
    assertThat(streamCopies(master.getState()).map(ShardCopy::nodeId))
        .containsExactlyInAnyOrder(copies.getLast().nodeId(), target.getId());
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13, 14, 15, 16, 17, 18, 19, 20})
  void convergesAfterRandomEvents(int seed) {
    RandomGenerator random = new SplittableRandom(seed);
    int zoneCount = 1 + seed % 3;
    List<NodeInfo> nodes = new ArrayList<>(master.addNodes(random.nextInt(4, 30), zoneCount));
    List<IndexUuid> indices = new ArrayList<>(List.of(master.createIndex("first", 30, 1)));
    for (int step = 0; step < 100; step++) {
      IndexUuid index = indices.get(random.nextInt(indices.size()));
      List<NodeInfo> node = List.of(nodes.get(random.nextInt(nodes.size())));
      switch (random.nextInt(10)) {
        case 0 ->
            indices.add(
                master.createIndex("index-" + step, random.nextInt(1, 40), random.nextInt(3)));
        case 1 -> nodes.addAll(master.addNodes(1, zoneCount));
        case 2 -> master.setOnline(node, false);
        case 3 -> master.setOnline(node, true);
        case 4 -> master.putIndexSetting(index, "index.number_of_replicas", random.nextInt(3));
        case 5 ->
            master.putClusterSetting(ClusterSettings.EXCLUDED_NAMES.key(), node.getFirst().name());
        case 6 ->
            master.executeRequest(
                new MetadataRequest.DeleteIndices(
                    indices.size() > 3 ? List.of(indices.removeLast()) : List.of()));
        case 7 -> master.electMaster();
        default -> master.runSeconds(random.nextInt(70));
      }
    }
    master.putClusterSetting(ClusterSettings.EXCLUDED_NAMES.key(), "");
    master.setOnline(nodes, true);

    ZipfTraffic traffic = new ZipfTraffic(indices, seed % 2 == 0 ? 850 : 170_000);
    traffic.runSeconds(master, 900);
    long settledVersion = master.getState().version();
    traffic.runSeconds(master, 120);
    assertThat(master.getState().version()).isEqualTo(settledVersion);
    assertThat(isComplete(master.getState())).isTrue();
  }

  private AllocationExplanation explainMissingCopy(IndexUuid index) {
    return master.queryMaster(new ExplainAllocationRequest(new ShardId(index, 0), null));
  }

  private static NodeInfo shutDownCleanly(NodeInfo node) {
    return new NodeInfo(
        node.identity(),
        node.name(),
        node.httpAddress(),
        node.zone(),
        node.masterEligible(),
        node.dataNode(),
        false,
        false,
        true,
        node.registeredVersion(),
        node.statusVersion(),
        List.of(),
        new BootSummary(node.identity().bootId(), 0, 1),
        node.maxFormatVersion(),
        false,
        false,
        List.of(),
        node.problems());
  }
}
