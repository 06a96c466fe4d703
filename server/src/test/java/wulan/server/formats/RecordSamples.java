package wulan.server.formats;

import static java.util.stream.Collectors.joining;

import com.fasterxml.jackson.databind.JsonNode;
import java.lang.reflect.Constructor;
import java.lang.reflect.Field;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.RecordComponent;
import java.lang.reflect.Type;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Collection;
import java.util.Deque;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import wulan.engineapi.store.StoreFile;
import wulan.runtime.ExactJson;
import wulan.runtime.Json;
import wulan.runtime.Unit;
import wulan.runtime.codec.Declarations;
import wulan.runtime.codec.EncodedMessage;
import wulan.runtime.codec.RecordCodec;
import wulan.runtime.network.Message;

/** Creates values of stored types in which no two components are equal, and prints them. */
final class RecordSamples {
  private final Map<Class<?>, Integer> nextVariantIndexes = new HashMap<>();
  private final Deque<Class<?>> enclosingRecords = new ArrayDeque<>();
  private int nextNumber = 1;

  /** Returns the value of a string, JSON or number type, or null for the fixed sample. */
  private final Function<Class<?>, @Nullable Object> scalarGenerator;

  RecordSamples(Function<Class<?>, @Nullable Object> scalarGenerator) {
    this.scalarGenerator = scalarGenerator;
  }

  /** Returns one value of {@code type} for each of its variants. */
  List<Object> createValues(Class<?> type) {
    return IntStream.range(0, type.isEnum() || type.isSealed() ? listVariants(type).length : 1)
        .mapToObj(_ -> createValue(type))
        .toList();
  }

  /** Returns lines of the name, the bytes and the content of samples, one for each variant. */
  @SuppressWarnings("unchecked")
  static List<String> createSampleLines(String name, Class<?> type, int version) {
    return new RecordSamples(_ -> null)
        .createValues(type).stream()
            .map(
                value ->
                    name
                        + " "
                        + HexFormat.of()
                            .formatHex(
                                RecordCodec.getCodec((Class<Object>) type)
                                    .encodeValue(value, version))
                        + " "
                        + describeValue(value, _ -> true))
            .toList();
  }

  /** Prints {@code value} with only the components that {@code isIncluded} accepts. */
  static String describeValue(Object value, Predicate<RecordComponent> isIncluded) {
    return switch (value) {
      case null -> "null";
      case byte[] bytes -> HexFormat.of().formatHex(bytes);
      case int[] numbers -> Arrays.toString(numbers);
      case long[] numbers -> Arrays.toString(numbers);
      case float[] numbers -> Arrays.toString(numbers);
      case double[] numbers -> Arrays.toString(numbers);
      case JsonNode tree when tree.isContainerNode() && hasLiteral(tree) ->
          describeValue(
              tree.isObject() ? tree.properties() : tree.valueStream().toList(), isIncluded);
      case JsonNode number when hasLiteral(number) -> ExactJson.findLiteral(number);
      case EncodedMessage message ->
          describeValue(message.decodeMessage(Message.class), isIncluded);
      case Collection<?> elements ->
          elements.stream()
              .map(element -> describeValue(element, isIncluded))
              .collect(joining(",", "[", "]"));
      case Map<?, ?> map -> describeValue(map.entrySet(), isIncluded);
      case Map.Entry<?, ?> entry ->
          describeValue(entry.getKey(), isIncluded)
              + "="
              + describeValue(entry.getValue(), isIncluded);
      case Record record ->
          Arrays.stream(record.getClass().getRecordComponents())
              .filter(isIncluded)
              .map(component -> describeValue(readComponent(record, component), isIncluded))
              .collect(joining(",", "(", ")"));
      default -> value.toString();
    };
  }

  private static boolean hasLiteral(JsonNode tree) {
    return ExactJson.findLiteral(tree) != null
        || tree.valueStream().anyMatch(RecordSamples::hasLiteral);
  }

  private static Object[] listVariants(Class<?> type) {
    return type.isEnum() ? type.getEnumConstants() : Declarations.listConcreteTypes(type).toArray();
  }

  private static Object readComponent(Record record, RecordComponent component) {
    try {
      Field field = record.getClass().getDeclaredField(component.getName());
      field.setAccessible(true);
      return field.get(record);
    } catch (ReflectiveOperationException exception) {
      throw new IllegalStateException(exception);
    }
  }

  private Object createValue(Type genericType) {
    if (genericType instanceof ParameterizedType collection) {
      Type[] arguments = collection.getActualTypeArguments();
      Class<?> rawType = (Class<?>) collection.getRawType();
      boolean isEmpty = isRecursive();
      if (Map.class.isAssignableFrom(rawType)) {
        Map<?, ?> map =
            isEmpty ? Map.of() : Map.of(createValue(arguments[0]), createValue(arguments[1]));
        return rawType == Map.class ? map : new TreeMap<>(map);
      } else if (Collection.class.isAssignableFrom(rawType)) {
        List<?> elements = isEmpty ? List.of() : List.of(createValue(arguments[0]));
        return rawType == List.class ? elements : new TreeSet<>(elements);
      }
      return createValue(rawType);
    }
    Class<?> type = (Class<?>) genericType;
    int number = nextNumber++;
    Object generated = scalarGenerator.apply(type);
    if (generated != null) {
      return generated;
    } else if (type == StoreFile.class) {
      return new StoreFile("é" + number, StoreFile.BLOCK_BYTES + 1L, new int[] {number, -1});
    } else if (type.isRecord()) {
      return createRecord(type);
    } else if (type.isEnum() || type.isSealed()) {
      Object[] variants = listVariants(type);
      Object variant =
          variants[(nextVariantIndexes.merge(type, 1, Integer::sum) - 1) % variants.length];
      return variant instanceof Class<?> subtype ? createRecord(subtype) : variant;
    } else if (JsonNode.class.isAssignableFrom(type)) {
      return Json.createObject().put("key", number);
    }
    return switch (type.getSimpleName()) {
      case "long", "Long" -> Long.valueOf((1L << 40) + number);
      case "int", "Integer" -> Integer.valueOf(number);
      case "boolean", "Boolean" -> number % 2 == 0;
      case "byte" -> Byte.valueOf((byte) number);
      case "float", "Float" -> Float.valueOf(number + 0.25f);
      case "double", "Double" -> Double.valueOf(number + 0.5);
      case "String", "Object" -> "é" + number;
      case "Message" -> new Unit();
      case "EncodedMessage" -> EncodedMessage.encodeMessage(new Unit());
      case "int[]" -> new int[] {number, -1};
      case "long[]" -> new long[] {number, -1};
      case "float[]" -> new float[] {number, -0.25f};
      case "double[]" -> new double[] {number, -0.5};
      case "byte[]" -> new byte[] {(byte) number, -1};
      default -> throw new IllegalArgumentException("no sample value for " + type);
    };
  }

  /** A record inside one of its own type ends the recursion with nulls and empty collections. */
  private boolean isRecursive() {
    return Set.copyOf(enclosingRecords).size() < enclosingRecords.size();
  }

  private Object createComponent(RecordComponent component) {
    return isRecursive() && component.getAnnotatedType().isAnnotationPresent(Nullable.class)
        ? null
        : createValue(component.getGenericType());
  }

  private Object createRecord(Class<?> type) {
    List<RecordComponent> components = List.of(type.getRecordComponents());
    enclosingRecords.push(type);
    try {
      Constructor<?> constructor =
          type.getDeclaredConstructor(
              components.stream().map(RecordComponent::getType).toArray(Class<?>[]::new));
      constructor.setAccessible(true);
      return constructor.newInstance(components.stream().map(this::createComponent).toArray());
    } catch (ReflectiveOperationException exception) {
      throw new IllegalStateException("cannot create a sample of " + type, exception);
    } finally {
      enclosingRecords.pop();
    }
  }
}
