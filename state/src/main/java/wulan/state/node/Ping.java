package wulan.state.node;

import wulan.runtime.codec.TypeId;
import wulan.runtime.network.Message;
import wulan.runtime.network.Request;

/** Asks a node on the control lane whether it is reachable. Every node answers. */
@TypeId(28417)
public record Ping() implements Request<Ping.Response> {
  /** {@code loopDelayNanos} is the longest recent wait of a timer for the node's data loop. */
  @TypeId(28418)
  public record Response(long loopDelayNanos) implements Message {}
}
