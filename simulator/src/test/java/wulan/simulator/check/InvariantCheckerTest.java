package wulan.simulator.check;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import wulan.runtime.IndexUuid;
import wulan.runtime.NodeId;
import wulan.runtime.NodeIdentity;
import wulan.runtime.ShardId;
import wulan.runtime.network.NodeAddress;
import wulan.state.ClusterState;
import wulan.state.StateBuilder;
import wulan.state.StateChange;
import wulan.state.index.Alias;
import wulan.state.index.IndexBlock;
import wulan.state.index.IndexMetadata;
import wulan.state.job.IndexSwap;
import wulan.state.mapping.Mapping;
import wulan.state.node.NodeInfo;
import wulan.state.settings.ClusterSettings;
import wulan.state.settings.Settings;
import wulan.state.shard.ShardCopy;
import wulan.state.shard.ShardRouting;

/** Each test builds a state that no master may commit. */
class InvariantCheckerTest {
  private final InvariantChecker invariants = new InvariantChecker();
  private final StateBuilder builder = new StateBuilder(ClusterState.EMPTY);

  @Test
  void findsAnAliasWithTwoWriteIndices() {
    Map<String, Alias> aliases = Map.of("all", new Alias("all", null, null, null, true, null));
    putIndex(createIndex(1, 0).withAliases(new TreeMap<>(aliases)));

    assertThatThrownBy(() -> putIndex(createIndex(2, 0).withAliases(new TreeMap<>(aliases))))
        .hasMessageContaining("several write indices");
  }

  @Test
  void findsAnAdditionBeyondTheCopyLimit() {
    putClusterSetting(ClusterSettings.MAX_SHARDS_PER_NODE.key(), 2);
    putIndex(createIndex(1, 1));

    assertThatThrownBy(() -> putIndex(createIndex(1, 2))).hasMessageContaining("copy limit");
  }

  @Test
  void findsANodeInAnUndeclaredZone() {
    putClusterSetting(ClusterSettings.ZONES.key(), "a,b");
    putNode(1, "a");

    assertThatThrownBy(() -> putNode(2, "c")).hasMessageContaining("lacks the zone");
  }

  @Test
  void findsBothCopiesOfAShardInOneOfTwoZones() {
    putNode(1, "a");
    putNode(2, "a");
    putNode(3, "b");
    putIndex(createIndex(1, 1));
    List<ShardCopy> copies =
        LongStream.of(1, 2).mapToObj(id -> new ShardCopy(id, new NodeId(id), 0, 0)).toList();
    StateChange change =
        new StateChange.PutShard(
            new ShardId(new IndexUuid(1), 0), new ShardRouting(0, 1, 0, copies));

    assertThatThrownBy(() -> applyChange(change)).hasMessageContaining("[a] gets 2 copies");
  }

  @Test
  void findsASwapThatLosesABlock() {
    IndexMetadata source = createIndex(1, 0).withBlock(IndexBlock.WRITE);
    IndexMetadata destination = createIndex(2, 0);
    putIndex(source);
    putIndex(destination);
    putIndex(source.withSwap(new IndexSwap(1, IndexSwap.Phase.REPLACED, 1, 1)));

    assertThatThrownBy(
            () -> putIndex(destination.withSwap(new IndexSwap(1, IndexSwap.Phase.OPENING, 1, 1))))
        .hasMessageContaining("lacks a block");
  }

  private static IndexMetadata createIndex(int id, int replicaCount) {
    return new IndexMetadata(
        new IndexUuid(id),
        "index-" + id,
        1,
        replicaCount,
        Settings.EMPTY,
        Mapping.EMPTY,
        new TreeMap<>());
  }

  private void putIndex(IndexMetadata index) {
    applyChange(new StateChange.PutIndex(index));
  }

  private void putNode(int id, String zone) {
    NodeAddress address = new NodeAddress("node-" + id, 9700);
    NodeIdentity identity = new NodeIdentity(new NodeId(id), 1, address);
    applyChange(
        new StateChange.PutNode(
            new NodeInfo(identity, "node-" + id, address, zone, false, true, true, false)));
  }

  private void putClusterSetting(String key, Object value) {
    applyChange(
        new StateChange.PutSettings(Settings.EMPTY.withSetting(key, value), Settings.EMPTY));
  }

  private void applyChange(StateChange change) {
    ClusterState previous = builder.getState();
    invariants.checkChange(previous, change);
    builder.applyChange(change);
    InvariantChecker.checkNames(builder.getState());
    InvariantChecker.checkCopyLimit(previous, builder.getState());
  }
}
