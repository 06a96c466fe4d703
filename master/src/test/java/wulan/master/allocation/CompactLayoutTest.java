package wulan.master.allocation;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static wulan.master.allocation.TrafficCluster.SMALL_SHARD_SIZE;

import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import wulan.runtime.IndexUuid;
import wulan.runtime.Nanos;
import wulan.runtime.NodeId;
import wulan.state.ClusterState;
import wulan.state.admin.ClientLatencyReport;
import wulan.state.index.IndexSettings;
import wulan.state.node.NodeInfo;
import wulan.state.settings.ClusterSettings;
import wulan.state.shard.ShardCopy;

/** The groups of indices with small shards, from their creation until their shards have grown. */
class CompactLayoutTest {
  private static final long LARGE_SHARD_BYTES = 200 << 20;

  private final ModelMaster master = new ModelMaster(1);

  @ParameterizedTest
  @CsvSource({"20,1,1", "20,3,1", "40,3,1", "40,2,1", "40,3,2", "9,3,1", "20,3,0"})
  void newIndicesHaveTwoGroupsAndFillTheNodesEvenly(
      int nodeCount, int zoneCount, int replicaCount) {
    master.addNodes(nodeCount, zoneCount);

    List<IndexUuid> indices = createIndices(12, replicaCount);
    master.runSeconds(120);

    ClusterState state = master.getState();
    indices.forEach(index -> assertGroupCount(index, 2));
    var copyCounts = Placements.summarizeCopyCounts(state);
    assertThat(copyCounts.getMax() - copyCounts.getMin()).isLessThanOrEqualTo(50);
    assertThat((double) Placements.summarizePrimaryCounts(state).getMax())
        .isLessThanOrEqualTo(1.15 * copyCounts.getMax() / (1 + replicaCount) + 1);
    assertThat(Placements.streamShards(state))
        .allMatch(
            routing ->
                Placements.countZones(state, routing) == Math.min(zoneCount, 1 + replicaCount));
    assertThat(master.recoveryCount).isZero();
  }

  @Test
  void trafficWithinTheCapacityMovesNoCopy() {
    master.addNodes(20, 3);
    List<IndexUuid> indices = createIndices(6, 1);

    new ZipfTraffic(indices, 500, 1_250).runSeconds(master, 300);

    indices.forEach(index -> assertGroupCount(index, 2));
    assertThat(master.recoveryCount).isZero();
  }

  @Test
  void busyIndexIsSplitOnAColdClusterAndMergedOnceItIsIdle() {
    master.addNodes(60, 3);
    List<IndexUuid> indices = createIndices(18, 1);

    new ZipfTraffic(indices.subList(0, 2), SMALL_SHARD_SIZE, 5_000).runSeconds(master, 60);
    assertGroupCount(indices.getFirst(), 8);
    assertGroupCount(indices.getLast(), 2);

    new ZipfTraffic(indices.reversed(), SMALL_SHARD_SIZE, 5_000).runUntilSettled(master);
    assertGroupCount(indices.getFirst(), 2);
  }

  @Test
  void slowClientsDoNotDelayASplit() {
    master.addNodes(60, 3);
    List<IndexUuid> indices = createIndices(1, 1);
    ZipfTraffic traffic = new ZipfTraffic(indices, SMALL_SHARD_SIZE, 5_000);

    for (int second = 0; second < 45; second++) {
      master.queryMaster(new ClientLatencyReport(10_000, 200L * second));
      traffic.runSeconds(master, 1);
    }

    assertGroupCount(indices.getFirst(), 8);
  }

  @Test
  void splitDoesNotWaitForTheQueuedRebuildsOfOtherIndices() {
    master.addNodes(60, 3);
    List<IndexUuid> indices = createIndices(6, 1);
    master.putClusterSetting(ClusterSettings.NODE_CONCURRENT_RECOVERIES.key(), 1);
    master.setOnline(List.of(findHolder(indices.getLast())), false);
    master.runSeconds(60);

    new ZipfTraffic(indices.subList(0, 1), SMALL_SHARD_SIZE, 5_000).runSeconds(master, 40);

    assertThat(listNodeSets(indices.getFirst()).stream().flatMap(Set::stream).distinct())
        .hasSizeGreaterThan(6);
    assertThat(requireNonNull(master.getState().getIndex(indices.getLast())).shards())
        .as("the rebuild continues")
        .anyMatch(shard -> shard.copies().size() == 3);
  }

  @Test
  void splitDoesNotWaitForARedIndex() {
    master.addNodes(60, 3);
    List<IndexUuid> indices = createIndices(1, 1);
    master.setOnline(List.of(findHolder(master.createIndex("unreplicated", 1, 0))), false);

    new ZipfTraffic(indices, SMALL_SHARD_SIZE, 5_000).runSeconds(master, 120);

    assertThat(listNodeSets(indices.getFirst())).hasSize(8);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 6, 12, 13, 14, 15, 16})
  void newMasterFinishesASplit(int electionSeconds) {
    master.addNodes(60, 3);
    List<IndexUuid> indices = createIndices(1, 1);
    ZipfTraffic traffic = new ZipfTraffic(indices, SMALL_SHARD_SIZE, 5_000);
    master.putClusterSetting(ClusterSettings.NODE_CONCURRENT_RECOVERIES.key(), 2);
    for (int second = 0; second < 60 && master.recoveryCount == 0; second++) {
      traffic.runSeconds(master, 1);
    }
    traffic.runSeconds(master, electionSeconds);

    master.electMaster();
    traffic.runUntilSettled(master);

    assertGroupCount(indices.getFirst(), 8);
  }

  @Test
  void busyGroupIsRebuiltInPartsAndDoesNotReturnWhole() {
    master.addNodes(60, 3);
    List<IndexUuid> indices = createIndices(1, 1);
    ZipfTraffic traffic = new ZipfTraffic(indices, SMALL_SHARD_SIZE, 5_000);
    List<NodeInfo> lostNodes = List.of(findHolder(indices.getFirst()));

    master.setOnline(lostNodes, false);
    traffic.runUntilSettled(master);
    assertGroupCount(indices.getFirst(), 8);
    assertThat(master.recoveryCount).as("the split alone moves 150 copies").isLessThan(180);

    master.setOnline(lostNodes, true);
    master.recoveryCount = 0;
    traffic.runUntilSettled(master);
    assertThat(master.recoveryCount).isZero();
  }

  @Test
  void evenlySlowClusterSplitsNoIndex() {
    master.addNodes(20, 3);
    List<IndexUuid> indices = createIndices(6, 1);
    master.medianSearchNanos = Nanos.ofSeconds(1);

    new ZipfTraffic(indices, 500, 1_250).runSeconds(master, 200);

    assertThat(master.recoveryCount).isZero();
  }

  @Test
  void nodesWithoutAMedianLatencyDoNotMakeEvenlySlowOnesSaturated() {
    TrafficCluster cluster = TrafficCluster.createCluster(master, 100, 1, SMALL_SHARD_SIZE);
    ZipfTraffic traffic = new ZipfTraffic(cluster.traffic().indices(), SMALL_SHARD_SIZE, 2_000);
    traffic.runUntilSettled(master);
    cluster.takeMoveCount();

    traffic.indices().subList(0, 5).stream()
        .flatMap(index -> listNodeSets(index).stream())
        .forEach(master.slowNodeIds::addAll);
    traffic.runSeconds(master, 60);

    assertThat(master.slowNodeIds).hasSizeBetween(20, 49);
    assertThat(cluster.takeMoveCount()).isZero();
  }

  @Test
  void neitherANightNorAnElectionUndoesASplit() {
    TrafficCluster cluster = TrafficCluster.createCluster(master, 60, 1, SMALL_SHARD_SIZE);
    List<IndexUuid> indices = cluster.traffic().indices();
    ZipfTraffic peak = new ZipfTraffic(indices, SMALL_SHARD_SIZE, 10_000);
    peak.runUntilSettled(master);
    assertThat(cluster.takeMoveCount()).isPositive();

    new ZipfTraffic(indices, SMALL_SHARD_SIZE, 500).runSeconds(master, 200);
    master.runSeconds(100);
    master.electMaster();
    peak.runSeconds(master, 200);

    assertThat(cluster.takeMoveCount()).isZero();
  }

  @ParameterizedTest
  @ValueSource(ints = {9, 12, 15, 20})
  void onlyIndexSpreadsOverTheClusterUnderPressure(int nodeCount) {
    master.addNodes(nodeCount, 3);
    List<IndexUuid> indices = createIndices(1, 1);

    new ZipfTraffic(indices, 170_000, 3_000).runUntilSettled(master);

    assertThat(2 * listNodeSets(indices.getFirst()).size()).isGreaterThan(nodeCount * 3 / 4);
  }

  @Test
  void slowSearchesOfColdNodesSplitAnIndexWhoseEstimatedLoadIsLow() {
    master.addNodes(20, 3);
    List<IndexUuid> indices = createIndices(1, 1);
    ZipfTraffic traffic = new ZipfTraffic(indices, SMALL_SHARD_SIZE, 30);
    traffic.runSeconds(master, 40);
    assertGroupCount(indices.getFirst(), 2);

    listNodeSets(indices.getFirst()).forEach(master.slowNodeIds::addAll);
    traffic.runSeconds(master, 15);
    master.slowNodeIds.clear();
    traffic.runUntilSettled(master);

    assertGroupCount(indices.getFirst(), 8);
  }

  @ParameterizedTest
  @CsvSource({"8,200,2", "60,20,2", "60,200,8"})
  void onlyLongAndHeavyWritesSplitAnIndex(int seconds, int writesPerShard, int expectedCount) {
    master.addNodes(40, 3);
    IndexUuid index = createIndices(1, 1).getFirst();
    master.runSeconds(20);

    for (int second = 0; second < seconds; second++) {
      master.addWrites(index, writesPerShard);
      master.runSeconds(1);
    }
    master.runUntilSettled();

    assertGroupCount(index, expectedCount);
  }

  @ParameterizedTest
  @CsvSource({"0,1", "1,2", "1,4"})
  void addedReplicasMirrorTheGroups(int replicaCount, int newReplicaCount) {
    master.addNodes(40, 3);
    IndexUuid index = createIndices(1, replicaCount).getFirst();

    master.putIndexSetting(index, IndexSettings.REPLICA_COUNT.key(), newReplicaCount);
    master.runUntilSettled();

    assertGroupCount(index, 2);
    assertThat(master.recoveryCount).isEqualTo(100 * (newReplicaCount - replicaCount));
  }

  @Test
  void removedReplicaLeavesWholeGroups() {
    master.addNodes(40, 3);
    List<IndexUuid> indices = createIndices(8, 2);

    master.putIndexSetting(indices.getFirst(), IndexSettings.REPLICA_COUNT.key(), 1);
    master.runUntilSettled();

    assertGroupCount(indices.getFirst(), 2);
    assertThat(master.recoveryCount).isZero();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void lostGroupIsRebuiltOnOneNode(boolean withElection) {
    master.addNodes(20, 3);
    master.setShardBytes(30 << 20);
    List<IndexUuid> indices = createIndices(6, 1);
    ZipfTraffic traffic = new ZipfTraffic(indices, 500, 1_250);
    NodeInfo lostNode = findHolder(indices.get(2));
    long copyCount = Placements.countCopies(master.getState(), lostNode);

    master.setOnline(List.of(lostNode), false);
    traffic.runSeconds(master, 64);
    assertThat((long) master.recoveryCount).isBetween(1L, copyCount - 1);
    if (withElection) {
      master.electMaster();
    }
    traffic.runUntilSettled(master);

    indices.forEach(index -> assertGroupCount(index, 2));
    assertThat((long) master.recoveryCount)
        .isBetween(copyCount, withElection ? copyCount * 3 / 2 : copyCount);
  }

  @Test
  void gridsOfAnEarlierReleaseMergeAFewAtATimeIfTheyAreSearched() {
    TrafficCluster cluster = TrafficCluster.createGridCluster(60, 1, SMALL_SHARD_SIZE);
    List<IndexUuid> indices = cluster.traffic().indices();
    ZipfTraffic traffic = new ZipfTraffic(indices.subList(1, 18), SMALL_SHARD_SIZE, 3_750);
    ModelMaster gridMaster = cluster.master();

    for (int second = 0; second < 400; second++) {
      traffic.runSeconds(gridMaster, 1);
      assertThat(gridMaster.getState().indices().values())
          .filteredOn(index -> index.shards().stream().anyMatch(s -> s.copies().size() > 2))
          .hasSizeLessThan(10);
    }

    assertThat(traffic.measureLoad(gridMaster.getState()).meanFanOut()).isLessThan(4);
    assertThat(cluster.takeMoveCount()).as("moves of 3,400 copies").isLessThan(3_400);
    assertThat(listNodeSets(gridMaster.getState(), indices.getFirst())).hasSizeGreaterThan(50);
  }

  @ParameterizedTest
  @CsvSource({"0,1", "1,1", "1,3", "1,20"})
  void grownShardsMoveToAGridWithoutTraffic(int replicaCount, int electionSeconds) {
    master.addNodes(100, 3);
    List<IndexUuid> indices = createIndices(4, replicaCount);
    master.runSeconds(20);

    master.setShardBytes(indices.getFirst(), LARGE_SHARD_BYTES);
    master.runSeconds(10 + electionSeconds);
    master.electMaster();
    master.runUntilSettled();

    assertThat(listNodeSets(indices.getFirst())).hasSize(replicaCount == 0 ? 10 : 100);
    assertGroupCount(indices.getLast(), 2);
  }

  @ParameterizedTest
  @ValueSource(ints = {4, 10, 20, 24})
  void grownIndicesOfFewShardsMoveToAGrid(int shardCount) {
    master.addNodes(20, 2);
    List<IndexUuid> indices = createIndices(10, shardCount, 1);
    master.runSeconds(120);
    master.electMaster();
    master.runSeconds(120);
    assertThat(master.recoveryCount).as("moves of small shards").isZero();

    master.setShardBytes(5L << 30);
    master.runUntilSettled();

    indices.forEach(index -> assertThat(listNodeSets(index)).hasSizeGreaterThan(shardCount / 2));
  }

  @Test
  @ExpectedToFail(
      value =
          "A new master takes a partly moved index of few shards for a grid with merged groups.",
      withExceptions = AssertionError.class)
  void newMasterFinishesTheMoveOfFewShardsToAGrid() {
    master.addNodes(20, 2);
    List<IndexUuid> indices = createIndices(10, 20, 1);
    master.runSeconds(120);
    master.electMaster();
    master.runSeconds(120);

    master.setShardBytes(5L << 30);
    for (int second = 0; second < 60 && master.recoveryCount == 0; second++) {
      master.runSeconds(1);
    }
    master.runSeconds(1);
    master.electMaster();
    master.runUntilSettled();

    indices.forEach(index -> assertThat(listNodeSets(index)).hasSizeGreaterThan(10));
  }

  @Test
  void splitIndexOfFewShardsMovesToAGrid() {
    master.addNodes(40, 2);
    IndexUuid index = createIndices(1, 40, 1).getFirst();
    new ZipfTraffic(List.of(index), SMALL_SHARD_SIZE, 5_000).runUntilSettled(master);
    assertThat(listNodeSets(index)).hasSizeBetween(4, 8);

    master.setShardBytes(1L << 30);
    new ZipfTraffic(List.of(index), SMALL_SHARD_SIZE, 5_000).runUntilSettled(master);

    assertThat(listNodeSets(index)).hasSizeGreaterThan(20);
  }

  @ParameterizedTest
  @CsvSource({"5,10", "6,12", "8,12", "8,20", "20,20"})
  void mergedGroupsOfLargeShardsAreNotSpreadAgain(int shardCount, int nodeCount) {
    master.addNodes(nodeCount, 2);
    List<IndexUuid> indices = createIndices(10, shardCount, 1);
    master.setShardBytes(4L << 30);
    master.runSeconds(400);
    ZipfTraffic traffic = new ZipfTraffic(indices, 170_000, 1_000);
    master.recoveryCount = 0;
    traffic.runSeconds(master, 500);
    assertThat(master.recoveryCount).isBetween(1, 10 * 2 * shardCount);

    master.recoveryCount = 0;
    master.electMaster();
    traffic.runSeconds(master, 300);

    assertThat(master.recoveryCount).isZero();
  }

  @ParameterizedTest
  @CsvSource({"1,0", "3,0", "1,1", "3,1"})
  void emptyNodeDoesNotReplaceALostOne(int zoneCount, int gridCount) {
    master.addNodes(10, zoneCount);
    IndexUuid index = createIndices(1, 40, 1).getFirst();
    for (int number = 0; number < gridCount; number++) {
      master.createIndex("sellers", 1, 1);
    }
    master.runSeconds(120);
    List<Set<NodeId>> expectedNodeSets = listNodeSets(index);
    NodeInfo lostNode = findHolder(index);
    long copyCount = Placements.countCopies(master.getState(), lostNode);

    master.setOnline(List.of(lostNode), false);
    master.runSeconds(300);
    assertThat((long) master.recoveryCount).isEqualTo(copyCount);

    master.setOnline(List.of(lostNode), true);
    master.runSeconds(300);
    assertThat(listNodeSets(index)).isEqualTo(expectedNodeSets);
  }

  @Test
  void nodeWithoutCompactGroupsDoesNotReplaceALostNodeOfAGrid() {
    List<NodeInfo> nodes = master.addNodes(10, 1);
    IndexUuid compactIndex = createIndices(1, 100, 1).getFirst();
    IndexUuid gridIndex = master.createIndex("large", 10, 1);
    master.setShardBytes(gridIndex, 5L << 30);
    master.runSeconds(300);
    NodeInfo lostNode =
        nodes.stream()
            .filter(node -> Placements.countCopies(master.getState(), node, compactIndex) == 0)
            .findFirst()
            .orElseThrow();
    List<Set<NodeId>> expectedNodeSets = listNodeSets(gridIndex);

    master.setOnline(List.of(lostNode), false);
    master.runSeconds(600);
    master.setOnline(List.of(lostNode), true);
    master.runSeconds(600);

    assertThat(listNodeSets(gridIndex)).isEqualTo(expectedNodeSets);
  }

  @Test
  void newMasterDoesNotMirrorLargeShardsBeforeItKnowsTheirSize() {
    master.addNodes(100, 3);
    IndexUuid index = createIndices(1, 0).getFirst();
    master.setShardBytes(LARGE_SHARD_BYTES);
    master.runUntilSettled();

    master.putIndexSetting(index, IndexSettings.REPLICA_COUNT.key(), 1);
    master.electMaster();
    master.runUntilSettled();

    assertThat(listNodeSets(index)).hasSizeGreaterThan(90);
  }

  @Test
  void movesThatAnOverloadHoldsDoNotDelayASplit() {
    master.addNodes(10, 1);
    List<IndexUuid> indices = createIndices(5, 1);
    ZipfTraffic lightTraffic = new ZipfTraffic(indices, SMALL_SHARD_SIZE, 50);
    master.addNodes(30, 1);
    for (int second = 0; second < 200 && master.recoveryCount == 0; second++) {
      lightTraffic.runSeconds(master, 1);
    }
    IndexUuid movingIndex =
        indices.stream().filter(index -> listNodeSets(index).size() > 2).findFirst().orElseThrow();
    master.medianSearchNanos = Nanos.ofSeconds(1);

    new ZipfTraffic(List.of(movingIndex), SMALL_SHARD_SIZE, 5_000).runSeconds(master, 100);

    assertGroupCount(movingIndex, 8);
  }

  @Test
  void compactIndexDoesNotUnbalanceTheCopiesOfLargeShards() {
    List<NodeInfo> nodes = master.addNodes(12, 1);
    IndexUuid smallIndex = master.createIndex("small", 100, 1);
    IndexUuid largeIndex = master.createIndex("large", 120, 1);
    master.setShardBytes(largeIndex, LARGE_SHARD_BYTES * 2);
    master.advanceClock(Nanos.ofSeconds(90));

    master.runUntilSettled();

    assertGroupCount(smallIndex, 2);
    assertThat(nodes.stream().map(n -> Placements.countCopies(master.getState(), n, largeIndex)))
        .allSatisfy(count -> assertThat(count).isBetween(19L, 21L));
  }

  @Test
  void groupsStayWithinAShareOfSmallDisks() {
    master.addNodes(20, 1).forEach(node -> master.setMachine(node, 1, 4L << 30));
    IndexUuid index = createIndices(1, 1).getFirst();

    master.setShardBytes(10 << 20);
    master.runUntilSettled();

    assertThat(Placements.findMaxGroupSize(master.getState())).isEqualTo(10);
    assertThat(listNodeSets(index)).hasSize(100);
  }

  private List<IndexUuid> createIndices(int indexCount, int replicaCount) {
    return createIndices(indexCount, 100, replicaCount);
  }

  private List<IndexUuid> createIndices(int indexCount, int shardCount, int replicaCount) {
    return IntStream.range(0, indexCount)
        .mapToObj(number -> master.createIndex("listings-" + number, shardCount, replicaCount))
        .toList();
  }

  /** Asserts that {@code index} has that many groups, each on its own nodes. */
  private void assertGroupCount(IndexUuid index, int expectedCount) {
    assertThat(Placements.isComplete(master.getState())).isTrue();
    assertThat(listNodeSets(index)).hasSize(expectedCount);
    assertThat(listNodeSets(index).stream().flatMap(Set::stream)).doesNotHaveDuplicates();
  }

  private NodeInfo findHolder(IndexUuid index) {
    ClusterState state = master.getState();
    ShardCopy copy = requireNonNull(state.getIndex(index)).shards().getFirst().copies().getFirst();
    return requireNonNull(state.getNode(copy.nodeId()));
  }

  private List<Set<NodeId>> listNodeSets(IndexUuid index) {
    return listNodeSets(master.getState(), index);
  }

  private static List<Set<NodeId>> listNodeSets(ClusterState state, IndexUuid index) {
    return requireNonNull(state.getIndex(index)).shards().stream()
        .map(shard -> shard.copies().stream().map(ShardCopy::nodeId).collect(Collectors.toSet()))
        .distinct()
        .toList();
  }
}
