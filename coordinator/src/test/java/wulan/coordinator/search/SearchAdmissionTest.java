package wulan.coordinator.search;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import wulan.runtime.Lane;
import wulan.runtime.Nanos;
import wulan.simulation.Simulation;

class SearchAdmissionTest {
  private final Simulation simulation = new Simulation(1);
  private final SearchAdmission admission =
      new SearchAdmission(
          simulation.addMachine("node").startProcess().getLane(Lane.Kind.DATA).scheduler());

  /** Completes ten rounds in each window, of which {@code delayedCount} waited 200 ms. */
  private void runWindows(int windowCount, int nodeCount, int delayedCount) {
    for (int window = 0; window < windowCount; window++) {
      for (int round = 0; round < 10; round++) {
        simulation.runFor(Nanos.ofMillis(11));
        admission.recordRound(nodeCount, Nanos.ofMillis(round < delayedCount ? 200 : 1));
      }
    }
  }

  private int measureLimit() {
    int admittedCount = 0;
    while (admission.tryAdmit() == null) {
      admittedCount++;
    }
    IntStream.range(0, admittedCount).forEach(_ -> admission.releasePermit());
    return admittedCount;
  }

  @Test
  void keepsTheLimitThroughAPauseAndWithOneSlowNode() {
    runWindows(3, 2, 10);
    runWindows(50, 2, 3);
    assertThat(measureLimit()).isEqualTo(SearchAdmission.MAX_LIMIT);
  }

  @Test
  void lowersTheLimitByFanOutUnderOverloadAndRestoresIt() {
    runWindows(10, 2, 10);
    assertThat(measureLimit()).isEqualTo(96);
    runWindows(10, 34, 10);
    assertThat(measureLimit()).isEqualTo(8);
    runWindows(40, 34, 0);
    assertThat(measureLimit()).isEqualTo(SearchAdmission.MAX_LIMIT);
  }
}
