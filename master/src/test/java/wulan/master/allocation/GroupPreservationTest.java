package wulan.master.allocation;

import static org.assertj.core.api.Assertions.assertThat;
import static wulan.master.allocation.TrafficCluster.FULL_SHARD_SIZE;
import static wulan.master.allocation.TrafficCluster.SMALL_SHARD_SIZE;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import wulan.runtime.IndexUuid;
import wulan.runtime.Nanos;
import wulan.state.index.IndexSettings;
import wulan.state.node.NodeInfo;
import wulan.state.settings.ClusterSettings;
import wulan.state.settings.Settings;

/** The fan-out of searches through drains, rebuilds and changes of the replica count. */
class GroupPreservationTest {
  private static final int NODE_COUNT = 100;

  @ParameterizedTest
  @ValueSource(ints = {FULL_SHARD_SIZE, SMALL_SHARD_SIZE})
  void drainMovesEachCopyOnceAndKeepsTheFanOut(int documentsPerShard) {
    TrafficCluster cluster = createSettledCluster(documentsPerShard);
    double fanOut = cluster.measureLoad().meanFanOut();
    List<NodeInfo> drainedNodes = cluster.nodes().subList(0, 8);
    long copyCount = cluster.countCopies(drainedNodes);

    cluster.drainNodes(drainedNodes);

    assertThat((long) cluster.runUntilSettled()).isBetween(copyCount, copyCount * 11 / 10);
    assertThat(cluster.countCopies(drainedNodes)).isZero();
    assertThat(cluster.measureLoad().meanFanOut()).isLessThan(1.1 * fanOut);
  }

  @Test
  void largeCopiesAreRebuiltOnManyNodesAndThenGathered() {
    TrafficCluster cluster = createSettledCluster(FULL_SHARD_SIZE);
    ModelMaster master = cluster.master();
    double fanOut = cluster.measureLoad().meanFanOut();
    List<NodeInfo> lostNodes = cluster.listZoneNodes("zone-0").subList(0, 4);
    long copyCount = cluster.countCopies(lostNodes);

    master.setOnline(lostNodes, false);
    master.advanceClock(Nanos.ofSeconds(60));
    assertThat(countRecoveryTargets(master)).isGreaterThan(NODE_COUNT / 2);

    assertThat((long) cluster.runUntilSettled()).isLessThanOrEqualTo(2 * copyCount);
    assertThat(cluster.measureLoad().meanFanOut()).isLessThan(1.1 * fanOut);
  }

  @ParameterizedTest
  @CsvSource({"850,4", "170000,34"})
  void smallGroupsAndTheGroupsOfAZoneAreRebuiltWhole(int documentsPerShard, int lostNodeCount) {
    TrafficCluster cluster = createSettledCluster(documentsPerShard);
    double fanOut = cluster.measureLoad().meanFanOut();
    List<NodeInfo> lostNodes = cluster.listZoneNodes("zone-0").subList(0, lostNodeCount);
    long copyCount = cluster.countCopies(lostNodes);

    cluster.master().setOnline(lostNodes, false);

    assertThat((long) cluster.runUntilSettled()).isLessThan(copyCount * 13 / 10);
    assertThat(Placements.isComplete(cluster.master().getState())).isTrue();
    assertThat(cluster.measureLoad().meanFanOut()).isLessThan(1.2 * fanOut);
  }

  @ParameterizedTest
  @CsvSource({"0,1", "1,2", "1,4"})
  void addedReplicasFormGroupsAndShareTheSearchesEvenly(int replicaCount, int newReplicaCount) {
    ModelMaster master = new ModelMaster(1);
    master.addNodes(NODE_COUNT, 3);
    IndexUuid index = master.createIndex("listings", 100, replicaCount);
    master.setShardBytes(FULL_SHARD_SIZE * TrafficCluster.DOCUMENT_BYTES);
    master.runUntilSettled();
    master.putClusterSetting(ClusterSettings.REBALANCE_ENABLE.key(), "none");

    master.putIndexSetting(index, IndexSettings.REPLICA_COUNT.key(), newReplicaCount);
    master.runSeconds(60);

    assertThat(Placements.isComplete(master.getState())).isTrue();
    ZipfTraffic.Outcome outcome =
        new ZipfTraffic(List.of(index), FULL_SHARD_SIZE).measureLoad(master.getState());
    assertThat(outcome.meanFanOut()).isLessThan(12);
    double meanHolderLoad = outcome.meanLoad() * NODE_COUNT / outcome.nodesByLoad().size();
    assertThat(outcome.maxLoad()).isLessThan(1.4 * meanHolderLoad);
  }

  @Test
  void searchKeepsToOneOfFourCopySetsOfSmallGroups() {
    ModelMaster master = new ModelMaster(1);
    master.addNodes(200, 1);
    IndexUuid index = master.createIndex("listings", 100, 1);
    master.putIndexSetting(index, IndexSettings.GROUP_SIZE.key(), 5);
    master.runSeconds(150);
    master.putIndexSetting(index, IndexSettings.REPLICA_COUNT.key(), 3);
    master.runSeconds(30);

    assertThat(
            new ZipfTraffic(List.of(index), FULL_SHARD_SIZE)
                .measureLoad(master.getState())
                .meanFanOut())
        .as("20 without any mixing of the copy sets")
        .isLessThan(26);
  }

  @ParameterizedTest
  @ValueSource(ints = {2, 3, 4})
  void searchKeepsToOneCopySetOfANewIndexWithSmallGroups(int replicaCount) {
    ModelMaster master = new ModelMaster(1);
    master.addNodes(200, 1);
    IndexUuid index =
        master.createIndex(
            "listings",
            Settings.EMPTY
                .withSetting(IndexSettings.SHARD_COUNT.key(), 100)
                .withSetting(IndexSettings.REPLICA_COUNT.key(), replicaCount)
                .withSetting(IndexSettings.GROUP_SIZE.key(), 5),
            "{}");

    assertThat(
            new ZipfTraffic(List.of(index), FULL_SHARD_SIZE)
                .measureLoad(master.getState())
                .meanFanOut())
        .isLessThan(21);
  }

  private static TrafficCluster createSettledCluster(int documentsPerShard) {
    TrafficCluster cluster = TrafficCluster.createCluster(NODE_COUNT, 1, documentsPerShard);
    cluster.runUntilSettled();
    return cluster;
  }

  private static long countRecoveryTargets(ModelMaster master) {
    return Placements.streamCopies(master.getState())
        .filter(copy -> !copy.isInSync() && copy.replacedAllocationId() != 0)
        .map(copy -> copy.nodeId())
        .distinct()
        .count();
  }
}
