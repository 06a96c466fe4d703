package wulan.consensus;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import wulan.runtime.NodeRuntime;
import wulan.runtime.codec.FormatVersions;
import wulan.runtime.network.Lane;
import wulan.simulation.SimulatedDisk;
import wulan.simulation.SimulatedMachine;
import wulan.simulation.Simulation;

class UnreadableWitnessFileTest {
  record Marks(long position) {}

  private final SimulatedMachine machine = new Simulation(1).addMachine("witness");

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 4})
  void reportsLostMarksAndStoresLaterOnes(int blockIndex) throws IOException {
    restartRegister().allocateFile(new Marks(1));
    SimulatedDisk.setUnreadableBlock(
        machine.getDisk().getRoot().openDirectory("witness").openFile("marks"), blockIndex);

    // The second rewrite reuses the file that has the bad block.
    for (int position = 2; position <= 3; position++) {
      QuorumRegister<Marks> register = restartRegister();
      assertThat(register.readRecords().damaged()).isEqualTo(position == 2);
      register.allocateFile(new Marks(position));
      assertThat(restartRegister().readRecords().records()).containsExactly(new Marks(position));
    }
  }

  private QuorumRegister<Marks> restartRegister() throws IOException {
    if (machine.isRunning()) {
      machine.killProcess();
    }
    NodeRuntime runtime = machine.startProcess();
    return new QuorumRegister<>(
        runtime,
        runtime.getLane(Lane.Kind.CONTROL).scheduler(),
        "marks",
        Marks.class,
        () -> FormatVersions.BASE,
        () -> new Marks(0));
  }
}
