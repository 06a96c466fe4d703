package wulan.coordinator.search;

import java.util.Base64;
import wulan.runtime.NodeId;
import wulan.runtime.WulanException;
import wulan.runtime.codec.RecordCodec;

/**
 * The ID of a scroll or a point in time.
 *
 * @param homeNodeId the node that opened it and keeps its state
 * @param indexExpression what a client must be allowed to read in order to use it
 */
public record ContextId(NodeId homeNodeId, long number, String indexExpression) {
  /** Parses the text of {@link #formatId}; anything else is a 400. */
  public static ContextId parseId(String text) {
    try {
      ContextId id =
          RecordCodec.getCodec(ContextId.class).decodeValue(Base64.getUrlDecoder().decode(text));
      if (id.formatId().equals(text)) {
        return id;
      }
    } catch (RuntimeException _) {
      // Reported below.
    }
    throw WulanException.createIllegalArgument(
        "Cannot parse scroll id or point in time id [" + text + "]");
  }

  public String formatId() {
    return Base64.getUrlEncoder()
        .withoutPadding()
        .encodeToString(RecordCodec.getCodec(ContextId.class).encodeValue(this));
  }
}
