package wulan.runtime.codec;

import static java.util.Objects.requireNonNull;

import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;
import wulan.runtime.WulanException;
import wulan.runtime.network.Message;

/**
 * A message inside another one, which stays encoded until its receiver asks for it. So a malformed
 * one fails alone, a relay need not know its type, and a message for many nodes is encoded once. It
 * is encoded in the format version of the first connection that sends it. Thread-safe.
 */
public final class EncodedMessage {
  /** The type of the failure for a message that exceeds its {@code maxBytes}. */
  public static final String TOO_LARGE = "encoded_message_too_large_exception";

  public static final Codec<EncodedMessage> CODEC =
      Codec.createCodec(
          (writer, encoded) -> {
            ByteBuffer bytes = encoded.getBytes(writer.getFormatVersion());
            if (bytes.limit() > encoded.maxBytes) {
              throw new WulanException(
                  413,
                  TOO_LARGE,
                  "a message has %d bytes, but maxBytes is %d"
                      .formatted(bytes.limit(), encoded.maxBytes));
            }
            writer.writeLong(bytes.limit());
            writer.writeRawBytes(bytes.array(), bytes.arrayOffset(), bytes.limit());
          },
          reader ->
              new EncodedMessage(null, ByteBuffer.wrap(reader.readBytes()), Integer.MAX_VALUE));

  private static final int DEFAULT_CAPACITY = 512;

  private final @Nullable Message message;
  private final int maxBytes;

  /** Backed by an array, from its start. */
  private volatile @Nullable ByteBuffer bytes;

  private EncodedMessage(@Nullable Message message, @Nullable ByteBuffer bytes, int maxBytes) {
    this.maxBytes = maxBytes;
    this.message = message;
    this.bytes = bytes;
  }

  /** Wraps {@code message}, which the caller must not change afterwards. */
  public static EncodedMessage encodeMessage(Message message) {
    return encodeMessage(message, Integer.MAX_VALUE);
  }

  /**
   * As {@link #encodeMessage(Message)}. Encoding the enclosing message throws {@link #TOO_LARGE} if
   * {@code message} has more than {@code maxBytes}.
   */
  public static EncodedMessage encodeMessage(Message message, int maxBytes) {
    MessageTypes.registerTypes(message.getClass());
    return new EncodedMessage(message, null, maxBytes);
  }

  /**
   * Encodes {@code message} on the calling thread, and keeps no reference to it.
   *
   * @param expectedSize the initial capacity of the buffer
   */
  public static EncodedMessage encodeNow(Message message, int formatVersion, int expectedSize) {
    BinaryWriter writer = new BinaryWriter(formatVersion, expectedSize);
    writer.writeLong(formatVersion);
    MessageTypes.CODEC.writeValue(writer, message);
    return new EncodedMessage(null, writer.asByteBuffer(), Integer.MAX_VALUE);
  }

  /**
   * Returns the message, which a receiving node decodes on each call. Throws a 400 if it is not a
   * valid record of {@code expectedType}.
   */
  public <M extends Message> M decodeMessage(Class<M> expectedType) {
    try {
      return expectedType.cast(message != null ? message : decodeBytes(requireNonNull(bytes)));
    } catch (UnsupportedFormatException | RuntimeException exception) {
      throw WulanException.createIllegalArgument("cannot decode a message: " + exception);
    }
  }

  /** Returns the number of bytes that a receiver holds. */
  public int getEncodedSize() {
    ByteBuffer encoded = bytes;
    return encoded != null
        ? encoded.limit()
        : encodeNow(requireNonNull(message), FormatVersions.getLatest(), DEFAULT_CAPACITY)
            .getEncodedSize();
  }

  private static Message decodeBytes(ByteBuffer bytes) throws UnsupportedFormatException {
    BinaryReader reader = new BinaryReader(bytes.array(), bytes.arrayOffset(), bytes.limit());
    reader.setFormatVersion(reader.readInt(), "the message");
    return MessageTypes.CODEC.readLastValue(reader);
  }

  private ByteBuffer getBytes(int formatVersion) {
    ByteBuffer encoded = bytes;
    if (encoded == null) {
      encoded =
          requireNonNull(encodeNow(requireNonNull(message), formatVersion, DEFAULT_CAPACITY).bytes);
      bytes = encoded;
    }
    return encoded;
  }
}
