package wulan.coordinator.admission;

/**
 * The latency of a flow's requests without overload. What a request of a surge takes beyond it is
 * its wait in the queues that no node reports: those of the run queues, the network, the replicas
 * and the later stages of a write.
 */
final class LatencyBaseline {
  /**
   * A request that has started beside fewer others has only its reported delay. So a baseline that
   * is too low cannot lower a limit further.
   */
  static final int MIN_LOADED_COUNT = 8;

  /** Without a reported delay, a longer latency comes from a slower link or disk. */
  private static final int MAX_REPORTED_DELAY_MULTIPLE = 16;

  private static final int MAX_SAMPLE_COUNT = 16;

  /** Covers the slower mode of a flow whose requests go to near and to distant nodes. */
  private static final double DEVIATION_MULTIPLE = 1.5;

  private int sampleCount;
  private double meanNanos;
  private double deviationNanos;

  void recordLatency(long latencyNanos, long delayNanos) {
    long sampleNanos = Math.max(0, latencyNanos - delayNanos);
    sampleCount = Math.min(sampleCount + 1, MAX_SAMPLE_COUNT);
    meanNanos += (sampleNanos - meanNanos) / sampleCount;
    deviationNanos += (Math.abs(sampleNanos - meanNanos) - deviationNanos) / sampleCount;
  }

  /** Returns the delay of a request, which is at least {@code reportedNanos}. */
  long estimateDelayNanos(long latencyNanos, long reportedNanos) {
    if (sampleCount == 0) {
      return reportedNanos;
    }
    long excessNanos = latencyNanos - (long) (meanNanos + DEVIATION_MULTIPLE * deviationNanos);
    return Math.max(
        reportedNanos, Math.min(excessNanos, MAX_REPORTED_DELAY_MULTIPLE * reportedNanos));
  }
}
