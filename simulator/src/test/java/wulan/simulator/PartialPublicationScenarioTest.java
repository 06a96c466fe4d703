package wulan.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import wulan.replication.group.StreamMessage;
import wulan.runtime.Cancellable;
import wulan.runtime.Nanos;
import wulan.runtime.ShardId;
import wulan.simulation.Simulation;
import wulan.simulator.cluster.ClusterShape;
import wulan.simulator.cluster.SimulatedNode;
import wulan.simulator.fault.MessageKinds;
import wulan.simulator.history.WriteCall;
import wulan.state.admin.MoveCopyRequest;
import wulan.state.index.IndexMetadata;
import wulan.state.lease.GrantorGroup;
import wulan.state.settings.Settings;
import wulan.state.shard.HandOverRequest;

/** Healthy shards serve although a master's change has reached only some of the nodes. */
class PartialPublicationScenarioTest {
  private static final int DATA_NODE_COUNT = 4;

  static IntStream listNodeMasks() {
    return IntStream.range(0, 1 << DATA_NODE_COUNT);
  }

  /** Each bit of {@code laggingMask} keeps one data node on the earlier version. */
  @ParameterizedTest
  @MethodSource("listNodeMasks")
  void shardsServeWithAnySubsetOfNodesOnTheEarlierVersion(int laggingMask) {
    CheckedCluster checked =
        new CheckedCluster(new Simulation(1), ClusterShape.createShape(DATA_NODE_COUNT, 1));
    List<IndexMetadata> indices = createIndex(checked, 4);
    List<SimulatedNode> laggingNodes =
        IntStream.range(0, DATA_NODE_COUNT)
            .filter(index -> (laggingMask >> index & 1) == 1)
            .mapToObj(checked.cluster.listDataNodes()::get)
            .toList();

    checked.verifyAvailabilityAfterPartialPublication(laggingNodes, indices);

    assertThat(checked.history.getCounters()).containsKey("checks after a partial publication");
  }

  @Test
  void versionSpreadsFromANodeThatGrantsNoLease() {
    CheckedCluster checked = new CheckedCluster(new Simulation(1), ClusterShape.createShape(17, 1));
    List<IndexMetadata> indices = createIndex(checked, 2);
    List<SimulatedNode> witnesses =
        checked
            .checker
            .getLatestState()
            .grantors()
            .listCurrentMembers(GrantorGroup.Kind.WITNESSES)
            .stream()
            .map(witness -> checked.cluster.getNode(witness.address()))
            .toList();
    assertThat(witnesses).hasSize(15);

    checked.verifyAvailabilityAfterPartialPublication(witnesses, indices);

    assertThat(checked.history.getCounters()).containsKey("checks after a partial publication");
  }

  @Test
  void writeSucceedsWhileNoMasterCanSendStatesToItsPrimary() {
    LeaseFixture fixture = new LeaseFixture(1, 4);
    fixture.startCluster(4);
    fixture.simulation.runFor(Nanos.ofSeconds(2));
    fixture.addFilter(
        (source, destination, message) ->
            !(MessageKinds.carriesState(message)
                && destination.equals(fixture.primary.getAddress())
                && fixture.cluster.getNode(source).isMasterEligible()));
    fixture.checked.admin.submitRequest(
        fixture.primary.getProcess(),
        new HandOverRequest(
            new ShardId(fixture.index.uuid(), 0),
            fixture.getRouting().primaryTerm(),
            fixture
                .getRouting()
                .findCopy(fixture.getNodeInfo(fixture.replica).getId())
                .allocationId()),
        _ -> {});
    fixture.simulation.runFor(Nanos.ofMillis(300));

    WriteCall write = fixture.startWrite(fixture.otherNodes.getFirst());

    assertThat(fixture.awaitSeqNo(write, Nanos.ofSeconds(4))).isOne();
  }

  /** The recovery ends without a master, so its target must not become a required copy. */
  @Test
  void failedRecoveryTargetBlocksNoWriteWithoutAMaster() {
    LeaseFixture fixture = new LeaseFixture(1, 4);
    fixture.startCluster(4);
    SimulatedNode target = fixture.otherNodes.getFirst();
    Cancellable streamFilter =
        fixture.addFilter(
            (_, destination, message) ->
                !(destination.equals(target.getAddress()) && message instanceof StreamMessage));
    Cancellable relayBlock = fixture.network.blockRelays();
    fixture.checked.admin.submitRequest(
        fixture.primary.getProcess(),
        new MoveCopyRequest(
            new ShardId(fixture.index.uuid(), 0),
            fixture
                .getRouting()
                .findCopy(fixture.getNodeInfo(fixture.replica).getId())
                .allocationId(),
            fixture.getNodeInfo(target).getId()),
        _ -> {});
    fixture.simulation.runFor(Nanos.ofSeconds(1));
    assertThat(fixture.getRouting().copies()).hasSize(3);
    fixture.cluster.listMasters().forEach(fixture::stopNode);
    fixture.simulation.runFor(Nanos.ofSeconds(1));
    streamFilter.cancelTask();
    relayBlock.cancelTask();
    fixture.simulation.runFor(Nanos.ofSeconds(5));

    fixture.stopNode(target);

    assertThat(fixture.writeDocument(fixture.primary)).isOne();
    fixture.verifyGuarantees();
  }

  private static List<IndexMetadata> createIndex(CheckedCluster checked, int shardCount) {
    List<IndexMetadata> indices = new ArrayList<>();
    checked.supervisor.superviseNodes();
    checked.waitUntilGreen(_ -> true);
    checked.admin.createIndex(
        checked.cluster.listMasters().getFirst().getProcess(),
        checked.admin.describeIndex("listings", shardCount, 1, Settings.EMPTY),
        indices::add);
    checked.waitUntilGreen(_ -> true);
    return indices;
  }
}
