package wulan.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import wulan.runtime.Cancellable;
import wulan.runtime.Nanos;
import wulan.simulation.CpuModel;
import wulan.simulation.Simulation;
import wulan.simulator.cluster.ClusterShape;
import wulan.simulator.cluster.SimulatedNode;
import wulan.state.ClusterState;
import wulan.state.index.IndexMetadata;
import wulan.state.node.NodeInfo;
import wulan.state.settings.Settings;

/**
 * A host that is short of CPU time and drops packets, among six hosts of four data nodes in three
 * zones. Each test ends with all checks of a random run.
 */
class CongestedHostScenarioTest {
  private static final int NODES_PER_HOST = 4;

  private final Simulation simulation = new Simulation(1);
  private final CheckedCluster checked =
      new CheckedCluster(
          simulation, ClusterShape.createShape(24, 3).withDataNodesPerHost(NODES_PER_HOST));
  private final List<SimulatedNode> dataNodes = checked.cluster.listDataNodes();
  private final List<SimulatedNode> hostNodes = dataNodes.subList(0, NODES_PER_HOST);
  private final List<IndexMetadata> indices = new ArrayList<>();
  private Cancellable losses = () -> {};
  private SteadyLoad load;

  @BeforeEach
  void createIndex() {
    checked.supervisor.superviseNodes();
    checked.waitUntilGreen(_ -> true);
    checked.admin.createIndex(
        dataNodes.getFirst().getProcess(),
        checked.admin.describeIndex(
            "listings",
            96,
            1,
            Settings.EMPTY.withSetting("index.routing.allocation.group_size", "4")),
        indices::add);
    checked.waitUntilGreen(_ -> true);
    runSeconds(15);
  }

  @AfterEach
  void verifyGuarantees() {
    load.stopLoad();
    endCongestion();
    checked.verifyGuarantees(() -> indices);
  }

  @ParameterizedTest
  @ValueSource(ints = {10, 25})
  void wholeHostIsMarkedAsSlowAndItsCopiesAreRebuilt(int lossPercent) {
    startLoad(100);
    startCongestion(lossPercent);
    runSeconds(15);
    assertThat(countSlowNodes()).isEqualTo(NODES_PER_HOST);
    int evictionCount = load.getEvictionCount();

    runSeconds(25);
    load.takeMaxWriteMillis();
    runSeconds(10);

    assertThat(load.takeMaxWriteMillis()).isLessThan(100);
    assertThat(load.getEvictionCount()).isEqualTo(evictionCount);
    assertThat(load.getMaxRedShardCount()).isZero();
    ClusterState state = checked.checker.getLatestState();
    assertThat(state.getIndex(indices.getFirst().uuid()).shards())
        .allMatch(routing -> routing.listActiveCopies(state).size() >= 2);
  }

  @ParameterizedTest
  @ValueSource(ints = {2, 3})
  void singleShortLinkDelayMarksNoNode(int delaySeconds) {
    startLoad(10);
    String host = hostNodes.getFirst().getAddress().host();
    losses =
        simulation
            .getNetwork()
            .addDelayRule(
                (source, destination, _) ->
                    !source.host().equals(host) && destination.host().equals(host)
                        ? Nanos.ofMillis(300)
                        : 0);
    runSeconds(delaySeconds);
    losses.cancelTask();

    runSeconds(15);

    assertThat(countSlowNodes()).isZero();
  }

  @Test
  void repeatedMarkOfAHostLastsLonger() {
    startLoad(30);
    List<Long> clearSeconds = new ArrayList<>();
    for (int i = 0; i < 2; i++) {
      hostNodes.forEach(node -> node.getMachine().setSyncNanos(Nanos.ofSeconds(1)));
      simulation.runUntil(() -> countSlowNodes() == NODES_PER_HOST, Nanos.ofSeconds(60));
      hostNodes.forEach(node -> node.getMachine().setSyncNanos(0));
      long startNanos = simulation.getNanos();
      checked.waitUntilSolved(() -> countSlowNodes() == 0 ? null : "a node is slow");
      clearSeconds.add((simulation.getNanos() - startNanos) / Nanos.ofSeconds(1));
      checked.waitUntilSolved(
          () -> hasCopyOnEachHostNode() ? null : "the copies have not returned");
    }

    assertThat(clearSeconds.getFirst()).isBetween(29L, 34L);
    assertThat(clearSeconds.getLast()).isBetween(59L, 64L);
  }

  @Test
  void secondHostIsNotMarkedAtOnce() {
    startLoad(100);
    dataNodes
        .subList(0, 2 * NODES_PER_HOST)
        .forEach(node -> node.getMachine().setSyncNanos(Nanos.ofSeconds(1)));

    runSeconds(25);

    assertThat(countSlowNodes()).isEqualTo(NODES_PER_HOST);
  }

  private void startLoad(int writesPerSecond) {
    load =
        new SteadyLoad(
            checked, indices.getFirst(), dataNodes.subList(NODES_PER_HOST, 24), writesPerSecond);
  }

  /** TCP doubles its retransmission timeout, from 200 ms, after each loss of the same packet. */
  private void startCongestion(int lossPercent) {
    String host = hostNodes.getFirst().getAddress().host();
    CpuModel cpuModel = CpuModel.createStarved(Nanos.ofMillis(1), Nanos.ofMillis(40));
    hostNodes.forEach(node -> node.getMachine().setCpuModel(cpuModel));
    losses =
        simulation
            .getNetwork()
            .addRetransmissionRule(
                (source, destination, _) -> {
                  int lossCount = 0;
                  while (source.host().equals(host) != destination.host().equals(host)
                      && lossCount < 4
                      && simulation.getRandom().nextInt(100) < lossPercent) {
                    lossCount++;
                  }
                  return Nanos.ofMillis(200L * ((1 << lossCount) - 1));
                });
  }

  private void endCongestion() {
    losses.cancelTask();
    for (SimulatedNode node : dataNodes) {
      node.getMachine().setCpuModel(CpuModel.FREE);
      node.getMachine().setSyncNanos(0);
    }
  }

  private boolean hasCopyOnEachHostNode() {
    ClusterState state = checked.checker.getLatestState();
    return hostNodes.stream()
        .map(node -> node.getProcess().getIdentity().id())
        .allMatch(
            nodeId ->
                state.getIndex(indices.getFirst().uuid()).shards().stream()
                    .flatMap(routing -> routing.listActiveCopies(state).stream())
                    .anyMatch(copy -> copy.nodeId().equals(nodeId)));
  }

  private long countSlowNodes() {
    return checked.checker.getLatestState().nodes().values().stream()
        .filter(NodeInfo::slow)
        .count();
  }

  private void runSeconds(int seconds) {
    simulation.runFor(Nanos.ofSeconds(seconds));
  }
}
