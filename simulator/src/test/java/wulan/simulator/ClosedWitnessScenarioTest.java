package wulan.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;
import wulan.lease.LeaseReply;
import wulan.master.protocol.Heartbeat;
import wulan.runtime.Cancellable;
import wulan.runtime.Nanos;
import wulan.runtime.codec.FormatVersions;
import wulan.simulation.Simulation;
import wulan.simulator.cluster.SimulatedNode;
import wulan.simulator.fault.MessageKinds;
import wulan.simulator.history.WriteCall;
import wulan.state.admin.FinalizeUpgradeRequest;

/**
 * As {@link LeaseRuleScenarioTest}, for the rules by which closed witnesses acknowledge a version.
 * The <em>island</em> is the replica and one other node, which are two of the three witnesses.
 */
class ClosedWitnessScenarioTest {
  private static final long SEED = Long.getLong("wulan.seed", 1);
  private static final long TIMEOUT_NANOS = Nanos.ofSeconds(10);

  /** The master marks nodes offline only after 10 s if most of them are silent. */
  private static final long MARK_TIMEOUT_NANOS = Nanos.ofSeconds(15);

  private LeaseFixture fixture;
  private Simulation simulation;
  private SimulatedNode primary;
  private SimulatedNode replica;
  private List<SimulatedNode> island;

  @AfterEach
  void verifyGuarantees() {
    fixture.verifyGuarantees();
  }

  /** Rule 13. */
  @Test
  void bareMajorityGrantsNoLeaseWhileTheOthersAreClosed() {
    startCluster(3);
    fixture.isolateNodes(island);

    assertReplicaStaysFenced();
  }

  /** Rule 13. The primary opens after the removal, and the replica hears that. */
  @Test
  void openWitnessCountsOnlyWithItsRequiredVersion() {
    startCluster(3);
    fixture.blockPublications(island);
    fixture.isolateNodes(island);
    assertReplicaStaysFenced();
    fixture.cluster.listMasters().forEach(fixture::stopNode);
    fixture.network.healPartitions();

    fixture.assertReplicaGetsNoLease();
  }

  /** Rule 13. */
  @Test
  void holderForgetsTheOpenWitnessesOfAReplacedGroup() {
    startCluster(3);
    fixture.openWitnesses();
    simulation.runFor(TIMEOUT_NANOS);
    fixture.isolateNodes(island);

    assertReplicaStaysFenced();
  }

  /** Rule 14. One follower commits the removal as a voter, but does not apply it as a node. */
  @Test
  void everyVoterIsAwaited() {
    startCluster(3);
    List<SimulatedNode> laggingNodes =
        List.of(replica, island.getLast(), fixture.listFollowers().getFirst());
    fixture.blockPublications(laggingNodes);
    fixture.separateCopies();

    fixture.assertWaitsForReplica(fixture.startWrite(primary));
  }

  /** Rule 14. */
  @Test
  void openWitnessAcknowledgesNothing() {
    startCluster(3);
    fixture.openWitnesses();
    fixture.isolateNodes(island);

    fixture.assertWaitsForReplica(fixture.startWrite(primary));
  }

  /** Rule 14. The master's latest heartbeat of the primary is from before it has opened. */
  @Test
  void reportOfAPublicationIsNoClosedReport() {
    startCluster(3);
    fixture.addFilter(
        (source, _, message) ->
            !(message instanceof Heartbeat heartbeat
                && source.equals(primary.getAddress())
                && fixture.getWitnessGroup().isOpenedBy(heartbeat.openedVersion())));
    fixture.openWitnesses();
    fixture.isolateNodes(island);

    assertNothingIsAcknowledged();
  }

  /** Rule 14. */
  @Test
  void stoppedWitnessIsNotClosed() {
    startCluster(3);
    fixture.openWitnesses();
    fixture.isolateNodes(island);
    fixture.recordCleanShutdown(primary);
    fixture.repairs.add(primary.getMachine()::killProcess);

    assertNothingIsAcknowledged();
    assertThat(fixture.getNodeInfo(primary).cleanShutdown()).isNotNull();
  }

  /** Rule 12. */
  @Test
  void restartedWitnessIsOpen() {
    startCluster(3);
    fixture.openWitnesses();
    fixture.isolateNodes(island);
    primary.getMachine().killProcess();
    primary.startNode();

    assertNothingIsAcknowledged();
    assertThat(fixture.hasLease(primary)).isTrue();
  }

  /** Rules 1 and 14. Three of the five new witnesses are closed, and none of the old ones. */
  @Test
  void replacedGroupNeedsItsOwnClosedWitnesses() {
    fixture = new LeaseFixture(SEED, 5);
    startNodes(3);
    fixture.openWitnesses();
    fixture.isolateNodes(island);
    fixture.cluster.listDataNodes().subList(3, 5).forEach(fixture::startNode);

    assertNothingIsAcknowledged();
    assertThat(fixture.getState().nodes()).hasSize(8);
  }

  /** Rules 6 and 14. The changes occur at each phase of the primary's heartbeats. */
  @Test
  void closedQuorumAwaitsTheLeaseOfASlowClock() {
    fixture = new LeaseFixture(SEED, 3);
    fixture
        .cluster
        .listNodes()
        .forEach(node -> node.getMachine().setClockRate(node.isDataNode() ? 0.955 : 1.05));
    startNodes(3);
    for (int phaseMillis = 0; phaseMillis < 420; phaseMillis += 3) {
      simulation.runUntil(() -> island.stream().allMatch(fixture::hasLease), TIMEOUT_NANOS);
      simulation.runFor(Nanos.ofMillis(200 + phaseMillis));
      Cancellable block = fixture.blockPublications(island);
      fixture.addField();
      assertThat(fixture.hasLease(replica)).isFalse();
      block.cancelTask();
    }
  }

  /** Rule 16. The island lacks the finalization, and so serves by the majority of format 4. */
  @Test
  void finalizationDoesNotChangeTheQuorumsOfAGroup() {
    startUnfinalizedCluster();
    fixture.isolateNodes(island);
    WriteCall write = fixture.startWrite(primary);
    finalizeUpgrade();

    fixture.assertWaitsForReplica(write);
  }

  /** Rule 16. */
  @Test
  void finalizationReplacesTheGroup() {
    startUnfinalizedCluster();
    assertThat(fixture.getWitnessGroup().hasClosedQuorum()).isFalse();
    finalizeUpgrade();
    simulation.runFor(Nanos.ofSeconds(1));
    fixture.isolateNodes(island);

    assertReplicaStaysFenced();
  }

  /** Rule 17. The larger zone has five of the six witnesses, and one voter. */
  @Test
  void largerZoneGrantsNoLeaseWhileTheMinorityIsClosed() {
    startZonedCluster("abc", "aaaaab");
    fixture.isolateNodes(island);

    assertLargerZoneStaysFenced();
  }

  /** Rule 17. */
  @Test
  void openMinorityAcknowledgesNothing() {
    startZonedCluster("abc", "aaaaab");
    fixture.openWitnesses();
    fixture.isolateNodes(island);

    assertNothingIsAcknowledged();
  }

  /** Rule 17. */
  @Test
  void wholeMinorityIsAwaited() {
    startZonedCluster("cde", "aaaaaaabb");
    List<SimulatedNode> side = new ArrayList<>(island);
    side.add(fixture.cluster.listDataNodes().getLast());
    fixture.isolateNodes(side);

    assertNothingIsAcknowledged();
  }

  /**
   * Rule 18. The primary opens after the removal. The island's other node lacks the removal, but
   * has applied all that is required of itself, so it counts the primary as open.
   */
  @Test
  void openWitnessIsRelayedOnlyWithItsVersion() {
    startCluster(3);
    fixture.blockPublications(island);
    fixture.separateCopies();
    assertReplicaStaysFenced();
    fixture.cluster.listMasters().forEach(fixture::stopNode);

    fixture.assertReplicaGetsNoLease();
    assertThat(fixture.hasLease(island.getLast())).isTrue();
  }

  /** Rule 18. The island's other node knows the open witnesses of the replaced group. */
  @Test
  void relayedWitnessIsOpenOnlyForItsGroup() {
    startCluster(3);
    long groupVersion = fixture.getWitnessGroup().createdVersion();
    fixture.blockPublications(List.of(island.getLast()));
    fixture.openWitnesses();
    simulation.runFor(TIMEOUT_NANOS);
    assertThat(fixture.getWitnessGroup().createdVersion()).isGreaterThan(groupVersion);
    fixture.isolateNodes(island);

    assertReplicaStaysFenced();
  }

  /** Rule 19. */
  @ParameterizedTest
  @ValueSource(strings = {"aab", "aaab"})
  void largerZoneGrantsNoLeaseWithoutAnOpenMandatoryWitness(String dataZones) {
    startZonedCluster("abc", dataZones);
    fixture.openWitnesses();
    fixture.isolateNodes(island);

    assertLargerZoneStaysFenced();
  }

  /** Grantors lag, open and restart at random, under metadata changes and drifting clocks. */
  @ParameterizedTest
  @MethodSource("listSeeds")
  void randomLossesLeaveNoStaleLease(long seed) {
    String dataZones = List.of("aaa", "aaaaa", "aab", "aaaab").get((int) (seed % 4));
    fixture = new LeaseFixture(seed, dataZones.length());
    fixture.setZones("abc" + dataZones);
    for (SimulatedNode node : fixture.cluster.listNodes()) {
      node.getMachine().setClockRate(fixture.cluster.drawElement(List.of(0.955, 1.05)));
    }
    startNodes(dataZones.length());
    for (int step = 0; step < 60; step++) {
      List<SimulatedNode> laggingNodes = drawNodes();
      List<SimulatedNode> openingNodes = drawNodes();
      List<SimulatedNode> unheardNodes = drawNodes();
      Cancellable opening = fixture.blockVoterReplies(openingNodes);
      Cancellable lag =
          fixture.addFilter(
              (source, destination, message) ->
                  !(laggingNodes.contains(fixture.cluster.getNode(destination))
                      && (MessageKinds.carriesState(message)
                          || (message instanceof LeaseReply
                              && unheardNodes.contains(fixture.cluster.getNode(source))))));
      simulation.runFor(simulation.getRandom().nextLong(Nanos.ofMillis(600)));
      if (step % 10 == 9) {
        SimulatedNode restarted = fixture.cluster.drawElement(fixture.otherNodes);
        restarted.getMachine().killProcess();
        restarted.startNode();
      }
      fixture.checked.admin.addField(primary.getProcess(), fixture.index.uuid(), () -> {});
      simulation.runFor(simulation.getRandom().nextLong(Nanos.ofMillis(1500)));
      opening.cancelTask();
      lag.cancelTask();
      simulation.runFor(simulation.getRandom().nextLong(Nanos.ofSeconds(3)));
    }
  }

  static LongStream listSeeds() {
    return LongStream.range(SEED, SEED + Long.getLong("wulan.seedCount", 8));
  }

  private List<SimulatedNode> drawNodes() {
    int percentage = fixture.cluster.drawElement(List.of(0, 40, 70, 100));
    return fixture.cluster.listNodes().stream()
        .filter(_ -> simulation.getRandom().nextInt(100) < percentage)
        .toList();
  }

  private void startCluster(int dataNodeCount) {
    fixture = new LeaseFixture(SEED, dataNodeCount);
    startNodes(dataNodeCount);
  }

  private void startUnfinalizedCluster() {
    fixture = new LeaseFixture(SEED, 3);
    fixture.cluster.setInitialFormatVersion(FormatVersions.MIN_CLUSTER);
    fixture.network.setEncodingMessages(true);
    startNodes(3);
  }

  /** Each letter is the zone of one node. The island is zone a. */
  private void startZonedCluster(String masterZones, String dataZones) {
    fixture = new LeaseFixture(SEED, dataZones.length());
    fixture.setZones(masterZones + dataZones);
    startNodes(dataZones.length());
    island = fixture.listZone("a");
  }

  private void startNodes(int runningCount) {
    fixture.startCluster(runningCount);
    simulation = fixture.simulation;
    primary = fixture.primary;
    replica = fixture.replica;
    island = List.of(replica, fixture.otherNodes.getFirst());
    simulation.runFor(Nanos.ofSeconds(3));
  }

  private void finalizeUpgrade() {
    fixture.checked.admin.submitRequest(
        primary.getProcess(), new FinalizeUpgradeRequest(), _ -> {});
    simulation.runUntil(
        () -> fixture.getState().formatVersion() == FormatVersions.getLatest(), TIMEOUT_NANOS);
  }

  private void assertReplicaStaysFenced() {
    fixture.assertReplicaIsFenced(fixture.startWrite(primary), TIMEOUT_NANOS);
    fixture.assertReplicaGetsNoLease();
  }

  private void assertLargerZoneStaysFenced() {
    simulation.runFor(MARK_TIMEOUT_NANOS);
    assertThat(fixture.getAcknowledgedVersion()).isEqualTo(fixture.getState().version());
    assertThat(island).noneMatch(fixture::hasLease);
  }

  /** Expects the island to keep its leases, although the masters have marked it offline. */
  private void assertNothingIsAcknowledged() {
    simulation.runFor(MARK_TIMEOUT_NANOS);
    assertThat(island).filteredOn(SimulatedNode::isDataNode).allMatch(fixture::hasLease);
    assertThat(fixture.getNodeInfo(island.getLast()).statusVersion())
        .isGreaterThan(fixture.getAcknowledgedVersion());
  }
}
