package wulan.consensus;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import wulan.simulation.SimulatedDisk;
import wulan.simulation.SimulatedMachine;

/** Witnesses that answer, but cannot store a mark or refuse it. */
class FailingWitnessTest {
  record Marks(long position) {}

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void reservedSpaceSurvivesAPowerLoss(boolean mirrored) throws IOException {
    for (int seed = 0; seed < 20; seed++) {
      SimulatedDisk disk = new SimulatedDisk();
      FrameFile<Marks> file = openFile(disk);
      file.writeRecord(new Marks(1), true);
      if (mirrored) {
        file.enableMirroring();
        file.writeRecord(new Marks(2), true);
      }
      long reservedBytes = disk.getUsedBytes();

      disk.losePower(new SplittableRandom(seed));
      disk.setFull(true);

      assertThat(disk.getUsedBytes()).isEqualTo(reservedBytes);
      openFile(disk).writeRecord(new Marks(3), true);
      assertThat(openFile(disk).readRecords().records()).containsExactly(new Marks(3));
    }
  }

  @Test
  void soleVoterCommitsWhileItsWitnessCannotWrite() {
    RaftGroup group = new RaftGroup(1, 1, 1);
    SimulatedMachine witness = group.witnesses.getFirst();
    witness.getDisk().setCopyOnWrite(true);
    witness.getDisk().setFull(true);

    group.commitEntry("without a mark");
  }

  @Test
  void soleVoterCommitsNothingWhileItsWitnessRefusesItAsACopy() throws IOException {
    RaftGroup group = new RaftGroup(1, 1, 1);
    SimulatedMachine witness = group.witnesses.getFirst();
    witness.killProcess();
    MarkStore.registerHandlers(witness.startProcess(), (_, _) -> true);

    group.awaitLeader().proposeEntry("refused");
    group.runSeconds(60);

    assertThat(group.isCommitted("refused")).isFalse();
  }

  private static FrameFile<Marks> openFile(SimulatedDisk disk) {
    return new FrameFile<>(disk.getRoot(), "marks", Marks.class, 16 << 10);
  }
}
