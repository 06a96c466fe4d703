package wulan.engine.index.format;

import java.util.Collections;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.LongSupplier;
import java.util.stream.Stream;
import wulan.runtime.Nanos;

/**
 * Observes which fields the searches of one shard copy filter on, so that its segments can be
 * ordered by them. The published shares change only when the traffic has changed clearly, and ever
 * more rarely, because each change rewrites the copy's larger segments. Thread-safe.
 */
public final class FilterStatistics {
  /** The first shares are published after this many searches. */
  private static final int FIRST_WINDOW_LENGTH = 64;

  private static final int WINDOW_LENGTH = 256;

  /** After the first window, one in this many searches is recorded. */
  private static final int SAMPLING_INTERVAL = 16;

  /**
   * Shares differ if their square roots are further apart than this. The sampling error of such a
   * root is at most 0.03 in a full window, whatever the share is.
   */
  private static final double MAX_ROOT_DISTANCE = 0.25;

  private static final long MIN_CHANGE_INTERVAL_NANOS = Nanos.ofSeconds(5);
  private static final long MAX_CHANGE_INTERVAL_NANOS = Nanos.ofSeconds(3600);

  /** A smaller segment costs a search little in any order, and is soon merged. */
  private static final int MIN_REORDERED_DOC_COUNT = 1024;

  private final LongSupplier clock;
  private final Runnable changeListener;
  private final Map<String, Integer> searchCountsByField = new TreeMap<>();
  private int searchCount;
  private long sampleCount;
  private long changeIntervalNanos = MIN_CHANGE_INTERVAL_NANOS;
  private long nextChangeNanos;
  private volatile boolean sampling;
  private volatile Map<String, Float> shares = Map.of();

  /**
   * @param clock a monotonic clock in nanoseconds
   * @param changeListener runs on a searching thread after the shares have changed; must not block
   */
  public FilterStatistics(LongSupplier clock, Runnable changeListener) {
    this.clock = clock;
    this.changeListener = changeListener;
    nextChangeNanos = clock.getAsLong();
  }

  /** Publishes {@code initialShares} until searches differ from them. Precedes the first search. */
  public void adoptShares(Map<String, Float> initialShares) {
    shares = Collections.unmodifiableMap(new TreeMap<>(initialShares));
  }

  /** Returns the number of searches that were recorded. */
  public synchronized long getSampleCount() {
    return sampleCount;
  }

  /** Returns whether the calling search should be passed to {@link #recordSearch}. */
  public boolean shouldRecordSearch() {
    return !sampling || ThreadLocalRandom.current().nextInt(SAMPLING_INTERVAL) == 0;
  }

  /** Records a search whose matches all have one of a few values in each of {@code fields}. */
  public void recordSearch(Set<String> fields) {
    if (addToWindow(fields)) {
      changeListener.run();
    }
  }

  /** Returns whether the shares have changed. */
  private synchronized boolean addToWindow(Set<String> fields) {
    sampleCount++;
    fields.forEach(field -> searchCountsByField.merge(field, 1, Integer::sum));
    if (++searchCount < (sampling ? WINDOW_LENGTH : FIRST_WINDOW_LENGTH)) {
      return false;
    }
    Map<String, Float> observed = new TreeMap<>();
    searchCountsByField.forEach((field, count) -> observed.put(field, (float) count / searchCount));
    searchCountsByField.clear();
    searchCount = 0;
    sampling = true;
    long nowNanos = clock.getAsLong();
    if (observed.isEmpty() || nowNanos - nextChangeNanos < 0 || areSimilar(observed, shares)) {
      return false;
    }
    shares = Collections.unmodifiableMap(observed);
    nextChangeNanos = nowNanos + changeIntervalNanos;
    changeIntervalNanos = Math.min(MAX_CHANGE_INTERVAL_NANOS, 2 * changeIntervalNanos);
    return true;
  }

  /** Returns the share of the searches that filter on each field; empty until it is known. */
  public Map<String, Float> getShares() {
    return shares;
  }

  /** Returns whether {@code index} should be rewritten because it is ordered for other traffic. */
  public boolean isOrderOutdated(StoredIndex index) {
    Map<String, Float> current = shares;
    return index.getMaxDoc() >= MIN_REORDERED_DOC_COUNT
        && !current.isEmpty()
        && !areSimilar(current, index.getFilterShares());
  }

  private static boolean areSimilar(Map<String, Float> left, Map<String, Float> right) {
    return Stream.concat(left.keySet().stream(), right.keySet().stream())
        .allMatch(
            field ->
                Math.abs(
                        Math.sqrt(left.getOrDefault(field, 0f))
                            - Math.sqrt(right.getOrDefault(field, 0f)))
                    <= MAX_ROOT_DISTANCE);
  }
}
