package wulan.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;
import wulan.api.write.WriteResult;
import wulan.runtime.Nanos;
import wulan.simulator.history.WriteCall;

/** Most lease witnesses fail at once. */
class WitnessLossScenarioTest {
  private LeaseFixture fixture;

  @Test
  @ExpectedToFail(
      value = "The removal of a copy needs most lease witnesses, although all masters run.",
      withExceptions = AssertionError.class)
  void thirdDataNodeTakesWritesAfterTwoFailAtOnce() {
    startCluster(3);
    fixture.simulation.runFor(Nanos.ofSeconds(3));
    fixture.stopNode(fixture.replica);
    fixture.stopNode(fixture.otherNodes.getFirst());
    fixture.simulation.runFor(Nanos.ofSeconds(20));

    WriteCall write = fixture.startWrite(fixture.primary);
    fixture.simulation.runFor(Nanos.ofSeconds(70));

    assertThat(write.getResult()).isInstanceOf(WriteResult.Success.class);
  }

  private void startCluster(int dataNodeCount) {
    fixture = new LeaseFixture(1, dataNodeCount);
    fixture.startCluster(dataNodeCount);
  }
}
