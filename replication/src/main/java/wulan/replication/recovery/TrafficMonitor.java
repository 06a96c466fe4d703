package wulan.replication.recovery;

import java.util.Arrays;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLongArray;
import wulan.runtime.Nanos;
import wulan.runtime.budget.BackgroundBudget.Traffic;

/** Observes which requests a node serves, and how long its searches take. Data loop only. */
public final class TrafficMonitor {
  /** A kind of request counts as traffic for this long after the last one. */
  private static final long TRAFFIC_MEMORY_NANOS = Nanos.ofSeconds(5);

  private static final long WINDOW_NANOS = Nanos.ofSeconds(2);
  private static final int MIN_SAMPLE_COUNT = 20;
  private static final int MAX_SAMPLE_COUNT = 1024;

  /** Background work is deferred while most searches take longer than this. */
  private static final long SLOW_SEARCH_NANOS = Nanos.ofMillis(50);

  private static final long SLOW_MEMORY_NANOS = Nanos.ofSeconds(1);

  /** Searches can be slow for lack of a merge, so a deferral ends after this time. */
  private static final long MAX_DEFERRAL_NANOS = Nanos.ofSeconds(30);

  /** The time without a deferral that repays one unit of it. */
  private static final int DEFERRAL_REPAYMENT_FACTOR = 3;

  private final AtomicInteger slowSearchCount = new AtomicInteger();
  private final AtomicLongArray samples = new AtomicLongArray(MAX_SAMPLE_COUNT);
  private final AtomicInteger searchCount = new AtomicInteger();
  private int lastSearchCount;
  private int windowStartCount;
  private long windowStartNanos;
  private long lastWalPosition = -1;
  private long searchedUntilNanos;
  private long writtenUntilNanos;
  private long medianSearchNanos;
  private long slowUntilNanos;
  private long updateNanos;

  /** The time of the deferrals that is not yet repaid. */
  private long deferredNanos;

  private boolean deferring;

  /** Thread-safe. A window keeps its latest samples. */
  public void recordSearchLatency(long nanos) {
    samples.lazySet(searchCount.getAndIncrement() & (MAX_SAMPLE_COUNT - 1), nanos);
    if (nanos > SLOW_SEARCH_NANOS) {
      slowSearchCount.incrementAndGet();
    }
  }

  /** Returns the median latency of the recent searches, or 0 if there were few. */
  public long getMedianSearchNanos() {
    return medianSearchNanos;
  }

  /** Returns the recent traffic. {@code walPosition} advances with each write to a local copy. */
  public Traffic updateTraffic(long nowNanos, long walPosition) {
    int count = searchCount.get();
    if (count != lastSearchCount) {
      searchedUntilNanos = nowNanos + TRAFFIC_MEMORY_NANOS;
    }
    if (walPosition != lastWalPosition && lastWalPosition >= 0) {
      writtenUntilNanos = nowNanos + TRAFFIC_MEMORY_NANOS;
    }
    updateDeferral(nowNanos, count - lastSearchCount);
    lastSearchCount = count;
    lastWalPosition = walPosition;
    if (nowNanos - windowStartNanos >= WINDOW_NANOS) {
      closeWindow(count);
      windowStartNanos = nowNanos;
    }
    if (deferring) {
      return Traffic.SLOW_SEARCHES;
    }
    return nowNanos < searchedUntilNanos
        ? Traffic.SEARCHES
        : nowNanos < writtenUntilNanos ? Traffic.WRITES : Traffic.NONE;
  }

  private void updateDeferral(long nowNanos, int newSearchCount) {
    int slowCount = slowSearchCount.getAndSet(0);
    if (slowCount > 1 && 2 * slowCount > newSearchCount) {
      slowUntilNanos = nowNanos + SLOW_MEMORY_NANOS;
    }
    long elapsedNanos = nowNanos - updateNanos;
    updateNanos = nowNanos;
    deferredNanos =
        Math.max(
            0,
            deferredNanos + (deferring ? elapsedNanos : -elapsedNanos / DEFERRAL_REPAYMENT_FACTOR));
    deferring = nowNanos < slowUntilNanos && deferredNanos < MAX_DEFERRAL_NANOS;
  }

  private void closeWindow(int endCount) {
    long[] window = new long[Math.min(MAX_SAMPLE_COUNT, endCount - windowStartCount)];
    Arrays.setAll(window, index -> samples.get((endCount - 1 - index) & (MAX_SAMPLE_COUNT - 1)));
    Arrays.sort(window);
    medianSearchNanos = window.length < MIN_SAMPLE_COUNT ? 0 : window[window.length / 2];
    windowStartCount = endCount;
  }
}
