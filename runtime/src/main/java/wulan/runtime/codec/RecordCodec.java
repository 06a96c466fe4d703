package wulan.runtime.codec;

import com.fasterxml.jackson.databind.JsonNode;
import java.lang.reflect.AnnotatedParameterizedType;
import java.lang.reflect.AnnotatedType;
import java.lang.reflect.Field;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.Type;
import java.util.ArrayList;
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
import wulan.runtime.network.Message;

/**
 * Derives a binary codec from a type's declaration.
 *
 * <p>Supported: records (components in order, without names), sealed interfaces and enums (by
 * {@link TypeId}), {@code Message}, boolean, int, long, float, double and their boxes, {@code
 * String}, {@code JsonNode}, arrays of byte, int, long, float and double, {@code List}, {@code
 * Set}, {@code Map} (order is kept), {@code SortedSet}, {@code SortedMap}, and {@code Object}
 * holding a scalar, a string or a byte array. Only a type annotated {@code @Nullable} can be null.
 * A class with a static field {@code CODEC} uses that codec instead. {@link Since} marks what
 * earlier format versions lack.
 */
public final class RecordCodec {
  private static final ClassValue<Codec<?>> CODECS =
      new ClassValue<>() {
        @Override
        protected Codec<?> computeValue(Class<?> type) {
          Codec<?> codec = createCodec(type);
          return JsonNode.class.isAssignableFrom(type) || type.isAnnotationPresent(Shareable.class)
              ? SharedValues.wrapCodec(type, codec)
              : codec;
        }
      };

  private RecordCodec() {}

  @SuppressWarnings("unchecked")
  public static <T> Codec<T> getCodec(Class<T> type) {
    return (Codec<T>) CODECS.get(type);
  }

  @SuppressWarnings("unchecked")
  static Codec<Object> ofAnyClass(Class<?> type) {
    return (Codec<Object>) CODECS.get(type);
  }

  @SuppressWarnings("unchecked")
  static Codec<Object> ofNonNullType(AnnotatedType declaredType) {
    return (Codec<Object>) createNonNullCodec(declaredType);
  }

  private static Codec<Object> ofDeclaredType(AnnotatedType declaredType) {
    Codec<Object> codec = ofNonNullType(declaredType);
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
      return VariantCodecs.createEnumCodec(type);
    } else if (type.isRecord()) {
      return new ComponentCodec(type);
    } else if (type.isSealed()) {
      return VariantCodecs.createSealedCodec(type);
    } else if (type.isInterface() && Message.class.isAssignableFrom(type)) {
      return MessageTypes.CODEC;
    }
    throw new IllegalArgumentException("no codec for type " + type.getName());
  }

  private static @Nullable Codec<?> findCustomCodec(Class<?> type) {
    for (Field field : type.getDeclaredFields()) {
      if (field.getName().equals("CODEC")) {
        // The field is still null when it is being initialized with this type's derived codec.
        return (Codec<?>) Declarations.readStaticField(field);
      }
    }
    return null;
  }
}
