package wulan.coordinator.search.admission;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import wulan.runtime.Nanos;

class ConcurrencyLimitTest {
  private final ConcurrencyLimit limit = new ConcurrencyLimit();
  private long nowNanos;

  /** Completes ten rounds in each window, of which {@code delayedCount} waited 200 ms. */
  private void runWindows(int windowCount, int nodeCount, int delayedCount) {
    for (int window = 0; window < windowCount; window++) {
      for (int round = 0; round < 10; round++) {
        nowNanos += Nanos.ofMillis(11);
        limit.recordRound(nodeCount, Nanos.ofMillis(round < delayedCount ? 200 : 1), nowNanos);
      }
    }
  }

  private int measureLimit() {
    int admittedCount = 0;
    while (limit.tryAcquirePermit()) {
      admittedCount++;
    }
    IntStream.range(0, admittedCount).forEach(_ -> limit.releasePermit());
    return admittedCount;
  }

  @Test
  void precheckPassesAsManySearchesAsHavePermitsAndAllWhileNoneRuns() {
    runWindows(10, 34, 10);
    assertThat(IntStream.range(0, 20)).allMatch(_ -> limit.tryPassPrecheck());

    IntStream.range(0, 5).forEach(_ -> limit.tryAcquirePermit());

    assertThat(IntStream.range(0, 20).filter(_ -> limit.tryPassPrecheck())).hasSize(3);
  }

  @Test
  void keepsTheLimitThroughAPauseAndWithOneSlowNode() {
    runWindows(3, 2, 10);
    runWindows(50, 2, 3);
    assertThat(measureLimit()).isEqualTo(ConcurrencyLimit.MAX_LIMIT);
  }

  @Test
  void lowersTheLimitByFanOutUnderOverloadAndRestoresIt() {
    runWindows(10, 2, 10);
    assertThat(measureLimit()).isEqualTo(48);
    runWindows(10, 34, 10);
    assertThat(measureLimit()).isEqualTo(8);
    runWindows(40, 34, 0);
    assertThat(measureLimit()).isEqualTo(ConcurrencyLimit.MAX_LIMIT);
  }
}
