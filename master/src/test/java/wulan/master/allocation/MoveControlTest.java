package wulan.master.allocation;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static wulan.master.allocation.Placements.countCopies;
import static wulan.master.allocation.Placements.isComplete;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import wulan.runtime.IndexUuid;
import wulan.runtime.Nanos;
import wulan.runtime.ShardId;
import wulan.state.admin.CancelCopyRequest;
import wulan.state.admin.MoveCopyRequest;
import wulan.state.index.IndexSettings;
import wulan.state.node.NodeInfo;
import wulan.state.settings.ClusterSettings;
import wulan.state.shard.ShardCopy;

/** What stops, limits and postpones the moves of copies. */
class MoveControlTest {
  private final ModelMaster master = new ModelMaster(1);

  @Test
  void cancelledMoveIsNotPlannedAgainAtOnce() {
    ShardId shardId = startMove();
    List<ShardCopy> copies = listCopies(shardId);

    for (int attempt = 0; attempt < 2; attempt++) {
      master.executeRequest(new CancelCopyRequest(shardId, copies.getLast().allocationId()));
    }

    assertThat(listCopies(shardId)).containsExactly(copies.getFirst());
    assertThatThrownBy(
            () ->
                master.executeRequest(
                    new CancelCopyRequest(shardId, copies.getFirst().allocationId())))
        .hasMessageContaining("is in sync");
    master.runSeconds(60);
    assertThat(master.recoveryCount).as("the node takes another shard").isEqualTo(2);
    assertThat(listCopies(shardId)).containsExactly(copies.getFirst());
  }

  @Test
  void excludingTheTargetCancelsAMove() {
    ShardId shardId = startMove();

    master.putClusterSetting(ClusterSettings.EXCLUDED_NAMES.key(), "data-1");

    assertThat(listCopies(shardId)).hasSize(1);
  }

  @Test
  void targetOfALargeCopyIsWaitedForUntilTheDelayEnds() {
    ShardId shardId = startMove();
    List<ShardCopy> copies = listCopies(shardId);
    List<NodeInfo> target =
        List.of(requireNonNull(master.getState().getNode(copies.getLast().nodeId())));

    master.setOnline(target, false);
    master.advanceClock(Nanos.ofSeconds(59));
    assertThat(listCopies(shardId)).isEqualTo(copies);

    master.advanceClock(Nanos.ofSeconds(1));
    assertThat(listCopies(shardId)).containsExactly(copies.getFirst());
  }

  @Test
  void moveContinuesAfterItsSourceWasOffline() {
    ShardId shardId = startMove();
    List<ShardCopy> copies = listCopies(shardId);
    List<NodeInfo> source =
        List.of(requireNonNull(master.getState().getNode(copies.getFirst().nodeId())));

    master.setOnline(source, false);
    master.setOnline(source, true);

    assertThat(listCopies(shardId)).isEqualTo(copies);
  }

  @Test
  void clusterLimitBoundsTheConcurrentMoves() {
    master.putClusterSetting(ClusterSettings.CLUSTER_CONCURRENT_REBALANCE.key(), 1);
    master.addNodes(4, 1);
    master.createIndex("listings", 20, 1);
    master.addNodes(4, 1);

    for (int second = 0; second < 100; second++) {
      master.runSeconds(1);
      assertThat(Placements.streamCopies(master.getState()).count()).isLessThanOrEqualTo(41);
    }

    assertThat(Placements.summarizeCopyCounts(master.getState()).getMin()).isGreaterThan(3);
  }

  @Test
  void activeCopiesOfASlowNodeAreRebuiltAfterFiveSeconds() {
    NodeInfo slow = master.addNodes(4, 1).getFirst();
    master.createIndex("listings", 8, 1);

    master.setOnline(List.of(slow.withSlow(true)), true);
    master.runSeconds(4);
    assertThat(master.recoveryCount).isZero();
    master.runSeconds(2);
    assertThat(master.recoveryCount).isPositive();
    master.runSeconds(8);

    assertThat(countCopies(master.getState(), slow)).isZero();
    assertThat(isComplete(master.getState())).isTrue();
  }

  @Test
  void regroupingWaitsWhileTheClusterIsCold() {
    ZipfTraffic traffic = createBusyCluster();

    traffic.runSeconds(master, 89);
    assertThat(master.recoveryCount).isZero();

    traffic.runSeconds(master, 20);
    assertThat(master.recoveryCount).isPositive();
  }

  @Test
  void regroupingWaitsWhileTheClusterIsOverloaded() {
    ZipfTraffic traffic = createBusyCluster();
    master.medianSearchNanos = Nanos.ofSeconds(1);

    traffic.runSeconds(master, 200);
    assertThat(master.recoveryCount).isZero();

    master.medianSearchNanos = 0;
    traffic.runSeconds(master, 50);
    assertThat(master.recoveryCount).isPositive();
  }

  @Test
  void regroupingWaitsWhileTheClusterIsRed() {
    ZipfTraffic traffic = createBusyCluster();
    ShardId shardId = new ShardId(master.createIndex("unreplicated", 1, 0), 0);
    List<NodeInfo> holder =
        List.of(requireNonNull(master.getState().getNode(listCopies(shardId).getFirst().nodeId())));
    traffic
        .indices()
        .forEach(index -> master.putIndexSetting(index, IndexSettings.NODE_LEFT_DELAY.key(), "1h"));
    master.setOnline(holder, false);

    traffic.runSeconds(master, 200);
    assertThat(master.recoveryCount).isZero();

    master.setOnline(holder, true);
    traffic.runSeconds(master, 20);
    assertThat(master.recoveryCount).isPositive();
  }

  private ZipfTraffic createBusyCluster() {
    master.addNodes(60, 1);
    master.setShardBytes(1 << 30);
    List<IndexUuid> indices = new ArrayList<>();
    for (int i = 0; i < 18; i++) {
      indices.add(master.createGridIndex("listings-" + i));
    }
    return new ZipfTraffic(indices, 170_000);
  }

  /** Starts to move one of the two shards of the first node to a second node. */
  private ShardId startMove() {
    master.addNodes(1, 1);
    ShardId shardId = new ShardId(master.createIndex("listings", 2, 0), 0);
    master.setShardBytes(1 << 30);
    master.runSeconds(5);
    NodeInfo target = master.addNodes(1, 1).getFirst();
    master.executeRequest(
        new MoveCopyRequest(
            shardId, listCopies(shardId).getFirst().allocationId(), target.getId()));
    return shardId;
  }

  private List<ShardCopy> listCopies(ShardId shardId) {
    return requireNonNull(master.getState().getShard(shardId)).copies();
  }
}
