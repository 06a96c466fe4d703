package wulan.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class RunQueueClockTest {
  @Test
  void readsTheSecondFieldOfEnabledStatistics() {
    assertThat(RunQueueClock.parseWaitNanos("176332 4288520 2\n")).isEqualTo(4_288_520);
    assertThat(RunQueueClock.parseWaitNanos("0 0 1\n")).isZero();
    assertThat(RunQueueClock.parseWaitNanos("0 0 0\n")).isEqualTo(RunQueueClock.UNKNOWN);
    assertThat(RunQueueClock.parseWaitNanos("")).isEqualTo(RunQueueClock.UNKNOWN);
  }
}
