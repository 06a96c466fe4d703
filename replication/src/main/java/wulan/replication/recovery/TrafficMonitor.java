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

  private final AtomicLongArray samples = new AtomicLongArray(MAX_SAMPLE_COUNT);
  private final AtomicInteger searchCount = new AtomicInteger();
  private volatile boolean hasSentSearch;
  private int lastSearchCount;
  private int windowStartCount;
  private long windowStartNanos;
  private long lastWalPosition = -1;
  private long searchedUntilNanos;
  private long writtenUntilNanos;
  private long medianSearchNanos;

  /**
   * Records traffic without a latency sample, because the latency of a search that this node has
   * sent is that of another node. Thread-safe.
   */
  public void recordSentSearch() {
    hasSentSearch = true;
  }

  /** Thread-safe. A window keeps its latest samples. */
  public void recordSearchLatency(long nanos) {
    samples.lazySet(searchCount.getAndIncrement() & (MAX_SAMPLE_COUNT - 1), nanos);
  }

  /**
   * Returns the median latency of the recently served searches, or 0 if they were few and short.
   */
  public long getMedianSearchNanos() {
    return medianSearchNanos;
  }

  /** Returns the recent traffic. {@code walPosition} advances with each write to a local copy. */
  public Traffic updateTraffic(long nowNanos, long walPosition) {
    int count = searchCount.get();
    if (count != lastSearchCount || hasSentSearch) {
      hasSentSearch = false;
      searchedUntilNanos = nowNanos + TRAFFIC_MEMORY_NANOS;
    }
    if (walPosition != lastWalPosition && lastWalPosition >= 0) {
      writtenUntilNanos = nowNanos + TRAFFIC_MEMORY_NANOS;
    }
    lastSearchCount = count;
    lastWalPosition = walPosition;
    if (nowNanos - windowStartNanos >= WINDOW_NANOS) {
      closeWindow(count);
      windowStartNanos = nowNanos;
    }
    return nowNanos < searchedUntilNanos
        ? Traffic.SEARCHES
        : nowNanos < writtenUntilNanos ? Traffic.WRITES : Traffic.NONE;
  }

  private void closeWindow(int endCount) {
    long[] window = new long[Math.min(MAX_SAMPLE_COUNT, endCount - windowStartCount)];
    Arrays.setAll(window, index -> samples.get((endCount - 1 - index) & (MAX_SAMPLE_COUNT - 1)));
    Arrays.sort(window);
    long medianNanos = window.length == 0 ? 0 : window[window.length / 2];
    // A node that is saturated by expensive searches completes only a few of them.
    boolean isBusy = medianNanos * window.length >= WINDOW_NANOS;
    medianSearchNanos = isBusy || window.length >= MIN_SAMPLE_COUNT ? medianNanos : 0;
    windowStartCount = endCount;
  }
}
