package wulan.engine.store;

import java.util.concurrent.atomic.LongAdder;
import wulan.engine.store.MergePlanner.Goal;

/**
 * The recent share of searches among the searches and writes of one copy. It decides how much
 * merging pays: the work that a write causes is recovered only by the searches that follow it. See
 * journal/decisions/merge-policy.md. Thread-safe, but one thread ends the periods.
 */
final class TrafficMix {
  /** Two searches for each write. */
  private static final double LOW_SEARCH_SHARE = 2 / 3.0;

  /** Eight searches for each write. */
  private static final double HIGH_SEARCH_SHARE = 8 / 9.0;

  /** Periods have equal weights, so that a bulk load is forgotten as quickly as a single write. */
  private static final double PERIOD_WEIGHT = 0.1;

  /**
   * Rewriting this many documents takes about 3 ms, which a search a minute repays in 15 minutes.
   */
  private static final int DOCS_PER_RECENT_SEARCH = 512;

  /** Own searches count for about a minute. */
  private static final double OWN_SEARCH_PERIOD_WEIGHT = 1 / 120.0;

  /** A period counts at most this many times the required rate, so a burst needs 40 s to pass. */
  private static final int MAX_OWN_SEARCH_RATE_FACTOR = 2;

  private final LongAdder ownSearchCount = new LongAdder();
  private final LongAdder searchCount = new LongAdder();
  private final LongAdder writeCount = new LongAdder();
  private double searchShare = (LOW_SEARCH_SHARE + HIGH_SEARCH_SHARE) / 2;
  private volatile double recentOwnSearchCount;
  private volatile double requiredOwnSearchCount;
  private volatile Goal goal = Goal.FEW_SEGMENTS;

  void recordSearch() {
    searchCount.increment();
  }

  /**
   * Records a search that a shared index has left to the copy's own index of {@code docCount}
   * documents. Returns whether such searches are frequent enough to maintain that index for them.
   */
  boolean recordOwnSearch(int docCount) {
    ownSearchCount.increment();
    requiredOwnSearchCount = (double) docCount / DOCS_PER_RECENT_SEARCH;
    return recentOwnSearchCount + limitOwnSearches(ownSearchCount.sum()) >= requiredOwnSearchCount;
  }

  private double limitOwnSearches(long periodCount) {
    return Math.min(
        (double) periodCount,
        Math.max(
            1, MAX_OWN_SEARCH_RATE_FACTOR * OWN_SEARCH_PERIOD_WEIGHT * requiredOwnSearchCount));
  }

  void recordWrites(int count) {
    writeCount.add(count);
  }

  /** Returns the goal of a copy that is both searched and written. */
  Goal getGoal() {
    return goal;
  }

  /** Adds the counts since the previous call to the average. Returns whether the goal changed. */
  @SuppressWarnings("NonAtomicVolatileUpdate") // One thread ends the periods.
  boolean endPeriod() {
    recentOwnSearchCount =
        (1 - OWN_SEARCH_PERIOD_WEIGHT) * recentOwnSearchCount
            + limitOwnSearches(ownSearchCount.sumThenReset());
    double searches = searchCount.sumThenReset();
    double total = searches + writeCount.sumThenReset();
    if (total > 0) {
      searchShare += PERIOD_WEIGHT * (searches / total - searchShare);
    }
    Goal previous = goal;
    goal =
        searchShare < LOW_SEARCH_SHARE
            ? Goal.CHEAP_WRITES
            : searchShare > HIGH_SEARCH_SHARE ? Goal.CHEAP_SEARCHES : Goal.FEW_SEGMENTS;
    return goal != previous;
  }
}
