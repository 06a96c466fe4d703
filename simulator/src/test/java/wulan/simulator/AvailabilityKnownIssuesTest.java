package wulan.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;
import wulan.runtime.Nanos;
import wulan.runtime.ShardId;
import wulan.simulator.cluster.ClusterShape;
import wulan.state.ClusterState;
import wulan.state.node.NodeInfo;
import wulan.state.settings.Settings;

/** Faults of one link or component that stop more than they should. */
class AvailabilityKnownIssuesTest {
  private LeaseFixture fixture;

  @Test
  @ExpectedToFail(
      value = "The mastership moves to a master that reaches a single further node.",
      withExceptions = AssertionError.class)
  void oneUnreachableNodeWithoutCopiesCausesNoElection() {
    startCluster(12);
    long term = fixture.getState().term();

    fixture.separateNodes(List.of(fixture.getLeader()), List.of(fixture.otherNodes.getLast()));
    fixture.simulation.runFor(Nanos.ofSeconds(10));

    assertThat(fixture.getState().term()).as("the master's term").isEqualTo(term);
  }

  @Test
  @ExpectedToFail(
      value = "A node that applies no state is marked only after 30 s.",
      withExceptions = AssertionError.class)
  void healthSoonNamesAPromotedNodeWhoseStateLaneIsBlocked() {
    startCluster(3);
    fixture.blockPublications(List.of(fixture.replica));

    fixture.stopNode(fixture.primary);
    fixture.simulation.runFor(Nanos.ofSeconds(10));

    NodeInfo node = fixture.getNodeInfo(fixture.replica);
    assertThat(!node.online() || node.slow() || node.problems().isStalled()).isTrue();
  }

  @Test
  @ExpectedToFail(
      value = "Only calls on store files have a timeout, and other work of a pool has none.",
      withExceptions = AssertionError.class)
  void primaryWithBlockedPoolThreadsFailsOver() {
    startCluster(3);
    long primaryTerm = fixture.getRouting().primaryTerm();
    fixture
        .primary
        .getProcess()
        .engine()
        .findStore(new ShardId(fixture.index.uuid(), 0))
        .startFailing(() -> fixture.primary.getMachine().prolongCurrentTask(Nanos.ofSeconds(3600)));

    for (int second = 0; second < 100; second += 5) {
      fixture.checked.documents.getDocuments(
          fixture.otherNodes.getFirst().getProcess(), fixture.index, List.of("b"));
      fixture.simulation.runFor(Nanos.ofSeconds(5));
    }

    assertThat(fixture.getRouting().primaryTerm()).as("primary term").isGreaterThan(primaryTerm);
  }

  @Test
  @ExpectedToFail(
      value = "Heartbeats take no relay, and no other master can take over.",
      withExceptions = AssertionError.class)
  void brokenLinkToASoleMasterEvictsNoNode() {
    fixture = new LeaseFixture(1, ClusterShape.createShape(3, 1).withMasters(1, false));
    fixture.startCluster(3);

    fixture.separateNodes(List.of(fixture.getLeader()), List.of(fixture.replica));
    fixture.simulation.runFor(Nanos.ofSeconds(15));

    assertThat(fixture.getNodeInfo(fixture.replica).online()).as("the node is online").isTrue();
  }

  @Test
  @ExpectedToFail(
      value = "A restarted copy cannot show that its disk is current without another copy.",
      withExceptions = AssertionError.class)
  void onlyReturningCopyServesAfterAllHaveCrashed() {
    startCluster(5);
    fixture.stopNode(fixture.primary);
    fixture.stopNode(fixture.replica);
    fixture.simulation.runFor(Nanos.ofSeconds(5));

    fixture.startNode(fixture.primary);
    fixture.simulation.runFor(Nanos.ofSeconds(120));

    assertThat(fixture.getRouting().findActivePrimary(fixture.getState()))
        .as("the active primary")
        .isNotNull();
  }

  @Test
  @ExpectedToFail(
      value = "Without the setting cluster.zones, a mistyped zone counts as a further one.",
      withExceptions = AssertionError.class)
  void copiesOfAShardAvoidOneZoneDespiteAMistypedName() {
    fixture = new LeaseFixture(1, 4);
    fixture.setZones("abc" + "aaAb");
    fixture.startCluster(4);
    fixture.checked.admin.createIndex(
        fixture.primary.getProcess(),
        fixture.checked.admin.describeIndex("orders", 12, 1, Settings.EMPTY),
        _ -> {});
    fixture.simulation.runFor(Nanos.ofSeconds(30));

    ClusterState state = fixture.getState();
    assertThat(state.getIndex("orders").shards())
        .allSatisfy(
            routing ->
                assertThat(routing.copies())
                    .extracting(copy -> state.getNode(copy.nodeId()).zone())
                    .contains("b"));
  }

  private void startCluster(int dataNodeCount) {
    fixture = new LeaseFixture(1, dataNodeCount);
    fixture.startCluster(dataNodeCount);
  }
}
