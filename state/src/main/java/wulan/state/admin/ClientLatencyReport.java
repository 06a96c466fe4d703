package wulan.state.admin;

import wulan.runtime.Nanos;
import wulan.runtime.Unit;
import wulan.runtime.codec.Since;
import wulan.runtime.codec.TypeId;
import wulan.runtime.network.Request;

/**
 * The searches and writes that one node has answered since its previous report.
 *
 * @param slowCount those that took over {@link #SLOW_NANOS}, or were refused for overload
 */
@Since(4)
@TypeId(6491)
public record ClientLatencyReport(long requestCount, long slowCount) implements Request<Unit> {
  public static final long INTERVAL_NANOS = Nanos.ofSeconds(2);
  public static final long SLOW_NANOS = Nanos.ofMillis(100);
}
