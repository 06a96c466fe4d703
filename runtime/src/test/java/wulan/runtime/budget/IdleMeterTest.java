package wulan.runtime.budget;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;

class IdleMeterTest {
  private static final List<String> STAT_LINES =
      List.of(
          "cpu  9 9 9 9 9 9 9 9 9 9",
          "cpu0 1 0 0 1000 0 0 0 0 0 0",
          "cpu1 1 2 3 40 50 6 7 800 9000 9000",
          "cpu2 1 0 0 10 0 0 0 0 0 0",
          "cpu3 1 0 0 1000 0 0 0 0 0 0",
          "cpu10 1 0 0 100 0 0 0 0 0 0",
          "intr 1 2 3");

  @Test
  void sumsTheAllowedProcessorsAndCountsStolenTimeAsUsed() {
    List<String> statusLines = List.of("Cpus_allowed:\t406", "Cpus_allowed_list:\t1-2,10");

    assertThat(IdleMeter.sumTicks(statusLines, STAT_LINES))
        .isEqualTo(new IdleMeter.Ticks(200, 909 + 11 + 101));
    assertThat(IdleMeter.sumTicks(List.of(), STAT_LINES)).isEqualTo(new IdleMeter.Ticks(0, 0));
  }

  @Test
  void measuresFromItsFirstCall() {
    IdleMeter meter = new IdleMeter();

    assertThat(meter.measureIdleShare()).isNaN();
    assertThat(meter.measureIdleShare()).isBetween(0.0, 1.0);
  }
}
