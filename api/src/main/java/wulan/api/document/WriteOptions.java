package wulan.api.document;

import wulan.api.write.RefreshPolicy;
import wulan.runtime.Nanos;

/**
 * The parameters that apply to all writes of a request.
 *
 * @param activeCopyCount how many copies of a shard must be active before it is written to, or
 *     {@link #ALL_COPIES}
 */
public record WriteOptions(long timeoutNanos, RefreshPolicy refresh, int activeCopyCount) {
  public static final int ALL_COPIES = -1;
  public static final WriteOptions DEFAULT =
      new WriteOptions(Nanos.ofSeconds(60), RefreshPolicy.NONE, 1);
}
