package wulan.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Predicate;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import wulan.lease.LeaseReply;
import wulan.lease.LeaseRequest;
import wulan.runtime.Callback;
import wulan.runtime.Cancellable;
import wulan.runtime.Nanos;
import wulan.runtime.NodeId;
import wulan.runtime.network.Lane;
import wulan.runtime.network.NodeAddress;
import wulan.simulation.CpuModel;
import wulan.simulation.Simulation;
import wulan.simulator.cluster.ClusterShape;
import wulan.simulator.cluster.NodeProcess;
import wulan.simulator.cluster.SimulatedNode;
import wulan.simulator.fault.MessageKinds;
import wulan.state.ClusterState;
import wulan.state.index.IndexMetadata;
import wulan.state.node.NodeInfo;
import wulan.state.settings.Settings;
import wulan.state.witness.WalWitnessRequest;
import wulan.state.witness.WalWitnesses;

/**
 * Pauses and delays that the nodes of a host share, among nine hosts of two data nodes in three
 * zones. Each test ends with all checks of a random run.
 */
class NoisyHostScenarioTest {
  private static final int NODES_PER_HOST = 2;

  private final Simulation simulation = new Simulation(1);
  private final CheckedCluster checked =
      new CheckedCluster(
          simulation, ClusterShape.createShape(18, 3).withDataNodesPerHost(NODES_PER_HOST));
  private final List<SimulatedNode> dataNodes = checked.cluster.listDataNodes();
  private final List<IndexMetadata> indices = new ArrayList<>();
  private final List<Cancellable> rules = new ArrayList<>();
  private SteadyLoad load;

  @BeforeEach
  void createIndex() {
    checked.supervisor.superviseNodes();
    checked.waitUntilGreen(_ -> true);
    checked.admin.createIndex(
        dataNodes.getFirst().getProcess(),
        checked.admin.describeIndex(
            "listings",
            36,
            1,
            Settings.EMPTY.withSetting("index.routing.allocation.group_size", "4")),
        indices::add);
    checked.waitUntilGreen(_ -> true);
    runMillis(5000);
  }

  @AfterEach
  void verifyGuarantees() {
    load.stopLoad();
    rules.forEach(Cancellable::cancelTask);
    for (SimulatedNode node : checked.cluster.listNodes()) {
      node.getMachine().setPaused(false);
      node.getMachine().setSyncNanos(0);
      node.getMachine().setCpuModel(CpuModel.FREE);
    }
    checked.verifyGuarantees(() -> indices);
  }

  /** Each pause hits another host, which has not been late, at another phase of the heartbeats. */
  @ParameterizedTest
  @ValueSource(longs = {700, 1490})
  void firstPauseOfAHostEvictsNoNode(long pauseMillis) {
    startLoad(dataNodes, 20);
    for (int hostIndex = 0; hostIndex < 2; hostIndex++) {
      pauseNodes(listHostNodes(hostIndex), pauseMillis);
      runMillis(1130);
    }

    assertThat(load.getEvictionCount()).isZero();
    assertThat(load.getInSyncRemovalCount()).isZero();
    assertThat(checked.documents.takeFailures()).isEmpty();
  }

  @Test
  void frozenHostFailsOverAfterTheLongestPause() {
    startLoad(dataNodes.subList(NODES_PER_HOST, 18), 100);
    pauseNodes(listHostNodes(0), 4000);

    assertThat(load.getEvictionCount()).isEqualTo(NODES_PER_HOST);
    assertThat(load.takeMaxWriteMillis()).isLessThan(2100);
  }

  @Test
  @ExpectedToFail(
      value = "For 1.5 s, a frozen host cannot be distinguished from a paused one.",
      withExceptions = AssertionError.class)
  void frozenHostDelaysWritesForLessThanTheFailoverTarget() {
    startLoad(dataNodes.subList(NODES_PER_HOST, 18), 100);
    pauseNodes(listHostNodes(0), 4000);

    assertThat(load.takeMaxWriteMillis()).isLessThan(1200);
  }

  @Test
  void frozenNodeOfARunningHostIsMarkedEarlyBesideALateHost() {
    startLoad(dataNodes.subList(4, 18), 100);
    pauseNodes(listHostNodes(1), 1400);
    runMillis(500);
    load.takeMaxWriteMillis();

    pauseNodes(dataNodes.subList(0, 1), 3000);

    assertThat(load.getEvictionCount()).isOne();
    assertThat(load.takeMaxWriteMillis()).isLessThan(1200);
  }

  /** The data loops are late, but no lease request is. */
  @ParameterizedTest
  @CsvSource({"1, 350", "2, 90"})
  void briefPauseOfOneStarvedNodeCausesNoEarlyMark(int starvedCount, long stallMillis) {
    startLoad(dataNodes, 20);
    List<SimulatedNode> starvedNodes = dataNodes.subList(0, starvedCount);
    for (int i = 0; i < 8; i++) {
      starvedNodes.forEach(node -> node.getMachine().setLoopStalled(Lane.Kind.DATA, true));
      runMillis(stallMillis);
      starvedNodes.forEach(node -> node.getMachine().setLoopStalled(Lane.Kind.DATA, false));
      runMillis(430);
    }

    pauseNodes(dataNodes.subList(0, 1), 750);

    assertThat(load.getEvictionCount()).isZero();
  }

  /** The connection of the node's requests, or that of the master's replies, is stalled. */
  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void threeLossesOfOnePacketEvictNoNode(boolean delaysRequest) {
    startLoad(dataNodes, 20);
    NodeAddress leader = checked.cluster.findLeader().node().getAddress();
    NodeAddress node = dataNodes.getFirst().getAddress();
    AtomicInteger messageCount = new AtomicInteger();
    rules.add(
        simulation
            .getNetwork()
            .addRetransmissionRule(
                (source, destination, message) ->
                    List.of(source, destination)
                                .equals(
                                    delaysRequest ? List.of(node, leader) : List.of(leader, node))
                            && (message instanceof LeaseRequest || message instanceof LeaseReply)
                            && messageCount.getAndIncrement() == 0
                        ? Nanos.ofMillis(1400)
                        : 0));

    runMillis(4000);

    assertThat(messageCount).hasPositiveValue();
    assertThat(load.getEvictionCount()).isZero();
  }

  @Test
  void zoneOfLateHostsFailsOverWithTheMasterWithinThreeSeconds() {
    String zone = checked.cluster.findLeader().node().getZone();
    startLoad(listNodes(node -> node.isDataNode() && !node.getZone().equals(zone)), 100);
    pauseNodes(listNodes(node -> node.isDataNode() && node.getZone().equals(zone)), 1300);
    runMillis(500);
    assertThat(load.getEvictionCount()).isZero();

    pauseNodes(listNodes(node -> node.getZone().equals(zone)), 6000);

    assertThat(load.getMaxRedShardCount()).isZero();
    assertThat(load.takeMaxWriteMillis()).isLessThan(2300);
  }

  /** The followers hear of each starting node before the leader does. */
  @Test
  void lateLeaderKeepsItsTermWhileTheNodesRestartInTurn() {
    startLoad(checked.cluster.listMasters(), 1);
    NodeAddress leader = checked.cluster.findLeader().node().getAddress();
    long term = checked.checker.getLatestState().term();
    List<Runnable> restarts = dataNodes.stream().map(checked.supervisor::holdNode).toList();
    dataNodes.forEach(node -> node.getMachine().killProcess());
    runMillis(1000);
    rules.add(
        simulation
            .getNetwork()
            .addDelayRule(
                (source, destination, _) ->
                    destination.equals(leader) && checked.cluster.getNode(source).isDataNode()
                        ? Nanos.ofMillis(900)
                        : 0));

    for (int i = 0; i < dataNodes.size(); i++) {
      restarts.get(i).run();
      dataNodes.get(i).startNode();
      runMillis(400);
    }
    runMillis(4000);

    assertThat(checked.checker.getLatestState().term()).isEqualTo(term);
  }

  @Test
  void witnessesOfASoleCopyAreOnDifferentHosts() {
    startLoad(dataNodes, 1);
    ClusterState state = checked.checker.getLatestState();

    assertThat(state.nodes().values())
        .allSatisfy(
            owner ->
                assertThat(WalWitnesses.selectNodes(state, owner, _ -> true))
                    .map(nodeId -> state.getNode(nodeId).getAddress().host())
                    .hasSize(3)
                    .doesNotHaveDuplicates());
  }

  @Test
  void offlineMarkAssignsTheWitnessesOfTheRemainingCopies() {
    startLoad(dataNodes.subList(1, 18), 100);
    AtomicInteger requestCount = countMessages(WalWitnessRequest.Assign.class);

    pauseNodes(dataNodes.subList(0, 1), 3000);

    assertThat(load.getEvictionCount()).isOne();
    assertThat(requestCount).hasValue(0);
  }

  /** A node asks three voters ten times a second, and 15 witnesses every five seconds. */
  @ParameterizedTest
  @ValueSource(longs = {20, 150})
  void slowNetworkAddsFewLeaseRequests(long delayMillis) {
    startLoad(dataNodes, 10);
    rules.add(simulation.getNetwork().addDelayRule((_, _, _) -> Nanos.ofMillis(delayMillis)));
    runMillis(2000);
    AtomicInteger requestCount = countMessages(LeaseRequest.class);

    runMillis(10_000);

    assertThat(requestCount.get() / 10 / checked.cluster.listNodes().size()).isLessThan(50);
    assertThat(load.getEvictionCount()).isZero();
  }

  @Test
  void witnessesRenewTheLeasesOfASlowNetworkAfterAllMastersFail() {
    startLoad(dataNodes, 50);
    rules.add(simulation.getNetwork().addDelayRule((_, _, _) -> Nanos.ofMillis(20)));
    runMillis(2000);

    pauseNodes(checked.cluster.listMasters(), 3000);

    assertThat(load.takeMaxWriteMillis()).isLessThan(600);
  }

  @Test
  void leaseTimeoutThatExpiresInAPauseAwaitsTheNextRenewal() {
    startLoad(dataNodes, 10);
    NodeProcess process = dataNodes.getFirst().getProcess();
    rules.add(checked.delayLeaseReplies(Nanos.ofMillis(400)));
    runMillis(1000);
    List<String> outcomes = new ArrayList<>();
    process.executeTask(
        () ->
            process
                .getClusterView()
                .awaitLease(
                    Nanos.ofSeconds(1),
                    Callback.createCallback(
                        _ -> outcomes.add("leased"),
                        failure -> outcomes.add(failure.getFailure().type()))));
    // The replies that are in flight end before the call, and those of later rounds are lost.
    Cancellable losses =
        simulation.getNetwork().addFilter((_, _, message) -> !(message instanceof LeaseReply));
    runMillis(10);

    pauseNodes(listHostNodes(0), 1300);
    losses.cancelTask();
    runMillis(1000);

    assertThat(outcomes).containsExactly("leased");
  }

  @Test
  void thirdSlowHostKeepsItsCopiesUnlessItStaysLate() {
    startLoad(dataNodes, 10);
    for (int hostIndex = 0; hostIndex < 2; hostIndex++) {
      List<SimulatedNode> nodes = listHostNodes(hostIndex);
      markAsSlow(nodes);
      runMillis(15_000);
      assertThat(countCopies(nodes)).isZero();
      nodes.forEach(node -> node.getMachine().setSyncNanos(0));
      simulation.runUntil(() -> countSlowNodes() == 0, Nanos.ofSeconds(60));
    }
    List<SimulatedNode> nodes = listHostNodes(2);
    markAsSlow(nodes);
    runMillis(5000);
    long copyCount = countCopies(nodes);

    runMillis(105_000);
    assertThat(countCopies(nodes)).isPositive().isEqualTo(copyCount);
    runMillis(30_000);
    assertThat(countCopies(nodes)).isZero();
    assertThat(load.getMaxRedShardCount()).isZero();
  }

  @Test
  void slowHostOfAStarvedClusterKeepsItsCopies() {
    startLoad(dataNodes, 10);
    CpuModel cpuModel = CpuModel.createStarved(0, Nanos.ofMillis(120));
    dataNodes.subList(11, 18).forEach(node -> node.getMachine().setCpuModel(cpuModel));
    List<SimulatedNode> nodes = listHostNodes(0);
    long copyCount = countCopies(nodes);

    markAsSlow(nodes);
    runMillis(15_000);

    assertThat(countCopies(nodes)).isPositive().isEqualTo(copyCount);
  }

  private void markAsSlow(List<SimulatedNode> nodes) {
    nodes.forEach(node -> node.getMachine().setSyncNanos(Nanos.ofMillis(500)));
    simulation.runUntil(() -> countSlowNodes() == nodes.size(), Nanos.ofSeconds(60));
  }

  private long countSlowNodes() {
    return checked.checker.getLatestState().nodes().values().stream()
        .filter(NodeInfo::slow)
        .count();
  }

  private long countCopies(List<SimulatedNode> nodes) {
    List<NodeId> nodeIds =
        nodes.stream().map(node -> node.getProcess().getIdentity().id()).toList();
    return checked.checker.getLatestState().getIndex(indices.getFirst().uuid()).shards().stream()
        .flatMap(routing -> routing.copies().stream())
        .filter(copy -> nodeIds.contains(copy.nodeId()))
        .count();
  }

  private AtomicInteger countMessages(Class<?> type) {
    AtomicInteger messageCount = new AtomicInteger();
    rules.add(
        simulation
            .getNetwork()
            .addFilter(
                (_, _, message) -> {
                  if (MessageKinds.computeKind(message).equals(type.getName())) {
                    messageCount.incrementAndGet();
                  }
                  return true;
                }));
    return messageCount;
  }

  private List<SimulatedNode> listHostNodes(int hostIndex) {
    return dataNodes.subList(hostIndex * NODES_PER_HOST, (hostIndex + 1) * NODES_PER_HOST);
  }

  private List<SimulatedNode> listNodes(Predicate<SimulatedNode> condition) {
    return checked.cluster.listNodes().stream().filter(condition).toList();
  }

  private void startLoad(List<SimulatedNode> clients, int writesPerSecond) {
    load = new SteadyLoad(checked, indices.getFirst(), clients, writesPerSecond);
    runMillis(1000);
  }

  private void pauseNodes(List<SimulatedNode> nodes, long millis) {
    nodes.forEach(node -> node.getMachine().setPaused(true));
    runMillis(millis);
    nodes.forEach(node -> node.getMachine().setPaused(false));
  }

  private void runMillis(long millis) {
    simulation.runFor(Nanos.ofMillis(millis));
  }
}
