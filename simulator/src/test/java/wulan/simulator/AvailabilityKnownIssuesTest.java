package wulan.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;
import wulan.runtime.Nanos;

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

  private void startCluster(int dataNodeCount) {
    fixture = new LeaseFixture(1, dataNodeCount);
    fixture.startCluster(dataNodeCount);
  }
}
