package wulan.replication.recovery;

import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Deque;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLongArray;

/**
 * Compares the latencies of one kind of request in the last closed window with those of the windows
 * without recovery. It counts slow requests instead of comparing percentiles, so that the noise of
 * many windows cancels out. Data loop only, except for {@link #recordLatency}.
 */
final class LatencyMonitor {
  private static final int MIN_SAMPLE_COUNT = 20;
  private static final int MAX_SAMPLE_COUNT = 1024;
  private static final int BASELINE_WINDOW_COUNT = 7;
  private static final double TAIL_SHARE = 0.05;

  /** Bounds the weight of one stall, such as a garbage collection. */
  private static final double MAX_SLOW_SHARE = 0.25;

  private final long noiseNanos;
  private final AtomicLongArray samples = new AtomicLongArray(MAX_SAMPLE_COUNT);
  private final AtomicInteger sampleCount = new AtomicInteger();

  /** The sorted latencies of the latest windows without recovery. */
  private final Deque<long[]> baselineWindows = new ArrayDeque<>();

  private long[] window = new long[0];

  /** A slowdown below {@code noiseNanos} is not worth slowing a recovery for. */
  LatencyMonitor(long noiseNanos) {
    this.noiseNanos = noiseNanos;
  }

  /** Thread-safe. A window keeps its latest samples. */
  void recordLatency(long nanos) {
    samples.lazySet(sampleCount.getAndIncrement() & (MAX_SAMPLE_COUNT - 1), nanos);
  }

  /** Returns the number of requests in the open window. */
  int getSampleCount() {
    return sampleCount.get();
  }

  void closeWindow() {
    window = new long[Math.min(MAX_SAMPLE_COUNT, sampleCount.getAndSet(0))];
    Arrays.setAll(window, samples::get);
    Arrays.sort(window);
    if (baselineWindows.isEmpty()) {
      addWindowToBaseline();
    }
  }

  /** Returns whether the closed window has enough requests for a comparison. */
  boolean isMeasured() {
    return window.length >= MIN_SAMPLE_COUNT;
  }

  /** Returns the median of the closed window, or 0 if it is not measured. */
  long getMedianNanos() {
    return isMeasured() ? window[window.length / 2] : 0;
  }

  /** Takes the closed window as one that recovery has not slowed. */
  void addWindowToBaseline() {
    if (isMeasured() && baselineWindows.peekLast() != window) {
      baselineWindows.add(window);
    }
    if (baselineWindows.size() > BASELINE_WINDOW_COUNT) {
      baselineWindows.removeFirst();
    }
  }

  /**
   * Returns a number that is 0 on average if the 95th percentile of the closed window is {@code
   * tolerance} times that of the baseline. It is about 1 if no request is that slow, and at least
   * -4. The window must be measured.
   */
  double computeHeadroom(double tolerance) {
    long tailNanos =
        baselineWindows.stream()
            .mapToLong(baseline -> baseline[(int) (baseline.length * (1 - TAIL_SHARE))])
            .sorted()
            .toArray()[baselineWindows.size() / 2];
    double allowedShare =
        baselineWindows.stream()
            .mapToDouble(baseline -> computeSlowShare(baseline, tailNanos - 1))
            .average()
            .orElseThrow();
    long thresholdNanos = Math.max((long) (tailNanos * tolerance), tailNanos + noiseNanos);
    return (Math.max(TAIL_SHARE, allowedShare) - computeSlowShare(window, thresholdNanos))
        / TAIL_SHARE;
  }

  private static double computeSlowShare(long[] latencies, long thresholdNanos) {
    long slowCount = Arrays.stream(latencies).filter(nanos -> nanos > thresholdNanos).count();
    return Math.min(MAX_SLOW_SHARE, (double) slowCount / latencies.length);
  }
}
