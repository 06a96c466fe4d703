package wulan.coordinator.admission;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import wulan.runtime.Nanos;
import wulan.runtime.network.Lane;
import wulan.runtime.task.LoopLagMeter;
import wulan.runtime.task.Scheduler;
import wulan.simulation.SimulatedMachine;
import wulan.simulation.Simulation;

class LoopLagMeterTest {
  private final Simulation simulation = new Simulation(1);
  private final SimulatedMachine machine = simulation.addMachine("node");
  private final Scheduler scheduler = machine.startProcess().getLane(Lane.Kind.DATA).scheduler();
  private final LoopLagMeter meter = new LoopLagMeter(scheduler);

  @Test
  void reportsRepeatedLatenessButNoSinglePause() {
    meter.sampleBacklogNanos();
    stallLoop(1000);
    assertThat(meter.sampleBacklogNanos()).isZero();
    stallLoop(1000);
    assertThat(meter.sampleBacklogNanos()).isGreaterThan(Nanos.ofMillis(150));
    simulation.runFor(Nanos.ofMillis(50));
    assertThat(meter.sampleBacklogNanos()).isLessThan(Nanos.ofMillis(5));
  }

  @Test
  void reportsNoWaitForACoreAsBacklog() {
    List<Long> lags = new ArrayList<>();
    meter.setListener(lags::add);
    for (int count = 0; count < 3; count++) {
      meter.sampleBacklogNanos();
      stallLoop(3);
    }

    assertThat(meter.sampleBacklogNanos()).isLessThan(Nanos.ofMillis(5));
    assertThat(lags).hasSize(3).allMatch(lag -> lag > Nanos.ofMillis(150));
  }

  @Test
  void reportsFewLongTasksAsBacklog() {
    machine.setLoopsBusy(true);
    for (int count = 0; count < 2; count++) {
      meter.sampleBacklogNanos();
      stallLoop(3);
    }

    assertThat(meter.sampleBacklogNanos()).isGreaterThan(Nanos.ofMillis(150));
  }

  private void stallLoop(int taskCount) {
    for (int count = 0; count < taskCount; count++) {
      scheduler.scheduleTask(1, () -> {});
    }
    machine.setLoopStalled(Lane.Kind.DATA, true);
    simulation.runFor(Nanos.ofMillis(200));
    machine.setLoopStalled(Lane.Kind.DATA, false);
    simulation.runFor(Nanos.ofMillis(5));
  }
}
