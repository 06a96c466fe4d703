package wulan.runtime.codec;

import java.util.function.BiConsumer;
import java.util.function.Function;

/** Converts values to and from bytes. Implementations are stateless and thread-safe. */
public interface Codec<T> {
  void writeValue(BinaryWriter writer, T value);

  /** Reads one value; malformed input throws a {@link RuntimeException}. */
  T readValue(BinaryReader reader);

  default byte[] encodeValue(T value) {
    BinaryWriter writer = new BinaryWriter();
    writeValue(writer, value);
    return writer.toByteArray();
  }

  default T decodeValue(byte[] bytes) {
    return readValue(new BinaryReader(bytes));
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
