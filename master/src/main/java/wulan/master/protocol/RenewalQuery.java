package wulan.master.protocol;

import wulan.runtime.codec.Since;
import wulan.runtime.codec.TypeId;
import wulan.runtime.network.Message;
import wulan.runtime.network.Request;

/**
 * Asks a node when it last renewed its state lease. The elected master sends it on the state lane,
 * and its followers on the control lane, while the master's connection to that node seems stalled.
 */
@TypeId(520)
@Since(5)
public record RenewalQuery() implements Request<RenewalQuery.Response> {
  /**
   * {@code ageNanos} is the time since the start of the latest round that has renewed the lease.
   */
  @TypeId(521)
  @Since(5)
  public record Response(long ageNanos) implements Message {}
}
