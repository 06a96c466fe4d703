package wulan.runtime.codec;

/**
 * Lets one stream intercept its JSON values and {@link Shareable} records, so that it can hold a
 * repeated value once. A stream without an interceptor uses their plain codecs.
 */
public final class SharedValues {
  /** The interceptor of a {@link BinaryWriter}. {@code codec} is the plain codec of the value. */
  public interface Writer {
    void writeValue(BinaryWriter writer, Codec<Object> codec, Object value);
  }

  /**
   * The interceptor of a {@link BinaryReader}. {@code codec} is the plain codec of {@code type}.
   */
  public interface Reader {
    Object readValue(BinaryReader reader, Codec<Object> codec, Class<?> type);
  }

  private SharedValues() {}

  @SuppressWarnings("unchecked")
  static Codec<Object> wrapCodec(Class<?> type, Codec<?> plainCodec) {
    Codec<Object> codec = (Codec<Object>) plainCodec;
    return Codec.createCodec(
        (writer, value) -> {
          Writer interceptor = writer.getSharedValues();
          if (interceptor == null) {
            codec.writeValue(writer, value);
          } else {
            interceptor.writeValue(writer, codec, value);
          }
        },
        reader -> {
          Reader interceptor = reader.getSharedValues();
          return interceptor == null
              ? codec.readValue(reader)
              : interceptor.readValue(reader, codec, type);
        });
  }
}
