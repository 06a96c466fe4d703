package wulan.master.allocation;

import wulan.runtime.Nanos;
import wulan.state.admin.ClientLatencyReport;

/**
 * Limits how many moves and hand-overs start each second in the whole cluster. Rebuilds are not
 * limited. Under traffic the rate starts low, rises while the share of slow client requests stays
 * near its baseline, and halves otherwise. While the baseline itself breaks the p99, as with a slow
 * machine, no rate can restore it, and the rate does not fall below the initial one.
 */
final class MovePacer {
  private static final long WINDOW_NANOS = 2 * ClientLatencyReport.INTERVAL_NANOS;

  // The highest rate, which also bounds the master's work and its deltas.
  private static final double MAX_RATE_PER_NODE = 0.25;
  private static final double SMALL_CLUSTER_MAX_RATE = 20;
  private static final double LARGE_CLUSTER_MAX_RATE = 100;

  // Shares of the highest rate.
  private static final double INITIAL_SPEED = 0.125;
  private static final double MIN_SPEED = 0.01;

  private static final double SPEED_GROWTH = 1.5;

  /** Half of the slow requests that a p99 allows. */
  private static final double MIN_TOLERATED_SHARE = 0.005;

  private static final double MAX_TOLERATED_SHARE = 0.02;

  /** The share of slow requests that a p99 allows. */
  private static final double P99_SHARE = 0.01;

  /** After this long, the rate can fall again, so that the baseline is measured anew. */
  private static final long BASELINE_EXPIRY_NANOS = Nanos.ofSeconds(60);

  /** So few slow requests in a window are noise, whatever their share. */
  private static final int IGNORED_SLOW_COUNT = 2;

  /** After this many windows without a start, the next ones measure the baseline. */
  private static final int SETTLING_WINDOW_COUNT = 2;

  private double maxRate = SMALL_CLUSTER_MAX_RATE;
  private double speed = INITIAL_SPEED;
  private boolean hasTraffic;

  /** The share of slow requests without moves. */
  private double baselineShare;

  /** Until then, the baseline is known to be above {@link #P99_SHARE}. */
  private long degradedUntilNanos = Long.MIN_VALUE;

  private double permitCount;
  private long refillNanos;
  private long windowEndNanos;
  private long requestCount;
  private long slowCount;
  private int quietWindowCount = SETTLING_WINDOW_COUNT + 1;

  MovePacer(long nowNanos) {
    refillNanos = nowNanos;
    windowEndNanos = nowNanos + WINDOW_NANOS;
  }

  void addReport(ClientLatencyReport report) {
    hasTraffic = true;
    requestCount += report.requestCount();
    slowCount += report.slowCount();
  }

  /** Returns whether a move or a hand-over may start. Permits accumulate for one second. */
  boolean hasPermit(long nowNanos) {
    double rate = hasTraffic ? speed * maxRate : maxRate;
    permitCount =
        Math.min(
            Math.max(1, rate), permitCount + rate * (nowNanos - refillNanos) / Nanos.ofSeconds(1));
    refillNanos = nowNanos;
    return permitCount >= 1;
  }

  void recordStart() {
    permitCount--;
    quietWindowCount = 0;
  }

  /** Ends the current window if it is due. */
  void advanceWindow(int nodeCount, long nowNanos) {
    maxRate =
        Math.clamp(MAX_RATE_PER_NODE * nodeCount, SMALL_CLUSTER_MAX_RATE, LARGE_CLUSTER_MAX_RATE);
    if (nowNanos < windowEndNanos) {
      return;
    }
    windowEndNanos = nowNanos + WINDOW_NANOS;
    hasTraffic = requestCount > 0;
    if (hasTraffic) {
      adjustSpeed(nowNanos);
    }
    quietWindowCount = Math.min(quietWindowCount, SETTLING_WINDOW_COUNT) + 1;
    requestCount = 0;
    slowCount = 0;
  }

  private void adjustSpeed(long nowNanos) {
    boolean quiet = quietWindowCount > SETTLING_WINDOW_COUNT;
    double toleratedShare =
        baselineShare + Math.clamp(baselineShare / 2, MIN_TOLERATED_SHARE, MAX_TOLERATED_SHARE);
    boolean tolerated = slowCount <= toleratedShare * requestCount + IGNORED_SLOW_COUNT;
    // Requests that are slow at the lowest rate are slow for another reason.
    if (quiet || speed == MIN_SPEED) {
      baselineShare = (baselineShare + (double) slowCount / requestCount) / 2;
      // The rate stays the lowest until the baseline has risen to the measured share.
      degradedUntilNanos =
          tolerated && baselineShare > P99_SHARE
              ? nowNanos + BASELINE_EXPIRY_NANOS
              : Long.MIN_VALUE;
    }
    if (quiet) {
      speed = INITIAL_SPEED;
    } else if (!tolerated) {
      speed = Math.max(MIN_SPEED, speed / 2);
    } else if (quietWindowCount == 0) {
      speed = Math.min(1, speed * SPEED_GROWTH);
    }
    if (nowNanos < degradedUntilNanos) {
      speed = Math.max(speed, INITIAL_SPEED);
    }
  }
}
