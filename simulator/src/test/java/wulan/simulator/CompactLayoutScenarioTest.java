package wulan.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.function.BiPredicate;
import java.util.function.Predicate;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import wulan.runtime.Cancellable;
import wulan.runtime.Nanos;
import wulan.runtime.NodeId;
import wulan.runtime.network.NodeAddress;
import wulan.simulation.SimulatedNetwork;
import wulan.simulation.Simulation;
import wulan.simulator.cluster.ClusterShape;
import wulan.simulator.cluster.SimulatedNode;
import wulan.state.ClusterState;
import wulan.state.index.IndexMetadata;
import wulan.state.node.NodeInfo;
import wulan.state.settings.Settings;
import wulan.state.shard.ShardRouting;

/**
 * Faults of {@link FailoverScenarioTest}, {@link SlowNodeScenarioTest} and {@link
 * NoisyHostScenarioTest} with the same limits, on an index in the default layout of two mirrored
 * groups. Each fault affects a node that holds copies.
 */
class CompactLayoutScenarioTest {
  private final List<IndexMetadata> indices = new ArrayList<>();
  private final List<Cancellable> rules = new ArrayList<>();
  private long seed = 1;
  private Simulation simulation;
  private SimulatedNetwork network;
  private CheckedCluster checked;
  private SteadyLoad load;

  /** The node with the primary of shard 0. */
  private SimulatedNode victim;

  /** The node with the other copy of each shard of {@link #victim}. */
  private SimulatedNode mirror;

  @AfterEach
  void verifyGuarantees() {
    load.stopLoad();
    rules.forEach(Cancellable::cancelTask);
    network.healPartitions();
    for (SimulatedNode node : checked.cluster.listNodes()) {
      node.getMachine().setPaused(false);
      node.getMachine().setSyncNanos(0);
    }
    checked.verifyGuarantees(() -> indices);
  }

  @Test
  void killedNodeFailsOverToItsMirror() {
    startCluster(12, 1, 48);
    startLoad(node -> node != victim, 100);
    Runnable restart = checked.supervisor.holdNode(victim);
    victim.getMachine().killProcess();
    runSeconds(3);
    restart.run();

    assertNoRedShard(0);
    assertThat(load.takeMaxWriteMillis()).isLessThan(1000);
  }

  @Test
  void frozenNodeIsMarkedEarly() {
    startCluster(12, 1, 48);
    startLoad(node -> node != victim, 100);
    pauseNodes(node -> node == victim, 3000);

    assertNoRedShard(1);
    assertThat(load.takeMaxWriteMillis()).isLessThan(1000);
  }

  @Test
  void nodeThatReceivesNothingIsMarkedEarly() {
    startCluster(12, 1, 48);
    startLoad(node -> node != victim, 100);
    checked
        .cluster
        .listNodes()
        .forEach(node -> network.blockOneWay(node.getAddress(), victim.getAddress()));
    runSeconds(5);

    assertNoRedShard(1);
    assertThat(load.takeMaxWriteMillis()).isLessThan(1250);
  }

  @Test
  void separatedPairDelaysNoWriteForASecondAndKeepsItsCopies() {
    startCluster(12, 1, 48);
    startLoad(_ -> true, 100);
    network.partitionNetwork(List.of(victim.getAddress()), List.of(mirror.getAddress()));
    runSeconds(8);

    assertThat(load.takeMaxWriteMillis()).isLessThan(1000);
    assertNoRedShard(0);
    assertThat(load.getInSyncRemovalCount()).isZero();
  }

  @Test
  void writesAvoidALossyLinkOfAMirroredPair() {
    assertWritesAvoidLossyLink(true);
  }

  @Test
  @ExpectedToFail(
      value = "The pair keeps using its direct link if later messages overtake the delayed ones.",
      withExceptions = AssertionError.class)
  void writesAvoidALossyLinkOfAMirroredPairThatReordersMessages() {
    assertWritesAvoidLossyLink(false);
  }

  @Test
  void nodeWithALossyLinkLosesItsCopies() {
    assertWritesRecoverFromLossyNode(true);
  }

  /** About a third of the seeds meet the limit, so one seed would not show the bug reliably. */
  @Test
  @ExpectedToFail(
      value = "The slow mark and the rebuild from one mirror take over 30 s.",
      withExceptions = AssertionError.class)
  void nodeWithALossyLinkThatReordersMessagesLosesItsCopies() {
    for (seed = 1; seed <= 8; seed++) {
      assertWritesRecoverFromLossyNode(false);
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void hostWithSlowDisksLosesItsCopies(int nodesPerHost) {
    startCluster(nodesPerHost == 1 ? 12 : 18, nodesPerHost, 48);
    runSeconds(10);
    startLoad(_ -> true, 50);
    List<SimulatedNode> slowNodes = listDataNodes(this::isOnVictimHost);
    slowNodes.forEach(node -> node.getMachine().setSyncNanos(Nanos.ofSeconds(1)));

    assertWritesRecoverWithout(slowNodes, 400);
  }

  @Test
  void firstPauseOfAHostEvictsNoNode() {
    startCluster(18, 2, 36);
    startLoad(_ -> true, 20);
    pauseNodes(this::isOnVictimHost, 1490);
    runSeconds(2);

    assertNoRedShard(0);
    assertThat(load.getInSyncRemovalCount()).isZero();
    assertThat(checked.documents.takeFailures()).isEmpty();
  }

  @Test
  void frozenHostFailsOverAfterTheLongestPause() {
    startCluster(18, 2, 36);
    startLoad(node -> !isOnVictimHost(node), 100);
    pauseNodes(this::isOnVictimHost, 4000);

    assertNoRedShard(2);
    assertThat(load.takeMaxWriteMillis()).isLessThan(2100);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void zoneFailsOverWithTheMaster(int nodesPerHost) {
    startCluster(nodesPerHost == 1 ? 12 : 18, nodesPerHost, 48);
    if (!hasPrimaryInMasterZone()) {
      // Only one of the three zones can lack copies.
      checked.cluster.findLeader().services().getMasterService().transferMastership(() -> {});
      runSeconds(5);
    }
    assertThat(hasPrimaryInMasterZone()).isTrue();
    String zone = checked.cluster.findLeader().node().getZone();
    startLoad(node -> !node.getZone().equals(zone), 100);
    pauseNodes(node -> node.getZone().equals(zone), 5000);

    assertThat(load.getMaxRedShardCount()).isZero();
    assertThat(load.takeMaxWriteMillis()).isLessThan(2300);
  }

  private void assertWritesAvoidLossyLink(boolean ordered) {
    startCluster(12, 1, 48);
    startLoad(node -> node == victim || node == mirror, 100);
    List<NodeAddress> pair = List.of(victim.getAddress(), mirror.getAddress());
    addLossRule(
        ordered,
        (source, destination) ->
            !source.equals(destination) && pair.containsAll(List.of(source, destination)));
    runSeconds(20);
    assertThat(load.takeMaxWriteMillis()).isGreaterThan(200);
    runSeconds(10);

    assertNoRedShard(0);
    assertThat(load.getInSyncRemovalCount()).isZero();
    assertThat(load.takeMaxWriteMillis()).as("longest write after 20 s").isLessThan(100);
  }

  private void assertWritesRecoverFromLossyNode(boolean ordered) {
    startCluster(12, 1, 48);
    runSeconds(10);
    startLoad(node -> node != victim, 50);
    NodeAddress address = victim.getAddress();
    addLossRule(
        ordered, (source, destination) -> source.equals(address) != destination.equals(address));

    assertWritesRecoverWithout(List.of(victim), ordered ? 400 : 200);
  }

  private void assertWritesRecoverWithout(List<SimulatedNode> slowNodes, long faultMillis) {
    runSeconds(25);
    assertThat(load.takeMaxWriteMillis()).isGreaterThan(faultMillis);
    runSeconds(5);
    load.takeMaxWriteMillis();
    runSeconds(10);

    assertThat(getState().nodes().values())
        .filteredOn(NodeInfo::slow)
        .map(NodeInfo::name)
        .contains(victim.getName())
        .isSubsetOf(slowNodes.stream().map(SimulatedNode::getName).toList());
    assertNoRedShard(0);
    assertThat(load.takeMaxWriteMillis()).as("longest write after 30 s").isLessThan(100);
  }

  private void assertNoRedShard(int expectedEvictionCount) {
    assertThat(load.getMaxRedShardCount()).as("red shards").isZero();
    assertThat(load.getEvictionCount()).as("evictions").isEqualTo(expectedEvictionCount);
  }

  private void startCluster(int nodeCount, int nodesPerHost, int shardCount) {
    indices.clear();
    rules.clear();
    simulation = new Simulation(seed);
    network = simulation.getNetwork();
    checked =
        new CheckedCluster(
            simulation, ClusterShape.createShape(nodeCount, 3).withDataNodesPerHost(nodesPerHost));
    checked.supervisor.superviseNodes();
    checked.waitUntilGreen(_ -> true);
    checked.admin.createIndex(
        checked.cluster.listMasters().getFirst().getProcess(),
        checked.admin.describeIndex("listings", shardCount, 1, Settings.EMPTY),
        indices::add);
    checked.waitUntilGreen(_ -> true);
    runSeconds(5);

    victim = getPrimaryNode(listShards().getFirst());
    List<SimulatedNode> pair = listCopyNodes(listShards().getFirst());
    mirror = pair.getFirst() == victim ? pair.getLast() : pair.getFirst();
    assertThat(listShards())
        .as("shards of the mirrored pair")
        .filteredOn(routing -> listCopyNodes(routing).containsAll(pair))
        .hasSize(shardCount / 2);
  }

  private void startLoad(Predicate<SimulatedNode> isClient, int writesPerSecond) {
    load = new SteadyLoad(checked, indices.getFirst(), listDataNodes(isClient), writesPerSecond);
    runSeconds(1);
  }

  /**
   * Delays a tenth of the messages of the selected links by a retransmission timeout, and the later
   * messages of their connections too if {@code ordered} is set.
   */
  private void addLossRule(boolean ordered, BiPredicate<NodeAddress, NodeAddress> isLossy) {
    SimulatedNetwork.DelayRule losses =
        (source, destination, _) ->
            isLossy.test(source, destination) && simulation.getRandom().nextInt(10) == 0
                ? Nanos.ofMillis(210)
                : 0;
    rules.add(ordered ? network.addRetransmissionRule(losses) : network.addDelayRule(losses));
  }

  private void pauseNodes(Predicate<SimulatedNode> isPaused, long millis) {
    List<SimulatedNode> nodes = checked.cluster.listNodes().stream().filter(isPaused).toList();
    nodes.forEach(node -> node.getMachine().setPaused(true));
    simulation.runFor(Nanos.ofMillis(millis));
    nodes.forEach(node -> node.getMachine().setPaused(false));
  }

  private boolean hasPrimaryInMasterZone() {
    String zone = checked.cluster.findLeader().node().getZone();
    return listShards().stream()
        .anyMatch(routing -> getPrimaryNode(routing).getZone().equals(zone));
  }

  private boolean isOnVictimHost(SimulatedNode node) {
    return node.getAddress().host().equals(victim.getAddress().host());
  }

  private List<SimulatedNode> listDataNodes(Predicate<SimulatedNode> condition) {
    return checked.cluster.listDataNodes().stream().filter(condition).toList();
  }

  private List<SimulatedNode> listCopyNodes(ShardRouting routing) {
    return routing.copies().stream().map(copy -> getNode(copy.nodeId())).toList();
  }

  private SimulatedNode getPrimaryNode(ShardRouting routing) {
    return getNode(routing.findActivePrimary(getState()).nodeId());
  }

  private SimulatedNode getNode(NodeId nodeId) {
    return checked.cluster.getNode(getState().getNode(nodeId).getAddress());
  }

  private List<ShardRouting> listShards() {
    return getState().getIndex(indices.getFirst().uuid()).shards();
  }

  private ClusterState getState() {
    return checked.checker.getLatestState();
  }

  private void runSeconds(int seconds) {
    simulation.runFor(Nanos.ofSeconds(seconds));
  }
}
