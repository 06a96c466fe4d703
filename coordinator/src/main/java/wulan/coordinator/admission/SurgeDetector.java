package wulan.coordinator.admission;

import wulan.runtime.Nanos;

/**
 * Tells the two causes of a backlog apart. In a <em>surge</em>, requests arrive much faster than
 * any recent second has served them, so the backlog will not end by itself. In a <em>slowdown</em>
 * they arrive as usual, and something else has taken the capacity, most often for a moment. Not
 * thread-safe.
 */
public final class SurgeDetector {
  private static final double SURGE_FACTOR = 1.5;

  /** The standard deviations of a Poisson process by which a surge exceeds that factor. */
  private static final int TOLERATED_DEVIATION_COUNT = 3;

  /** Under overload, one node can briefly get far more than its share of the capacity. */
  private static final double MAX_DELAYED_GROWTH_FACTOR = 1.25;

  private static final long ARRIVAL_WINDOW_NANOS = Nanos.ofMillis(250);
  private static final long COMPLETION_WINDOW_NANOS = Nanos.ofSeconds(1);

  /** A window lasts until it has this many requests, so that chance makes no surge. */
  private static final int MIN_WINDOW_ARRIVAL_COUNT = 48;

  private static final int MIN_WINDOW_COMPLETION_COUNT = 24;
  private static final long MAX_ARRIVAL_WINDOW_NANOS = Nanos.ofSeconds(3);

  /** The highest throughput decays by a factor of e in this time. */
  private static final double THROUGHPUT_MEMORY_NANOS = Nanos.ofSeconds(120);

  private long arrivalWindowStartNanos;
  private long arrivalCount;
  private long previousArrivalCount;
  private long previousArrivalWindowNanos = 1;
  private long completionWindowStartNanos;
  private long completionCount;
  private long delayedCount;

  /** In requests per nanosecond. */
  private double maxThroughput;

  public SurgeDetector(long nowNanos) {
    arrivalWindowStartNanos = nowNanos;
    completionWindowStartNanos = nowNanos;
  }

  /** Records {@code requestCount} arrivals, whether or not they are admitted. */
  public void recordArrivals(long requestCount, long nowNanos) {
    long elapsedNanos = nowNanos - arrivalWindowStartNanos;
    if (elapsedNanos
        >= (arrivalCount < MIN_WINDOW_ARRIVAL_COUNT
            ? MAX_ARRIVAL_WINDOW_NANOS
            : ARRIVAL_WINDOW_NANOS)) {
      previousArrivalCount = arrivalCount;
      previousArrivalWindowNanos = elapsedNanos;
      arrivalWindowStartNanos = nowNanos;
      arrivalCount = 0;
    }
    arrivalCount += requestCount;
  }

  /** Records a request that was served. */
  public void recordCompletion(boolean isDelayed, long nowNanos) {
    long elapsedNanos = nowNanos - completionWindowStartNanos;
    if (elapsedNanos >= COMPLETION_WINDOW_NANOS && completionCount >= MIN_WINDOW_COMPLETION_COUNT) {
      double throughput = (double) completionCount / elapsedNanos;
      if (maxThroughput > 0 && 2 * delayedCount > completionCount) {
        throughput = Math.min(throughput, MAX_DELAYED_GROWTH_FACTOR * maxThroughput);
      }
      maxThroughput =
          Math.max(throughput, maxThroughput * Math.exp(-elapsedNanos / THROUGHPUT_MEMORY_NANOS));
      completionWindowStartNanos = nowNanos;
      completionCount = 0;
      delayedCount = 0;
    }
    delayedCount += isDelayed ? 1 : 0;
    completionCount++;
  }

  /** Returns whether the latest arrivals are a surge, as they are before any was served. */
  public boolean isSurge(long nowNanos) {
    long elapsedNanos = previousArrivalWindowNanos + nowNanos - arrivalWindowStartNanos;
    double usualCount = maxThroughput * elapsedNanos;
    return previousArrivalCount + arrivalCount
        >= SURGE_FACTOR * usualCount + TOLERATED_DEVIATION_COUNT * Math.sqrt(usualCount);
  }
}
