package wulan.engine.store.shared;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class LoadDetectorTest {
  private static final int SHARD_COUNT = 10;
  private static final int DOC_COUNT = 20_000;
  private static final int MAX_PERIOD_COUNT = 100;

  private final LoadDetector detector = new LoadDetector();

  /** Returns the idle periods after the writes until the load has ended, or -1 if it never has. */
  private int countIdlePeriods(int writeCount, int shardCount, int docCount) {
    for (int write = 0; write < writeCount; write++) {
      detector.recordWrite();
    }
    for (int period = 0; period < MAX_PERIOD_COUNT; period++) {
      detector.endPeriod();
      if (detector.hasLoadEnded(shardCount, docCount)) {
        return period;
      }
    }
    return -1;
  }

  @Test
  void loadWritesHalfOfTheDocuments() {
    assertThat(countIdlePeriods(DOC_COUNT / 2 - 1, SHARD_COUNT, DOC_COUNT)).isNegative();
    assertThat(countIdlePeriods(1, SHARD_COUNT, DOC_COUNT)).isEqualTo(4);

    detector.resetWrites();

    assertThat(countIdlePeriods(1, SHARD_COUNT, DOC_COUNT)).isNegative();
  }

  @Test
  void fewShardsOrDocumentsNeedNoBuild() {
    assertThat(countIdlePeriods(DOC_COUNT, 3, DOC_COUNT)).isNegative();
    assertThat(countIdlePeriods(DOC_COUNT, SHARD_COUNT, 8000)).isNegative();
  }

  @Test
  void resumedLoadNeedsALongerPause() {
    assertThat(countIdlePeriods(DOC_COUNT, SHARD_COUNT, DOC_COUNT)).isEqualTo(4);
    detector.recordResumedLoad();
    assertThat(countIdlePeriods(1, SHARD_COUNT, DOC_COUNT)).isEqualTo(8);
    detector.recordResumedLoad();
    assertThat(countIdlePeriods(1, SHARD_COUNT, DOC_COUNT)).isEqualTo(16);
  }
}
