package wulan.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.function.BiPredicate;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;
import wulan.runtime.Nanos;
import wulan.runtime.network.NodeAddress;
import wulan.simulation.Simulation;
import wulan.simulator.cluster.ClusterShape;
import wulan.simulator.cluster.SimulatedNode;
import wulan.state.index.IndexMetadata;
import wulan.state.settings.Settings;

class SlowNodeKnownIssuesTest {
  /** Under a rare packet loss, writes recover by chance with about one seed of five. */
  private static final int PACKET_LOSS_SEED_COUNT = 8;

  private CheckedCluster checked;
  private List<SimulatedNode> nodes;
  private SteadyLoad load;

  SlowNodeKnownIssuesTest() {
    createCluster(1);
  }

  @Test
  @ExpectedToFail(
      value =
          "At most a third of the data nodes are marked as slow, so writes wait for further ones.",
      withExceptions = AssertionError.class)
  void writesRecoverFromTwoSlowNodesOfFour() {
    startLoad(nodes);

    nodes.stream()
        .filter(node -> node.getZone().equals("zone-0"))
        .forEach(node -> node.getMachine().setSyncNanos(Nanos.ofSeconds(1)));
    assertThatWritesRecover();
  }

  @Test
  @ExpectedToFail(
      value = "A rare loss delays too few pings to mark the node as slow.",
      withExceptions = AssertionError.class)
  void writesRecoverFromRarePacketLossOfOneNode() {
    for (int seed = 1; seed <= PACKET_LOSS_SEED_COUNT; seed++) {
      createCluster(seed);
      startLoad(nodes.subList(0, 1));
      NodeAddress address = nodes.getLast().getAddress();
      addRetransmissions(
          50, (source, destination) -> source.equals(address) || destination.equals(address));

      assertThatWritesRecover();
    }
  }

  @Test
  void shardsOfASlowNodeSurviveTheLossOfTheOtherZone() {
    startLoad(nodes.subList(0, 1));
    nodes.get(2).getMachine().setSyncNanos(Nanos.ofSeconds(1));
    checked.simulation.runFor(Nanos.ofSeconds(28));

    for (SimulatedNode node : List.of(nodes.get(1), nodes.get(3))) {
      checked.supervisor.holdNode(node);
      node.getMachine().losePower();
    }
    checked.simulation.runFor(Nanos.ofSeconds(10));

    assertThat(load.getMaxRedShardCount()).isZero();
  }

  @Test
  @ExpectedToFail(
      value = "A node with under three unreachable peers is neither evicted nor marked as slow.",
      withExceptions = AssertionError.class)
  void writesRecoverFromAnEvenSplitWithoutRelays() {
    startLoad(nodes.subList(0, 1));
    checked.simulation.getNetwork().blockRelays();
    checked
        .simulation
        .getNetwork()
        .partitionNetwork(
            List.of(nodes.get(0).getAddress(), nodes.get(2).getAddress()),
            List.of(nodes.get(1).getAddress(), nodes.get(3).getAddress()));

    assertThatWritesRecover();
  }

  private void createCluster(long seed) {
    checked = new CheckedCluster(new Simulation(seed), ClusterShape.createShape(4, 2));
    nodes = checked.cluster.listDataNodes();
  }

  private void startLoad(List<SimulatedNode> clients) {
    checked.supervisor.superviseNodes();
    checked.waitUntilGreen(_ -> true);
    List<IndexMetadata> indices = new ArrayList<>();
    checked.admin.createIndex(
        nodes.getFirst().getProcess(),
        checked.admin.describeIndex("listings", 8, 1, Settings.EMPTY),
        indices::add);
    checked.waitUntilGreen(_ -> true);
    load = new SteadyLoad(checked, indices.getFirst(), clients, 20);
  }

  /**
   * Delays one of {@code messageCount} messages on the selected links, as TCP does after a loss.
   */
  private void addRetransmissions(
      int messageCount, BiPredicate<NodeAddress, NodeAddress> selectsLink) {
    checked
        .simulation
        .getNetwork()
        .addDelayRule(
            (source, destination, _) ->
                !source.equals(destination)
                        && selectsLink.test(source, destination)
                        && checked.simulation.getRandom().nextInt(messageCount) == 0
                    ? Nanos.ofMillis(210)
                    : 0);
  }

  private void assertThatWritesRecover() {
    checked.simulation.runFor(Nanos.ofSeconds(60));
    load.takeMaxWriteMillis();
    checked.simulation.runFor(Nanos.ofSeconds(10));

    assertThat(load.takeMaxWriteMillis()).isLessThan(100);
  }
}
