package wulan.replication.group;

import org.jspecify.annotations.Nullable;
import wulan.replication.protocol.ScanRequest.WriteLimit;

/**
 * Limits the operations of a primary for a live reindex that does not catch up. It is a token
 * bucket, which a batch can overdraw. Data loop only.
 */
public final class WriteRateLimiter {
  /** The bucket holds the operations of two ticks, because waiting writes resume at a tick. */
  private static final double BURST_SECONDS = 0.2;

  private double operationsPerSecond;
  private long endNanos;
  private long refillNanos;

  /** The end of the log at which further writes wait. */
  private double limitSeqNo;

  /** Replaces the limit, or removes it if {@code limit} is null. */
  public void setLimit(@Nullable WriteLimit limit, long lastSeqNo, long nowNanos) {
    if (limit == null) {
      operationsPerSecond = 0;
      return;
    }
    if (!isActive(nowNanos)) {
      refillNanos = nowNanos;
      limitSeqNo = lastSeqNo + limit.operationsPerSecond() * BURST_SECONDS;
    }
    operationsPerSecond = limit.operationsPerSecond();
    endNanos = nowNanos + limit.durationNanos();
  }

  /** Returns whether writes must wait while the log ends at {@code lastSeqNo}. */
  public boolean delaysWrites(long lastSeqNo, long nowNanos) {
    if (!isActive(nowNanos)) {
      return false;
    }
    limitSeqNo =
        Math.min(
            lastSeqNo + operationsPerSecond * BURST_SECONDS,
            limitSeqNo + operationsPerSecond * (nowNanos - refillNanos) / 1e9);
    refillNanos = nowNanos;
    return lastSeqNo >= limitSeqNo;
  }

  private boolean isActive(long nowNanos) {
    return operationsPerSecond > 0 && nowNanos < endNanos;
  }
}
