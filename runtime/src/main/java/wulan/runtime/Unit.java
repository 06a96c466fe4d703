package wulan.runtime;

import wulan.runtime.codec.TypeId;
import wulan.runtime.network.Message;

/** The result of a call that returns no value. */
@TypeId(107)
public record Unit() implements Message {
  public static final Unit INSTANCE = new Unit();
}
