package wulan.engine.store.shared;

import java.util.concurrent.atomic.LongAdder;

/**
 * Detects the end of a bulk load of one index, after which a <em>speculative</em> build lets the
 * first searches find a shared index. Any thread records, and one thread ends the periods.
 */
final class LoadDetector {
  /** Fewer shards gain little from sharing. */
  private static final int MIN_SHARD_COUNT = 4;

  /** Fewer documents are imported too quickly to delay the first searches. */
  private static final int MIN_DOC_COUNT = 8192;

  private static final int FIRST_IDLE_PERIOD_COUNT = 4;

  private final LongAdder newWriteCount = new LongAdder();
  private long writeCount;
  private long idlePeriodCount;
  private long requiredIdlePeriodCount = FIRST_IDLE_PERIOD_COUNT;

  void recordWrite() {
    newWriteCount.increment();
  }

  void endPeriod() {
    long count = newWriteCount.sumThenReset();
    writeCount += count;
    idlePeriodCount = count == 0 ? idlePeriodCount + 1 : 0;
  }

  /** Returns whether writes have replaced or added half of {@code docCount}, and have stopped. */
  boolean hasLoadEnded(int shardCount, long docCount) {
    return shardCount >= MIN_SHARD_COUNT
        && docCount >= MIN_DOC_COUNT
        && 2 * writeCount >= docCount
        && idlePeriodCount >= requiredIdlePeriodCount;
  }

  /** Records that the load had only paused. The next pause must be twice as long. */
  void recordResumedLoad() {
    requiredIdlePeriodCount *= 2;
  }

  /** Forgets the writes so far, which need no further build. */
  void resetWrites() {
    writeCount = 0;
  }
}
