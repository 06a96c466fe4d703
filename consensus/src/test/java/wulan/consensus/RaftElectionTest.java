package wulan.consensus;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import wulan.consensus.RaftGroup.Voter;
import wulan.runtime.Cancellable;
import wulan.runtime.Nanos;
import wulan.runtime.network.NodeAddress;
import wulan.simulation.SimulatedDisk;

class RaftElectionTest {
  /** Scenario 2. */
  @Test
  void laggingVoterCannotWin() {
    for (int seed = 0; seed < 20; seed++) {
      RaftGroup group = new RaftGroup(seed, 3, 1);
      Voter leader = group.awaitLeader();
      List<Voter> followers = group.listFollowers();
      group.isolateVoter(followers.getFirst());
      group.commitEntry("mapping");
      group.network.healPartitions();
      group.isolateVoter(leader);
      group.runSeconds(5);
      assertThat(group.awaitLeader()).isSameAs(followers.getLast());
    }
  }

  /** Scenario 3. */
  @Test
  void entryOfAnEarlierTermCommitsOnlyWithOneOfTheCurrentTerm() {
    RaftGroup group = new RaftGroup(1, 3, 1);
    Voter leader = group.awaitLeader();
    long oldTerm = leader.leaderTerm;
    String fullMessage = "x".repeat(600_000);
    Cancellable filter =
        group.network.addFilter(
            (source, _, message) ->
                switch (message) {
                  case RaftMessage.VoteRequest _ -> source.equals(leader.getAddress());
                  case RaftMessage.Append append ->
                      append.entries().stream().allMatch(entry -> entry.term() == oldTerm);
                  default -> true;
                });
    group.isolateVoter(leader);
    leader.proposeEntry(fullMessage);
    group.runSeconds(4);
    group.network.healPartitions();
    AtomicBoolean durableOnFollower = new AtomicBoolean();
    group.network.addFilter(
        (_, _, message) -> {
          if (message instanceof RaftMessage.AppendReply reply
              && reply.durableIndex() > leader.appliedIndex) {
            durableOnFollower.set(true);
          }
          return true;
        });
    group.runSeconds(5);
    assertThat(durableOnFollower).isTrue();
    assertThat(group.isCommitted(fullMessage)).isFalse();
    filter.cancelTask();
    group.runUntil(() -> group.isCommitted(fullMessage));
  }

  /** Scenario 4. */
  @Test
  void partiallyConnectedVoterDoesNotDeposeAHealthyLeader() {
    RaftGroup group = new RaftGroup(2, 3, 1);
    group.network.blockOneWay(
        group.awaitLeader().getAddress(), group.listFollowers().getFirst().getAddress());
    group.runSeconds(30);
    group.network.healPartitions();
    group.commitEntry("entry");
    assertThat(group.leaderTerms).hasSize(1);
  }

  /** Scenario 4. */
  @Test
  void leaderThatCannotReceiveStepsDown() {
    RaftGroup group = new RaftGroup(3, 3, 1);
    Voter leader = group.awaitLeader();
    group
        .listFollowers()
        .forEach(follower -> group.network.blockOneWay(follower.getAddress(), leader.getAddress()));
    group.runSeconds(5);
    assertThat(leader.isLeader()).isFalse();
    group.commitEntry("entry");
  }

  @Test
  void voterMovesToAnotherAddressWithOrWithoutItsDisk() {
    for (boolean keepsDisk : List.of(true, false)) {
      RaftGroup group = new RaftGroup(7, 3, 1);
      Voter retired = group.voters.removeLast();
      retired.machine.killProcess();
      Voter moved = group.new Voter("moved");
      moved.machine.replaceDisk(
          keepsDisk ? retired.machine.getDisk().copyDisk() : new SimulatedDisk());
      group.voters.add(moved);
      for (Voter voter : group.voters.reversed()) {
        voter.restartWithDisk(voter.machine.getDisk());
        group.runSeconds(5);
      }
      assertThat(group.awaitLeader().raft.getStatus().voters())
          .containsExactlyInAnyOrderElementsOf(group.voters.stream().map(Voter::getId).toList());
      group.voters.getFirst().machine.killProcess();
      group.commitEntry("with the moved voter");
    }
  }

  @Test
  void deposedLeaderConfirmsNothing() {
    RaftGroup group = new RaftGroup(4, 3, 1);
    Voter leader = group.awaitLeader();
    long term = leader.leaderTerm;
    leader.machine.setPaused(true);
    group.runSeconds(5);
    AtomicBoolean confirmed = new AtomicBoolean();
    leader.executeAction(() -> leader.raft.confirmLeadership(term, () -> confirmed.set(true)));
    group.runSeconds(1);
    leader.machine.setPaused(false);
    group.runSeconds(5);
    assertThat(confirmed).isFalse();
  }

  @Test
  void leaderWithAStalledDiskIsReplaced() {
    RaftGroup group = new RaftGroup(5, 3, 1);
    Voter leader = group.awaitLeader();
    leader.machine.setDiskStalled(true);
    group.commitEntry("entry");
    group.runSeconds(10);
    assertThat(group.awaitLeader()).isNotSameAs(leader);
  }

  @Test
  void voterBehindTheCompactedLogGetsTheSnapshotInChunks() {
    RaftGroup group = new RaftGroup(6, 3, 1);
    Voter follower = group.listFollowers().getFirst();
    follower.machine.killProcess();
    group.commitEntry("compacted");
    group.awaitLeader().compactLog(2_000_000);
    group.commitEntry("kept");
    follower.startVoter();
    group.awaitConvergence();
    assertThat(follower.snapshotCount).isEqualTo(1);
  }

  @ParameterizedTest
  @ValueSource(ints = {150, 250, 400})
  void majorityElectsALeaderOverSlowLinks(int oneWayMillis) {
    for (int seed = 0; seed < 10; seed++) {
      RaftGroup group = new RaftGroup(seed, 3, 1);
      List<NodeAddress> addresses = group.voters.stream().map(Voter::getAddress).toList();
      group.network.addDelayRule(
          (source, destination, _) ->
              addresses.containsAll(List.of(source, destination))
                  ? Nanos.ofMillis(oneWayMillis)
                  : 0);
      for (int election = 0; election < 3; election++) {
        Voter leader = group.awaitLeader();
        leader.machine.setPaused(true);
        int termCount = group.leaderTerms.size();
        group.runSeconds(15);
        assertThat(group.leaderTerms).hasSize(termCount + 1);
        leader.machine.setPaused(false);
        group.runSeconds(5);
      }
    }
  }

  @Test
  void voterThatOnlySendsDoesNotPreventAnElection() {
    for (int seed = 0; seed < 10; seed++) {
      RaftGroup group = new RaftGroup(seed, 3, 1);
      Voter leader = group.awaitLeader();
      List<Voter> followers = group.listFollowers();
      followers.forEach(
          follower -> group.network.blockOneWay(follower.getAddress(), leader.getAddress()));
      followers.getFirst().machine.setPaused(true);
      group.runSeconds(6);
      followers.getFirst().machine.setPaused(false);
      group.runSeconds(5);
      assertThat(followers).anyMatch(Voter::isLeader);
    }
  }
}
