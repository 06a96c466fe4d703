package wulan.state;

import java.util.List;
import wulan.runtime.codec.Codec;
import wulan.runtime.codec.RecordCodec;

/**
 * The committed step from {@code version - 1}, whose hash is {@code previousHash}, to {@code
 * version}.
 */
public record StateDelta(long term, long version, long previousHash, List<StateChange> changes) {
  public static final Codec<StateDelta> CODEC = RecordCodec.getCodec(StateDelta.class);
}
