package wulan.consensus;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Comparator;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class MasterListTest {
  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void oneOutdatedListRemovesNoVoter(int listedCount) {
    RaftGroup group = new RaftGroup(1, 3, 2);
    // The voter with the lowest ID campaigns first.
    List<RaftGroup.Voter> voters =
        group.voters.stream().sorted(Comparator.comparing(RaftGroup.Voter::getId)).toList();
    RaftGroup.Voter outdated = voters.getFirst();
    restartVoter(group, outdated, voters.subList(0, listedCount));
    for (int attempt = 0; attempt < 20 && group.awaitLeader() != outdated; attempt++) {
      restartVoter(group, group.awaitLeader(), group.voters);
    }
    assertThat(group.awaitLeader()).isSameAs(outdated);

    group.runSeconds(20);

    assertThat(outdated.raft.getStatus().voters()).hasSize(3);
    outdated.machine.killProcess();
    group.commitEntry("without the outdated master");
  }

  @Test
  void votersThatMostListsLackAreRemoved() {
    RaftGroup group = new RaftGroup(2, 5, 2);
    List<RaftGroup.Voter> remaining = group.voters.subList(0, 3);
    remaining.forEach(voter -> restartVoter(group, voter, remaining));

    group.voters.subList(3, 5).forEach(voter -> voter.machine.killProcess());
    group.runSeconds(10);

    assertThat(group.awaitLeader().raft.getStatus().voters())
        .containsExactlyInAnyOrderElementsOf(
            remaining.stream().map(RaftGroup.Voter::getId).toList());
  }

  private static void restartVoter(
      RaftGroup group, RaftGroup.Voter voter, List<RaftGroup.Voter> listedVoters) {
    voter.machine.killProcess();
    group.runSeconds(3);
    voter.startVoter(listedVoters);
    group.runSeconds(3);
  }
}
