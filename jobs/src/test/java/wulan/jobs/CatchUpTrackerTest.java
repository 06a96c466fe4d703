package wulan.jobs;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import wulan.api.query.Query;
import wulan.runtime.IndexUuid;
import wulan.runtime.Nanos;
import wulan.runtime.ShardId;

class CatchUpTrackerTest {
  private static final int TOTAL_COUNT = 1000;
  private static final DocumentJob.JobStream STREAM =
      new DocumentJob.JobStream(new ShardId(new IndexUuid(1), 0), new Query.Slice(0, 1), 0, 99);

  private long nowNanos;
  private long lastSeqNo = STREAM.startSeqNo();
  private final CatchUpTracker tracker =
      new CatchUpTracker(List.of(STREAM), TOTAL_COUNT, 0, () -> nowNanos);

  @Test
  void endsAPassAtTheOperationsOfItsFirstBatchAndReportsTheLaterOnes() {
    nowNanos = Nanos.ofSeconds(1);
    tracker.startPass();

    assertThat(tracker.recordBatch(0, 50, 200)).isFalse();
    assertThat(tracker.computeLag()).isEqualTo(new JobProgress.Lag(101, 1000, 0));
    assertThat(tracker.recordBatch(0, 200, 500)).isTrue();
    nowNanos = Nanos.ofSeconds(5);
    tracker.finishPass(false, TOTAL_COUNT);

    assertThat(tracker.computeLag()).isEqualTo(new JobProgress.Lag(300, 4000, 0));
    assertThat(tracker.estimateRemainingMillis()).isEqualTo(-1);
  }

  @Test
  void limitsWritesToHalfOfItsOwnRateAfterTwoStalledPasses() {
    runPass(10, TOTAL_COUNT);
    runPass(10, TOTAL_COUNT);
    assertThat(tracker.findWriteLimit()).isNull();

    runPass(10, TOTAL_COUNT);
    assertThat(tracker.findWriteLimit().operationsPerSecond()).isEqualTo(500);

    runPass(10, TOTAL_COUNT);
    runPass(5, TOTAL_COUNT);
    assertThat(tracker.findWriteLimit().operationsPerSecond()).isEqualTo(500);
    assertThat(tracker.estimateRemainingMillis()).isEqualTo(5000);
  }

  @Test
  void limitsNoWritesAfterSinglePassesThatAFaultProlongs() {
    for (int seconds : new int[] {10, 60, 3, 60, 3, 1, 1, 1}) {
      runPass(seconds, TOTAL_COUNT);
    }

    assertThat(tracker.findWriteLimit()).isNull();
  }

  @Test
  void limitsNoWritesWhileItCopiesDocumentsThatPrecededTheJob() {
    for (int createdCount = 100; createdCount <= TOTAL_COUNT; createdCount += 100) {
      runPass(10, createdCount);
    }

    assertThat(tracker.findWriteLimit()).isNull();
  }

  @Test
  void limitsNoWritesIfEachPassHasASingleBatch() {
    for (int i = 0; i < 5; i++) {
      tracker.startPass();
      nowNanos += Nanos.ofSeconds(3);
      tracker.recordBatch(0, ++lastSeqNo, lastSeqNo);
      tracker.finishPass(false, TOTAL_COUNT);
    }

    assertThat(tracker.findWriteLimit()).isNull();
  }

  /** The job copies 1,000 operations a second. */
  private void runPass(int seconds, long createdCount) {
    tracker.startPass();
    lastSeqNo += 1000L * seconds;
    nowNanos += Nanos.ofSeconds(seconds);
    tracker.recordBatch(0, lastSeqNo - 1, lastSeqNo);
    tracker.recordBatch(0, lastSeqNo, lastSeqNo);
    tracker.finishPass(false, createdCount);
  }
}
