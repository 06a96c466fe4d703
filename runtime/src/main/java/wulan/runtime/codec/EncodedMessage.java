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
  public static final Codec<EncodedMessage> CODEC =
      Codec.createCodec(
          (writer, encoded) -> {
            ByteBuffer bytes = encoded.getBytes(writer.getFormatVersion());
            writer.writeLong(bytes.limit());
            writer.writeRawBytes(bytes.array(), bytes.arrayOffset(), bytes.limit());
          },
          reader -> wrapBytes(reader.readBytes()));

  private static final int DEFAULT_CAPACITY = 512;

  private final @Nullable Message message;

  /** Backed by an array, from its start. */
  private volatile @Nullable ByteBuffer bytes;

  private EncodedMessage(@Nullable Message message, @Nullable ByteBuffer bytes) {
    this.message = message;
    this.bytes = bytes;
  }

  /** Wraps {@code message}, which the caller must not change afterwards. */
  public static EncodedMessage encodeMessage(Message message) {
    MessageTypes.registerTypes(message.getClass());
    return new EncodedMessage(message, null);
  }

  /** Wraps, without a copy, all {@code bytes} that {@link #copyBytes} has returned. */
  public static EncodedMessage wrapBytes(byte[] bytes) {
    return new EncodedMessage(null, ByteBuffer.wrap(bytes));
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
    return new EncodedMessage(null, writer.asByteBuffer());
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

  /** Returns a reader at the type ID of a message that has arrived from another node. */
  public BinaryReader createReader() {
    ByteBuffer encoded = requireNonNull(bytes);
    BinaryReader reader = new BinaryReader(encoded.array(), encoded.arrayOffset(), encoded.limit());
    reader.readInt(); // The format version.
    return reader;
  }

  /** Returns the number of bytes that a receiver holds. */
  public int getEncodedSize() {
    ByteBuffer encoded = bytes;
    return encoded != null
        ? encoded.limit()
        : encodeNow(requireNonNull(message), FormatVersions.getLatest(), DEFAULT_CAPACITY)
            .getEncodedSize();
  }

  /** Returns {@code length} bytes from {@code offset} of a result of {@link #encodeNow}. */
  public byte[] copyBytes(int offset, int length) {
    byte[] copy = new byte[length];
    requireNonNull(bytes).get(offset, copy);
    return copy;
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
