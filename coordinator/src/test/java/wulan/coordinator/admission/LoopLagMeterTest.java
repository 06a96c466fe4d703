package wulan.coordinator.admission;

import static org.assertj.core.api.Assertions.assertThat;

import wulan.runtime.task.LoopLagMeter;
import org.junit.jupiter.api.Test;
import wulan.runtime.Nanos;
import wulan.runtime.network.Lane;
import wulan.simulation.SimulatedMachine;
import wulan.simulation.Simulation;

class LoopLagMeterTest {
  private final Simulation simulation = new Simulation(1);
  private final SimulatedMachine machine = simulation.addMachine("node");
  private final LoopLagMeter meter =
      new LoopLagMeter(machine.startProcess().getLane(Lane.Kind.DATA).scheduler());

  @Test
  void reportsRepeatedLatenessButNoSinglePause() {
    meter.sampleLagNanos();
    stallLoop();
    assertThat(meter.sampleLagNanos()).isZero();
    stallLoop();
    assertThat(meter.sampleLagNanos()).isGreaterThan(Nanos.ofMillis(150));
    simulation.runFor(Nanos.ofMillis(50));
    assertThat(meter.sampleLagNanos()).isLessThan(Nanos.ofMillis(5));
  }

  private void stallLoop() {
    machine.setLoopStalled(Lane.Kind.DATA, true);
    simulation.runFor(Nanos.ofMillis(200));
    machine.setLoopStalled(Lane.Kind.DATA, false);
    simulation.runFor(Nanos.ofMillis(5));
  }
}
