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
    Object[] codecsById = new Object[computeTableLength(subtypesById)];
    subtypesById.forEach((id, subtype) -> codecsById[id] = subtype.codec);
    return Codec.createCodec(
        (writer, value) ->
            requireNonNull(subtypesByClass.get(getConcreteType(value))).writeValue(writer, value),
        reader ->
            ((Codec<?>) findVariant(codecsById, Subtype.readId(reader), type)).readValue(reader));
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
    Object[] constantTable = new Object[computeTableLength(constantsById)];
    constantsById.forEach((id, constant) -> constantTable[id] = constant);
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
        reader -> findVariant(constantTable, reader.readInt(), type));
  }

  private static int computeTableLength(Map<Integer, ?> variantsById) {
    return 1 + variantsById.keySet().stream().mapToInt(id -> id).max().orElse(0);
  }

  /** A map would cost four dependent cache misses for each clause of a query. */
  private static Object findVariant(Object[] variantsById, int id, Class<?> type) {
    Object variant = id >= 0 && id < variantsById.length ? variantsById[id] : null;
    if (variant == null) {
      throw new IllegalArgumentException(type.getName() + " has no variant with type ID " + id);
    }
    return variant;
  }
}
