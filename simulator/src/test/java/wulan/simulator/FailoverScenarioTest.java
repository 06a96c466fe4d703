package wulan.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import wulan.runtime.Cancellable;
import wulan.runtime.Nanos;
import wulan.runtime.ShardId;
import wulan.runtime.network.NodeAddress;
import wulan.simulation.SimulatedNetwork;
import wulan.simulation.Simulation;
import wulan.simulator.cluster.ClusterShape;
import wulan.simulator.cluster.NodeProcess;
import wulan.simulator.cluster.SimulatedCluster;
import wulan.simulator.cluster.SimulatedNode;
import wulan.state.ClusterState;
import wulan.state.index.IndexMetadata;
import wulan.state.node.MarkShuttingDownRequest;
import wulan.state.settings.ClusterSettings;
import wulan.state.shard.ShardRouting;

/**
 * When the master marks silent nodes offline, in virtual time and under steady writes, with 48
 * shards of two copies on twelve data nodes in three zones.
 */
class FailoverScenarioTest {
  private final CheckedCluster checked =
      new CheckedCluster(new Simulation(1), ClusterShape.createShape(12, 3));
  private final SimulatedCluster cluster = checked.cluster;
  private final Simulation simulation = checked.simulation;
  private final List<SimulatedNode> dataNodes = cluster.listDataNodes();
  private final List<IndexMetadata> indices = new ArrayList<>();
  private SteadyLoad load;

  @BeforeEach
  void createIndex() {
    checked.supervisor.superviseNodes();
    checked.waitUntilGreen(_ -> true);
    createIndex("listings", 1);
  }

  @AfterEach
  void verifyGuarantees() {
    load.stopLoad();
    simulation.getNetwork().healPartitions();
    cluster.listNodes().forEach(node -> node.getMachine().setPaused(false));
    checked.verifyGuarantees(() -> indices);
  }

  @Test
  void frozenNodeIsMarkedEarly() {
    startLoad(dataNodes.subList(1, 12));
    pauseNodes(dataNodes.subList(0, 1), 3000);

    assertThat(load.getEvictionCount()).isOne();
    assertThat(load.takeMaxWriteMillis()).isLessThan(1000);
  }

  /** The time until the mark depends on where in the heartbeat interval the fault begins. */
  @ParameterizedTest
  @ValueSource(longs = {0, 130, 260})
  void nodeThatReceivesNothingIsMarkedEarly(long delayMillis) {
    startLoad(dataNodes.subList(1, 12));
    simulation.runFor(Nanos.ofMillis(delayMillis));
    cluster
        .listNodes()
        .forEach(
            node ->
                simulation
                    .getNetwork()
                    .blockOneWay(node.getAddress(), dataNodes.getFirst().getAddress()));
    simulation.runFor(Nanos.ofSeconds(5));

    assertThat(load.getEvictionCount()).isOne();
    assertThat(load.getMaxRedShardCount()).isZero();
    assertThat(load.takeMaxWriteMillis()).isLessThan(1250);
  }

  /** The writes enter at every node, also at the two that are separated. */
  @ParameterizedTest
  @CsvSource({"true, true", "true, false", "false, true"})
  void separatedPairDelaysNoWriteForASecondAndKeepsItsCopies(
      boolean blocksFirstSender, boolean blocksSecondSender) {
    List<NodeAddress> pair = listCopyHolders();
    startLoad(dataNodes);
    if (blocksFirstSender) {
      simulation.getNetwork().blockOneWay(pair.getFirst(), pair.getLast());
    }
    if (blocksSecondSender) {
      simulation.getNetwork().blockOneWay(pair.getLast(), pair.getFirst());
    }
    simulation.runFor(Nanos.ofSeconds(8));

    assertThat(load.takeMaxWriteMillis()).isLessThan(1000);
    assertThat(load.getEvictionCount()).isZero();
    assertThat(load.getInSyncRemovalCount()).isZero();
  }

  /** A loss delays the later messages of its connection too if {@code ordered} is set. */
  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void writesAvoidALossyLinkBetweenTwoNodes(boolean ordered) {
    List<NodeAddress> pair = listCopyHolders();
    startLoad(pair.stream().map(cluster::getNode).toList());
    SimulatedNetwork.DelayRule losses =
        (source, destination, _) ->
            !source.equals(destination)
                    && pair.containsAll(List.of(source, destination))
                    && simulation.getRandom().nextInt(10) == 0
                ? Nanos.ofMillis(210)
                : 0;
    SimulatedNetwork network = simulation.getNetwork();
    Cancellable rule =
        ordered ? network.addRetransmissionRule(losses) : network.addDelayRule(losses);
    simulation.runFor(Nanos.ofSeconds(20));
    assertThat(load.takeMaxWriteMillis()).isGreaterThan(200);
    simulation.runFor(Nanos.ofSeconds(10));

    assertThat(load.takeMaxWriteMillis()).isLessThan(100);
    assertThat(load.getEvictionCount()).isZero();
    assertThat(load.getInSyncRemovalCount()).isZero();
    rule.cancelTask();
  }

  /** Two nodes are drained and two announce their stop, each while its primaries take writes. */
  @ParameterizedTest
  @ValueSource(longs = {0, 400})
  void handOversFailNoWrite(long leaseDelayMillis) {
    Cancellable lapses = checked.delayLeaseReplies(Nanos.ofMillis(leaseDelayMillis));
    startLoad(dataNodes);
    long termSum = sumPrimaryTerms();
    NodeProcess client = cluster.listMasters().getFirst().getProcess();
    String exclusionKey = ClusterSettings.EXCLUDED_NAMES.key();
    checked.admin.updateClusterSetting(
        client, exclusionKey, dataNodes.get(0).getName() + "," + dataNodes.get(1).getName());
    simulation.runFor(Nanos.ofSeconds(3));
    List<SimulatedNode> stoppingNodes = List.of(dataNodes.get(2), dataNodes.get(5));
    for (SimulatedNode node : stoppingNodes) {
      checked.admin.submitRequest(node.getProcess(), new MarkShuttingDownRequest(), _ -> {});
      simulation.runFor(Nanos.ofSeconds(2));
    }
    load.stopLoad();
    checked.waitUntilAnswered();

    assertThat(sumPrimaryTerms() - termSum).as("hand-overs").isGreaterThanOrEqualTo(8);
    assertThat(checked.documents.takeFailures()).isEmpty();
    assertThat(load.getEvictionCount()).isZero();
    lapses.cancelTask();
    stoppingNodes.forEach(node -> node.getMachine().killProcess());
  }

  @Test
  void roundTripOf20MillisEvictsNoNodeAndEndsNoLease() {
    Cancellable rule =
        simulation
            .getNetwork()
            .addDelayRule(
                (source, destination, _) ->
                    cluster.getNode(source).getZone().equals(cluster.getNode(destination).getZone())
                        ? 0
                        : Nanos.ofMillis(10));
    startLoad(dataNodes);

    boolean leaseEnded =
        simulation.tryRunUntil(
            () ->
                cluster.listProcesses().stream()
                    .anyMatch(process -> !process.getClusterView().hasLease()),
            Nanos.ofSeconds(10));

    assertThat(leaseEnded).isFalse();
    assertThat(load.getEvictionCount()).isZero();
    rule.cancelTask();
  }

  @Test
  void pausesOf200MillisEvictNoNode() {
    startLoad(dataNodes);
    List<SimulatedNode> paused = List.of();
    for (int pauseCount = 0; pauseCount < 100; pauseCount++) {
      // Consecutive pauses of one node would be a single longer one.
      List<SimulatedNode> candidates = new ArrayList<>(cluster.listNodes());
      candidates.removeAll(paused);
      paused = List.of(cluster.drawElement(candidates));
      pauseNodes(paused, 200);
    }

    assertThat(load.getEvictionCount()).isZero();
    assertThat(load.getInSyncRemovalCount()).isZero();
  }

  @Test
  void nodeWithALastCopyIsNotMarkedEarly() {
    createIndex("unreplicated", 0);
    startLoad(dataNodes.subList(1, 12));
    pauseNodes(dataNodes.subList(0, 1), 1000);

    assertThat(load.getEvictionCount()).isZero();
  }

  @Test
  void atMostTwoNodesAreMarkedEarlyIn30Seconds() {
    startLoad(dataNodes.subList(5, 12));
    for (SimulatedNode node : dataNodes.subList(0, 5)) {
      pauseNodes(List.of(node), 1000);
      simulation.runFor(Nanos.ofSeconds(4));
    }

    assertThat(load.getEvictionCount()).isEqualTo(2);
  }

  @Test
  void newMasterStartsFromTheSilenceThatItObservedAsAFollower() {
    String zone = cluster.findLeader().node().getZone();
    startLoad(dataNodes.stream().filter(node -> !node.getZone().equals(zone)).toList());
    pauseNodes(
        cluster.listNodes().stream().filter(node -> node.getZone().equals(zone)).toList(), 5000);

    assertThat(load.getMaxRedShardCount()).isZero();
    assertThat(load.takeMaxWriteMillis()).isLessThan(2300);
  }

  /** That follower heard no data node, which says nothing about them. */
  @Test
  void masterThatWasCutOffFromTheDataNodesEvictsNoneAfterItsElection() {
    startLoad(dataNodes);
    SimulatedNode leader = cluster.findLeader().node();
    simulation
        .getNetwork()
        .partitionNetwork(
            cluster.listMasters().stream()
                .filter(node -> node != leader)
                .map(SimulatedNode::getAddress)
                .toList(),
            dataNodes.stream().map(SimulatedNode::getAddress).toList());
    simulation.runFor(Nanos.ofSeconds(3));
    simulation.getNetwork().healPartitions();
    // After a partition, each connection resumes with its next retransmission.
    Cancellable filter =
        simulation
            .getNetwork()
            .addFilter(
                (source, destination, _) ->
                    !(source.equals(dataNodes.getFirst().getAddress())
                        && cluster.getNode(destination).isMasterEligible()));
    leader.getProcess().services().getMasterService().transferMastership(() -> {});
    simulation.runFor(Nanos.ofMillis(400));
    filter.cancelTask();
    simulation.runFor(Nanos.ofSeconds(3));

    assertThat(cluster.findLeader().node()).isNotEqualTo(leader);
    assertThat(load.getEvictionCount()).isZero();
  }

  private long sumPrimaryTerms() {
    return checked.checker.getLatestState().getIndex(indices.getFirst().uuid()).shards().stream()
        .mapToLong(ShardRouting::primaryTerm)
        .sum();
  }

  /** Returns the addresses of the two copies of shard 0. */
  private List<NodeAddress> listCopyHolders() {
    ClusterState state = checked.checker.getLatestState();
    return state.getShard(new ShardId(indices.getFirst().uuid(), 0)).copies().stream()
        .map(copy -> state.getNode(copy.nodeId()).getAddress())
        .toList();
  }

  private void createIndex(String name, int replicaCount) {
    checked.admin.createIndex(
        cluster.listMasters().getFirst().getProcess(),
        checked.admin.describeIndex(
            name, 48, replicaCount, SteadyLoad.spreadCopies(48 * (1 + replicaCount), 12)),
        indices::add);
    checked.waitUntilGreen(_ -> true);
    simulation.runFor(Nanos.ofSeconds(5));
  }

  private void startLoad(List<SimulatedNode> clients) {
    load = new SteadyLoad(checked, indices.getFirst(), clients, 100);
    simulation.runFor(Nanos.ofSeconds(1));
  }

  private void pauseNodes(List<SimulatedNode> nodes, long millis) {
    nodes.forEach(node -> node.getMachine().setPaused(true));
    simulation.runFor(Nanos.ofMillis(millis));
    nodes.forEach(node -> node.getMachine().setPaused(false));
  }
}
