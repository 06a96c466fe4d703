package wulan.lease;

import wulan.runtime.Nanos;

/**
 * Decides when the witness group is replaced to close its members (rule 15). Every node must apply
 * such a version before its next lease, and one lossy link opens a witness again at once. Not
 * thread-safe.
 */
public final class ClosingPacer {
  private static final long INTERVAL_NANOS = Nanos.ofSeconds(10);

  /** This many closings need no interval, because cold nodes lose the voters repeatedly. */
  private static final int BURST_COUNT = 3;

  /** A smaller share of open witnesses stays open for {@link #MINOR_DELAY_NANOS}. */
  private static final double MIN_URGENT_SHARE = 0.15;

  private static final long MINOR_DELAY_NANOS = Nanos.ofSeconds(60);

  private long nextClosingNanos = Long.MIN_VALUE;

  /** When the witnesses that are open now are closed whatever their share is. */
  private long deadlineNanos = Long.MAX_VALUE;

  /** Takes the latest {@link RevocationBarrier#computeOpenShare}. Call it periodically. */
  public boolean isClosingDue(double openShare, long nowNanos) {
    deadlineNanos =
        openShare == 0 ? Long.MAX_VALUE : Math.min(deadlineNanos, nowNanos + MINOR_DELAY_NANOS);
    return nowNanos >= nextClosingNanos
        && (openShare >= MIN_URGENT_SHARE || nowNanos >= deadlineNanos);
  }

  public void recordClosing(long nowNanos) {
    long burstStartNanos = nowNanos - (BURST_COUNT - 1) * INTERVAL_NANOS;
    nextClosingNanos = Math.max(nextClosingNanos, burstStartNanos) + INTERVAL_NANOS;
    deadlineNanos = Long.MAX_VALUE;
  }
}
