package wulan.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;

class SuspendedMachineScenarioTest {
  @Test
  void replicaHasNoLeaseAfterItsMachineHasMissedAWrite() {
    LeaseFixture fixture = new LeaseFixture(1, 3);
    fixture.startCluster(3);
    assertThat(fixture.hasLease(fixture.replica)).isTrue();
    Runnable resume = fixture.replica.getMachine().suspendMachine();
    fixture.isolateNodes(List.of(fixture.replica));
    assertThat(fixture.writeDocument(fixture.primary)).isOne();

    resume.run();

    assertThat(fixture.hasLease(fixture.replica)).isFalse();
    fixture.verifyGuarantees();
  }
}
