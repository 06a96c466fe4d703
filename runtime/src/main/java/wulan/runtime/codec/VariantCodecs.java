package wulan.runtime.codec;

import static java.util.Objects.requireNonNull;

import java.lang.reflect.AnnotatedElement;
import java.lang.reflect.Field;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.Map;
import wulan.runtime.Invariants;

/** The codecs that write a {@link TypeId}: those of enums, sealed interfaces and messages. */
final class VariantCodecs {
  /** A subtype or a message. Its ID takes two bytes, and its components follow. */
  record Subtype(Class<?> type, int id, int firstVersion, Codec<Object> codec) {
    static Subtype describeType(Class<?> type) {
      return new Subtype(
          type,
          Declarations.getTypeId(type),
          Declarations.getFirstVersion(type),
          RecordCodec.ofAnyClass(type));
    }

    static int readId(BinaryReader reader) {
      return (reader.readByte() & 0xFF) << 8 | (reader.readByte() & 0xFF);
    }

    void writeValue(BinaryWriter writer, Object value) {
      if (firstVersion > writer.getFormatVersion()) {
        throw FormatVersions.createNotFinalizedError(
            type.getSimpleName(), firstVersion, writer.getFormatVersion());
      }
      writer.writeByte(id >> 8);
      writer.writeByte(id);
      codec.writeValue(writer, value);
    }
  }

  private VariantCodecs() {}

  static Class<?> getConcreteType(Object value) {
    return value instanceof Enum<?> constant ? constant.getDeclaringClass() : value.getClass();
  }

  static void checkUniqueId(boolean unique, AnnotatedElement element) {
    Invariants.checkInvariant(unique, "the @TypeId of %s is already in use", element);
  }

  static Codec<Object> createSealedCodec(Class<?> type) {
    IdentityHashMap<Class<?>, Subtype> subtypesByClass = new IdentityHashMap<>();
    Map<Integer, Subtype> subtypesById = new HashMap<>();
    for (Class<?> concreteType : Declarations.listConcreteTypes(type)) {
      Subtype subtype = Subtype.describeType(concreteType);
      checkUniqueId(subtypesById.put(subtype.id, subtype) == null, concreteType);
      subtypesByClass.put(concreteType, subtype);
    }
    return Codec.createCodec(
        (writer, value) ->
            requireNonNull(subtypesByClass.get(getConcreteType(value))).writeValue(writer, value),
        reader -> findVariant(subtypesById, Subtype.readId(reader), type).codec.readValue(reader));
  }

  /** Encodes a constant as the varint of its ID. */
  static Codec<Object> createEnumCodec(Class<?> type) {
    int[] ids = new int[type.getEnumConstants().length];
    int[] firstVersions = new int[ids.length];
    Map<Integer, Enum<?>> constantsById = new HashMap<>();
    for (Field field : Declarations.listConstants(type)) {
      Enum<?> constant = (Enum<?>) requireNonNull(Declarations.readStaticField(field));
      ids[constant.ordinal()] = Declarations.getTypeId(field);
      firstVersions[constant.ordinal()] = Declarations.getFirstVersion(field);
      checkUniqueId(constantsById.put(ids[constant.ordinal()], constant) == null, field);
    }
    return Codec.createCodec(
        (writer, value) -> {
          int ordinal = ((Enum<?>) value).ordinal();
          if (firstVersions[ordinal] > writer.getFormatVersion()) {
            throw FormatVersions.createNotFinalizedError(
                type.getSimpleName() + " " + value,
                firstVersions[ordinal],
                writer.getFormatVersion());
          }
          writer.writeLong(ids[ordinal]);
        },
        reader -> findVariant(constantsById, reader.readInt(), type));
  }

  private static <T> T findVariant(Map<Integer, T> variantsById, int id, Class<?> type) {
    T variant = variantsById.get(id);
    if (variant == null) {
      throw new IllegalArgumentException(type.getName() + " has no variant with type ID " + id);
    }
    return variant;
  }
}
