package wulan.master.allocation;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static wulan.master.allocation.Placements.findMaxGroupSize;
import static wulan.master.allocation.Placements.isComplete;
import static wulan.master.allocation.Placements.streamCopies;

import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import wulan.runtime.IndexUuid;
import wulan.runtime.codec.FormatVersions;
import wulan.state.ClusterState;
import wulan.state.index.IndexMetadata;
import wulan.state.index.IndexSettings;
import wulan.state.node.NodeInfo;
import wulan.state.settings.ClusterSettings;
import wulan.state.settings.Settings;

/** The index settings {@code auto_expand_replicas} and {@code total_shards_per_node}. */
class PlacementSettingsTest {
  private static final String RANGE_KEY = IndexSettings.AUTO_EXPAND_REPLICAS.key();
  private static final String LIMIT_KEY = IndexSettings.TOTAL_SHARDS_PER_NODE.key();

  private final ModelMaster master = new ModelMaster(1);

  @BeforeEach
  void finalizeFormat() {
    master.setFormatVersion(FormatVersions.getLatest());
  }

  @ParameterizedTest
  @CsvSource({"1,0-1,0", "2,0-1,1", "5,0-2,2", "5,0-all,4", "2,3-all,3", "4,false,1"})
  void newIndexStartsWithTheExpandedReplicaCount(int nodeCount, String range, int expectedCount) {
    master.addNodes(nodeCount, 1);

    IndexUuid index = createIndex(3, RANGE_KEY, range);

    assertThat(getReplicaCount(index)).isEqualTo(expectedCount);
    assertThat(streamCopies(master.getState())).hasSize(3 * Math.min(nodeCount, 1 + expectedCount));
    assertThat(master.recoveryCount).isZero();
  }

  @Test
  void replicaCountFollowsAddedDrainedAndLostNodesInUnequalZones() {
    List<NodeInfo> nodes = master.addNodes(2, 2);
    IndexUuid index = createIndex(3, RANGE_KEY, "0-all");

    List<NodeInfo> addedNodes = master.addNodes(3, 1);
    assertSettledReplicaCount(index, 4);

    master.putClusterSetting(ClusterSettings.EXCLUDED_NAMES.key(), nodes.getFirst().name());
    assertSettledReplicaCount(index, 3);
    assertThat(Placements.countCopies(master.getState(), nodes.getFirst())).isZero();

    master.electMaster();
    master.setOnline(addedNodes, false);
    master.runSeconds(55);
    assertThat(getReplicaCount(index)).isEqualTo(3);
    assertSettledReplicaCount(index, 0);

    master.putIndexSetting(index, RANGE_KEY, "false");
    master.addNodes(2, 1);
    assertSettledReplicaCount(index, 0);
  }

  @ParameterizedTest
  @CsvSource({"2,0-1", "4,0-all"})
  void drainRetiresOnlyTheCopiesOfItsNode(int nodeCount, String range) {
    NodeInfo drainedNode = master.addNodes(nodeCount, 1).getFirst();
    IndexUuid index = createIndex(16, RANGE_KEY, range);

    master.putClusterSetting(ClusterSettings.EXCLUDED_NAMES.key(), drainedNode.name());

    assertSettledReplicaCount(index, nodeCount - 2);
    assertThat(Placements.countCopies(master.getState(), drainedNode)).isZero();
    assertThat(master.recoveryCount).isZero();
  }

  @Test
  void nodeThatReturnsWithAnEmptyDiskCountsOnce() {
    List<NodeInfo> lostNodes = master.addNodes(3, 1).subList(0, 1);
    IndexUuid index = createIndex(2, RANGE_KEY, "0-all");

    master.setOnline(lostNodes, false);
    master.replaceNodes(lostNodes);
    master.runSeconds(3);

    assertThat(getReplicaCount(index)).isEqualTo(2);
  }

  @Test
  void expansionStaysWithinTheCopyLimit() {
    master.addNodes(4, 1);
    master.putClusterSetting(ClusterSettings.MAX_SHARDS_PER_NODE.key(), 5);

    assertThatThrownBy(() -> createIndex(8, RANGE_KEY, "1024-all"))
        .hasMessageContaining(ClusterSettings.MAX_SHARDS_PER_NODE.key());
    IndexUuid index = createIndex(8, RANGE_KEY, "0-all");
    assertThat(getReplicaCount(index)).isOne();
    assertThatThrownBy(() -> master.putIndexSetting(index, RANGE_KEY, "2-all"))
        .hasMessageContaining(ClusterSettings.MAX_SHARDS_PER_NODE.key());
  }

  @Test
  void replicasTakeNoSlotThatAPrimaryNeeds() {
    master.addNodes(3, 1);
    master.putClusterSetting(ClusterSettings.LAYOUT.key(), "spread");

    IndexUuid index = createIndex(6, LIMIT_KEY, "3");

    ClusterState state = master.getState();
    assertThat(state.getIndex(index).shards())
        .allMatch(routing -> routing.findActivePrimary(state) != null);
  }

  @Test
  void replicaCountStaysAtTheCopiesThatAWriteRequires() {
    List<NodeInfo> nodes = master.addNodes(3, 1);
    IndexUuid index = createIndex(1, RANGE_KEY, "0-all");
    master.putIndexSetting(index, IndexSettings.REQUIRED_COPY_COUNT.key(), 2);

    master.setOnline(nodes.subList(1, 3), false);
    master.runSeconds(70);

    assertThat(getReplicaCount(index)).isEqualTo(1);
  }

  @ParameterizedTest
  @ValueSource(strings = {"true", "1", "2-1", "all-1", "-1-2", "0-", "2000-all", "0-99999999999"})
  void refusesAnInvalidRange(String range) {
    IndexUuid index = master.createIndex("cars", 1, 1);

    assertThatThrownBy(() -> master.putIndexSetting(index, RANGE_KEY, range))
        .hasMessageContaining("[" + range + "] for setting [" + RANGE_KEY + "]");
  }

  @ParameterizedTest
  @CsvSource({"40,3,40,2", "100,3,100,3", "5,1,5,2", "6,3,9,3"})
  void newIndexAndItsRegroupingRespectTheLimit(
      int nodeCount, int zoneCount, int shardCount, int limit) {
    master.addNodes(nodeCount, zoneCount);
    IndexUuid index = createIndex(shardCount, LIMIT_KEY, limit);
    assertThat(isComplete(master.getState())).isTrue();
    assertThat(findMaxGroupSize(master.getState())).isLessThanOrEqualTo(limit);

    master.putIndexSetting(index, IndexSettings.GROUP_SIZE.key(), 20);
    new ZipfTraffic(List.of(index), 850).runUntilSettled(master);

    assertThat(findMaxGroupSize(master.getState())).isLessThanOrEqualTo(limit);
  }

  @Test
  void copiesAboveTheLimitStayUnassignedUntilANodeIsAdded() {
    master.addNodes(3, 1);
    createIndex(4, LIMIT_KEY, 2);
    master.runSeconds(5);
    assertThat(streamCopies(master.getState())).hasSize(6);
    assertThat(Placements.streamShards(master.getState()))
        .allMatch(routing -> routing.findActivePrimary(master.getState()) != null);

    master.addNodes(1, 1);
    master.runSeconds(5);

    assertThat(isComplete(master.getState())).isTrue();
    assertThat(findMaxGroupSize(master.getState())).isEqualTo(2);
  }

  @Test
  void loweredLimitMovesOnlyTheExcess() {
    master.addNodes(40, 1);
    IndexUuid index = createIndex(40, IndexSettings.GROUP_SIZE.key(), 4);
    master.putClusterSetting(ClusterSettings.REBALANCE_ENABLE.key(), "none");
    assertThat(findMaxGroupSize(master.getState())).isEqualTo(4);

    master.putIndexSetting(index, LIMIT_KEY, 3);
    master.runSeconds(10);

    assertThat(findMaxGroupSize(master.getState())).isEqualTo(3);
    assertThat(master.recoveryCount).isEqualTo(20);
  }

  private IndexUuid createIndex(int shardCount, String key, Object value) {
    return master.createIndex(
        "listings",
        Settings.EMPTY
            .withSetting(IndexSettings.SHARD_COUNT.key(), shardCount)
            .withSetting(key, value),
        "{}");
  }

  private void assertSettledReplicaCount(IndexUuid index, int expectedCount) {
    master.runSeconds(15);
    assertThat(getReplicaCount(index)).isEqualTo(expectedCount);
    assertThat(isComplete(master.getState())).isTrue();
  }

  private int getReplicaCount(IndexUuid index) {
    IndexMetadata metadata = requireNonNull(master.getState().getIndex(index)).metadata();
    assertThat(IndexSettings.REPLICA_COUNT.getValue(metadata.settings()))
        .isEqualTo(metadata.replicaCount());
    return metadata.replicaCount();
  }
}
