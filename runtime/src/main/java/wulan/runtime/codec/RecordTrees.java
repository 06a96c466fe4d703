package wulan.runtime.codec;

import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.fasterxml.jackson.databind.node.TextNode;
import java.lang.reflect.RecordComponent;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import wulan.runtime.Json;

/** Visits a tree of records and collections by reflection, so that no component can be omitted. */
public final class RecordTrees {
  private static final ClassValue<RecordComponent[]> COMPONENTS =
      new ClassValue<>() {
        @Override
        protected RecordComponent[] computeValue(Class<?> type) {
          return type.getRecordComponents();
        }
      };

  /** A small object with the reference to it. */
  private static final long OBJECT_BYTES = 24;

  private RecordTrees() {}

  /** Returns whether {@code value} is or contains a record that {@code predicate} accepts. */
  public static boolean containsRecord(@Nullable Object value, Predicate<Record> predicate) {
    return switch (value) {
      case Collection<?> elements ->
          elements.stream().anyMatch(element -> containsRecord(element, predicate));
      case Map<?, ?> map -> containsRecord(map.values(), predicate);
      case Record part ->
          predicate.test(part)
              || Arrays.stream(COMPONENTS.get(part.getClass()))
                  .anyMatch(component -> containsRecord(readComponent(part, component), predicate));
      case null, default -> false;
    };
  }

  /** Returns the values of the components named {@code name} in all records of {@code value}. */
  public static List<Object> listComponents(Object value, String name) {
    List<Object> values = new ArrayList<>();
    containsRecord(
        value,
        part -> {
          Arrays.stream(COMPONENTS.get(part.getClass()))
              .filter(component -> component.getName().equals(name))
              .flatMap(component -> Stream.ofNullable(readComponent(part, component)))
              .forEach(values::add);
          return false;
        });
    return values;
  }

  /** Returns whether {@code part} itself has a component {@code name} that equals {@code value}. */
  public static boolean hasComponent(Record part, String name, Object value) {
    for (RecordComponent component : COMPONENTS.get(part.getClass())) {
      if (component.getName().equals(name)) {
        return value.equals(readComponent(part, component));
      }
    }
    return false;
  }

  /** Estimates the heap of {@code value}, with all that it contains. */
  public static long estimateBytes(@Nullable Object value) {
    return switch (value) {
      case null -> 0;
      case JsonNode json -> Json.estimateBytes(json);
      case String text -> 2L * OBJECT_BYTES + text.length();
      case float[] numbers -> OBJECT_BYTES + (long) Float.BYTES * numbers.length;
      case Collection<?> elements ->
          OBJECT_BYTES + elements.stream().mapToLong(RecordTrees::estimateBytes).sum();
      case Map<?, ?> map -> estimateBytes(map.keySet()) + estimateBytes(map.values());
      case Record part ->
          OBJECT_BYTES
              + Arrays.stream(COMPONENTS.get(part.getClass()))
                  .mapToLong(component -> estimateBytes(readComponent(part, component)))
                  .sum();
      default -> OBJECT_BYTES;
    };
  }

  /**
   * Returns a copy of {@code value} with {@code operator} applied to every string, also in JSON.
   */
  public static <T> T replaceStrings(Class<T> type, T value, UnaryOperator<String> operator) {
    return type.cast(requireNonNull(replaceStrings(value, operator)));
  }

  private static @Nullable Object replaceStrings(
      @Nullable Object value, UnaryOperator<String> operator) {
    return switch (value) {
      case String text -> operator.apply(text);
      case List<?> elements ->
          elements.stream().map(element -> replaceStrings(element, operator)).toList();
      case JsonNode json when json.isTextual() ->
          TextNode.valueOf(operator.apply(json.textValue()));
      case ArrayNode array ->
          array
              .arrayNode()
              .addAll(
                  array
                      .valueStream()
                      .map(element -> replaceStrings(JsonNode.class, element, operator))
                      .toList());
      case ObjectNode object -> {
        ObjectNode copy = object.objectNode();
        object.forEachEntry(
            (name, member) -> copy.set(name, replaceStrings(JsonNode.class, member, operator)));
        yield copy;
      }
      case Record part -> copyRecord(part, operator);
      case null, default -> value;
    };
  }

  private static Object copyRecord(Record part, UnaryOperator<String> operator) {
    RecordComponent[] components = COMPONENTS.get(part.getClass());
    try {
      return part.getClass()
          .getDeclaredConstructor(
              Arrays.stream(components).map(RecordComponent::getType).toArray(Class<?>[]::new))
          .newInstance(
              Arrays.stream(components)
                  .map(component -> replaceStrings(readComponent(part, component), operator))
                  .toArray());
    } catch (ReflectiveOperationException exception) {
      throw new IllegalStateException(exception);
    }
  }

  private static @Nullable Object readComponent(Record part, RecordComponent component) {
    try {
      return component.getAccessor().invoke(part);
    } catch (ReflectiveOperationException exception) {
      throw new IllegalStateException(exception);
    }
  }
}
