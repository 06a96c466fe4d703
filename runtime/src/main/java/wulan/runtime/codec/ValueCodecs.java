package wulan.runtime.codec;

import com.fasterxml.jackson.databind.JsonNode;
import java.lang.invoke.MethodType;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import wulan.runtime.ExactJson;

/** Codecs of scalars, arrays and collections. */
final class ValueCodecs {
  /** The classes that an {@code Object} component can hold; the index is the stored tag. */
  private static final List<Class<?>> DYNAMIC_TYPES =
      List.of(
          Long.class,
          Double.class,
          String.class,
          Float.class,
          Integer.class,
          Boolean.class,
          byte[].class);

  private static final Map<Class<?>, Codec<?>> BUILT_INS = new HashMap<>();

  static {
    defineCodec(Boolean.class, BinaryWriter::writeBoolean, BinaryReader::readBoolean);
    defineCodec(Integer.class, BinaryWriter::writeInt, BinaryReader::readInt);
    defineCodec(Long.class, BinaryWriter::writeLong, BinaryReader::readLong);
    defineCodec(Float.class, BinaryWriter::writeFloat, BinaryReader::readFloat);
    defineCodec(Double.class, BinaryWriter::writeDouble, BinaryReader::readDouble);
    defineCodec(String.class, BinaryWriter::writeString, BinaryReader::readString);
    defineCodec(byte[].class, BinaryWriter::writeBytes, BinaryReader::readBytes);
    defineCodec(
        ByteBuffer.class,
        (writer, buffer) -> {
          byte[] bytes = new byte[buffer.limit()];
          buffer.get(0, bytes);
          writer.writeBytes(bytes);
        },
        reader -> ByteBuffer.wrap(reader.readBytes()));
    defineCodec(
        int[].class,
        (writer, values) -> {
          writer.writeLong(values.length);
          for (int value : values) {
            writer.writeLong(value);
          }
        },
        reader -> {
          int[] values = new int[reader.readLength()];
          Arrays.setAll(values, _ -> reader.readInt());
          return values;
        });
    defineCodec(
        long[].class,
        (writer, values) -> {
          writer.writeLong(values.length);
          for (long value : values) {
            writer.writeLong(value);
          }
        },
        reader -> {
          long[] values = new long[reader.readLength()];
          Arrays.setAll(values, _ -> reader.readLong());
          return values;
        });
    defineCodec(
        float[].class,
        (writer, values) -> {
          writer.writeLong(values.length);
          for (float value : values) {
            writer.writeFloat(value);
          }
        },
        reader -> {
          float[] values = new float[reader.readLength()];
          for (int i = 0; i < values.length; i++) {
            values[i] = reader.readFloat();
          }
          return values;
        });
    defineCodec(
        double[].class,
        (writer, values) -> {
          writer.writeLong(values.length);
          for (double value : values) {
            writer.writeDouble(value);
          }
        },
        reader -> {
          double[] values = new double[reader.readLength()];
          Arrays.setAll(values, _ -> reader.readDouble());
          return values;
        });
    defineCodec(
        Object.class,
        (writer, value) -> {
          int tag = DYNAMIC_TYPES.indexOf(value.getClass());
          if (tag < 0) {
            throw new IllegalArgumentException(
                "an Object component cannot hold a " + value.getClass().getName());
          }
          writer.writeByte(tag);
          RecordCodec.ofAnyClass(value.getClass()).writeValue(writer, value);
        },
        reader -> RecordCodec.ofAnyClass(DYNAMIC_TYPES.get(reader.readByte())).readValue(reader));
  }

  private ValueCodecs() {}

  static @Nullable Codec<?> findBuiltIn(Class<?> type) {
    if (JsonNode.class.isAssignableFrom(type)) {
      return Codec.<JsonNode>createCodec(
          (writer, node) -> writer.writeBytes(ExactJson.encodeTree(node)),
          reader -> ExactJson.parseTree(reader.readBytes()));
    }
    return BUILT_INS.get(MethodType.methodType(type).wrap().returnType());
  }

  // The codec of a @Nullable component is the one place where a codec returns null.
  @SuppressWarnings("NullAway")
  static Codec<Object> createNullable(Codec<Object> codec) {
    return Codec.createCodec(
        (writer, value) -> {
          writer.writeBoolean(value != null);
          if (value != null) {
            codec.writeValue(writer, value);
          }
        },
        reader -> reader.readBoolean() ? codec.readValue(reader) : null);
  }

  static Codec<Collection<Object>> createCollection(
      Codec<Object> elementCodec, IntFunction<Collection<Object>> factory) {
    return Codec.createCodec(
        (writer, elements) -> {
          writer.writeLong(elements.size());
          for (Object element : elements) {
            elementCodec.writeValue(writer, element);
          }
        },
        reader -> {
          int size = reader.readLength();
          Collection<Object> elements = factory.apply(size);
          for (int i = 0; i < size; i++) {
            elements.add(elementCodec.readValue(reader));
          }
          return elements;
        });
  }

  static Codec<Map<Object, Object>> createMap(
      Codec<Object> keyCodec, Codec<Object> valueCodec, Supplier<Map<Object, Object>> factory) {
    return Codec.createCodec(
        (writer, map) -> {
          writer.writeLong(map.size());
          map.forEach(
              (key, value) -> {
                keyCodec.writeValue(writer, key);
                valueCodec.writeValue(writer, value);
              });
        },
        reader -> {
          Map<Object, Object> map = factory.get();
          for (int remaining = reader.readLength(); remaining > 0; remaining--) {
            map.put(keyCodec.readValue(reader), valueCodec.readValue(reader));
          }
          return map;
        });
  }

  private static <T> void defineCodec(
      Class<T> type,
      BiConsumer<BinaryWriter, T> writeFunction,
      Function<BinaryReader, T> readFunction) {
    BUILT_INS.put(type, Codec.createCodec(writeFunction, readFunction));
  }
}
