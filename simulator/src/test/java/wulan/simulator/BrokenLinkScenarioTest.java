package wulan.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import wulan.api.document.WriteOptions;
import wulan.runtime.Nanos;
import wulan.runtime.network.Lane;
import wulan.runtime.network.NodeAddress;
import wulan.simulation.SimulatedNetwork;
import wulan.simulation.Simulation;
import wulan.simulator.cluster.ClusterShape;
import wulan.simulator.cluster.SimulatedNode;
import wulan.state.index.IndexMetadata;
import wulan.state.index.IndexSettings;
import wulan.state.settings.Settings;
import wulan.state.shard.ShardCopy;

/** Only the link between two nodes fails. */
class BrokenLinkScenarioTest {
  enum LinkFault {
    DROPPED,
    DROPPED_FROM_LEADER,
    DROPPED_TO_LEADER,
    REFUSED
  }

  private LeaseFixture fixture;

  @ParameterizedTest
  @EnumSource(LinkFault.class)
  void brokenLinkToTheElectedMasterEvictsNoNode(LinkFault fault) {
    startCluster(3);
    SteadyLoad load = new SteadyLoad(fixture.checked, fixture.index, fixture.otherNodes, 20);
    long term = fixture.getState().term();

    breakLink(fixture.network, fault, fixture.getLeader(), fixture.replica);
    fixture.simulation.runFor(Nanos.ofSeconds(30));

    assertThat(load.getEvictionCount()).as("evictions of running nodes").isZero();
    assertThat(load.getInSyncRemovalCount()).as("removals from the in-sync set").isZero();
    assertThat(load.takeMaxWriteMillis()).isLessThan(100);
    assertThat(fixture.getState().term()).isEqualTo(term + 1);
  }

  @ParameterizedTest
  @EnumSource(LinkFault.class)
  void brokenLinkBetweenTwoOfThreeCombinedNodesEvictsNone(LinkFault fault) {
    ClusterShape shape = ClusterShape.createShape(3, 1);
    CheckedCluster checked =
        new CheckedCluster(
            new Simulation(1),
            new ClusterShape(
                3,
                3,
                true,
                1,
                shape.replication(),
                shape.storeModel(),
                shape.entriesPerSnapshot()));
    List<SimulatedNode> nodes = checked.cluster.listDataNodes();
    List<IndexMetadata> indices = new ArrayList<>();
    checked.supervisor.superviseNodes();
    checked.waitUntilGreen(_ -> true);
    checked.admin.createIndex(
        nodes.getFirst().getProcess(),
        checked.admin.describeIndex("listings", 6, 1, Settings.EMPTY),
        indices::add);
    checked.waitUntilGreen(_ -> true);
    checked.simulation.runFor(Nanos.ofSeconds(2));
    SteadyLoad load = new SteadyLoad(checked, indices.getFirst(), nodes, 20);
    SimulatedNode leader = checked.cluster.findLeader().node();

    breakLink(
        checked.simulation.getNetwork(),
        fault,
        leader,
        leader == nodes.getFirst() ? nodes.getLast() : nodes.getFirst());
    checked.simulation.runFor(Nanos.ofSeconds(30));

    assertThat(load.getEvictionCount()).as("evictions of running nodes").isZero();
    assertThat(load.getInSyncRemovalCount()).as("removals from the in-sync set").isZero();
    assertThat(load.takeMaxWriteMillis()).isLessThan(1200);
  }

  @Test
  void nodeThatFailsDuringTheDeferralFailsOver() {
    startCluster(3);
    fixture.separateNodes(List.of(fixture.getLeader()), List.of(fixture.primary));
    fixture.simulation.runFor(Nanos.ofSeconds(2));

    fixture.stopNode(fixture.primary);

    assertThat(fixture.awaitSeqNo(fixture.startWrite(fixture.replica), Nanos.ofMillis(1200)))
        .isOne();
    fixture.verifyGuarantees();
  }

  @Test
  void repairedLinkDelaysNoLaterFailover() {
    startCluster(3);
    fixture.separateNodes(List.of(fixture.getLeader()), List.of(fixture.primary));
    fixture.simulation.runFor(Nanos.ofSeconds(3));
    fixture.network.healPartitions();
    fixture.simulation.runFor(Nanos.ofSeconds(2));

    fixture.stopNode(fixture.primary);

    assertThat(fixture.awaitSeqNo(fixture.startWrite(fixture.replica), Nanos.ofMillis(1200)))
        .isOne();
  }

  @ParameterizedTest
  @EnumSource(LinkFault.class)
  void repairOfTheLinkAtAnyTimeEvictsNoNode(LinkFault fault) {
    startCluster(3);
    SteadyLoad load = new SteadyLoad(fixture.checked, fixture.index, fixture.otherNodes, 2);

    for (int faultMillis = 300; faultMillis < 7000; faultMillis += 230) {
      Runnable repair = breakLink(fixture.network, fault, fixture.getLeader(), fixture.replica);
      fixture.simulation.runFor(Nanos.ofMillis(faultMillis));
      repair.run();
      fixture.simulation.runFor(Nanos.ofSeconds(3));

      assertThat(load.getEvictionCount()).as("evictions after %d ms", faultMillis).isZero();
    }
  }

  @Test
  void deferralEndsIfNoFollowerReachesMoreNodes() {
    startCluster(5);
    fixture.separateNodes(List.of(fixture.getLeader()), List.of(fixture.primary));
    fixture.separateNodes(fixture.listFollowers().subList(0, 1), fixture.otherNodes.subList(0, 1));
    fixture.separateNodes(fixture.listFollowers().subList(1, 2), fixture.otherNodes.subList(1, 2));

    fixture.simulation.runFor(Nanos.ofSeconds(11));

    assertThat(fixture.getNodeInfo(fixture.primary).online()).isFalse();
    fixture.verifyGuarantees();
  }

  @Test
  void rebuildEndsDespiteABrokenLinkToItsTarget() {
    startCluster(4);
    for (int batchIndex = 0; batchIndex < 11; batchIndex++) {
      String prefix = batchIndex + "-";
      fixture.checked.documents.indexDocuments(
          fixture.primary.getProcess(),
          fixture.index,
          IntStream.range(0, 1000).mapToObj(number -> prefix + number).toList(),
          WriteOptions.DEFAULT);
      fixture.checked.waitUntilAnswered();
    }
    List<ShardCopy> earlierCopies = fixture.getRouting().copies();
    fixture.checked.admin.updateIndexSetting(
        fixture.primary.getProcess(), fixture.index.uuid(), IndexSettings.REPLICA_COUNT.key(), 2);
    fixture.simulation.runUntil(
        () -> fixture.getRouting().copies().size() == 3, Nanos.ofSeconds(10));
    List<ShardCopy> addedCopies = new ArrayList<>(fixture.getRouting().copies());
    addedCopies.removeAll(earlierCopies);
    SimulatedNode target =
        fixture.cluster.getNode(
            fixture.getState().getNode(addedCopies.getFirst().nodeId()).getAddress());

    fixture.separateNodes(List.of(fixture.primary), List.of(target));
    fixture.simulation.runFor(Nanos.ofSeconds(90));

    assertThat(fixture.getRouting().listActiveCopies(fixture.getState()))
        .as("active copies")
        .hasSize(3);
  }

  private void startCluster(int dataNodeCount) {
    fixture = new LeaseFixture(1, dataNodeCount);
    fixture.startCluster(dataNodeCount);
    fixture.simulation.runFor(Nanos.ofSeconds(2));
  }

  /** Returns the action that repairs the link. */
  private static Runnable breakLink(
      SimulatedNetwork network, LinkFault fault, SimulatedNode leader, SimulatedNode node) {
    List<NodeAddress> ends = List.of(leader.getAddress(), node.getAddress());
    switch (fault) {
      case DROPPED -> network.partitionNetwork(ends.subList(0, 1), ends.subList(1, 2));
      case DROPPED_FROM_LEADER -> network.blockOneWay(ends.getFirst(), ends.getLast());
      case DROPPED_TO_LEADER -> network.blockOneWay(ends.getLast(), ends.getFirst());
      case REFUSED -> {
        return network.addFilter(
                (source, destination, _) -> {
                  if (!ends.contains(source) || !ends.contains(destination)) {
                    return true;
                  }
                  for (Lane.Kind lane : Lane.Kind.values()) {
                    network.resetConnection(source, destination, lane);
                    network.resetConnection(destination, source, lane);
                  }
                  return false;
                })
            ::cancelTask;
      }
    }
    return network::healPartitions;
  }
}
