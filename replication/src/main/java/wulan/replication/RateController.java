package wulan.replication;

import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Deque;

/**
 * Chooses the recovery rate at which the tail latency of searches is {@link #TOLERANCE} times what
 * it was without recovery. It integrates the share of slow searches instead of reacting to each
 * window's percentile, so that noise cancels out. See journal/recovery-throttle.md.
 */
final class RateController {
  static final long MIN_BYTES_PER_SECOND = 16 << 20;
  static final long INITIAL_BYTES_PER_SECOND = 80 << 20;

  private static final int MIN_SAMPLE_COUNT = 20;
  private static final double TOLERANCE = 1.1;
  private static final double TAIL_SHARE = 0.05;

  /** Bounds the weight of one stall, such as a garbage collection. */
  private static final double MAX_SLOW_SHARE = 0.25;

  /** The logarithm of the rate changes by this much for each {@link #TAIL_SHARE} of error. */
  private static final double GAIN = 0.1;

  /** Differences below this are not worth slowing a recovery for. */
  private static final long NOISE_NANOS = 200_000;

  private static final int BASELINE_WINDOW_COUNT = 7;

  /** The sorted latencies of the latest windows without recovery. */
  private final Deque<long[]> baselineWindows = new ArrayDeque<>();

  private long bytesPerSecond = INITIAL_BYTES_PER_SECOND;

  long getBytesPerSecond() {
    return bytesPerSecond;
  }

  /** Takes one window of searches, during which recovery moved {@code usedBytesPerSecond}. */
  void updateRate(long[] sortedNanos, long usedBytesPerSecond) {
    boolean measured = sortedNanos.length >= MIN_SAMPLE_COUNT;
    if (usedBytesPerSecond == 0 || baselineWindows.isEmpty()) {
      addToBaseline(sortedNanos);
    }
    if (usedBytesPerSecond == 0) {
      bytesPerSecond += (INITIAL_BYTES_PER_SECOND - bytesPerSecond) / 8;
      return;
    }
    double factor = measured ? Math.exp(GAIN * computeHeadroom(sortedNanos) / TAIL_SHARE) : 2;
    // A limit far above the achieved rate would let a burst through.
    long maxBytesPerSecond = Math.max(INITIAL_BYTES_PER_SECOND, 2 * usedBytesPerSecond);
    bytesPerSecond =
        Math.clamp((long) (bytesPerSecond * factor), MIN_BYTES_PER_SECOND, maxBytesPerSecond);
  }

  /** Takes one window of searches that recovery has not slowed. */
  void addToBaseline(long[] sortedNanos) {
    if (sortedNanos.length >= MIN_SAMPLE_COUNT) {
      baselineWindows.add(sortedNanos);
    }
    if (baselineWindows.size() > BASELINE_WINDOW_COUNT) {
      baselineWindows.removeFirst();
    }
  }

  /** Returns the baseline's share of slow searches minus that of {@code sortedNanos}. */
  private double computeHeadroom(long[] sortedNanos) {
    long tailNanos =
        baselineWindows.stream()
            .mapToLong(window -> window[(int) (window.length * (1 - TAIL_SHARE))])
            .sorted()
            .toArray()[baselineWindows.size() / 2];
    double allowedShare =
        baselineWindows.stream()
            .mapToDouble(window -> computeSlowShare(window, tailNanos - 1))
            .average()
            .orElseThrow();
    return Math.max(TAIL_SHARE, allowedShare)
        - computeSlowShare(
            sortedNanos, Math.max((long) (tailNanos * TOLERANCE), tailNanos + NOISE_NANOS));
  }

  private static double computeSlowShare(long[] window, long thresholdNanos) {
    long slowCount = Arrays.stream(window).filter(nanos -> nanos > thresholdNanos).count();
    return Math.min(MAX_SLOW_SHARE, (double) slowCount / window.length);
  }
}
