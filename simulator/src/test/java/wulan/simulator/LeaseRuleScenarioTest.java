package wulan.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.Parameter;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;
import wulan.lease.LeaseReply;
import wulan.lease.LeaseRequest;
import wulan.master.protocol.Heartbeat;
import wulan.runtime.Cancellable;
import wulan.runtime.Nanos;
import wulan.runtime.NodeId;
import wulan.runtime.codec.FormatVersions;
import wulan.simulation.SimulatedDisk;
import wulan.simulation.Simulation;
import wulan.simulator.cluster.SimulatedNode;
import wulan.simulator.fault.MessageKinds;
import wulan.state.index.IndexSettings;
import wulan.state.lease.Grantor;
import wulan.state.lease.GrantorGroup;

/**
 * One counterexample for each safety rule of the state lease in {@code
 * docs/internals/state-lease.md}: without that rule, the replica serves a state that lacks an
 * acknowledged change. {@code LeaseChecker} runs after every event, and each test ends with all
 * checks of a random run.
 *
 * <p>In format version 4, a majority of the witnesses always grants a lease. Closed witnesses of a
 * later version would hide the absence of a rule, so a scenario with a serving island opens them.
 */
@ParameterizedClass(name = "format version {0}")
@MethodSource("listFormatVersions")
class LeaseRuleScenarioTest {
  private static final long SEED = Long.getLong("wulan.seed", 1);
  private static final long TIMEOUT_NANOS = Nanos.ofSeconds(10);

  @Parameter int formatVersion;

  private LeaseFixture fixture;
  private Simulation simulation;
  private SimulatedNode primary;
  private SimulatedNode replica;
  private List<SimulatedNode> otherNodes;

  static List<Integer> listFormatVersions() {
    return List.of(FormatVersions.MIN_CLUSTER, FormatVersions.getLatest());
  }

  @AfterEach
  void verifyGuarantees() {
    fixture.verifyGuarantees();
  }

  /** Rule 1. Six of the nine new witnesses apply the removal, and only two of the five old ones. */
  @Test
  void replacedWitnessesAreAwaited() {
    startCluster(9, 5);
    openClosedWitnesses();
    fixture.isolateNodes(fixture.listIsland());
    fixture.cluster.listDataNodes().subList(5, 9).forEach(fixture::startNode);
    simulation.runUntil(() -> listWitnesses().size() > 5, TIMEOUT_NANOS);

    fixture.assertWaitsForReplica(fixture.startWrite(primary));
  }

  /** Rule 2. The restarted witnesses have reported the removal, and have lost it. */
  @Test
  void restartedGrantorAnswersOnlyAfterItsJoin() {
    startCluster(5, 5);
    fixture.isolateNodes(List.of(replica));
    fixture.assertReplicaIsFenced(fixture.startWrite(primary), TIMEOUT_NANOS);
    fixture.network.healPartitions();
    fixture.isolateNodes(fixture.listIsland());
    for (SimulatedNode witness : otherNodes.subList(0, 2)) {
      witness.getMachine().killProcess();
      witness.startNode();
    }

    fixture.assertReplicaGetsNoLease();
  }

  /** Rules 3 and 4. The replica's node stays online, and all grantors answer it. */
  @Test
  void removalIsRequired() {
    startCluster(5, 5);
    fixture.blockPublications(List.of(replica));
    fixture.separateCopies();

    fixture.assertReplicaIsFenced(fixture.startWrite(primary), TIMEOUT_NANOS);
    assertThat(fixture.getNodeInfo(replica).online()).isTrue();
  }

  /** Rule 3. With two data nodes, no change of the witnesses follows the mark. */
  @Test
  void offlineMarkIsRequired() {
    startCluster(2, 2);
    fixture.blockPublications(List.of(replica));
    fixture.separateNodes(List.of(replica), List.of(fixture.getLeader()));
    fixture.addFilter((_, _, message) -> !MessageKinds.reportsRenewal(message));
    awaitAcknowledgedMark(replica);

    fixture.assertReplicaGetsNoLease();
  }

  /** Rule 3. The replica would keep asking the old witnesses after the master has dropped them. */
  @Test
  void changeOfTheWitnessesIsRequired() {
    startCluster(9, 5);
    fixture.blockPublications(List.of(replica));
    fixture.cluster.listDataNodes().subList(5, 9).forEach(fixture::startNode);
    simulation.runUntil(
        () -> listWitnesses().size() == 9 && fixture.getState().grantors().groups().size() == 2,
        TIMEOUT_NANOS);
    fixture.isolateNodes(fixture.listIsland());

    fixture.assertReplicaIsFenced(fixture.startWrite(primary), TIMEOUT_NANOS);
  }

  /** Rule 3. */
  @Test
  void metadataChangeIsRequired() {
    startCluster(5, 5);
    fixture.blockPublications(List.of(replica));
    fixture.addField();

    fixture.assertReplicaGetsNoLease();
  }

  /** The exemption of rule 3: a node that lags keeps its lease through the failover of others. */
  @Test
  void removalOfAnotherNodesCopyIsNotRequired() {
    startCluster(5, 5);
    SimulatedNode bystander = otherNodes.getFirst();
    fixture.checked.admin.updateClusterSetting(
        primary.getProcess(), "cluster.routing.allocation.enable", "none");
    fixture.checked.waitUntilAnswered();
    fixture.blockPublications(List.of(bystander));
    fixture.separateCopies();

    assertThat(fixture.writeDocument(primary)).isOne();
    simulation.runFor(Nanos.ofSeconds(1));

    assertThat(bystander.getProcess().getState().version())
        .isLessThan(fixture.getAcknowledgedVersion());
    assertThat(fixture.hasLease(bystander)).isTrue();
  }

  /** Rule 4. */
  @Test
  void halfOfAGroupGrantsNoLease() {
    startCluster(4, 4);
    fixture.isolateNodes(List.of(replica, otherNodes.getFirst()));

    fixture.assertReplicaIsFenced(fixture.startWrite(primary), TIMEOUT_NANOS);
  }

  /** Rule 4. The island has two of five witnesses and one of three voters. */
  @Test
  void repliesOfTwoGroupsAreNotAdded() {
    startCluster(5, 5);
    fixture.isolateNodes(
        List.of(replica, otherNodes.getFirst(), fixture.listFollowers().getFirst()));

    fixture.assertReplicaIsFenced(fixture.startWrite(primary), TIMEOUT_NANOS);
  }

  /** Rule 4. The replies are computed before the change, and arrive after its acknowledgement. */
  @Test
  void leaseStartsAtTheSendTime() {
    startCluster(5, 5);
    delayRepliesToReplica(Nanos.ofSeconds(1));
    simulation.runFor(Nanos.ofSeconds(1));
    fixture.blockPublications(List.of(replica));
    fixture.addField();

    fixture.assertReplicaGetsNoLease();
  }

  /** Rule 4. Each process has its own clock origin, so an old send time can lie in the future. */
  @Test
  void replyToAnEarlierProcessDoesNotCount() {
    startCluster(5, 5);
    delayRepliesToReplica(Nanos.ofSeconds(8));
    for (int restartCount = 0; restartCount < 6; restartCount++) {
      simulation.runFor(Nanos.ofSeconds(1));
      replica.getMachine().killProcess();
      replica.startNode();
    }
    simulation.runFor(Nanos.ofSeconds(1));
    fixture.blockPublications(List.of(replica));
    fixture.addField();

    fixture.assertReplicaGetsNoLease();
  }

  /** Rule 5. */
  @Test
  void expiredLeaseAdmitsNoRequest() {
    startCluster(5, 5);
    fixture.isolateNodes(List.of(replica));

    fixture.assertReplicaIsFenced(fixture.startWrite(primary), TIMEOUT_NANOS);
  }

  /** Rule 5. No lease is ever current, but each round admits the requests from before it. */
  @Test
  void lateRepliesAdmitTheRequestsThatWaited() {
    startCluster(5, 5);
    delayRepliesToReplica(Nanos.ofMillis(400));
    simulation.runFor(Nanos.ofSeconds(1));

    assertThat(fixture.hasLease(replica)).isFalse();
    assertThat(fixture.searchCopy(replica, replica)).containsExactly(0L);
  }

  /** Rule 5. The master stops waiting for a node that has reported its own offline mark. */
  @Test
  void nodeThatHasAppliedItsOfflineMarkServesNothing() {
    startCluster(2, 2);
    fixture.addFilter(
        (source, destination, message) ->
            !(source.equals(replica.getAddress())
                && destination.equals(fixture.getLeader().getAddress())
                && (message instanceof Heartbeat || message instanceof LeaseRequest)));
    awaitAcknowledgedMark(replica);
    assertThat(replica.getProcess().getState().version())
        .isGreaterThanOrEqualTo(fixture.getNodeInfo(replica).statusVersion());
    fixture.blockPublications(List.of(replica));

    fixture.assertReplicaIsFenced(fixture.startWrite(primary), TIMEOUT_NANOS);
  }

  /** Rule 6. The followers commit the removal as voters, but do not apply it as nodes. */
  @Test
  void votersAreAwaited() {
    startCluster(5, 5);
    List<SimulatedNode> followers = fixture.listFollowers();
    fixture.blockPublications(List.of(replica, followers.get(0), followers.get(1)));
    fixture.separateCopies();

    fixture.assertWaitsForReplica(fixture.startWrite(primary));
  }

  /**
   * Rule 6. Neither the commit, nor two of five witnesses, nor the offline mark starts the timer.
   */
  @Test
  void halfOfTheWitnessesIsAwaited() {
    startCluster(5, 5);
    openClosedWitnesses();
    replica.getMachine().resetConnections();
    fixture.isolateNodes(fixture.listIsland());

    fixture.assertWaitsForReplica(fixture.startWrite(primary));
  }

  /** Rule 6. Some change reaches the grantors directly after they have answered a round. */
  @Test
  void timerCoversASlowClockOfTheHolder() {
    fixture = new LeaseFixture(SEED, 5);
    fixture
        .cluster
        .listNodes()
        .forEach(node -> node.getMachine().setClockRate(node.isDataNode() ? 0.955 : 1.05));
    startCluster(5);
    for (int phaseMillis = 0; phaseMillis < 105; phaseMillis += 3) {
      simulation.runUntil(() -> fixture.hasLease(replica), TIMEOUT_NANOS);
      simulation.runFor(Nanos.ofMillis(200 + phaseMillis));
      Cancellable block = fixture.blockPublications(List.of(replica));
      fixture.addField();
      assertThat(fixture.hasLease(replica)).isFalse();
      block.cancelTask();
    }
  }

  /**
   * Rule 7. The replica lacks the replacement of a witness, and renews its lease from that witness
   * while a copy of the witness's data directory reports every version.
   */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void copyOfAWitnessDoesNotReportForTheOriginal(boolean wipesCopy) {
    startCluster(4, 3);
    SimulatedNode original = otherNodes.getFirst();
    if (fixture.getWitnessGroup().hasClosedQuorum()) {
      // These witnesses open, and stay open for each later group.
      fixture.blockVoterReplies(List.of(primary, replica, original));
      simulation.runFor(Nanos.ofSeconds(1));
    }
    fixture.isolateNodes(List.of(original));
    awaitAcknowledgedMark(original);
    fixture.network.healPartitions();
    fixture.isolateNodes(List.of(original, replica));
    SimulatedNode clone = startClone(original);
    simulation.runUntil(
        () -> fixture.getNodeInfo(original).getAddress().equals(clone.getAddress()), TIMEOUT_NANOS);
    if (wipesCopy) {
      clone.getMachine().killProcess();
      clone.getMachine().replaceDisk(new SimulatedDisk());
      clone.startNode();
    }

    fixture.assertWaitsForReplica(fixture.startWrite(primary));
    wipeNode(original);
  }

  /**
   * Rule 7. To the master, this history equals one in which the former process still runs, and
   * gives the island its majority.
   */
  @Test
  void emptyNodeUnderTheHostNameOfAWitnessDoesNotReportForIt() {
    startCluster(4, 4);
    openClosedWitnesses();
    SimulatedNode replaced = otherNodes.getLast();
    fixture.isolateNodes(List.of(replica, otherNodes.getFirst()));
    wipeNode(replaced);
    fixture.network.moveHostName(replaced.getAddress());
    replaced.startNode();

    var write = fixture.startWrite(primary);
    simulation.runFor(Nanos.ofSeconds(12));

    assertThat(write.getResult()).isNull();
    fixture.network.healPartitions();
    fixture.repairs.forEach(Runnable::run);
    assertThat(fixture.awaitSeqNo(write, TIMEOUT_NANOS)).isOne();
  }

  /** The history in which release 0.3.0 returned a stale hit. The witness is replaced in time. */
  @Test
  void originalOfACopiedDirectoryRenewsNoLeaseOfAThirdNode() {
    startCluster(4, 3);
    SimulatedNode original = otherNodes.getFirst();
    fixture.isolateNodes(List.of(original));
    simulation.runFor(Nanos.ofSeconds(15));
    fixture.network.healPartitions();
    fixture.isolateNodes(List.of(original, replica));
    startClone(original);
    simulation.runFor(Nanos.ofSeconds(5));

    fixture.assertReplicaIsFenced(fixture.startWrite(primary), TIMEOUT_NANOS);
    fixture.assertReplicaGetsNoLease();
    wipeNode(original);
  }

  /** Rule 8. The primary's process, which has observed the removal, is replaced. */
  @Test
  void fenceOutlivesARestartAndAPromotion() {
    startCluster(5, 5);
    openClosedWitnesses();
    fixture.removeIsolatedReplica();
    fixture.restartPrimary();

    fixture.assertLaterWriteWaitsForReplica();
  }

  /** Rule 8. The second removed copy is on a node that applies its removal at once. */
  @Test
  void secondRemovalKeepsTheFirstFence() {
    startCluster(5, 5);
    openClosedWitnesses();
    fixture.removeIsolatedReplica();
    setReplicaCount(2);
    NodeId addedId = fixture.getNodeInfo(otherNodes.getLast()).getId();
    simulation.runUntil(() -> fixture.getRouting().hasInSyncCopy(addedId), TIMEOUT_NANOS);
    setReplicaCount(0);
    simulation.runUntil(() -> !fixture.getRouting().hasInSyncCopy(addedId), TIMEOUT_NANOS);

    fixture.assertLaterWriteWaitsForReplica();
  }

  /** Rule 8. The replica's node has an acknowledged offline mark from before its latest join. */
  @Test
  void markFromBeforeARejoinIsNoFence() {
    startCluster(5, 5);
    fixture.isolateNodes(List.of(replica));
    awaitAcknowledgedMark(replica);
    fixture.network.healPartitions();
    fixture.checked.waitUntilGreen(_ -> true);
    simulation.runFor(Nanos.ofSeconds(1));
    fixture.blockPublications(fixture.listIsland());
    fixture.separateCopies();
    fixture.addFilter(
        (_, destination, message) ->
            !(message instanceof LeaseRequest
                && fixture.cluster.getNode(destination).isMasterEligible()));

    fixture.assertWaitsForReplica(fixture.startWrite(primary));
  }

  /** Rule 10. The master counts a witness that has recorded a clean shutdown as up to date. */
  @Test
  void stoppingWitnessGrantsNoLease() {
    startCluster(5, 5);
    fixture.blockPublications(fixture.listIsland());
    fixture.separateNodes(List.of(replica), fixture.cluster.listMasters());
    fixture.separateNodes(List.of(replica), List.of(primary, otherNodes.getLast()));
    fixture.repairs.add(fixture.network.blockRelays()::cancelTask);
    for (SimulatedNode witness : otherNodes.subList(0, 2)) {
      fixture.recordCleanShutdown(witness);
      fixture.repairs.add(witness.getMachine()::killProcess);
    }

    fixture.assertReplicaIsFenced(fixture.startWrite(primary), TIMEOUT_NANOS);
  }

  /** Rule 10. Release 0.3.0 stalled once more than half of the data nodes were offline. */
  @Test
  void successiveFailuresOfMostDataNodesStallNoWrite() {
    startCluster(5, 5);
    for (SimulatedNode node : otherNodes) {
      fixture.stopNode(node);
      simulation.runFor(Nanos.ofSeconds(3));
    }
    fixture.stopNode(replica);

    assertThat(fixture.awaitSeqNo(fixture.startWrite(primary), Nanos.ofSeconds(2))).isOne();
  }

  private void startCluster(int dataNodeCount, int runningCount) {
    fixture = new LeaseFixture(SEED, dataNodeCount);
    startCluster(runningCount);
  }

  private void startCluster(int runningCount) {
    fixture.cluster.setInitialFormatVersion(formatVersion);
    fixture.startCluster(runningCount);
    simulation = fixture.simulation;
    primary = fixture.primary;
    replica = fixture.replica;
    otherNodes = fixture.otherNodes;
    simulation.runFor(Nanos.ofSeconds(1));
  }

  private void openClosedWitnesses() {
    if (fixture.getWitnessGroup().hasClosedQuorum()) {
      fixture.openWitnesses();
    }
  }

  private List<Grantor> listWitnesses() {
    return fixture.getState().grantors().listCurrentMembers(GrantorGroup.Kind.WITNESSES);
  }

  private void setReplicaCount(int replicaCount) {
    fixture.checked.admin.updateIndexSetting(
        primary.getProcess(),
        fixture.index.uuid(),
        IndexSettings.REPLICA_COUNT.key(),
        replicaCount);
  }

  private void awaitAcknowledgedMark(SimulatedNode node) {
    simulation.runUntil(
        () ->
            !fixture.getNodeInfo(node).online()
                && fixture.getNodeInfo(node).statusVersion() <= fixture.getAcknowledgedVersion(),
        TIMEOUT_NANOS);
  }

  private void delayRepliesToReplica(long delayNanos) {
    Cancellable rule =
        fixture.network.addDelayRule(
            (_, destination, message) ->
                message instanceof LeaseReply && destination.equals(replica.getAddress())
                    ? delayNanos
                    : 0);
    fixture.repairs.add(rule::cancelTask);
  }

  private SimulatedNode startClone(SimulatedNode original) {
    SimulatedNode clone = fixture.cluster.listDataNodes().getLast();
    clone.getMachine().replaceDisk(original.getMachine().getDisk().copyDisk());
    fixture.checked.checker.allowDiskRollback(original.getProcess().getIdentity().id());
    fixture.startNode(clone);
    return clone;
  }

  private static void wipeNode(SimulatedNode node) {
    node.getMachine().killProcess();
    node.getMachine().replaceDisk(new SimulatedDisk());
  }
}
