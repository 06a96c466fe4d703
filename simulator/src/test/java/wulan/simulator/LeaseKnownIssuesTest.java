package wulan.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;
import wulan.api.write.WriteResult;
import wulan.runtime.Nanos;
import wulan.runtime.codec.FormatVersions;
import wulan.simulation.SimulatedDisk;
import wulan.simulator.cluster.ClusterShape;
import wulan.simulator.cluster.SimulatedNode;
import wulan.simulator.history.WriteCall;

/** Losses of lease witnesses beyond those that {@link WitnessLossScenarioTest} survives. */
class LeaseKnownIssuesTest {
  private LeaseFixture fixture;

  @Test
  @ExpectedToFail(
      value = "One closed witness of four cannot acknowledge the removal of a copy.",
      withExceptions = AssertionError.class)
  void writesSurviveOverTwoThirdsOfTheWitnesses() {
    startCluster(new LeaseFixture(1, 4));
    fixture.stopNode(fixture.replica);
    fixture.otherNodes.forEach(fixture::stopNode);

    assertWriteSucceeds();
  }

  @Test
  @ExpectedToFail(
      value = "Closed witnesses acknowledge a version only with all voters.",
      withExceptions = AssertionError.class)
  void writesSurviveMostWitnessesAndAMaster() {
    startCluster(new LeaseFixture(1, 3));
    fixture.stopNode(fixture.listFollowers().getFirst());

    assertWriteSurvivesTwoDataNodes();
  }

  @Test
  @ExpectedToFail(
      value = "The witnesses of a sole master are never closed.",
      withExceptions = AssertionError.class)
  void writesSurviveMostWitnessesOfASoleMaster() {
    startCluster(new LeaseFixture(1, ClusterShape.createShape(3, 1).withMasters(1, false)));

    assertWriteSurvivesTwoDataNodes();
  }

  @Test
  @ExpectedToFail(
      value = "Format version 4 has no closed witnesses.",
      withExceptions = AssertionError.class)
  void writesSurviveMostWitnessesBeforeTheFinalization() {
    LeaseFixture unfinalized = new LeaseFixture(1, 3);
    unfinalized.cluster.setInitialFormatVersion(FormatVersions.MIN_CLUSTER);
    startCluster(unfinalized);

    assertWriteSurvivesTwoDataNodes();
  }

  @Test
  @ExpectedToFail(
      value = "A zone with most masters is no minority, and has one witness of six.",
      withExceptions = AssertionError.class)
  void writesSurviveAMuchLargerZoneWithOneMaster() {
    startZonedCluster("abb", "aaaaab");
    fixture.listZone("a").forEach(fixture::stopNode);

    assertWriteSucceeds();
  }

  @Test
  @ExpectedToFail(
      value = "An open minority acknowledges nothing, and one witness of six is not mandatory.",
      withExceptions = AssertionError.class)
  void writesSurviveAMuchLargerZoneAndAPausedMaster() {
    startZonedCluster("abc", "aaaaab");
    fixture.stopZoneAndPauseMaster("a", "c");

    assertWriteSucceeds();
  }

  @Test
  @ExpectedToFail(
      value = "Zones of 3 and 1 nodes have two witnesses if the smaller one has most masters.",
      withExceptions = AssertionError.class)
  void writesSurviveBothWitnessesOfUnequalZones() {
    startZonedCluster("abb", "aaab");
    List<SimulatedNode> witnesses =
        fixture.getWitnessGroup().members().stream()
            .map(witness -> fixture.cluster.getNode(witness.address()))
            .toList();
    // One of the witnesses can have the other copy.
    if (witnesses.size() != 2 || witnesses.containsAll(List.of(fixture.primary, fixture.replica))) {
      throw new IllegalStateException("expected two witnesses with one copy, but got " + witnesses);
    }
    witnesses.forEach(fixture::stopNode);

    assertWriteSucceeds();
  }

  @Test
  @ExpectedToFail(
      value = "Two of three witnesses grant no lease while the third one can be closed.",
      withExceptions = AssertionError.class)
  void searchesSurviveAllMastersAndADataNodeAtOnce() {
    startCluster(new LeaseFixture(1, 3));
    fixture.cluster.listMasters().forEach(fixture::stopNode);
    fixture.stopNode(fixture.otherNodes.getFirst());
    fixture.simulation.runFor(Nanos.ofSeconds(30));

    assertThat(fixture.hasLease(fixture.replica)).as("the replica holds a lease").isTrue();
  }

  /**
   * A simulated host name has one machine, so the original process ends here. To the master, this
   * history equals one in which it runs on, and gives the two isolated nodes their majority.
   */
  @Test
  @ExpectedToFail(
      value = "A copy of a directory under the same host name joins like a restarted node.",
      withExceptions = AssertionError.class)
  void copyUnderTheHostNameOfAWitnessDoesNotReportForIt() {
    startCluster(new LeaseFixture(1, 4));
    fixture.openWitnesses();
    SimulatedNode replaced = fixture.otherNodes.getLast();
    SimulatedDisk copiedDisk = replaced.getMachine().getDisk().copyDisk();
    fixture.isolateNodes(List.of(fixture.replica, fixture.otherNodes.getFirst()));
    replaced.getMachine().killProcess();
    replaced.getMachine().replaceDisk(copiedDisk);
    fixture.network.moveHostName(replaced.getAddress());
    replaced.startNode();

    WriteCall write = fixture.startWrite(fixture.primary);
    fixture.simulation.runFor(Nanos.ofSeconds(12));

    assertThat(write.getResult()).as("the write's result").isNull();
  }

  /** Each letter is the zone of one node. */
  private void startZonedCluster(String masterZones, String dataZones) {
    LeaseFixture zoned = new LeaseFixture(1, dataZones.length());
    zoned.setZones(masterZones + dataZones);
    startCluster(zoned);
  }

  private void startCluster(LeaseFixture stopped) {
    fixture = stopped;
    fixture.startCluster(fixture.cluster.listDataNodes().size());
    fixture.simulation.runFor(Nanos.ofSeconds(3));
  }

  private void assertWriteSurvivesTwoDataNodes() {
    fixture.stopNode(fixture.replica);
    fixture.stopNode(fixture.otherNodes.getFirst());
    assertWriteSucceeds();
  }

  private void assertWriteSucceeds() {
    fixture.simulation.runFor(Nanos.ofSeconds(20));
    WriteCall write =
        fixture.startWrite(
            fixture.primary.getMachine().isRunning() ? fixture.primary : fixture.replica);
    fixture.simulation.runFor(Nanos.ofSeconds(70));

    assertThat(write.getResult()).as("the write's result").isInstanceOf(WriteResult.Success.class);
  }
}
