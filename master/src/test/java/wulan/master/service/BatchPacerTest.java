package wulan.master.service;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import wulan.runtime.Nanos;

class BatchPacerTest {
  private static final int NODE_COUNT = 400;

  private final BatchPacer pacer = new BatchPacer();
  private long nowNanos;

  @Test
  void shortSeriesRunsAtFourTimesTheSustainedRate() {
    for (int i = 0; i < 8; i++) {
      assertThat(publishVersion()).isEqualTo(20);
    }
    exhaustBurst();

    assertThat(publishVersion()).isEqualTo(80);
  }

  @Test
  void failureRestoresTheBurst() {
    exhaustBurst();

    pacer.resetBurst();

    assertThat(publishVersion()).isEqualTo(20);
  }

  /** The master's tick runs a batch regardless of the delay. */
  @Test
  void unpacedVersionsAccumulateNoDelay() {
    for (int i = 0; i < 1000; i++) {
      pacer.recordVersion(NODE_COUNT, nowNanos);
    }

    assertThat(publishVersion()).isEqualTo(80);
  }

  private void exhaustBurst() {
    for (int i = 0; i < 20; i++) {
      publishVersion();
    }
  }

  /** Returns the milliseconds until the next version. */
  private long publishVersion() {
    pacer.recordVersion(NODE_COUNT, nowNanos);
    long delayNanos = pacer.computeDelayNanos(nowNanos);
    nowNanos += delayNanos;
    return Nanos.toMillis(delayNanos);
  }
}
