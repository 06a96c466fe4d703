package wulan.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;
import wulan.runtime.Nanos;
import wulan.state.node.NodeInfo;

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

  private void startCluster(int dataNodeCount) {
    fixture = new LeaseFixture(1, dataNodeCount);
    fixture.startCluster(dataNodeCount);
  }
}
