package wulan.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import wulan.master.protocol.Heartbeat;
import wulan.runtime.Cancellable;
import wulan.runtime.Nanos;
import wulan.runtime.NodeId;
import wulan.runtime.ShardId;
import wulan.runtime.network.Lane;
import wulan.runtime.network.NodeAddress;
import wulan.runtime.network.Rpc;
import wulan.simulation.CpuModel;
import wulan.simulation.SimulatedMachine;
import wulan.simulation.SimulatedNetwork;
import wulan.simulation.Simulation;
import wulan.simulator.cluster.ClusterHealth;
import wulan.simulator.cluster.ClusterShape;
import wulan.simulator.cluster.NodeProcess;
import wulan.simulator.cluster.SimulatedCluster;
import wulan.simulator.cluster.SimulatedNode;
import wulan.state.ClusterState;
import wulan.state.index.IndexMetadata;
import wulan.state.node.NodeInfo;
import wulan.state.settings.Settings;

/**
 * Late, slow and failed nodes under steady writes, with 48 shards of two copies on twelve data
 * nodes in three zones. Each test ends with all checks of a random run.
 */
class SlowNodeScenarioTest {
  private static final String NO_DAMAGE = "0 evictions, 0 red shards";

  private final CheckedCluster checked =
      new CheckedCluster(new Simulation(1), ClusterShape.createShape(12, 3));
  private final SimulatedCluster cluster = checked.cluster;
  private final Simulation simulation = checked.simulation;
  private final SimulatedNetwork network = simulation.getNetwork();
  private final List<SimulatedNode> dataNodes = cluster.listDataNodes();
  private final List<IndexMetadata> indices = new ArrayList<>();
  private SteadyLoad load;
  private boolean faultsEnded;

  @BeforeEach
  void createIndex() {
    checked.supervisor.superviseNodes();
    checked.waitUntilGreen(_ -> true);
    checked.admin.createIndex(
        cluster.listMasters().getFirst().getProcess(),
        checked.admin.describeIndex("listings", 48, 1, SteadyLoad.spreadCopies(96, 12)),
        indices::add);
    checked.waitUntilGreen(_ -> true);
    runSeconds(15);
  }

  @AfterEach
  void verifyGuarantees() {
    load.stopLoad();
    endFaults();
    checked.verifyGuarantees(() -> indices);
  }

  @Test
  void starvationOfAThirdOfTheNodesEvictsNoneAndMarksOneAsSlow() {
    startLoad(dataNodes, 200);
    for (SimulatedNode node : dataNodes.subList(0, 4)) {
      node.getMachine()
          .setCpuModel(CpuModel.createStarved(Nanos.ofMillis(15), Nanos.ofMillis(100)));
    }
    runSeconds(30);

    assertThat(describeDamage()).isEqualTo(NO_DAMAGE);
    assertThat(listSlowNodes()).hasSize(1);
    assertThat(load.getInSyncRemovalCount()).isLessThanOrEqualTo(8);
  }

  @Test
  void coldProcessesAreNotEvictedAfterARestartOfAllNodes() {
    for (int i = 0; i < dataNodes.size(); i++) {
      SimulatedMachine machine = dataNodes.get(i).getMachine();
      machine.killProcess();
      machine.setCpuModel(
          new CpuModel(50_000, Nanos.ofMillis(10), i % 2 == 0 ? 20 : 400, Nanos.ofSeconds(40)));
    }
    checked.waitUntilSolved(
        () ->
            dataNodes.stream().allMatch(this::isJoined)
                ? ClusterHealth.findShardProblem(getState(), _ -> true)
                : "a node has not joined");
    startLoad(dataNodes, 200);
    runSeconds(45);

    assertThat(describeDamage()).isEqualTo(NO_DAMAGE);
    assertThat(load.getInSyncRemovalCount()).isLessThanOrEqualTo(8);
  }

  @Test
  void nodeWithASlowDiskLosesItsCopiesAndGetsThemBackAfterItsRecovery() {
    SimulatedNode slowNode = dataNodes.getLast();
    startLoad(dataNodes, 50);
    slowNode.getMachine().setSyncNanos(Nanos.ofSeconds(1));
    assertThatWritesRecoverWithout(slowNode, 400, NO_DAMAGE);

    load.stopLoad();
    runSeconds(90);
    assertThat(listSlowNodes())
        .as("an idle disk is still slow")
        .containsExactly(slowNode.getName());
    endFaults();
    runSeconds(35);
    assertThat(listSlowNodes()).isEmpty();
  }

  /** A first stop of 600 ms equals a freeze. Its lateness then prevents a further early mark. */
  @ParameterizedTest
  @CsvSource({"450, 0", "600, 1"})
  void nodeThatIsStoppedMostOfTheTimeLosesItsCopies(long stopMillis, int evictionCount) {
    SimulatedNode slowNode = dataNodes.getLast();
    startLoad(dataNodes.subList(0, 11), 50);
    stopPeriodically(slowNode.getMachine(), stopMillis);
    assertThatWritesRecoverWithout(slowNode, 400, evictionCount + " evictions, 0 red shards");
  }

  @Test
  void writesRecoverFromTwoSlowNodes() {
    startLoad(dataNodes, 50);
    dataNodes.stream()
        .filter(node -> node.getZone().equals("zone-0"))
        .limit(2)
        .forEach(node -> node.getMachine().setSyncNanos(Nanos.ofSeconds(1)));
    runSeconds(60);
    load.takeMaxWriteMillis();

    runSeconds(10);

    assertThat(load.takeMaxWriteMillis()).isLessThan(100);
  }

  @Test
  void atMostAThirdOfTheNodesAreMarkedAsSlow() {
    startLoad(dataNodes, 30);
    dataNodes.subList(0, 5).forEach(node -> node.getMachine().setSyncNanos(Nanos.ofSeconds(1)));

    runSeconds(150);

    assertThat(listSlowNodes()).hasSize(4);
    assertThat(describeDamage()).isEqualTo(NO_DAMAGE);
  }

  /**
   * A write need not meet more than one loss, unless each also delays the later messages of its
   * connection, which {@code ordered} selects.
   */
  @ParameterizedTest
  @CsvSource({"true, 400", "false, 200"})
  void nodeWithALossyLinkLosesItsCopies(boolean ordered, long faultMillis) {
    SimulatedNode slowNode = dataNodes.getLast();
    startLoad(dataNodes.subList(0, 11), 50);
    SimulatedNetwork.DelayRule losses = createLossRule(slowNode, cluster.listNodes());
    Cancellable delays =
        ordered ? network.addRetransmissionRule(losses) : network.addDelayRule(losses);

    assertThatWritesRecoverWithout(slowNode, faultMillis, NO_DAMAGE);

    delays.cancelTask();
    runSeconds(45);
    assertThat(listSlowNodes()).isEmpty();
  }

  @Test
  void nodeWhoseLinkLosesOnlyPacketsOfTheMastersIsNotSlow() {
    startLoad(dataNodes, 10);
    Cancellable delays =
        network.addDelayRule(createLossRule(dataNodes.getLast(), cluster.listMasters()));

    runSeconds(30);

    assertThat(listSlowNodes()).isEmpty();
    delays.cancelTask();
  }

  /**
   * Delays a tenth of the messages between {@code node} and {@code peers}, as TCP does after a
   * loss.
   */
  private SimulatedNetwork.DelayRule createLossRule(SimulatedNode node, List<SimulatedNode> peers) {
    List<NodeAddress> addresses = listAddresses(peers);
    return (source, destination, _) ->
        source.equals(node.getAddress()) != destination.equals(node.getAddress())
                && (addresses.contains(source) || addresses.contains(destination))
                && simulation.getRandom().nextInt(10) == 0
            ? Nanos.ofMillis(210)
            : 0;
  }

  @Test
  void slowNodeKeepsServingTheShardsOfWhichItHasTheLastCopy() {
    SimulatedNode slowNode = dataNodes.getLast();
    SimulatedNode partner = findPartner(slowNode);
    Runnable restart = checked.supervisor.holdNode(partner);
    partner.getMachine().killProcess();
    runSeconds(1);
    startLoad(List.of(dataNodes.getFirst(), dataNodes.get(1)), 50);
    slowNode.getMachine().setSyncNanos(Nanos.ofSeconds(1));
    runSeconds(30);

    assertThat(listSlowNodes()).containsExactly(slowNode.getName());
    assertThat(describeDamage()).isEqualTo(NO_DAMAGE);
    assertThat(load.takeMaxWriteMillis()).isLessThan(6000);
    restart.run();
  }

  @Test
  void shardsStayAvailableWithoutThePartnerOfASlowNode() {
    SimulatedNode slowNode = dataNodes.getLast();
    SimulatedNode partner = findPartner(slowNode);
    startLoad(dataNodes, 10);
    slowNode.getMachine().setSyncNanos(Nanos.ofSeconds(1));
    runSeconds(30);
    load.stopLoad();
    endFaults();
    assertThat(listSlowNodes()).containsExactly(slowNode.getName());

    checked.verifyAvailabilityWithout(partner, indices);
  }

  @Test
  void noNodeIsSlowIfAllDisksAre() {
    startLoad(dataNodes, 50);
    dataNodes.forEach(node -> node.getMachine().setSyncNanos(Nanos.ofMillis(500)));
    runSeconds(40);

    assertThat(listSlowNodes()).isEmpty();
    assertThat(load.getInSyncRemovalCount()).isZero();
  }

  /** Without a refresh interval, writes also wait for the lease of the removed copies. */
  @ParameterizedTest
  @CsvSource({"1s, 7000", ", 7200"})
  void nodeWhoseDataLoopStartsNoTaskIsFailed(String refreshInterval, long maxWriteMillis) {
    if (refreshInterval != null) {
      checked.admin.createIndex(
          cluster.listMasters().getFirst().getProcess(),
          checked.admin.describeIndex(
              "periodic",
              48,
              1,
              SteadyLoad.spreadCopies(96, 12)
                  .withSetting("index.refresh_interval", refreshInterval)),
          indices::addFirst);
      checked.waitUntilGreen(_ -> true);
      runSeconds(15);
    }
    startLoad(dataNodes.subList(0, 11), 50);
    dataNodes.getLast().getMachine().setLoopStalled(Lane.Kind.DATA, true);
    runSeconds(15);

    assertThat(describeDamage()).isEqualTo("1 evictions, 0 red shards");
    assertThat(load.takeMaxWriteMillis()).isLessThan(maxWriteMillis);
  }

  /** The limit on slow nodes must not apply to nodes that their peers cannot reach. */
  @Test
  void zoneThatReachesOnlyTheMastersFailsOverWhole() {
    List<SimulatedNode> zone =
        dataNodes.stream().filter(node -> node.getZone().equals("zone-0")).toList();
    List<SimulatedNode> others = dataNodes.stream().filter(node -> !zone.contains(node)).toList();
    startLoad(others, 100);
    network.partitionNetwork(listAddresses(zone), listAddresses(others));
    runSeconds(15);
    load.takeMaxWriteMillis();
    runSeconds(5);

    assertThat(load.takeMaxWriteMillis()).isLessThan(100);
    assertThat(describeDamage()).isEqualTo("4 evictions, 0 red shards");
  }

  @Test
  void isolatedNodeKeepsItsLastCopiesWhileItsOtherPrimariesFailOver() {
    SimulatedNode isolated = dataNodes.getLast();
    SimulatedNode partner = findPartner(isolated);
    Runnable restart = checked.supervisor.holdNode(partner);
    partner.getMachine().killProcess();
    runSeconds(1);
    List<SimulatedNode> others =
        dataNodes.stream().filter(node -> node != isolated && node != partner).toList();
    List<ShardId> lastCopyShards =
        listShardsWithPrimary(isolated).stream()
            .filter(id -> getState().getShard(id).listActiveCopies(getState()).size() == 1)
            .toList();
    assertThat(listShardsWithPrimary(isolated)).hasSizeGreaterThan(lastCopyShards.size());
    startLoad(dataNodes.stream().filter(node -> node != partner).toList(), 200);
    runSeconds(3);
    Cancellable relayBlock = network.blockRelays();
    network.partitionNetwork(List.of(isolated.getAddress()), listAddresses(others));

    runSeconds(4);

    assertThat(listShardsWithPrimary(isolated)).isNotEmpty().isEqualTo(lastCopyShards);
    assertThat(describeDamage()).isEqualTo(NO_DAMAGE);
    relayBlock.cancelTask();
    network.healPartitions();
    runSeconds(7);
    assertThat(listSlowNodes()).isEmpty();
    restart.run();
  }

  @Test
  void indexWithoutReplicasNeitherTurnsRedNorDelaysTheFailoverOfOtherIndices() {
    checked.admin.createIndex(
        cluster.listMasters().getFirst().getProcess(),
        checked.admin.describeIndex("unreplicated", 12, 0, SteadyLoad.spreadCopies(12, 12)),
        indices::add);
    checked.waitUntilGreen(_ -> true);
    SimulatedNode isolated = dataNodes.getLast();
    List<SimulatedNode> others = dataNodes.subList(0, 11);
    startLoad(others, 100);
    Cancellable relayBlock = network.blockRelays();
    network.partitionNetwork(List.of(isolated.getAddress()), listAddresses(others));

    runSeconds(30);

    assertThat(load.takeMaxWriteMillis()).isLessThan(3000);
    assertThat(listSlowNodes()).containsExactly(isolated.getName());
    assertThat(describeDamage()).isEqualTo(NO_DAMAGE);
    relayBlock.cancelTask();
  }

  /** Each node of that index has at most one replication partner, and its primary gets no write. */
  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3})
  void isolatedNodesWithoutReplicationTrafficFailOver(int islandSize) {
    checked.admin.createIndex(
        cluster.listMasters().getFirst().getProcess(),
        checked.admin.describeIndex("small", 1, 1, Settings.EMPTY),
        indices::addFirst);
    checked.waitUntilGreen(_ -> true);
    SimulatedNode isolated =
        dataNodes.stream()
            .filter(node -> !listShardsWithPrimary(node).isEmpty())
            .findFirst()
            .orElseThrow();
    List<SimulatedNode> island =
        Stream.concat(
                Stream.of(isolated),
                dataNodes.stream()
                    .filter(node -> node != isolated && node.getZone().equals(isolated.getZone())))
            .limit(islandSize)
            .toList();
    List<SimulatedNode> others = dataNodes.stream().filter(node -> !island.contains(node)).toList();
    startLoad(others, 20);
    runSeconds(3);
    Cancellable relayBlock = network.blockRelays();
    network.partitionNetwork(listAddresses(island), listAddresses(others));

    runSeconds(10);

    assertThat(describeDamage()).isEqualTo(islandSize + " evictions, 0 red shards");
    assertThat(load.takeMaxWriteMillis()).isLessThan(3000);
    relayBlock.cancelTask();
  }

  @Test
  void noNodeIsMarkedAsSlowWhileMostAreColdAfterARestart() {
    dataNodes.forEach(node -> node.getMachine().killProcess());
    runSeconds(1);
    checked.waitUntilGreen(_ -> true);
    startLoad(dataNodes, 20);
    dataNodes.getLast().getMachine().setSyncNanos(Nanos.ofMillis(600));

    runSeconds(60);
    assertThat(listSlowNodes()).isEmpty();

    runSeconds(35);
    assertThat(listSlowNodes()).containsExactly(dataNodes.getLast().getName());
  }

  @Test
  void electionDoesNotEndTheWarmUpOfRestartedNodes() {
    dataNodes.forEach(node -> node.getMachine().killProcess());
    runSeconds(1);
    checked.waitUntilGreen(_ -> true);
    cluster.findLeader().node().getMachine().killProcess();
    startLoad(dataNodes, 20);
    dataNodes.getLast().getMachine().setSyncNanos(Nanos.ofMillis(600));

    runSeconds(60);

    assertThat(listSlowNodes()).isEmpty();
  }

  /** Both first pauses are too long to count as lateness. */
  @ParameterizedTest
  @CsvSource({"2, 1", "5, 2"})
  void onlyANodeThatHasRejoinedAtOnceGetsNoFurtherEarlyMark(int pauseSeconds, int evictionCount) {
    SimulatedMachine machine = dataNodes.getLast().getMachine();
    startLoad(dataNodes.subList(0, 11), 20);
    machine.setPaused(true);
    runSeconds(pauseSeconds);
    machine.setPaused(false);
    runSeconds(10);

    machine.setPaused(true);
    runSeconds(1);

    assertThat(load.getEvictionCount()).isEqualTo(evictionCount);
  }

  @Test
  void slowNodeKeepsItsMarkThroughAnEviction() {
    SimulatedNode slowNode = dataNodes.getLast();
    startLoad(dataNodes.subList(0, 11), 20);
    slowNode.getMachine().setSyncNanos(Nanos.ofSeconds(1));
    runSeconds(25);

    for (int pauseSeconds : List.of(4, 12)) {
      slowNode.getMachine().setPaused(true);
      runSeconds(pauseSeconds);
      slowNode.getMachine().setPaused(false);
      runSeconds(3);

      assertThat(load.getEvictionCount()).isEqualTo(pauseSeconds < 6 ? 0 : 1);
      assertThat(listSlowNodes()).containsExactly(slowNode.getName());
    }
  }

  /** The state lane's connection, which the node has opened, still carries the master's answers. */
  @Test
  void primaryWithABlockedPortIsReplacedAndRemovesNoReplica() {
    SimulatedNode blocked = dataNodes.getLast();
    startLoad(dataNodes, 100);
    Cancellable filter =
        network.addFilter(
            (source, destination, message) ->
                !destination.equals(blocked.getAddress())
                    || (!cluster.getNode(source).isDataNode()
                        && !(message instanceof Heartbeat.Reply)));
    runSeconds(10);

    assertThat(describeDamage()).isEqualTo("1 evictions, 0 red shards");
    filter.cancelTask();
  }

  @Test
  void leaderThatCannotReachBothCopiesOfAShardHandsOver() {
    SimulatedNode leader = cluster.findLeader().node();
    List<SimulatedNode> pair = List.of(dataNodes.getLast(), findPartner(dataNodes.getLast()));
    startLoad(dataNodes.stream().filter(node -> !pair.contains(node)).toList(), 50);
    network.partitionNetwork(List.of(leader.getAddress()), listAddresses(pair));
    runSeconds(10);
    long term = getState().term();
    runSeconds(20);

    assertThat(cluster.findLeader().node()).isNotEqualTo(leader);
    assertThat(getState().term()).isEqualTo(term);
    assertThat(load.takeMaxWriteMillis()).isLessThan(8000);
  }

  /** Each election would restart the delay of the slow node's rebuild. */
  @Test
  void stalledLinkOfASlowNodeCausesNoElection() {
    SimulatedNode slowNode = dataNodes.getLast();
    NodeAddress leader = cluster.findLeader().node().getAddress();
    long term = getState().term();
    startLoad(dataNodes.subList(0, 11), 20);
    slowNode.getMachine().setSyncNanos(Nanos.ofSeconds(1));
    runSeconds(25);

    network.blockOneWay(leader, slowNode.getAddress());
    runSeconds(8);

    assertThat(getState().term()).isEqualTo(term);
    assertThat(describeDamage()).isEqualTo(NO_DAMAGE);
  }

  @Test
  void lossyLinkOfAnOnlineNodeCausesNoElection() {
    NodeAddress lossy = dataNodes.getLast().getAddress();
    NodeAddress leader = cluster.findLeader().node().getAddress();
    long term = getState().term();
    startLoad(dataNodes, 20);
    AtomicInteger replyCount = new AtomicInteger();
    Cancellable filter =
        network.addFilter(
            (source, destination, message) ->
                !source.equals(leader)
                    || !destination.equals(lossy)
                    || (message instanceof Heartbeat.Reply
                        ? replyCount.incrementAndGet() % 2 == 0
                        : !(message instanceof Rpc.Call)));

    runSeconds(15);

    assertThat(getState().term()).isEqualTo(term);
    assertThat(describeDamage()).isEqualTo(NO_DAMAGE);
    filter.cancelTask();
  }

  /** Handing over to any master that reaches a node which the leader does not would cycle. */
  @Test
  void mastersThatReachEquallyManyNodesKeepTheirLeader() {
    long term = getState().term();
    startLoad(dataNodes.subList(3, 12), 10);
    for (int i = 0; i < 3; i++) {
      network.partitionNetwork(
          List.of(cluster.listMasters().get(i).getAddress()),
          List.of(dataNodes.get(i).getAddress()));
    }
    runSeconds(30);

    assertThat(getState().term()).isEqualTo(term);
  }

  private void assertThatWritesRecoverWithout(
      SimulatedNode slowNode, long faultMillis, String expectedDamage) {
    runSeconds(25);
    assertThat(load.takeMaxWriteMillis()).isGreaterThan(faultMillis);
    runSeconds(5);
    load.takeMaxWriteMillis();
    runSeconds(10);
    assertThat(listSlowNodes()).containsExactly(slowNode.getName());
    assertThat(describeDamage()).isEqualTo(expectedDamage);
    assertThat(load.takeMaxWriteMillis()).isLessThan(100);
  }

  private void stopPeriodically(SimulatedMachine machine, long stopMillis) {
    if (!faultsEnded) {
      machine.setPaused(true);
      simulation.scheduleEvent(Nanos.ofMillis(stopMillis), () -> machine.setPaused(false));
      simulation.scheduleEvent(
          Nanos.ofMillis(stopMillis + 100), () -> stopPeriodically(machine, stopMillis));
    }
  }

  /** Returns a node that has the other copy of one of the shards of {@code node}. */
  private SimulatedNode findPartner(SimulatedNode node) {
    NodeId nodeId = node.getProcess().getIdentity().id();
    return getState().getIndex(indices.getFirst().uuid()).shards().stream()
        .filter(routing -> routing.findCopy(nodeId) != null)
        .flatMap(routing -> routing.copies().stream())
        .filter(copy -> !copy.nodeId().equals(nodeId))
        .map(copy -> cluster.getNode(getState().getNode(copy.nodeId()).getAddress()))
        .findFirst()
        .orElseThrow();
  }

  private List<ShardId> listShardsWithPrimary(SimulatedNode node) {
    ClusterState state = getState();
    NodeId nodeId = node.getProcess().getIdentity().id();
    return state.listShardIds().stream()
        .filter(id -> id.index().equals(indices.getFirst().uuid()))
        .filter(id -> state.getShard(id).findActivePrimary(state).nodeId().equals(nodeId))
        .toList();
  }

  private boolean isJoined(SimulatedNode node) {
    NodeProcess process = node.findProcess();
    return process != null && getState().findProcess(process.getIdentity()) != null;
  }

  private String describeDamage() {
    return load.getEvictionCount() + " evictions, " + load.getMaxRedShardCount() + " red shards";
  }

  private List<String> listSlowNodes() {
    return getState().nodes().values().stream().filter(NodeInfo::slow).map(NodeInfo::name).toList();
  }

  private static List<NodeAddress> listAddresses(List<SimulatedNode> nodes) {
    return nodes.stream().map(SimulatedNode::getAddress).toList();
  }

  private void startLoad(List<SimulatedNode> clients, int writesPerSecond) {
    load = new SteadyLoad(checked, indices.getFirst(), clients, writesPerSecond);
  }

  private void endFaults() {
    faultsEnded = true;
    network.healPartitions();
    for (SimulatedNode node : cluster.listNodes()) {
      node.getMachine().setCpuModel(CpuModel.FREE);
      node.getMachine().setSyncNanos(0);
      node.getMachine().setPaused(false);
      node.getMachine().setLoopStalled(Lane.Kind.DATA, false);
    }
  }

  private void runSeconds(int seconds) {
    simulation.runFor(Nanos.ofSeconds(seconds));
  }

  private ClusterState getState() {
    return checked.checker.getLatestState();
  }
}
