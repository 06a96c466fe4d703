package wulan.transport;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;

class BootClockTest {
  @Test
  @EnabledOnOs(OS.LINUX)
  void advancesAsFastAsTheMonotonicClockOfARunningMachine() throws InterruptedException {
    long outerStartNanos = System.nanoTime();
    long startNanos = BootClock.readNanos();
    long innerStartNanos = System.nanoTime();
    Thread.sleep(20);
    long innerNanos = System.nanoTime() - innerStartNanos;
    long elapsedNanos = BootClock.readNanos() - startNanos;

    assertThat(elapsedNanos).isBetween(innerNanos, System.nanoTime() - outerStartNanos);
  }
}
