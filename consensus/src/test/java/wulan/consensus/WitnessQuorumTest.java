package wulan.consensus;

import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;
import net.jqwik.api.constraints.Size;
import org.junit.jupiter.api.Test;
import wulan.consensus.RaftGroup.Voter;
import wulan.runtime.NodeId;
import wulan.runtime.codec.Codec;
import wulan.runtime.codec.FormatVersions;
import wulan.runtime.codec.RecordCodec;
import wulan.runtime.network.NodeAddress;
import wulan.simulation.SimulatedDisk;
import wulan.simulation.SimulatedMachine;

class WitnessQuorumTest {
  private static Member createMember(int number) {
    return new Member(new NodeId(number), new NodeAddress("host-" + number, 9700));
  }

  /** Returns candidates on their own hosts, {@code zoneSizes.get(i)} of them in zone i. */
  private static List<WitnessCandidate> createCandidates(List<Integer> zoneSizes) {
    List<WitnessCandidate> candidates = new ArrayList<>();
    for (int zone = 0; zone < zoneSizes.size(); zone++) {
      for (int index = 0; index < zoneSizes.get(zone); index++) {
        candidates.add(new WitnessCandidate(createMember(candidates.size() + 1), "zone-" + zone));
      }
    }
    return candidates;
  }

  @Property
  void writeQuorumSurvivesTheLossOfAnyZone(
      @ForAll @Size(min = 2, max = 5) List<@IntRange(min = 1, max = 12) Integer> zoneSizes) {
    List<WitnessCandidate> candidates = createCandidates(zoneSizes);
    WitnessSet set = WitnessSet.selectWitnesses(candidates);
    Map<String, Long> countsByZone =
        candidates.stream()
            .filter(candidate -> set.members().contains(candidate.member()))
            .collect(groupingBy(WitnessCandidate::zone, counting()));
    assertThat(set.members()).hasSizeBetween(2, 9);
    assertThat(countsByZone.values())
        .allSatisfy(
            count ->
                assertThat(set.members().size() - count).isGreaterThanOrEqualTo(set.writeQuorum()));
  }

  @Test
  void selectsNineWitnessesOfALargeCluster() {
    WitnessSet set = WitnessSet.selectWitnesses(createCandidates(List.of(133, 133, 134)));
    assertThat(set.members()).hasSize(9);
    assertThat(set.writeQuorum()).isEqualTo(4);
    assertThat(WitnessSet.selectWitnesses(createCandidates(List.of(2, 1, 1))).writeQuorum())
        .isEqualTo(2);
  }

  @Test
  void readsEveryWitnessOfTheFirstRelease() {
    List<Member> members =
        IntStream.rangeClosed(1, 5).mapToObj(WitnessQuorumTest::createMember).toList();
    Codec<MarkTargets> codec = RecordCodec.getCodec(MarkTargets.class);
    byte[] bytes =
        codec.encodeValue(
            new MarkTargets(members.subList(1, 5), members.subList(0, 1), 1), FormatVersions.FIRST);
    MarkTargets targets = codec.decodeValue(bytes, FormatVersions.FIRST);
    assertThat(targets.isReadComplete(Set.copyOf(members.subList(0, 4)))).isFalse();
    assertThat(targets.isReadComplete(Set.copyOf(members))).isTrue();
  }

  @Test
  void electsALeaderWhileOneVoterAndAThirdOfTheWitnessesStayAway() {
    for (int witnessCount : List.of(3, 4, 9)) {
      RaftGroup group = new RaftGroup(witnessCount, 3, witnessCount);
      group.commitEntry("before");
      group.voters.forEach(voter -> voter.machine.losePower());
      group.witnesses.forEach(SimulatedMachine::losePower);
      group.voters.subList(0, 2).forEach(Voter::startVoter);
      group.witnesses.subList(witnessCount / 3, witnessCount).forEach(group::startWitness);
      group.runSeconds(10);
      assertThat(group.hasLeader()).isTrue();
      group.commitEntry("after");
    }
  }

  @Test
  void absentVoterRejoinsAfterItsWitnessesWereReplacedAndAVoterMoved() {
    RaftGroup group = new RaftGroup(1, 5, 3);
    Voter absent = group.listFollowers().getFirst();
    Voter original = group.listFollowers().getLast();
    absent.machine.killProcess();
    for (SimulatedMachine witness : group.witnesses) {
      witness.killProcess();
      witness.replaceDisk(new SimulatedDisk());
      group.startWitness(witness);
      group.commitEntry("replaced " + witness.getAddress());
      group.runSeconds(1);
    }
    original.machine.killProcess();
    Voter moved = group.new Voter("voter-moved");
    group.voters.set(group.voters.indexOf(original), moved);
    moved.restartWithDisk(original.machine.getDisk().copyDisk());
    List<Voter> others =
        group.voters.stream().filter(voter -> voter != absent && voter != moved).toList();
    for (Voter voter : others) {
      voter.restartWithDisk(voter.machine.getDisk());
      group.runSeconds(10);
    }
    group.commitEntry("moved");

    absent.startVoter();
    group.runSeconds(20);
    others.subList(0, 2).forEach(voter -> voter.machine.killProcess());

    group.commitEntry("with the absent voter");
  }

  @Test
  void everyReadQuorumRevealsAnOldDisk() {
    for (int seed = 0; seed < 9; seed++) {
      RaftGroup group = new RaftGroup(seed, 3, 3);
      Voter leader = group.awaitLeader();
      List<Voter> followers = group.listFollowers();
      SimulatedDisk backup = followers.getFirst().machine.getDisk().copyDisk();
      SimulatedMachine absentFromWrite = group.witnesses.get(seed % 3);
      absentFromWrite.killProcess();
      group.isolateVoter(followers.getLast());
      group.commitEntry("committed");
      leader.machine.killProcess();
      followers.getFirst().machine.killProcess();
      group.startWitness(absentFromWrite);
      group.witnesses.get(seed / 3).killProcess();
      followers.getFirst().restartWithDisk(backup);
      group.network.healPartitions();
      group.runSeconds(20);
      assertThat(group.hasLeader()).isFalse();
    }
  }

  /** The second voter's only marks are on the other voters, and the first one has lost its copy. */
  @Test
  void repairedVoterRestoresTheMarksOfTheOtherVoters() {
    RaftGroup group = new RaftGroup(1, 3, 1);
    Voter leader = group.awaitLeader();
    Voter first = group.listFollowers().getFirst();
    Voter second = group.listFollowers().getLast();
    SimulatedDisk firstBackup = first.machine.getDisk().copyDisk();
    SimulatedDisk secondBackup = second.machine.getDisk().copyDisk();
    group.witnesses.getFirst().killProcess();
    group.commitEntry("committed");
    group.runSeconds(1);
    first.restartWithDisk(firstBackup);
    group.runSeconds(3);
    group.awaitConvergence();

    leader.machine.killProcess();
    second.machine.killProcess();
    group.startWitness(group.witnesses.getFirst());
    second.restartWithDisk(secondBackup);
    group.runSeconds(20);
    assertThat(second.raft.getStatus().description()).contains("waiting for the voters");
  }
}
