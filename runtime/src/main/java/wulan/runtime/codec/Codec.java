package wulan.runtime.codec;

import java.util.function.BiConsumer;
import java.util.function.Function;

/** Converts values to and from bytes. Implementations are stateless and thread-safe. */
public interface Codec<T> {
  void writeValue(BinaryWriter writer, T value);

  /** Reads one value; malformed input throws a {@link RuntimeException}. */
  T readValue(BinaryReader reader);

  /** Encodes {@code value} in {@link FormatVersions#BASE}, without naming that version. */
  default byte[] encodeValue(T value) {
    return encodeValue(value, FormatVersions.BASE);
  }

  /** Encodes {@code value} in {@code formatVersion}, which the caller must store beside it. */
  default byte[] encodeValue(T value, int formatVersion) {
    BinaryWriter writer = new BinaryWriter(formatVersion);
    writeValue(writer, value);
    return writer.toByteArray();
  }

  default T decodeValue(byte[] bytes) {
    return decodeValue(bytes, FormatVersions.BASE);
  }

  default T decodeValue(byte[] bytes, int formatVersion) {
    return readLastValue(new BinaryReader(bytes, 0, bytes.length, formatVersion));
  }

  /** Reads one value, which must end where the input of {@code reader} ends. */
  default T readLastValue(BinaryReader reader) {
    T value = readValue(reader);
    reader.checkEndOfInput();
    return value;
  }

  /** Encodes {@code formatVersion} as a varint, and then {@code value} in that version. */
  default byte[] encodeVersioned(T value, int formatVersion) {
    BinaryWriter writer = new BinaryWriter(formatVersion);
    writer.writeLong(formatVersion);
    writeValue(writer, value);
    return writer.toByteArray();
  }

  /** Decodes the result of {@link #encodeVersioned}. {@code subject} names it in an exception. */
  default T decodeVersioned(byte[] bytes, String subject) throws UnsupportedFormatException {
    BinaryReader reader = new BinaryReader(bytes);
    reader.setFormatVersion(reader.readInt(), subject);
    return readLastValue(reader);
  }

  static <T> Codec<T> createCodec(
      BiConsumer<BinaryWriter, T> writeFunction, Function<BinaryReader, T> readFunction) {
    return new FunctionCodec<>(writeFunction, readFunction);
  }

  /** A record, because the JIT treats the fields of a constant record as constants. */
  record FunctionCodec<T>(
      BiConsumer<BinaryWriter, T> writeFunction, Function<BinaryReader, T> readFunction)
      implements Codec<T> {
    @Override
    public void writeValue(BinaryWriter writer, T value) {
      writeFunction.accept(writer, value);
    }

    @Override
    public T readValue(BinaryReader reader) {
      return readFunction.apply(reader);
    }
  }
}
