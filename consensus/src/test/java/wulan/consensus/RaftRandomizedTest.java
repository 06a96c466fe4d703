package wulan.consensus;

import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import wulan.consensus.RaftGroup.Voter;
import wulan.runtime.Nanos;
import wulan.simulation.SimulatedDisk;
import wulan.simulation.SimulatedMachine;
import wulan.simulation.SimulatedNetwork;

/** Random faults against the invariants of {@link RaftGroup}. {@code -Dwulan.seeds} adds runs. */
class RaftRandomizedTest {
  static IntStream listSeeds() {
    return IntStream.range(0, Integer.getInteger("wulan.seeds", 300));
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void keepsCommittedEntriesAndRecovers(int seed) {
    runRandomFaults(seed, seed % 3);
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void keepsCommittedEntriesAndRecoversWithWitnessQuorums(int seed) {
    runRandomFaults(seed, 3 + seed % 3);
  }

  private static void runRandomFaults(int seed, int witnessCount) {
    RaftGroup group = new RaftGroup(seed, seed % 4 == 0 ? 5 : 3, witnessCount);
    SplittableRandom random = group.simulation.getRandom();
    // One disk is unreliable, since an entry is lost for certain when a quorum loses it.
    Voter unreliable = group.voters.getFirst();
    List<SimulatedDisk> backups = new ArrayList<>(List.of(unreliable.machine.getDisk().copyDisk()));
    group.network.setConditions(
        new SimulatedNetwork.Conditions(
            Nanos.ofMillis(1 + random.nextInt(20)), random.nextDouble(0.1), 0.05, 0.05));
    for (int step = 0; step < 120; step++) {
      Voter voter = group.voters.get(random.nextInt(group.voters.size()));
      int fault = random.nextInt(20);
      if (fault == 0 && !backups.isEmpty()) {
        unreliable.restartWithDisk(backups.get(random.nextInt(backups.size())).copyDisk());
      } else if (fault == 1) {
        backups.add(unreliable.machine.getDisk().copyDisk());
      } else if (fault == 2 && seed % 5 == 0 && group.isConverged()) {
        backups.clear();
        unreliable.restartWithDisk(new SimulatedDisk());
      } else {
        injectFault(group, voter, fault);
      }
      for (int i = random.nextInt(4); i > 0; i--) {
        String text = step + "-" + i;
        group.voters.stream().filter(Voter::isLeader).forEach(leader -> leader.proposeEntry(text));
        group.simulation.runFor(Nanos.ofMillis(random.nextInt(random.nextBoolean() ? 10 : 1500)));
      }
    }
    repairAll(group);
    group.network.setConditions(SimulatedNetwork.Conditions.RELIABLE);
    group.runSeconds(10);
    group.awaitConvergence();
    group.commitEntry("final");
  }

  private static void injectFault(RaftGroup group, Voter voter, int fault) {
    SplittableRandom random = group.simulation.getRandom();
    switch (fault) {
      case 3 -> voter.machine.killProcess();
      case 4 -> voter.machine.losePower();
      case 5 -> voter.machine.setPaused(true);
      case 6 -> group.isolateVoter(voter);
      case 7 ->
          group.network.blockOneWay(
              voter.getAddress(),
              group.voters.get(random.nextInt(group.voters.size())).getAddress());
      case 8 -> voter.machine.setDiskStalled(true);
      case 9 -> voter.compactLog(8);
      case 10 -> voter.machine.getDisk().losePowerAfter(random.nextInt(8));
      case 11 ->
          group.witnesses.stream()
              .filter(_ -> random.nextBoolean())
              .forEach(SimulatedMachine::losePower);
      case 12, 13 -> repairVoter(voter);
      case 14 -> group.network.healPartitions();
      case 15, 16, 17 -> repairAll(group);
      default -> {}
    }
  }

  private static void repairVoter(Voter voter) {
    voter.machine.getDisk().losePowerAfter(-1);
    voter.machine.setDiskStalled(false);
    voter.machine.setPaused(false);
    if (!voter.machine.isRunning()) {
      voter.startVoter();
    }
  }

  private static void repairAll(RaftGroup group) {
    group.network.healPartitions();
    group.voters.forEach(RaftRandomizedTest::repairVoter);
    group.witnesses.stream().filter(witness -> !witness.isRunning()).forEach(group::startWitness);
  }
}
