package wulan.master.protocol;

import wulan.runtime.Message;
import wulan.runtime.WulanException;
import wulan.runtime.codec.FormatVersions;
import wulan.runtime.codec.MessageTypes;
import wulan.runtime.codec.UnsupportedFormatException;

/**
 * A request that the master decodes in its handler, so that a malformed one fails alone.
 *
 * @param bytes the format version and the message
 */
public record EncodedMessage(byte[] bytes) {
  public static EncodedMessage encodeMessage(Message message) {
    MessageTypes.registerTypes(message.getClass());
    return new EncodedMessage(MessageTypes.CODEC.encodeVersioned(message, FormatVersions.BASE));
  }

  /** Returns the message, or throws a 400 if it is not a valid record of {@code expectedType}. */
  public <M extends Message> M decodeMessage(Class<M> expectedType) {
    try {
      return expectedType.cast(MessageTypes.CODEC.decodeVersioned(bytes, "the request"));
    } catch (UnsupportedFormatException | RuntimeException exception) {
      throw WulanException.createIllegalArgument(
          "the master cannot decode the request: " + exception);
    }
  }
}
