package wulan.replication.recovery;

import wulan.runtime.Nanos;

/**
 * Chooses the highest recovery rate that keeps the tail latencies of searches and writes near what
 * they are without recovery. Data loop only. See journal/decisions/recovery-throttle.md.
 */
public final class RateController {
  /** The rate that a recovery keeps however much it slows requests, so that it ends. */
  public static final long MIN_BYTES_PER_SECOND = 8 << 20;

  /**
   * The initial rate on a node that serves searches. Feedback takes seconds to lower a rate, so a
   * higher one is reached only through windows in which the searches were not slowed.
   */
  static final long SLOW_START_BYTES_PER_SECOND = 12 << 20;

  /** The initial rate without searches. It copies a shard of 25 GB in just over 3 minutes. */
  static final long NOMINAL_BYTES_PER_SECOND = 128 << 20;

  /** The slowdown of searches that the nominal rate is worth. */
  private static final double SEARCH_TOLERANCE = 1.1;

  /** A rate above the nominal one is used only while it costs the searches almost nothing. */
  private static final double SURPLUS_SEARCH_TOLERANCE = 1.03;

  /** Writes share the disk with the recovery, and only have to stay within their bound. */
  private static final double WRITE_TOLERANCE = 1.5;

  /** The logarithm of the rate changes by this much for each unit of headroom. */
  private static final double GAIN = 0.1;

  /** The gain in the first windows of a recovery, up to the nominal rate. */
  private static final double SLOW_START_GAIN = 0.5;

  private static final int SLOW_START_WINDOW_COUNT = 24;

  /** A transfer after this many windows without one is the start of a new recovery. */
  private static final int SLOW_START_IDLE_WINDOW_COUNT = 16;

  final LatencyMonitor searches = new LatencyMonitor(200_000);
  final LatencyMonitor writes = new LatencyMonitor(Nanos.ofMillis(10));

  // Each signal has its own limit, so that the noise of one does not slow the rise of the other.
  private long searchLimit = NOMINAL_BYTES_PER_SECOND;
  private long writeLimit = NOMINAL_BYTES_PER_SECOND;
  private long idleWindowCount;
  private long activeWindowCount;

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
    long initialSearchLimit =
        searches.isMeasured() ? SLOW_START_BYTES_PER_SECOND : NOMINAL_BYTES_PER_SECOND;
    if (usedBytesPerSecond == 0) {
      addWindowToBaseline();
      searchLimit += (initialSearchLimit - searchLimit) / 8;
      writeLimit += (NOMINAL_BYTES_PER_SECOND - writeLimit) / 8;
      if (++idleWindowCount >= SLOW_START_IDLE_WINDOW_COUNT) {
        activeWindowCount = 0;
      }
      return;
    }
    idleWindowCount = 0;
    boolean aboveNominal = searchLimit > NOMINAL_BYTES_PER_SECOND;
    boolean inSlowStart = ++activeWindowCount <= SLOW_START_WINDOW_COUNT && !aboveNominal;
    double searchFactor =
        computeFactor(
            searches,
            aboveNominal ? SURPLUS_SEARCH_TOLERANCE : SEARCH_TOLERANCE,
            inSlowStart ? SLOW_START_GAIN : GAIN);
    searchLimit = clampLimit(searchLimit * searchFactor, initialSearchLimit, usedBytesPerSecond);
    writeLimit =
        clampLimit(
            writeLimit * computeFactor(writes, WRITE_TOLERANCE, GAIN),
            NOMINAL_BYTES_PER_SECOND,
            usedBytesPerSecond);
  }

  private static double computeFactor(LatencyMonitor monitor, double tolerance, double gain) {
    return monitor.isMeasured() ? Math.exp(gain * monitor.computeHeadroom(tolerance)) : 2;
  }

  /**
   * A limit far above the achieved rate would let a burst through, and lowering it does nothing.
   */
  private static long clampLimit(double limit, long initialLimit, long usedBytesPerSecond) {
    return Math.clamp(
        (long) limit, MIN_BYTES_PER_SECOND, Math.max(initialLimit, 2 * usedBytesPerSecond));
  }
}
