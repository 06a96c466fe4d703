package wulan.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import wulan.api.write.WriteResult;
import wulan.lease.LeaseRequest;
import wulan.master.protocol.Heartbeat;
import wulan.runtime.Cancellable;
import wulan.runtime.Nanos;
import wulan.simulator.cluster.ClusterShape;
import wulan.simulator.cluster.SimulatedNode;
import wulan.simulator.history.WriteCall;

/**
 * What keeps serving after several grantors fail. {@link ClosedWitnessScenarioTest} has the safety
 * rules that this needs.
 */
class WitnessLossScenarioTest {
  /** The master marks nodes offline only after 10 s if most of them are silent. */
  private static final long WRITE_TIMEOUT_NANOS = Nanos.ofSeconds(15);

  private LeaseFixture fixture;

  @AfterEach
  void verifyGuarantees() {
    fixture.verifyGuarantees();
  }

  @Test
  void thirdDataNodeTakesWritesAfterTwoFailAtOnce() {
    startCluster(3);
    fixture.stopNode(fixture.replica);
    fixture.stopNode(fixture.otherNodes.getFirst());
    fixture.simulation.runFor(Nanos.ofSeconds(20));

    WriteCall write = fixture.startWrite(fixture.primary);
    fixture.simulation.runFor(Nanos.ofSeconds(70));

    assertThat(write.getResult()).isInstanceOf(WriteResult.Success.class);
  }

  @ParameterizedTest
  @ValueSource(ints = {3, 5, 6, 15})
  void thirdOfTheWitnessesTakesWrites(int dataNodeCount) {
    startCluster(dataNodeCount);
    fixture.stopNode(fixture.replica);
    fixture.otherNodes.stream().skip((dataNodeCount - 1) / 3).forEach(fixture::stopNode);

    assertWriteSucceeds();
  }

  /** Rule 15. */
  @Test
  void witnessesAreClosedAgainAfterAnOutageOfTheVoters() {
    startCluster(3);
    Cancellable block = fixture.blockVoterReplies(fixture.cluster.listDataNodes());
    fixture.simulation.runFor(Nanos.ofSeconds(5));
    block.cancelTask();
    fixture.simulation.runFor(Nanos.ofSeconds(11));
    fixture.stopNode(fixture.replica);
    fixture.stopNode(fixture.otherNodes.getFirst());

    assertWriteSucceeds();
  }

  /** Rule 15. Each replacement takes two versions. */
  @ParameterizedTest
  @CsvSource({"3,9", "7,1"})
  void witnessThatStaysOpenCausesFewStateVersions(int dataNodeCount, int maxReplacementCount) {
    startCluster(dataNodeCount);
    long version = fixture.getState().version();
    fixture.blockVoterReplies(List.of(fixture.replica));
    fixture.simulation.runFor(Nanos.ofSeconds(65));

    assertThat(fixture.getState().version() - version).isBetween(2L, 2L * maxReplacementCount);
  }

  /** Rule 12. */
  @Test
  void searchesSurviveAllMastersAndLaterADataNode() {
    startCluster(3);
    fixture.cluster.listMasters().forEach(fixture::stopNode);
    fixture.simulation.runFor(Nanos.ofMillis(500));
    fixture.stopNode(fixture.otherNodes.getFirst());

    assertReplicaServes();
  }

  /** Rule 12. The witness has applied its offline mark, and so starts no round. */
  @Test
  void offlineWitnessOpensWithoutMasters() {
    startCluster(3);
    SimulatedNode witness = fixture.otherNodes.getFirst();
    SimulatedNode leader = fixture.getLeader();
    fixture.addFilter(
        (source, destination, message) ->
            !(source.equals(witness.getAddress())
                && destination.equals(leader.getAddress())
                && (message instanceof Heartbeat || message instanceof LeaseRequest)));
    fixture.simulation.runUntil(() -> !fixture.getNodeInfo(witness).online(), Nanos.ofSeconds(10));
    fixture.cluster.listMasters().forEach(fixture::stopNode);
    fixture.simulation.runFor(Nanos.ofSeconds(3));
    assertThat(fixture.getWitnessGroup().members()).hasSize(3);
    fixture.stopNode(witness);

    assertReplicaServes();
  }

  /** Rule 18. Only the primary gets the replies of both other witnesses. */
  @Test
  void searchesSurviveAllMastersWithABrokenLink() {
    startCluster(3);
    fixture.separateNodes(List.of(fixture.replica), fixture.otherNodes);
    fixture.simulation.runFor(Nanos.ofSeconds(5));
    fixture.cluster.listMasters().forEach(fixture::stopNode);

    assertReplicaServes();
    assertThat(fixture.cluster.listDataNodes()).allMatch(fixture::hasLease);
  }

  /** Rule 18. The replica is paused for the whole time in which the third witness is open. */
  @Test
  void pausedNodeServesAfterAllMastersAndLaterADataNode() {
    startCluster(3);
    fixture.replica.getMachine().setPaused(true);
    fixture.cluster.listMasters().forEach(fixture::stopNode);
    fixture.simulation.runFor(Nanos.ofSeconds(2));
    fixture.stopNode(fixture.otherNodes.getFirst());
    fixture.simulation.runFor(Nanos.ofSeconds(1));
    fixture.replica.getMachine().setPaused(false);

    assertReplicaServes();
  }

  /** Rules 17 and 18. */
  @Test
  void searchesSurviveAllMastersWithABrokenLinkToTheMinority() {
    startZonedCluster("abc", "aaaaab");
    fixture.separateNodes(List.of(fixture.otherNodes.getFirst()), fixture.listZone("b"));
    fixture.simulation.runFor(Nanos.ofSeconds(5));
    fixture.cluster.listMasters().forEach(fixture::stopNode);
    fixture.simulation.runFor(Nanos.ofSeconds(3));

    assertThat(fixture.cluster.listDataNodes()).allMatch(fixture::hasLease);
  }

  /** Rule 13. */
  @Test
  void searchesSurviveTwoMastersAndADataNodeAtOnce() {
    startCluster(3);
    fixture.stopNode(fixture.listFollowers().getFirst());
    fixture.stopNode(fixture.getLeader());
    fixture.stopNode(fixture.otherNodes.getFirst());

    assertReplicaServes();
  }

  /** Rule 16. In the second case, the masters are three of the seven witnesses. */
  @ParameterizedTest
  @CsvSource({"1,3,false", "3,7,true"})
  void majorityServesWithoutASoleMasterOrMastersThatHoldData(
      int masterCount, int dataNodeCount, boolean mastersHoldData) {
    fixture =
        new LeaseFixture(
            1,
            ClusterShape.createShape(dataNodeCount, 1).withMasters(masterCount, mastersHoldData));
    startNodes();
    fixture.cluster.listMasters().forEach(fixture::stopNode);
    if (!mastersHoldData) {
      fixture.stopNode(fixture.otherNodes.getFirst());
    }
    fixture.simulation.runFor(Nanos.ofSeconds(3));

    assertThat(fixture.cluster.listProcesses())
        .allMatch(process -> process.getClusterView().hasLease());
  }

  /** Rule 16. */
  @Test
  void searchesSurviveAZoneWithAllMasters() {
    startZonedCluster("aaa", "abc");
    stopZone("a");
    fixture.simulation.runFor(Nanos.ofSeconds(3));

    assertThat(fixture.listZone("b")).allMatch(fixture::hasLease);
  }

  /** Rule 17. Each letter is the zone of one node. */
  @ParameterizedTest
  @CsvSource({"aaaaab,a", "aaaaab,b", "aaab,a", "aab,a", "aaaaaaaaaaaaaaaaaabb,a"})
  void writesSurviveAnyZoneWithOneMaster(String dataZones, String lostZone) {
    startZonedCluster("abc", dataZones);
    stopZone(lostZone);

    assertWriteSucceeds();
  }

  /** Rule 17. */
  @ParameterizedTest
  @CsvSource({"abc,aab", "abc,aaab", "aab,aab", "aab,aaab"})
  void writesSurviveOneDataNodeOfEachZone(String masterZones, String dataZones) {
    startZonedCluster(masterZones, dataZones);
    assertThat(fixture.getWitnessGroup().members()).hasSize(dataZones.length());
    fixture.stopNode(fixture.cluster.listDataNodes().getLast());
    fixture.stopNode(fixture.otherNodes.getFirst());

    assertWriteSucceeds();
  }

  /** Rule 19. The pause of a second master opens the witness of the smaller zone. */
  @ParameterizedTest
  @ValueSource(strings = {"aab", "aaab"})
  void writesSurviveTheLargerZoneAndAPausedMaster(String dataZones) {
    startZonedCluster("abc", dataZones);
    fixture.stopZoneAndPauseMaster("a", "c");

    assertWriteSucceeds();
  }

  /** Rule 10. The first node of the returning zone makes the zones 3 and 1. */
  @Test
  void returningZoneDropsNoWitness() {
    startZonedCluster("abc", "aaabbb");
    stopZone("b");
    fixture.simulation.runFor(Nanos.ofSeconds(15));
    fixture.startNode(fixture.cluster.listDataNodes().getLast());
    fixture.simulation.runFor(Nanos.ofSeconds(3));

    assertThat(fixture.getWitnessGroup().members()).hasSize(4);
  }

  /** Rule 17. */
  @Test
  void largerZoneServesWithoutASmallerOneThatHasMostMasters() {
    startZonedCluster("abb", "aaaaab");
    stopZone("b");
    fixture.simulation.runFor(Nanos.ofSeconds(3));

    assertThat(fixture.hasLease(fixture.otherNodes.getFirst())).isTrue();
  }

  /** Rule 17. */
  @Test
  void largerZoneServesAfterAllMastersAndLaterTheSmallerZone() {
    startZonedCluster("abc", "aaaaab");
    fixture.cluster.listMasters().forEach(fixture::stopNode);
    fixture.simulation.runFor(Nanos.ofMillis(500));
    stopZone("b");
    fixture.simulation.runFor(Nanos.ofSeconds(3));

    assertThat(fixture.hasLease(fixture.otherNodes.getFirst())).isTrue();
  }

  private void startCluster(int dataNodeCount) {
    fixture = new LeaseFixture(1, dataNodeCount);
    startNodes();
  }

  private void startZonedCluster(String masterZones, String dataZones) {
    fixture = new LeaseFixture(1, dataZones.length());
    fixture.setZones(masterZones + dataZones);
    startNodes();
  }

  private void startNodes() {
    fixture.startCluster(fixture.cluster.listDataNodes().size());
    fixture.simulation.runFor(Nanos.ofSeconds(3));
  }

  private void stopZone(String zone) {
    fixture.listZone(zone).forEach(fixture::stopNode);
  }

  private void assertWriteSucceeds() {
    SimulatedNode survivor =
        fixture.primary.getMachine().isRunning() ? fixture.primary : fixture.replica;
    assertThat(fixture.awaitSeqNo(fixture.startWrite(survivor), WRITE_TIMEOUT_NANOS)).isPositive();
  }

  private void assertReplicaServes() {
    fixture.simulation.runFor(Nanos.ofSeconds(3));
    assertThat(fixture.hasLease(fixture.replica)).as("the replica holds a lease").isTrue();
    assertThat(fixture.searchCopy(fixture.replica, fixture.replica)).containsExactly(0L);
  }
}
