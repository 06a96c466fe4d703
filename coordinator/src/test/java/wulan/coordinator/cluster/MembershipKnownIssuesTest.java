package wulan.coordinator.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;
import wulan.simulation.SimulatedMachine;
import wulan.simulation.Simulation;

final class MembershipKnownIssuesTest {
  private final SimulatedMachine machine = new Simulation(1).addMachine("node");

  @Test
  @ExpectedToFail(value = "journal/start-without-the-wal.md", withExceptions = AssertionError.class)
  void reportsThePositionOfAWalThatWasAbsentDuringOneStart() throws IOException {
    long walPosition = 8192;
    recordBoot(0);
    recordBoot(0);

    MembershipFile membership = recordBoot(walPosition);

    assertThat(membership.listEndedBoots().getFirst().walPosition()).isEqualTo(walPosition);
  }

  private MembershipFile recordBoot(long walPosition) throws IOException {
    MembershipFile membership = new MembershipFile(machine.startProcess());
    membership.recordBoot(walPosition);
    machine.killProcess();
    return membership;
  }
}
