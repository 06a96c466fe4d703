package wulan.consensus;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import wulan.consensus.RaftGroup.Voter;
import wulan.runtime.Nanos;
import wulan.runtime.NodeRuntime;
import wulan.runtime.codec.FormatVersions;
import wulan.runtime.disk.DiskFile;
import wulan.simulation.SimulatedDisk;
import wulan.simulation.SimulatedMachine;
import wulan.simulation.Simulation;

class RaftDiskTest {
  private static void corruptLog(SimulatedDisk disk, String text) throws IOException {
    try (DiskFile file = disk.getRoot().openDirectory("raft").openFile("log")) {
      int offset =
          new String(file.readBytes(0, (int) file.getSize()), StandardCharsets.ISO_8859_1)
              .indexOf(text);
      file.writeBytes(offset, ByteBuffer.allocate(1));
      file.syncFile();
    }
  }

  /** Scenario 5. */
  @Test
  void committedEntrySurvivesPowerLossOfAllVoters() {
    for (int seed = 0; seed < 30; seed++) {
      RaftGroup group = new RaftGroup(seed, 3, seed % 2);
      group.commitEntry("entry");
      group.voters.forEach(voter -> voter.machine.losePower());
      group.voters.forEach(Voter::startVoter);
      group.awaitConvergence();
      assertThat(group.awaitLeader().appliedIndex).isGreaterThan(2);
    }
  }

  /** Scenario 5. */
  @Test
  void fsyncOfOverwrittenEntriesMakesNothingDurable() throws IOException {
    Simulation simulation = new Simulation(1);
    SimulatedMachine machine = simulation.addMachine("voter");
    AtomicInteger writeCount = new AtomicInteger();
    RaftStorage storage = new RaftStorage(machine.startProcess(), writeCount::incrementAndGet);
    machine.setDiskStalled(true);
    storage.putEntry(new LogEntry(1, 1, null, new byte[1]));
    storage.putEntry(new LogEntry(1, 2, null, new byte[1]));
    simulation.runFor(Nanos.ofSeconds(1));
    storage.putEntry(new LogEntry(2, 2, null, new byte[1]));
    machine.setDiskStalled(false);
    simulation.runUntil(() -> writeCount.get() == 1, RaftGroup.TIMEOUT_NANOS);
    assertThat(storage.getDurableIndex()).isEqualTo(1);
    simulation.runUntil(() -> storage.getDurableIndex() == 2, RaftGroup.TIMEOUT_NANOS);
    machine.losePower();
    assertThat(new RaftStorage(machine.startProcess(), () -> {}).getLog().getLastPosition())
        .isEqualTo(new LogPosition(2, 2));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void logSurvivesAnyOneCorruptOrUnreadableBlock(boolean unreadable) throws IOException {
    Simulation simulation = new Simulation(1);
    SimulatedMachine machine = simulation.addMachine("voter");
    NodeRuntime runtime = machine.startProcess();
    RaftStorage storage = new RaftStorage(runtime, () -> {});
    for (int index = 1; index <= 4; index++) {
      storage.putEntry(new LogEntry(1, index, null, new byte[3000]));
      simulation.runUntil(storage::isDurable, RaftGroup.TIMEOUT_NANOS);
      runtime.getFormat().raiseVersion(1, FormatVersions.getLatest());
    }
    machine.losePower();
    SimulatedDisk original = machine.getDisk();

    for (int block = 0; block < 10; block++) {
      machine.replaceDisk(original.copyDisk());
      DiskFile file = machine.getDisk().getRoot().openDirectory("raft").openFile("log");
      if (unreadable) {
        SimulatedDisk.setUnreadableBlock(file, block);
      } else {
        byte[] bytes = new byte[4096];
        Arrays.fill(bytes, (byte) 1);
        file.writeBytes(block * 4096L, ByteBuffer.wrap(bytes));
      }

      RaftStorage reopened = new RaftStorage(machine.startProcess(), () -> {});

      assertThat(reopened.isDamaged()).as("block %d", block).isFalse();
      assertThat(reopened.getLog().getLastIndex()).as("block %d", block).isEqualTo(4);
      // The second rewrite reuses the file that has the bad block.
      for (int index = 5; index <= 6; index++) {
        reopened.putEntry(new LogEntry(1, index, null, new byte[1]));
        simulation.runUntil(reopened::isDurable, RaftGroup.TIMEOUT_NANOS);
        machine.killProcess();
        reopened = new RaftStorage(machine.startProcess(), () -> {});
        assertThat(reopened.getLog().getLastIndex()).as("block %d", block).isEqualTo(index);
      }
      machine.killProcess();
    }
  }

  @Test
  void logIsMirroredOnlyOnceTheDiskHasSpaceForBothCopies() throws IOException {
    Simulation simulation = new Simulation(1);
    SimulatedMachine machine = simulation.addMachine("voter");
    NodeRuntime runtime = machine.startProcess();
    RaftStorage storage = new RaftStorage(runtime, () -> {});
    storage.putEntry(new LogEntry(1, 1, null, new byte[500_000]));
    simulation.runUntil(storage::isDurable, RaftGroup.TIMEOUT_NANOS);
    storage.putEntry(new LogEntry(1, 2, null, new byte[150_000]));
    simulation.runUntil(storage::isDurable, RaftGroup.TIMEOUT_NANOS);
    machine.getDisk().setFull(true);
    runtime.getFormat().raiseVersion(1, FormatVersions.getLatest());

    for (int index = 3; index <= 6; index++) {
      machine.getDisk().setFull(index < 6);
      storage.putEntry(new LogEntry(1, index, null, new byte[100]));
      simulation.runFor(Nanos.ofSeconds(1));
      assertThat(machine.getHaltReason()).isNull();
      assertThat(storage.getDurableIndex()).isEqualTo(index);
      if (index == 3) {
        machine.killProcess();
        storage = new RaftStorage(machine.startProcess(), () -> {});
      }
    }

    machine.killProcess();
    SimulatedDisk.corruptByte(
        machine.getDisk().getRoot().openDirectory("raft").openFile("log"), 20);
    assertThat(new RaftStorage(machine.startProcess(), () -> {}).getLog().getLastIndex())
        .isEqualTo(6);
  }

  @Test
  void finalizationMirrorsAnIdleLog() throws IOException {
    Simulation simulation = new Simulation(1);
    SimulatedMachine machine = simulation.addMachine("voter");
    NodeRuntime runtime = machine.startProcess();
    RaftStorage storage = new RaftStorage(runtime, () -> {});
    storage.putEntry(new LogEntry(1, 1, null, new byte[100]));
    simulation.runUntil(storage::isDurable, RaftGroup.TIMEOUT_NANOS);

    runtime.getFormat().raiseVersion(1, FormatVersions.getLatest());
    simulation.runFor(Nanos.ofSeconds(1));

    machine.killProcess();
    SimulatedDisk.corruptByte(
        machine.getDisk().getRoot().openDirectory("raft").openFile("log"), 20);
    assertThat(new RaftStorage(machine.startProcess(), () -> {}).isDamaged()).isFalse();
  }

  @Test
  void soleVoterRestartsAndCommitsOnADiskThatStaysFull() {
    RaftGroup group = new RaftGroup(1, 1, 0);
    group.commitEntry("before");
    Voter voter = group.awaitLeader();
    voter.machine.getDisk().setFull(true);

    for (int restart = 0; restart < 5; restart++) {
      voter.machine.killProcess();
      voter.startVoter();
      group.commitEntry("after restart " + restart);
    }

    assertThat(group.isCommitted("after restart 4")).isTrue();
  }

  /** Scenario 6. */
  @Test
  void wipedVoterNeitherVotesNorBootstrapsUntilALeaderAddsIt() {
    RaftGroup group = new RaftGroup(2, 3, 1);
    Voter leader = group.awaitLeader();
    Voter wiped = group.listFollowers().getFirst();
    leader.machine.killProcess();
    wiped.restartWithDisk(new SimulatedDisk());
    group.runSeconds(20);
    assertThat(group.hasLeader()).isFalse();
    leader.startVoter();
    group.awaitConvergence();
    group.runSeconds(1);
    leader.machine.killProcess();
    group.commitEntry("with the vote of the new disk");
  }

  /** Scenario 7. */
  @Test
  void voterChangesCommitSinglyAcrossLeaderFailures() {
    for (int delayMillis = 0; delayMillis < 600; delayMillis += 7) {
      RaftGroup group = new RaftGroup(delayMillis, 5, 1);
      Voter leader = group.awaitLeader();
      group
          .listFollowers()
          .subList(0, 2)
          .forEach(voter -> voter.restartWithDisk(new SimulatedDisk()));
      group.simulation.runFor(Nanos.ofMillis(delayMillis));
      leader.machine.losePower();
      group.runSeconds(3);
      leader.startVoter();
      group.awaitConvergence();
      assertThat(group.awaitLeader().raft.getStatus().voters()).hasSize(5);
    }
  }

  /** Scenario 8. */
  @Test
  void voterWithACorruptEntryWaitsForAllOthersAndIsRepaired() throws IOException {
    RaftGroup group = new RaftGroup(3, 3, 1);
    Voter leader = group.awaitLeader();
    List<Voter> followers = group.listFollowers();
    Voter corrupted = followers.getFirst();
    group.isolateVoter(followers.getLast());
    group.commitEntry("committed");
    group.commitEntry("later");
    leader.machine.killProcess();
    corrupted.machine.killProcess();
    corruptLog(corrupted.machine.getDisk(), "committed");
    group.network.healPartitions();
    corrupted.startVoter();
    group.runSeconds(20);
    assertThat(group.hasLeader()).isFalse();
    leader.startVoter();
    group.awaitConvergence();
  }

  @Test
  void voterWithACorruptLayoutVersionIsRepaired() throws IOException {
    RaftGroup group = new RaftGroup(3, 3, 1);
    group.commitEntry("committed");
    Voter corrupted = group.listFollowers().getFirst();
    corrupted.machine.killProcess();
    corruptLog(corrupted.machine.getDisk(), "\2");

    corrupted.startVoter();

    group.awaitConvergence();
    assertThat(corrupted.appliedIndex).isEqualTo(group.awaitLeader().appliedIndex);
  }

  /** Scenario 8. */
  @Test
  void soleVoterWithACorruptEntryStops() throws IOException {
    RaftGroup group = new RaftGroup(4, 1, 0);
    Voter voter = group.voters.getFirst();
    group.commitEntry("committed");
    group.commitEntry("later");
    voter.machine.killProcess();
    corruptLog(voter.machine.getDisk(), "committed");
    voter.startVoter();
    group.runSeconds(1);
    assertThat(voter.machine.getHaltReason()).contains("corrupt");
  }

  /** The † rule of a restarted master: its old disk and a lagging voter must not form a quorum. */
  @Test
  void voterWithAnOldDiskDoesNotVoteUntilItHasPolledAllOthers() {
    for (int witnessCount = 0; witnessCount < 4; witnessCount++) {
      RaftGroup group = new RaftGroup(witnessCount, 3, witnessCount);
      Voter leader = group.awaitLeader();
      List<Voter> followers = group.listFollowers();
      Voter restored = followers.getFirst();
      SimulatedDisk backup = restored.machine.getDisk().copyDisk();
      group.isolateVoter(followers.getLast());
      group.commitEntry("committed");
      leader.machine.killProcess();
      restored.restartWithDisk(backup);
      group.network.healPartitions();
      group.runSeconds(20);
      assertThat(group.hasLeader()).isFalse();
      leader.startVoter();

      group.awaitConvergence();
    }
  }

  @Test
  void witnessMarksLetTwoOfThreeVotersRestartIntoAQuorum() {
    RaftGroup group = new RaftGroup(5, 3, 3);
    group.commitEntry("before");
    group.voters.forEach(voter -> voter.machine.losePower());
    SimulatedMachine witness = group.witnesses.getLast();
    witness.killProcess();
    group.witnesses.getFirst().killProcess();
    group.voters.subList(0, 2).forEach(Voter::startVoter);
    group.runSeconds(5);
    assertThat(group.voters.getFirst().raft.getStatus().description()).contains("witness-2");
    group.startWitness(witness);
    group.commitEntry("after");
  }

  @Test
  void marksGoToAllOtherVotersWhileNoWitnessAnswers() {
    RaftGroup group = new RaftGroup(6, 3, 2);
    Voter restored = group.listFollowers().getFirst();
    SimulatedDisk backup = restored.machine.getDisk().copyDisk();
    group.witnesses.forEach(SimulatedMachine::killProcess);
    group.commitEntry("committed");
    group.runSeconds(1);
    group.witnesses.forEach(group::startWitness);
    group.awaitLeader().machine.killProcess();
    restored.restartWithDisk(backup);
    group.runSeconds(10);
    assertThat(group.hasLeader()).isFalse();
  }

  @Test
  void soleVoterStopsOnAMarkPastItsDisk() {
    RaftGroup group = new RaftGroup(7, 1, 2);
    Voter voter = group.voters.getFirst();
    SimulatedDisk backup = voter.machine.getDisk().copyDisk();
    group.commitEntry("committed");
    voter.restartWithDisk(backup);
    group.runSeconds(10);
    assertThat(voter.machine.getHaltReason()).contains("older than a witness mark");
    assertThat(group.leaderTerms).hasSize(1);
  }

  @Test
  void restartOfAllWithAWipedVoterAndAWipedWitnessNeedsNoOperator() {
    RaftGroup group = new RaftGroup(9, 3, 2);
    group.commitEntry("before");
    group.voters.forEach(voter -> voter.machine.killProcess());
    SimulatedMachine witness = group.witnesses.getFirst();
    witness.killProcess();
    witness.replaceDisk(new SimulatedDisk());
    group.startWitness(witness);
    group.voters.getFirst().machine.replaceDisk(new SimulatedDisk());
    group.voters.forEach(Voter::startVoter);
    group.awaitConvergence();
  }

  @Test
  void voterRepairedFromNothingContinuesPastItsOldMarks() throws IOException {
    RaftGroup group = new RaftGroup(12, 3, 2);
    Voter repaired = group.listFollowers().getFirst();
    for (int i = 0; i < 30; i++) {
      group.commitEntry("entry-" + i);
    }
    repaired.machine.killProcess();
    repaired.machine.getDisk().getRoot().openDirectory("raft").deleteFile("log");
    repaired.startVoter();
    group.awaitConvergence();
    group.runSeconds(3);
    group.awaitLeader().machine.killProcess();
    repaired.restartWithDisk(repaired.machine.getDisk());
    group.commitEntry("after an admission by marks");
  }

  @Test
  void oldDiskDoesNotSkipAWipedVoter() {
    RaftGroup group = new RaftGroup(10, 3, 2);
    Voter leader = group.awaitLeader();
    List<Voter> followers = group.listFollowers();
    SimulatedDisk backup = leader.machine.getDisk().copyDisk();
    group.isolateVoter(followers.getLast());
    group.commitEntry("committed");
    leader.restartWithDisk(backup);
    followers.getFirst().restartWithDisk(new SimulatedDisk());
    group.network.healPartitions();
    group.runSeconds(20);
    assertThat(group.hasLeader()).isFalse();
  }

  @Test
  void forcedSoleVoterRebuildsAGroupThatHasLostItsQuorum() throws IOException {
    RaftGroup group = new RaftGroup(11, 3, 2);
    Voter survivor = group.awaitLeader();
    group.commitEntry("before");
    group.listFollowers().forEach(voter -> voter.restartWithDisk(new SimulatedDisk()));
    group.runSeconds(20);
    assertThat(group.hasLeader()).isFalse();
    survivor.machine.killProcess();
    group.allowForcedConfiguration();
    UnsafeRecovery.forceSoleVoter(survivor.machine.getDisk().getRoot(), survivor.getId());
    survivor.startVoter();
    group.awaitConvergence();
    group.runSeconds(1);
    survivor.machine.killProcess();
    group.commitEntry("after");
  }

  /** The witnesses are lost too, so a new voter can store its marks only on the other voters. */
  @Test
  void forcedSoleVoterRebuildsAGroupAtANewAddress() throws IOException {
    for (int seed = 0; seed < 20; seed++) {
      RaftGroup group = new RaftGroup(seed, 3, 2);
      Voter survivor = group.awaitLeader();
      List<Voter> followers = group.listFollowers();
      group.commitEntry("before");
      // The followers can commit the entry before the leader has synced it.
      group.runSeconds(1);
      group.voters.forEach(voter -> voter.machine.killProcess());
      group.witnesses.forEach(SimulatedMachine::killProcess);
      group.allowForcedConfiguration();
      SimulatedDisk disk = survivor.machine.getDisk().copyDisk();
      UnsafeRecovery.forceSoleVoter(disk.getRoot(), survivor.getId());
      Voter movedVoter = group.new Voter("voter-moved");
      group.voters.set(group.voters.indexOf(survivor), movedVoter);
      movedVoter.restartWithDisk(disk);
      followers.forEach(voter -> voter.restartWithDisk(new SimulatedDisk()));
      group.awaitConvergence();
      group.commitEntry("without witnesses");

      group.witnesses.forEach(group::startWitness);
      group.runSeconds(1);
      movedVoter.machine.killProcess();
      group.commitEntry("after");
    }
  }

  @Test
  void failedFsyncStopsTheVoter() {
    RaftGroup group = new RaftGroup(8, 3, 1);
    Voter follower = group.listFollowers().getFirst();
    follower.machine.getDisk().failNextSync();
    group.commitEntry("entry");
    group.runSeconds(1);
    assertThat(follower.machine.getHaltReason()).contains("cannot write the Raft log");
  }

  @Test
  void recordReadAfterAFailedFsyncSurvivesPowerLoss() throws IOException {
    for (int seed = 0; seed < 10; seed++) {
      Simulation simulation = new Simulation(seed);
      SimulatedMachine machine = simulation.addMachine("voter");
      RaftStorage storage = new RaftStorage(machine.startProcess(), () -> {});
      storage.putEntry(new LogEntry(1, 1, null, new byte[1]));
      simulation.runFor(Nanos.ofSeconds(1));
      machine.getDisk().failNextSync();
      storage.putEntry(
          new LogEntry(1, 2, null, "x".repeat(10_000).getBytes(StandardCharsets.UTF_8)));
      simulation.runUntil(() -> !machine.isRunning(), RaftGroup.TIMEOUT_NANOS);
      RaftStorage restarted = new RaftStorage(machine.startProcess(), () -> {});
      assertThat(restarted.getLog().getLastIndex()).isEqualTo(2);

      machine.losePower();

      assertThat(new RaftStorage(machine.startProcess(), () -> {}).getSyncedSequence())
          .isEqualTo(restarted.getSyncedSequence());
    }
  }

  /** The restarted leader stores the sequence number that the follower reports as its mark. */
  @Test
  void failedFsyncAndLaterPowerLossDoNotMakeADiskLookOld() {
    for (int seed = 0; seed < 10; seed++) {
      RaftGroup group = new RaftGroup(seed, 3, 0);
      Voter leader = group.awaitLeader();
      Voter follower = group.listFollowers().getFirst();
      Voter wiped = group.listFollowers().getLast();
      wiped.machine.killProcess();
      follower.machine.getDisk().failNextSync();
      leader.proposeEntry("only in the page cache");
      group.runUntil(() -> !follower.machine.isRunning());
      follower.startVoter();
      group.network.partitionNetwork(List.of(follower.getAddress()), List.of(wiped.getAddress()));
      wiped.restartWithDisk(new SimulatedDisk());
      leader.restartWithDisk(leader.machine.getDisk());
      group.runUntil(() -> leader.raft.findVoterWaitReason() == null);
      assertThat(follower.raft.findVoterWaitReason()).contains("waiting for the voters");

      follower.machine.losePower();
      follower.startVoter();
      group.network.healPartitions();

      group.awaitConvergence();
    }
  }

  @Test
  void soleVoterRestartsAfterItsSecondRecoveryFromOneBackup() throws IOException {
    RaftGroup group = new RaftGroup(12, 1, 2);
    Voter voter = group.awaitLeader();
    SimulatedDisk backup = voter.machine.getDisk().copyDisk();
    int entryCount = group.committedEntries.size();
    group.allowForcedConfiguration();
    for (int restartCount : List.of(3, 1)) {
      SimulatedDisk restored = backup.copyDisk();
      UnsafeRecovery.forceSoleVoter(restored.getRoot(), voter.getId());
      group.committedEntries.subList(entryCount, group.committedEntries.size()).clear();
      group.leaderTerms.clear();
      voter.restartWithDisk(restored);
      for (int restart = 0; restart < restartCount; restart++) {
        group.runSeconds(5);
        voter.restartWithDisk(voter.machine.getDisk());
      }
      group.runSeconds(10);
      assertThat(voter.machine.getHaltReason()).isNull();
      assertThat(voter.isLeader()).isTrue();
      voter.machine.killProcess();
    }
  }
}
