package wulan.consensus;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import wulan.consensus.RaftGroup.Voter;
import wulan.simulation.SimulatedDisk;

/** Processes that have the ID of a voter at another address. */
class CopiedVoterTest {
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void copyHasNoVoteWhileTheOriginalIsPaused(boolean copyListsOriginal) {
    RaftGroup group = new RaftGroup(1, 3, 3);
    Voter original = group.voters.getFirst();
    Voter copy = group.new Voter("copy");
    copy.machine.replaceDisk(original.machine.getDisk().copyDisk());
    List<Voter> masters = Stream.concat(group.voters.stream(), Stream.of(copy)).toList();
    for (Voter voter : group.voters) {
      voter.machine.killProcess();
      voter.startVoter(masters);
      group.runSeconds(3);
    }
    if (group.awaitLeader() == original) {
      original.machine.setPaused(true);
      group.runSeconds(4);
      original.machine.setPaused(false);
      group.runSeconds(1);
    }
    int entryCount = group.committedEntries.size();
    copy.startVoter(copyListsOriginal ? masters : masters.subList(1, 4));
    group.runSeconds(5);
    assertThat(group.committedEntries).hasSize(entryCount);

    Voter leader = group.awaitLeader();
    group.listFollowers().forEach(follower -> follower.machine.setPaused(true));
    leader.proposeEntry("without a quorum");
    group.runSeconds(10);

    assertThat(group.isCommitted("without a quorum")).isFalse();
    assertThat(copy.raft.findVoterWaitReason())
        .contains("node ID of the voter at " + original.getAddress());
    group.voters.forEach(voter -> voter.machine.setPaused(false));
    group.runSeconds(5);
    group.commitEntry("with the original");
  }

  @Test
  void votersThatExchangeAddressesElectALeader() {
    RaftGroup group = new RaftGroup(2, 3, 3);
    group.voters.forEach(voter -> voter.machine.killProcess());
    List<SimulatedDisk> disks =
        group.voters.stream().map(voter -> voter.machine.getDisk().copyDisk()).toList();
    for (int i = 0; i < 3; i++) {
      group.voters.get(i).restartWithDisk(disks.get((i + 1) % 3));
    }
    group.runSeconds(10);
    group.commitEntry("after the exchange");
    group.awaitConvergence();
  }

  @Test
  void movedVoterReportsThatNoLeaderReplicatesToIt() {
    RaftGroup group = new RaftGroup(3, 3, 3);
    Voter retired = group.voters.removeLast();
    retired.machine.killProcess();
    Voter moved = group.new Voter("moved");
    moved.machine.replaceDisk(retired.machine.getDisk().copyDisk());
    group.runSeconds(3);
    group.voters.add(moved);
    moved.startVoter();
    group.runSeconds(10);
    assertThat(moved.raft.findVoterWaitReason()).contains("previous address");

    for (Voter voter : group.voters.subList(0, 2)) {
      voter.restartWithDisk(voter.machine.getDisk());
      group.runSeconds(5);
    }
    assertThat(moved.raft.findVoterWaitReason()).isNull();
  }
}
