package wulan.runtime.codec;

import static java.util.Objects.requireNonNull;

import org.jspecify.annotations.Nullable;
import wulan.runtime.Message;
import wulan.runtime.WulanException;

/**
 * A message inside another one, which stays encoded until its receiver asks for it. So a malformed
 * one fails alone, a relay need not know its type, and a message for many nodes is encoded once. It
 * is encoded in the format version of the first connection that sends it. Thread-safe.
 */
public final class EncodedMessage {
  public static final Codec<EncodedMessage> CODEC =
      Codec.createCodec(
          (writer, encoded) -> writer.writeBytes(encoded.getBytes(writer.getFormatVersion())),
          reader -> new EncodedMessage(null, reader.readBytes()));

  private final @Nullable Message message;
  private volatile byte @Nullable [] bytes;

  private EncodedMessage(@Nullable Message message, byte @Nullable [] bytes) {
    this.message = message;
    this.bytes = bytes;
  }

  /** Wraps {@code message}, which the caller must not change afterwards. */
  public static EncodedMessage encodeMessage(Message message) {
    MessageTypes.registerTypes(message.getClass());
    return new EncodedMessage(message, null);
  }

  /**
   * Returns the message, which a receiving node decodes on each call. Throws a 400 if it is not a
   * valid record of {@code expectedType}.
   */
  public <M extends Message> M decodeMessage(Class<M> expectedType) {
    try {
      return expectedType.cast(
          message != null
              ? message
              : MessageTypes.CODEC.decodeVersioned(requireNonNull(bytes), "the message"));
    } catch (UnsupportedFormatException | RuntimeException exception) {
      throw WulanException.createIllegalArgument("cannot decode a message: " + exception);
    }
  }

  private byte[] getBytes(int formatVersion) {
    byte[] encoded = bytes;
    if (encoded == null) {
      encoded = MessageTypes.CODEC.encodeVersioned(requireNonNull(message), formatVersion);
      bytes = encoded;
    }
    return encoded;
  }
}
