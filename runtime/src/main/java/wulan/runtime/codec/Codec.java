package wulan.runtime.codec;

import java.util.function.BiConsumer;
import java.util.function.Function;

/** Converts values to and from bytes. Implementations are stateless and thread-safe. */
public interface Codec<T> {
  void write(BinaryWriter writer, T value);

  /** Reads one value; malformed input throws a {@link RuntimeException}. */
  T read(BinaryReader reader);

  default byte[] encode(T value) {
    BinaryWriter writer = new BinaryWriter();
    write(writer, value);
    return writer.toByteArray();
  }

  default T decode(byte[] bytes) {
    return read(new BinaryReader(bytes));
  }

  static <T> Codec<T> of(
      BiConsumer<BinaryWriter, T> writeFunction, Function<BinaryReader, T> readFunction) {
    return new FunctionCodec<>(writeFunction, readFunction);
  }

  /** A record, because the JIT treats the fields of a constant record as constants. */
  record FunctionCodec<T>(
      BiConsumer<BinaryWriter, T> writeFunction, Function<BinaryReader, T> readFunction)
      implements Codec<T> {
    @Override
    public void write(BinaryWriter writer, T value) {
      writeFunction.accept(writer, value);
    }

    @Override
    public T read(BinaryReader reader) {
      return readFunction.apply(reader);
    }
  }
}
