package wulan.coordinator.admission;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class PermitTest {
  @Test
  void addsTheDelaysOfConsecutiveRoundsButNotOfOverlappingOnes() {
    Permit permit = Permit.createUntracked();

    permit.recordRoundDelay(0, 100, 30);
    permit.recordRoundDelay(100, 200, 20);
    permit.recordRoundDelay(100, 210, 25);
    permit.recordRoundDelay(150, 220, 10);

    assertThat(permit.delayNanos).isEqualTo(30 + 25);
  }
}
