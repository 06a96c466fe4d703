package wulan.consensus;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;
import wulan.consensus.RaftGroup.Voter;
import wulan.simulation.SimulatedDisk;
import wulan.simulation.SimulatedMachine;

/**
 * One of five voters returns after its witnesses were wiped, and another voter was replaced by an
 * empty one at a new address.
 */
class ReplacedVoterTest {
  private final RaftGroup group = new RaftGroup(1, 5, 3);
  private final Voter returning = group.listFollowers().getFirst();
  private final Voter replaced = group.listFollowers().getLast();
  private final List<Voter> otherVoters =
      group.voters.stream().filter(voter -> voter != returning && voter != replaced).toList();

  @BeforeEach
  void replaceWitnessesAndVoter() {
    returning.machine.killProcess();
    for (SimulatedMachine witness : group.witnesses) {
      witness.killProcess();
      witness.replaceDisk(new SimulatedDisk());
      group.startWitness(witness);
      group.commitEntry("replaced " + witness.getAddress());
      group.runSeconds(1);
    }
    replaced.machine.killProcess();
    Voter replacement = group.new Voter("replacement");
    group.voters.set(group.voters.indexOf(replaced), replacement);
    replacement.startVoter();
    for (Voter voter : otherVoters) {
      voter.restartWithDisk(voter.machine.getDisk());
      group.runSeconds(10);
    }
    group.commitEntry("with the replacement");
    returning.startVoter();
    group.runSeconds(30);
  }

  @Test
  @ExpectedToFail(
      value = "It waits for the replaced voter, which is removed only after it has caught up.",
      withExceptions = AssertionError.class)
  void votesWithItsOwnDisk() {
    assertVoteCounts();
  }

  @Test
  void votesAfterARestartWithAnEmptyDisk() {
    returning.restartWithDisk(new SimulatedDisk());
    group.runSeconds(10);

    assertVoteCounts();
  }

  private void assertVoteCounts() {
    assertThat(returning.raft.findVoterWaitReason()).isNull();
    otherVoters.subList(0, 2).forEach(voter -> voter.machine.killProcess());
    group.commitEntry("with the returning voter");
  }
}
