package wulan.master.protocol;

import wulan.runtime.Nanos;

/**
 * A token bucket for the bytes that one process sends. A message of any size may be sent while the
 * bucket is not empty. Not thread-safe.
 */
public final class SendBudget {
  private final long bytesPerSecond;
  private final long burstNanos;

  /** The time at which the bytes sent so far would have been sent at {@code bytesPerSecond}. */
  private long paidUntilNanos = Long.MIN_VALUE / 2;

  public SendBudget(long bytesPerSecond, long burstBytes) {
    this.bytesPerSecond = bytesPerSecond;
    this.burstNanos = Nanos.ofSeconds(burstBytes) / bytesPerSecond;
  }

  /** Returns how long the next message has to wait, which is 0 if it may be sent now. */
  public long computeDelayNanos(long nowNanos) {
    return Math.max(0, paidUntilNanos - burstNanos - nowNanos);
  }

  public void recordBytes(long byteCount, long nowNanos) {
    paidUntilNanos =
        Math.max(paidUntilNanos, nowNanos) + Nanos.ofSeconds(byteCount) / bytesPerSecond;
  }
}
