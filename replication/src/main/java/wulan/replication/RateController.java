package wulan.replication;

/**
 * Chooses the recovery rate from the latency of local searches. The rate rises while the latency
 * stays near what it was without recovery, and falls when it does not.
 */
final class RateController {
  static final long MIN_BYTES_PER_SECOND = 8 << 20;
  private static final long INITIAL_BYTES_PER_SECOND = 40 << 20;
  private static final int MIN_SAMPLE_COUNT = 20;
  private static final double TOLERANCE = 1.1;

  /** Differences below this are not worth slowing a recovery for. */
  private static final long NOISE_NANOS = 200_000;

  private static final double BASELINE_WEIGHT = 0.1;

  /**
   * The mean and the mean deviation of the windows' tail latency without recovery; 0 if unknown.
   */
  private double baselineNanos;

  private double deviationNanos;
  private long bytesPerSecond = INITIAL_BYTES_PER_SECOND;

  /** The rate rises quickly below this, and slowly above it, as in TCP's slow start. */
  private long cautionBytesPerSecond = Long.MAX_VALUE;

  long getBytesPerSecond() {
    return bytesPerSecond;
  }

  /** Takes one window of searches, during which recovery moved {@code usedBytesPerSecond}. */
  void update(int sampleCount, double tailNanos, long usedBytesPerSecond) {
    boolean measured = sampleCount >= MIN_SAMPLE_COUNT;
    if (usedBytesPerSecond == 0) {
      bytesPerSecond =
          Math.min(bytesPerSecond, Math.max(INITIAL_BYTES_PER_SECOND, bytesPerSecond * 9 / 10));
      cautionBytesPerSecond = Long.MAX_VALUE;
      if (measured) {
        updateBaseline(tailNanos, BASELINE_WEIGHT);
      }
    } else if (!measured) {
      raise(usedBytesPerSecond, 2);
    } else if (baselineNanos == 0
        || tailNanos <= baselineNanos * TOLERANCE + deviationNanos + NOISE_NANOS) {
      baselineNanos = baselineNanos == 0 ? tailNanos : baselineNanos;
      raise(usedBytesPerSecond, bytesPerSecond < cautionBytesPerSecond ? 1.5 : 1.1);
    } else if (bytesPerSecond > MIN_BYTES_PER_SECOND) {
      bytesPerSecond =
          Math.max(MIN_BYTES_PER_SECOND, Math.min(bytesPerSecond, usedBytesPerSecond) * 7 / 10);
      cautionBytesPerSecond = bytesPerSecond;
    } else {
      // Slow at the floor as well: the load has changed, as when this node inherits a lost one's
      // searches.
      updateBaseline(tailNanos, BASELINE_WEIGHT * 3);
      cautionBytesPerSecond = INITIAL_BYTES_PER_SECOND;
    }
  }

  /** A limit far above the achieved rate would make the next decrease ineffective. */
  private void raise(long usedBytesPerSecond, double factor) {
    bytesPerSecond =
        Math.max(
            bytesPerSecond, Math.min((long) (bytesPerSecond * factor), usedBytesPerSecond * 2));
  }

  private void updateBaseline(double tailNanos, double weight) {
    if (baselineNanos == 0) {
      baselineNanos = tailNanos;
    }
    deviationNanos += weight * (Math.abs(tailNanos - baselineNanos) - deviationNanos);
    baselineNanos += weight * (tailNanos - baselineNanos);
  }
}
