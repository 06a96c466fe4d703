package wulan.engineapi.store;

import wulan.runtime.Nanos;
import wulan.state.index.IndexMetadata;
import wulan.state.index.IndexSettings;
import wulan.state.job.IndexSwap;

/**
 * The elapsed time of a shard, by which its tombstones age. A primary continues from the last
 * operation in the log that it inherited, with its own monotonic clock. So the time never falls
 * along the log, does not depend on a wall clock, and does not advance while there is no primary.
 */
public final class ShardClock {

  private final long promotionNanos;

  /** The time of the last inherited operation, or -1 before the first reading. */
  private long inheritedMillis = -1;

  public ShardClock(long promotionNanos) {
    this.promotionNanos = promotionNanos;
  }

  /**
   * Returns the time before which a tombstone has expired when the shard is at {@code nowMillis}.
   */
  public static long computeExpiryMillis(IndexMetadata index, long nowMillis) {
    long retentionMillis =
        Math.max(0, Nanos.toMillis(IndexSettings.TOMBSTONE_RETENTION.getValue(index.settings())));
    return nowMillis - Nanos.addClockDrift(retentionMillis);
  }

  /** Returns the time before which a merge can drop a tombstone. */
  public static long computeDropMillis(IndexMetadata index, long nowMillis) {
    return IndexSwap.retainsTombstones(index)
        ? Long.MIN_VALUE
        : computeExpiryMillis(index, nowMillis);
  }

  /**
   * Returns the shard's time at the local time {@code nowNanos}. Calls must not overlap. At the
   * first one, {@code store} must have applied exactly the inherited log.
   */
  public long readMillis(ShardStore store, long nowNanos) {
    if (inheritedMillis < 0) {
      inheritedMillis = store.getElapsedMillis();
    }
    return inheritedMillis + Nanos.toMillis(nowNanos - promotionNanos);
  }
}
