package wulan.engine.store.shared;

import java.util.concurrent.atomic.LongAdder;

/**
 * Decides whether a shared index pays. Its unit is the time that one search saves on one shard. See
 * journal/decisions/shared-index.md. Any thread records, and one thread ends the periods.
 */
final class BuildPolicy {
  /** A build starts when the searches would have saved a unit for each so many documents. */
  private static final int DOCS_PER_BUILD_UNIT = 1000;

  /** The part of the credit that a period keeps, so that rare searches start no build. */
  private static final double CREDIT_RETENTION = 0.98;

  /** A burst of writes drops no index that has cost less than this, however small it is. */
  private static final long MIN_DROP_UNITS = 20_000;

  /**
   * Writes and documents count at this fraction against the first build. The node may be refusing
   * most searches for lack of the index, and the remaining ones cost several times their usual
   * time.
   */
  private static final int FIRST_BUILD_COST_DIVISOR = 8;

  private final SharedLimits limits;
  private final LongAdder searchCount = new LongAdder();
  private final LongAdder savedUnits = new LongAdder();
  private final LongAdder writtenBytes = new LongAdder();

  /** The recent gain, and the recent searches since it was last 0. */
  private double credit;

  private double creditedSearchCount;

  /** The loss since it was last 0. */
  private long debt;

  private int costDivisor = FIRST_BUILD_COST_DIVISOR;

  BuildPolicy(SharedLimits limits) {
    this.limits = limits;
  }

  /** Records a search of {@code shardCount} shards that the index has served, or could have. */
  void recordSearch(int shardCount) {
    searchCount.increment();
    savedUnits.add(shardCount - 1L);
  }

  void recordWrite(long byteCount) {
    writtenBytes.add(byteCount);
  }

  void endPeriod() {
    long searchUnits = savedUnits.sumThenReset();
    long writeUnits = writtenBytes.sumThenReset() / limits.writeBytesPerSearch();
    long newSearchCount = searchCount.sumThenReset();
    credit =
        Math.max(0, CREDIT_RETENTION * credit + searchUnits - (double) writeUnits / costDivisor);
    creditedSearchCount = credit == 0 ? 0 : CREDIT_RETENTION * creditedSearchCount + newSearchCount;
    debt = Math.max(0, debt + writeUnits - searchUnits);
  }

  /** Forgets the past, after a build has started or has been dropped. */
  void resetBalance() {
    credit = 0;
    creditedSearchCount = 0;
    debt = 0;
  }

  /** Records that an index that searches have used was dropped. */
  void recordDrop() {
    costDivisor = 1;
  }

  boolean shouldBuild(long docCount) {
    return creditedSearchCount >= limits.minSearchCount()
        && credit * DOCS_PER_BUILD_UNIT * costDivisor >= docCount;
  }

  /** Returns whether the writes have cost more than a new build would. */
  boolean shouldDrop(long docCount) {
    return debt > MIN_DROP_UNITS + docCount / 2;
  }
}
