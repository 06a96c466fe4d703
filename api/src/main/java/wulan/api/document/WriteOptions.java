package wulan.api.document;

import wulan.api.write.RefreshPolicy;
import wulan.runtime.Nanos;

/**
 * The parameters that apply to all writes of a request.
 *
 * @param requiredCopyCount how many in-sync copies of a shard must hold a write when it is
 *     answered; or {@link #ALL_COPIES}, or {@link #INDEX_DEFAULT}
 */
public record WriteOptions(long timeoutNanos, RefreshPolicy refresh, int requiredCopyCount) {
  public static final int ALL_COPIES = -1;

  /** Stands for the setting {@code index.write.wait_for_active_shards}. */
  public static final int INDEX_DEFAULT = -2;

  public static final WriteOptions DEFAULT =
      new WriteOptions(Nanos.ofSeconds(60), RefreshPolicy.NONE, INDEX_DEFAULT);
}
