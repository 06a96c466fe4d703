package wulan.master.protocol;

import wulan.runtime.codec.Since;
import wulan.runtime.codec.TypeId;
import wulan.runtime.network.Message;
import wulan.runtime.network.Request;

/**
 * Asks a node, on the state lane, when it last renewed its state lease. The elected master sends it
 * while the control lane's connections to that node seem to be stalled.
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
