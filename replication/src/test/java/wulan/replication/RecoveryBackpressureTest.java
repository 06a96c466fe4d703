package wulan.replication;

import static org.assertj.core.api.Assertions.assertThat;
import static wulan.replication.recovery.RecoveryBackpressure.BURST_OPERATION_COUNT;
import static wulan.replication.recovery.RecoveryBackpressure.MAX_IDLE_TICKS;

import org.junit.jupiter.api.Test;
import wulan.replication.recovery.RecoveryBackpressure;

final class RecoveryBackpressureTest {
  private static final long LAST_SEQ_NO = 1_000_000;

  private final RecoveryBackpressure backpressure = new RecoveryBackpressure();

  @Test
  void allowsABurstAndThenHalfOfTheCopysProgress() {
    backpressure.recordTick(100, LAST_SEQ_NO);
    long limitSeqNo = LAST_SEQ_NO + BURST_OPERATION_COUNT;
    assertThat(backpressure.delaysWrites(limitSeqNo - 1)).isFalse();
    assertThat(backpressure.delaysWrites(limitSeqNo)).isTrue();

    backpressure.recordTick(300, limitSeqNo);

    assertThat(backpressure.delaysWrites(limitSeqNo + 99)).isFalse();
    assertThat(backpressure.delaysWrites(limitSeqNo + 100)).isTrue();
  }

  @Test
  void copyThatDoesNotAdvanceDelaysNothing() {
    assertThat(backpressure.delaysWrites(LAST_SEQ_NO)).isFalse();
    backpressure.recordTick(100, 0);

    for (int tick = 0; tick < MAX_IDLE_TICKS; tick++) {
      assertThat(backpressure.delaysWrites(LAST_SEQ_NO)).isTrue();
      backpressure.recordTick(-1, LAST_SEQ_NO);
    }

    assertThat(backpressure.delaysWrites(LAST_SEQ_NO)).isFalse();
  }
}
