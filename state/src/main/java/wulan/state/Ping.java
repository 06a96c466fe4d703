package wulan.state;

import wulan.runtime.Message;
import wulan.runtime.Request;
import wulan.runtime.codec.TypeId;

/** Asks a node on the control lane whether it is reachable. Every node answers. */
@TypeId(28417)
public record Ping() implements Request<Ping.Response> {
  /** {@code loopDelayNanos} is the longest recent wait of a timer for the node's data loop. */
  @TypeId(28418)
  public record Response(long loopDelayNanos) implements Message {}
}
