package wulan.runtime.codec;

import static java.util.Objects.requireNonNull;

import java.lang.reflect.AnnotatedParameterizedType;
import java.lang.reflect.AnnotatedType;
import java.lang.reflect.Field;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.Type;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;
import wulan.runtime.Invariants;
import wulan.runtime.Message;

/**
 * Derives a binary codec from a type's declaration.
 *
 * <p>Supported: records (components in order, without names), sealed interfaces (tagged by a hash
 * of the subtype's simple name), enums (by ordinal), {@code Message}, boolean, int, long, float,
 * double and their boxes, {@code String}, {@code JsonNode}, arrays of byte, int, long, float and
 * double, {@code List}, {@code Set}, {@code Map} (order is kept), {@code SortedSet}, {@code
 * SortedMap}, and {@code Object} holding a scalar, a string or a byte array. Only a type annotated
 * {@code @Nullable} can be null. A class with a static field {@code CODEC} uses that codec instead.
 */
public final class RecordCodec {
  private static final ClassValue<Codec<?>> CODECS =
      new ClassValue<>() {
        @Override
        protected Codec<?> computeValue(Class<?> type) {
          return createCodec(type);
        }
      };

  private record Subtype(Class<?> type, short tag, Codec<Object> codec) {}

  private RecordCodec() {}

  @SuppressWarnings("unchecked")
  public static <T> Codec<T> getCodec(Class<T> type) {
    return (Codec<T>) CODECS.get(type);
  }

  @SuppressWarnings("unchecked")
  static Codec<Object> ofAnyClass(Class<?> type) {
    return (Codec<Object>) CODECS.get(type);
  }

  /** Returns the records and enums that {@code type} can be: itself, or a sealed type's leaves. */
  static List<Class<?>> listConcreteTypes(Class<?> type) {
    if (!type.isSealed() || type.isEnum()) {
      return List.of(type);
    }
    return Arrays.stream(type.getPermittedSubclasses())
        .flatMap(subtype -> listConcreteTypes(subtype).stream())
        .distinct()
        .toList();
  }

  @SuppressWarnings("unchecked")
  static Codec<Object> ofDeclaredType(AnnotatedType declaredType) {
    Codec<Object> codec = (Codec<Object>) createNonNullCodec(declaredType);
    return declaredType.isAnnotationPresent(Nullable.class)
        ? ValueCodecs.createNullable(codec)
        : codec;
  }

  private static Codec<?> createNonNullCodec(AnnotatedType declaredType) {
    Type type = declaredType.getType();
    if (type instanceof Class<?> plainClass) {
      return getCodec(plainClass);
    }
    if (!(type instanceof ParameterizedType parameterizedType)) {
      throw new IllegalArgumentException("no codec for type " + type);
    }
    Class<?> rawType = (Class<?>) parameterizedType.getRawType();
    AnnotatedType[] arguments =
        ((AnnotatedParameterizedType) declaredType).getAnnotatedActualTypeArguments();
    if (rawType == List.class) {
      return ValueCodecs.createCollection(ofDeclaredType(arguments[0]), ArrayList::new);
    } else if (rawType == Set.class) {
      return ValueCodecs.createCollection(
          ofDeclaredType(arguments[0]), LinkedHashSet::newLinkedHashSet);
    } else if (rawType == SortedSet.class) {
      return ValueCodecs.createCollection(ofDeclaredType(arguments[0]), _ -> new TreeSet<>());
    } else if (rawType == Map.class) {
      return ValueCodecs.createMap(
          ofDeclaredType(arguments[0]), ofDeclaredType(arguments[1]), LinkedHashMap::new);
    } else if (rawType == SortedMap.class) {
      return ValueCodecs.createMap(
          ofDeclaredType(arguments[0]), ofDeclaredType(arguments[1]), TreeMap::new);
    }
    return getCodec(rawType);
  }

  private static Codec<?> createCodec(Class<?> type) {
    Codec<?> codec = ValueCodecs.findBuiltIn(type);
    if (codec == null) {
      codec = findCustomCodec(type);
    }
    if (codec != null) {
      return codec;
    } else if (type.isEnum()) {
      Object[] constants = type.getEnumConstants();
      return Codec.createCodec(
          (writer, value) -> writer.writeLong(((Enum<?>) value).ordinal()),
          reader -> constants[reader.readInt()]);
    } else if (type.isRecord()) {
      return new ComponentCodec(type);
    } else if (type.isSealed()) {
      return createSealedCodec(type);
    } else if (type.isInterface() && Message.class.isAssignableFrom(type)) {
      return MessageTypes.CODEC;
    }
    throw new IllegalArgumentException("no codec for type " + type.getName());
  }

  private static @Nullable Codec<?> findCustomCodec(Class<?> type) {
    for (Field field : type.getDeclaredFields()) {
      if (field.getName().equals("CODEC")) {
        try {
          field.setAccessible(true);
          // The field is still null when it is being initialized with this type's derived codec.
          return (Codec<?>) field.get(null);
        } catch (IllegalAccessException exception) {
          throw new IllegalStateException(exception);
        }
      }
    }
    return null;
  }

  private static Codec<Object> createSealedCodec(Class<?> type) {
    IdentityHashMap<Class<?>, Subtype> subtypesByClass = new IdentityHashMap<>();
    Map<Short, Subtype> subtypesByTag = new HashMap<>();
    for (Class<?> subtype : listConcreteTypes(type)) {
      short tag = (short) subtype.getSimpleName().hashCode();
      Subtype entry = new Subtype(subtype, tag, ofAnyClass(subtype));
      Subtype collision = subtypesByTag.put(tag, entry);
      Invariants.checkInvariant(
          collision == null, "%s and %s have the same tag; rename one", subtype, collision);
      subtypesByClass.put(subtype, entry);
    }
    return Codec.createCodec(
        (writer, value) -> {
          Class<?> subtype =
              value instanceof Enum<?> constant ? constant.getDeclaringClass() : value.getClass();
          Subtype entry = requireNonNull(subtypesByClass.get(subtype));
          writer.writeByte(entry.tag >> 8);
          writer.writeByte(entry.tag);
          entry.codec.writeValue(writer, value);
        },
        reader -> {
          short tag = (short) ((reader.readByte() << 8) | (reader.readByte() & 0xFF));
          return requireNonNull(subtypesByTag.get(tag), "unknown subtype tag")
              .codec
              .readValue(reader);
        });
  }
}
