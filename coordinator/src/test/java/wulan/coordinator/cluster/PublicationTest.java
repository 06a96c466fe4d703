package wulan.coordinator.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import wulan.coordinator.cluster.ControlPlaneCluster.Node;
import wulan.master.protocol.DeltaCodec;
import wulan.master.protocol.Publication;
import wulan.runtime.Nanos;
import wulan.runtime.network.Lane;
import wulan.simulation.SimulatedNetwork;
import wulan.state.ClusterState;
import wulan.state.MasterClient;
import wulan.state.StateDelta;

class PublicationTest {
  /** Scenario 1 and S3. A step is one message sent by any node. */
  @Test
  void masterKilledAtEveryStepOfAPublicationLeavesOneHashChain() {
    Set<Long> holderCounts = new TreeSet<>();
    for (int seed = 0; seed < 3; seed++) {
      boolean acknowledgedFirst = false;
      for (int step = 1; !acknowledgedFirst; step++) {
        ControlPlaneCluster cluster = ControlPlaneCluster.startCluster(seed, 3, 6);
        Node leader = cluster.awaitLeader();
        AtomicInteger remainingSteps = new AtomicInteger(step);
        cluster.network.addFilter(
            (source, _, _) ->
                remainingSteps.getAndDecrement() > 0 || !source.equals(leader.getAddress()));
        // The client is the master's own node, so nobody repeats the request.
        List<ClusterState> results =
            leader.addIndexAsync("listings", MasterClient.Completion.ACKNOWLEDGED);
        cluster.runUntil(() -> remainingSteps.get() <= 0);
        acknowledgedFirst = !results.isEmpty();
        leader.machine.losePower();
        cluster.simulation.runFor(Nanos.ofMillis(10));
        long holderCount =
            cluster.dataNodes.stream().filter(node -> node.hasIndex("listings")).count();
        holderCounts.add(holderCount);
        cluster.awaitConvergence();
        assertThat(
                holderCount == 0
                    || cluster.dataNodes.stream().allMatch(node -> node.hasIndex("listings")))
            .isTrue();
        assertThat(cluster.dataNodes)
            .allMatch(node -> node.service.getStats().snapshotCount() == 0);
      }
    }
    assertThat(holderCounts).containsExactly(0L, 1L, 2L, 3L, 4L, 5L, 6L);
  }

  /** Scenario 9. */
  @Test
  void appliesInOrderDespiteLostRepeatedAndReorderedDeltas() {
    ControlPlaneCluster cluster = ControlPlaneCluster.startCluster(1, 3, 4);
    cluster.network.setConditions(
        new SimulatedNetwork.Conditions(Nanos.ofMillis(5), 0.1, 0.2, 0.2));
    for (int i = 0; i < 100; i++) {
      cluster.dataNodes.get(i % 4).addIndex("index-" + i, MasterClient.Completion.APPLIED_LOCALLY);
    }
    cluster.network.setConditions(SimulatedNetwork.Conditions.RELIABLE);
    cluster.awaitConvergence();
  }

  /** Scenario 9. */
  @Test
  void nodeBehindTheHistoryFetchesASnapshotFromAFollower() {
    ControlPlaneCluster cluster = ControlPlaneCluster.startCluster(2, 3, 3);
    Node lagging = cluster.dataNodes.getLast();
    Node laggingMaster = cluster.listFollowers().getFirst();
    cluster.dataNodes.getFirst().setCopyLimit(10_000);
    cluster.isolateNode(lagging, laggingMaster);
    for (int i = 0; i < 4200; i++) {
      cluster.dataNodes.getFirst().addIndex("index-" + i, MasterClient.Completion.APPLIED_LOCALLY);
    }
    cluster.network.healPartitions();
    cluster.awaitConvergence();
    cluster.runSeconds(1);
    assertThat(lagging.service.getStats().snapshotCount()).isEqualTo(1);
    assertThat(cluster.awaitLeader().master.getStats().snapshotBytes()).isZero();
    cluster.nodes.forEach(node -> node.machine.losePower());
    cluster.nodes.forEach(Node::startNode);
    cluster.awaitConvergence();
  }

  @Test
  void nodeStopsOnADeltaOfAnotherHashChain() {
    ControlPlaneCluster cluster = ControlPlaneCluster.startCluster(3, 3, 1);
    Node node = cluster.dataNodes.getFirst();
    ClusterState state = node.getState();
    byte[] delta =
        DeltaCodec.compressDelta(
            new StateDelta(state.term(), state.version() + 1, state.hash() + 1, List.of())
                .toBytes());
    cluster
        .awaitLeader()
        .runtime
        .getLane(Lane.Kind.STATE)
        .network()
        .sendMessage(
            node.getAddress(),
            new Publication.Deltas(state.clusterUuid(), state.version() + 1, List.of(delta)));
    cluster.runSeconds(1);
    assertThat(node.machine.getHaltReason()).contains("does not continue");
  }
}
