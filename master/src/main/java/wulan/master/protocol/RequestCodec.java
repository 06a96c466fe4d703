package wulan.master.protocol;

import wulan.master.MetadataLimits;
import wulan.runtime.WulanException;
import wulan.runtime.codec.BinaryReader;
import wulan.runtime.codec.EncodedMessage;
import wulan.runtime.codec.MessageTypes;
import wulan.runtime.codec.Since;
import wulan.runtime.codec.TypeId;
import wulan.runtime.codec.UnsupportedFormatException;
import wulan.runtime.network.Message;
import wulan.state.ClusterState;
import wulan.state.MasterRequest;
import wulan.state.encoding.StateEncoding;

/**
 * The form of a {@link MasterRequest} in a {@link MasterCalls.Submit}. The master always decodes it
 * from bytes, so that it validates what nodes will read, also for a request of its own node.
 */
public final class RequestCodec {

  /** A request in {@link StateEncoding}, which holds each repeated value once. */
  @TypeId(540)
  @Since(3)
  record PackedRequest(byte[] data) implements Message {}

  static {
    MessageTypes.registerTypes(PackedRequest.class);
    MasterCalls.REQUEST_TYPES.forEach(MessageTypes::registerTypes);
  }

  private RequestCodec() {}

  /**
   * Throws a 400 if {@code request} exceeds the limits of {@code state} or {@code formatVersion}.
   */
  public static EncodedMessage encodeRequest(
      MasterRequest request, ClusterState state, int formatVersion) {
    MessageTypes.registerTypes(request.getClass());
    if (request.isConditional()) {
      return EncodedMessage.encodeNow(request, formatVersion, 256);
    }
    byte[] data = MetadataLimits.encodeBoundedRequest(request, state, formatVersion);
    return EncodedMessage.encodeNow(new PackedRequest(data), formatVersion, data.length + 16);
  }

  /** Throws a 400 if {@code encoded} is malformed. */
  public static MasterRequest decodeRequest(EncodedMessage encoded) {
    Message message = encoded.decodeMessage(Message.class);
    try {
      return (MasterRequest)
          (message instanceof PackedRequest packed
              ? StateEncoding.readValue(
                  MessageTypes.CODEC, new BinaryReader(packed.data()), "a request")
              : message);
    } catch (UnsupportedFormatException | RuntimeException exception) {
      throw WulanException.createIllegalArgument(
          "the request cannot be stored in the cluster state: " + exception.getMessage());
    }
  }
}
