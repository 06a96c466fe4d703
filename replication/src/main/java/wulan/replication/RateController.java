package wulan.replication;

import wulan.runtime.Nanos;

/**
 * Chooses the highest recovery rate that keeps the tail latencies of searches and writes near what
 * they are without recovery. Data loop only. See journal/recovery-throttle.md.
 */
final class RateController {
  /** The rate that a recovery keeps however much it slows requests, so that it ends. */
  static final long MIN_BYTES_PER_SECOND = 8 << 20;

  /** The initial rate. It copies a shard of 25 GB in just over 3 minutes. */
  static final long NOMINAL_BYTES_PER_SECOND = 128 << 20;

  /** The slowdown of searches that the nominal rate is worth. */
  private static final double SEARCH_TOLERANCE = 1.1;

  /** A rate above the nominal one is used only while it costs the searches almost nothing. */
  private static final double SURPLUS_SEARCH_TOLERANCE = 1.03;

  /** Writes share the disk with the recovery, and only have to stay within their bound. */
  private static final double WRITE_TOLERANCE = 1.5;

  /** The logarithm of the rate changes by this much for each unit of headroom. */
  private static final double GAIN = 0.1;

  final LatencyMonitor searches = new LatencyMonitor(200_000);
  final LatencyMonitor writes = new LatencyMonitor(Nanos.ofMillis(10));

  // Each signal has its own limit, so that the noise of one does not slow the rise of the other.
  private long searchLimit = NOMINAL_BYTES_PER_SECOND;
  private long writeLimit = NOMINAL_BYTES_PER_SECOND;

  long getBytesPerSecond() {
    return Math.min(searchLimit, writeLimit);
  }

  /** Starts a new window of requests. The other methods use the one that this closes. */
  void closeWindow() {
    searches.closeWindow();
    writes.closeWindow();
  }

  /** Takes the closed window as one that recovery has not slowed. */
  void addWindowToBaseline() {
    searches.addWindowToBaseline();
    writes.addWindowToBaseline();
  }

  /** Takes the closed window, during which recovery moved {@code usedBytesPerSecond}. */
  void updateRate(long usedBytesPerSecond) {
    if (usedBytesPerSecond == 0) {
      addWindowToBaseline();
    }
    double searchTolerance =
        searchLimit > NOMINAL_BYTES_PER_SECOND ? SURPLUS_SEARCH_TOLERANCE : SEARCH_TOLERANCE;
    searchLimit = adjustLimit(searchLimit, searches, searchTolerance, usedBytesPerSecond);
    writeLimit = adjustLimit(writeLimit, writes, WRITE_TOLERANCE, usedBytesPerSecond);
  }

  private static long adjustLimit(
      long limit, LatencyMonitor monitor, double tolerance, long usedBytesPerSecond) {
    if (usedBytesPerSecond == 0) {
      return limit + (NOMINAL_BYTES_PER_SECOND - limit) / 8;
    }
    double factor = monitor.isMeasured() ? Math.exp(GAIN * monitor.computeHeadroom(tolerance)) : 2;
    // A limit far above the achieved rate would let a burst through.
    long maxLimit = Math.max(NOMINAL_BYTES_PER_SECOND, 2 * usedBytesPerSecond);
    return Math.clamp((long) (limit * factor), MIN_BYTES_PER_SECOND, maxLimit);
  }
}
