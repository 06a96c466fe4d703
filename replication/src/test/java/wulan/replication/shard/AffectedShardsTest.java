package wulan.replication.shard;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import wulan.runtime.IndexUuid;
import wulan.runtime.NodeId;
import wulan.runtime.NodeIdentity;
import wulan.runtime.ShardId;
import wulan.runtime.network.NodeAddress;
import wulan.state.ClusterState;
import wulan.state.StateChange;
import wulan.state.StateDelta;
import wulan.state.index.IndexMetadata;
import wulan.state.mapping.Mapping;
import wulan.state.node.NodeInfo;
import wulan.state.settings.Settings;
import wulan.state.shard.ShardCopy;
import wulan.state.shard.ShardRouting;
import wulan.state.witness.WalWitnesses;

/** Shard {@code i} of two has its only copy on node {@code i}. */
class AffectedShardsTest {
  private static final IndexUuid INDEX = new IndexUuid(1);

  private final List<NodeInfo> nodes = List.of(createNode(0), createNode(1));
  private final ClusterState state =
      applyChanges(
          ClusterState.EMPTY,
          List.of(
              new StateChange.PutNode(nodes.get(0)),
              new StateChange.PutNode(nodes.get(1)),
              new StateChange.PutIndex(
                  new IndexMetadata(
                      INDEX, "listings", 2, 0, Settings.EMPTY, Mapping.EMPTY, new TreeMap<>())),
              createRouting(0),
              createRouting(1)));

  @Test
  void routingAffectsOnlyItsShard() {
    assertThat(listAffectedShards(createRouting(1))).containsExactly(1);
  }

  @Test
  void nodeAffectsTheShardsOfItsCopies() {
    assertThat(listAffectedShards(new StateChange.PutNode(nodes.get(0).withSlow(true))))
        .containsExactly(0);
  }

  @Test
  void witnessesOfANodeAffectNoShard() {
    NodeInfo node = nodes.get(0);
    long bootId = node.identity().bootId();
    WalWitnesses witnesses = new WalWitnesses(bootId, 2, 100, List.of(nodes.get(1).getId()));

    assertThat(
            listAffectedShards(new StateChange.PutNode(node.withWalWitnesses(bootId, witnesses))))
        .isEmpty();
  }

  @Test
  void otherChangesAndSnapshotsAffectEveryShard() {
    assertThat(listAffectedShards(new StateChange.PutSettings(Settings.EMPTY, Settings.EMPTY)))
        .containsExactly(0, 1);
    assertThat(new AffectedShards(state, state, null).containsShard(new ShardId(INDEX, 0)))
        .isTrue();
  }

  private List<Integer> listAffectedShards(StateChange change) {
    List<StateChange> changes = List.of(change);
    AffectedShards affected = new AffectedShards(state, applyChanges(state, changes), changes);
    return IntStream.range(0, 2)
        .filter(number -> affected.containsShard(new ShardId(INDEX, number)))
        .boxed()
        .toList();
  }

  private StateChange createRouting(int number) {
    ShardCopy copy = new ShardCopy(number + 1, nodes.get(number).getId(), 0, 0);
    return new StateChange.PutShard(
        new ShardId(INDEX, number), new ShardRouting(0, 0, 0, List.of(copy)));
  }

  private static ClusterState applyChanges(ClusterState previous, List<StateChange> changes) {
    return previous.applyDelta(
        new StateDelta(1, previous.version() + 1, previous.hash(), changes), new byte[0]);
  }

  private static NodeInfo createNode(int number) {
    NodeAddress address = new NodeAddress("host", 9700 + number);
    NodeIdentity identity = new NodeIdentity(new NodeId(number + 1), number + 1, address);
    return new NodeInfo(identity, "node-" + number, address, "", false, true, true, false);
  }
}
