package wulan.coordinator.search.protocol;

import wulan.coordinator.search.admission.SearchShape;
import wulan.engineapi.search.ShardSearchRequest;
import wulan.runtime.codec.EncodedMessage;
import wulan.runtime.codec.MessageTypes;
import wulan.runtime.codec.Since;

/**
 * A {@link ShardSearchRequest} that is sent to many nodes. The coordinator encodes it once, and a
 * data node decodes it in its search pool instead of on its search loop. Thread-safe.
 *
 * @param shapeHash see {@link SearchShape}
 */
public record EncodedShardRequest(
    EncodedMessage encodedRequest, @Since(value = 2, droppable = true) int shapeHash) {
  static {
    MessageTypes.registerTypes(ShardSearchRequest.class);
  }

  public static EncodedShardRequest encodeRequest(ShardSearchRequest request) {
    return new EncodedShardRequest(
        EncodedMessage.encodeMessage(request), SearchShape.computeHash(request.body()));
  }

  /** Returns the request, which a receiving node decodes on each call, and so calls once. */
  public ShardSearchRequest decodeRequest() {
    return encodedRequest.decodeMessage(ShardSearchRequest.class);
  }
}
