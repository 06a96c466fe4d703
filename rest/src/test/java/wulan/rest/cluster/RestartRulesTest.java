package wulan.rest.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import wulan.runtime.IndexUuid;
import wulan.runtime.NodeId;
import wulan.runtime.NodeIdentity;
import wulan.runtime.ShardId;
import wulan.runtime.network.NodeAddress;
import wulan.state.ClusterState;
import wulan.state.StateBuilder;
import wulan.state.StateChange;
import wulan.state.index.IndexMetadata;
import wulan.state.lease.Grantor;
import wulan.state.lease.GrantorGroup;
import wulan.state.lease.GrantorTable;
import wulan.state.mapping.Mapping;
import wulan.state.node.NodeInfo;
import wulan.state.node.NodeProblems;
import wulan.state.settings.Settings;
import wulan.state.shard.ShardCopy;
import wulan.state.shard.ShardRouting;

class RestartRulesTest {
  /** Each letter is a master: voting, catching up, offline or stopping. The first one stops. */
  @ParameterizedTest
  @CsvSource({
    "VVV,false",
    "VVC,true",
    "VVO,false",
    "VSC,false",
    "CVV,false",
    "VVVVC,false",
    "VVVOC,true",
    "V,false"
  })
  void masterWaitsOnlyIfACatchUpPreservesTheQuorum(String masters, boolean expected) {
    StateBuilder builder = new StateBuilder(ClusterState.EMPTY);
    List<Grantor> voters = new ArrayList<>();
    for (int index = 0; index < masters.length(); index++) {
      char status = masters.charAt(index);
      NodeAddress address = new NodeAddress("node-" + index, 9700);
      NodeIdentity identity = new NodeIdentity(new NodeId(index + 1), 1, address);
      NodeInfo node =
          new NodeInfo(identity, "node-" + index, address, "", true, false, status != 'O', false)
              .withProblems(new NodeProblems(status == 'C', List.of()));
      builder.applyChange(new StateChange.PutNode(status == 'S' ? node.withShuttingDown() : node));
      voters.add(Grantor.createGrantor(identity));
    }
    GrantorGroup group = new GrantorGroup(GrantorGroup.Kind.VOTERS, voters, 1, 0);
    builder.applyChange(new StateChange.PutGrantors(new GrantorTable(List.of(group), 0)));

    assertThat(RestartRules.findStopBlocker(builder.getState(), new NodeId(1), _ -> true) != null)
        .isEqualTo(expected);
  }

  /** The nodes 1 to 3 are the masters, and 4 to 6 are their witnesses. */
  @ParameterizedTest
  @CsvSource({"1 4,true", "4 5,true", "1 4 5,false"})
  void stopCheckRequiresAllVotersOrMostOfTheirWitnesses(String stoppedIds, boolean expectedSafe) {
    StateBuilder builder = new StateBuilder(ClusterState.EMPTY);
    List<Grantor> voters = new ArrayList<>();
    for (int id = 1; id <= 6; id++) {
      NodeInfo node = createNode(id, id <= 3);
      builder.applyChange(new StateChange.PutNode(node));
      if (node.masterEligible()) {
        voters.add(Grantor.createGrantor(node.identity()));
      }
    }
    GrantorGroup group = new GrantorGroup(GrantorGroup.Kind.VOTERS, voters, 1, 0);
    builder.applyChange(new StateChange.PutGrantors(new GrantorTable(List.of(group), 0)));
    ClusterState state = builder.getState();
    List<NodeInfo> stoppedNodes =
        Stream.of(stoppedIds.split(" "))
            .map(id -> state.getNode(new NodeId(Long.parseLong(id))))
            .toList();

    assertThat(StopCheckHandler.renderCheck(state, stoppedNodes).path("safe").asBoolean())
        .isEqualTo(expectedSafe);
  }

  /** The master 1 and the witness 4 are stopping. Once 4 is replaced, one witness suffices. */
  @Test
  void witnessThatTheMastersNeedWaitsForItsReplacement() {
    StateBuilder builder = new StateBuilder(ClusterState.EMPTY);
    List<Grantor> voters = new ArrayList<>();
    for (int id = 1; id <= 6; id++) {
      NodeInfo node = createNode(id, id <= 3);
      builder.applyChange(
          new StateChange.PutNode(id == 1 || id == 4 ? node.withShuttingDown() : node));
      if (node.masterEligible()) {
        voters.add(Grantor.createGrantor(node.identity()));
      }
    }
    GrantorGroup group = new GrantorGroup(GrantorGroup.Kind.VOTERS, voters, 1, 0);
    builder.applyChange(new StateChange.PutGrantors(new GrantorTable(List.of(group), 0)));
    ClusterState state = builder.getState();
    NodeInfo witness = state.getNode(new NodeId(5));
    if (StopCheckHandler.renderCheck(state, List.of(witness)).path("safe").asBoolean()) {
      throw new IllegalStateException("the stop check must refuse " + witness.name());
    }

    assertThat(RestartRules.findStopBlocker(state, witness.getId(), _ -> true)).isNotNull();
    assertThat(RestartRules.findStopBlocker(state, witness.getId(), _ -> false)).isNull();
  }

  @Test
  void stopCheckDoesNotCountACopyOnASlowNode() {
    ClusterState state = createStateWithSlowReplica(true, false);

    assertThat(
            StopCheckHandler.renderCheck(state, List.of(state.getNode(new NodeId(1))))
                .path("safe")
                .asBoolean())
        .isFalse();
  }

  /** The slow copy rejoins only after the announcement, so an earlier wait would have no end. */
  @ParameterizedTest
  @CsvSource({"false,false", "true,true"})
  void soleCopyWaitsForASlowCopyOnceItsStopIsAnnounced(boolean announced, boolean expected) {
    ClusterState state = createStateWithSlowReplica(false, announced);

    assertThat(RestartRules.findStopBlocker(state, new NodeId(1), _ -> true) != null)
        .isEqualTo(expected);
  }

  @Test
  void slowNodeIsNotReadyWhileItsCopyIsOutOfSync() {
    ClusterState state = createStateWithSlowReplica(false, false);

    assertThat(RestartRules.findMissingCopy(state, state.getNode(new NodeId(2)))).isNotNull();
  }

  /** The mark has cancelled the rebuild of the copy that the node lost with its earlier disk. */
  @Test
  void slowNodeOnAnEmptyDiskIsNotReadyWhileItsCopyIsMissing() {
    StateBuilder builder = new StateBuilder(createStateWithSlowReplica(false, false));
    NodeInfo lostNode = createNode(2, false).withStatus(false, 1);
    NodeAddress address = lostNode.getAddress();
    NodeIdentity identity = new NodeIdentity(new NodeId(3), 1, address);
    NodeInfo node =
        new NodeInfo(identity, lostNode.name(), address, "", false, true, true, false)
            .withSlow(true);
    builder.applyChange(new StateChange.PutNode(lostNode));
    builder.applyChange(new StateChange.PutNode(node));

    assertThat(RestartRules.findMissingCopy(builder.getState(), node)).isNotNull();
  }

  /** Returns one shard with its primary on node 1, and its replica on the slow node 2. */
  private static ClusterState createStateWithSlowReplica(boolean inSync, boolean primaryStops) {
    StateBuilder builder = new StateBuilder(ClusterState.EMPTY);
    NodeInfo primary = createNode(1, false);
    builder.applyChange(
        new StateChange.PutNode(primaryStops ? primary.withShuttingDown() : primary));
    builder.applyChange(new StateChange.PutNode(createNode(2, false).withSlow(true)));
    IndexMetadata index =
        new IndexMetadata(
            new IndexUuid(1), "listings", 1, 1, Settings.EMPTY, Mapping.EMPTY, new TreeMap<>());
    builder.applyChange(new StateChange.PutIndex(index));
    List<ShardCopy> copies =
        List.of(
            new ShardCopy(1, new NodeId(1), 1, 0),
            new ShardCopy(2, new NodeId(2), inSync ? 1 : 0, 0));
    builder.applyChange(
        new StateChange.PutShard(new ShardId(index.uuid(), 0), new ShardRouting(1, 1, 1, copies)));
    return builder.getState();
  }

  private static NodeInfo createNode(int id, boolean master) {
    NodeAddress address = new NodeAddress("node-" + id, 9700);
    NodeIdentity identity = new NodeIdentity(new NodeId(id), 1, address);
    return new NodeInfo(identity, "node-" + id, address, "", master, !master, true, false);
  }
}
