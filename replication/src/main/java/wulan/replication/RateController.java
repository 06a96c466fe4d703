package wulan.replication;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.stream.Stream;

/**
 * Chooses the recovery rate from the latency of searches. The rate rises while the latency stays
 * near what it was without recovery, and falls when it does not. See journal/recovery-throttle.md.
 */
final class RateController {
  static final long MIN_BYTES_PER_SECOND = 8 << 20;
  private static final long INITIAL_BYTES_PER_SECOND = 20 << 20;
  private static final int MIN_SAMPLE_COUNT = 20;
  private static final double TOLERANCE = 1.1;

  /** Differences below this are not worth slowing a recovery for. */
  private static final long NOISE_NANOS = 200_000;

  private static final int BASELINE_WINDOW_COUNT = 16;

  /** The tail latencies of the latest windows without recovery, or with it at the floor. */
  private final Deque<Double> baselineNanos = new ArrayDeque<>();

  private long bytesPerSecond = INITIAL_BYTES_PER_SECOND;

  /** The rate rises quickly until the first slowdown, as in TCP's slow start. */
  private boolean starting = true;

  long getBytesPerSecond() {
    return bytesPerSecond;
  }

  /** Takes one window of searches, during which recovery moved {@code usedBytesPerSecond}. */
  void updateRate(int sampleCount, double tailNanos, long usedBytesPerSecond) {
    boolean measured = sampleCount >= MIN_SAMPLE_COUNT;
    if (measured
        && (usedBytesPerSecond == 0
            || baselineNanos.isEmpty()
            || bytesPerSecond == MIN_BYTES_PER_SECOND)) {
      // Latency at the floor is due to the load, as when this node inherits a lost one's searches.
      addToBaseline(tailNanos);
    }
    if (usedBytesPerSecond == 0) {
      bytesPerSecond = Math.max(INITIAL_BYTES_PER_SECOND, bytesPerSecond * 3 / 4);
      starting = true;
    } else if (!measured) {
      raiseRate(usedBytesPerSecond, 2);
    } else {
      adjustRate(tailNanos / computeThresholdNanos(), usedBytesPerSecond);
    }
  }

  private void adjustRate(double slowdown, long usedBytesPerSecond) {
    if (slowdown <= 1) {
      raiseRate(usedBytesPerSecond, starting ? 1.25 : 1.1);
      return;
    }
    double factor = Math.clamp(1 / slowdown, 0.5, 0.85);
    bytesPerSecond =
        Math.max(
            MIN_BYTES_PER_SECOND, (long) (Math.min(bytesPerSecond, usedBytesPerSecond) * factor));
    starting = false;
  }

  /** A limit far above the achieved rate would let a burst through. */
  private void raiseRate(long usedBytesPerSecond, double factor) {
    bytesPerSecond =
        Math.max(bytesPerSecond, (long) (Math.min(bytesPerSecond, usedBytesPerSecond) * factor));
  }

  private void addToBaseline(double tailNanos) {
    baselineNanos.add(tailNanos);
    if (baselineNanos.size() > BASELINE_WINDOW_COUNT) {
      baselineNanos.removeFirst();
    }
  }

  /** Medians, because one overload before the recovery would inflate a mean and its deviation. */
  private double computeThresholdNanos() {
    double median = computeMedian(baselineNanos.stream());
    double deviation = computeMedian(baselineNanos.stream().map(nanos -> Math.abs(nanos - median)));
    return median * TOLERANCE + deviation + NOISE_NANOS;
  }

  private double computeMedian(Stream<Double> values) {
    return values.sorted().toList().get(baselineNanos.size() / 2);
  }
}
