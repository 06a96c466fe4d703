package wulan.script.library;

import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.NoSuchElementException;
import org.jspecify.annotations.Nullable;

/** The methods of streams. A stream is a list, and each method processes all of it at once. */
public final class StreamMethods {
  /** The argument of {@link #collect}. */
  public enum Collector {
    TO_LIST,
    TO_SET
  }

  /** Unlike {@code java.util.Optional}, it neither compares nor prints its value. */
  public static final class OptionalValue {
    private final @Nullable Object value;

    private OptionalValue(@Nullable Object value) {
      this.value = value;
    }
  }

  private StreamMethods() {}

  public static List<@Nullable Object> stream(Execution execution, Collection<?> target) {
    return Access.createList(execution, target.toArray());
  }

  public static Object filter(Execution execution, List<?> target, Lambda predicate) {
    return CollectionMethods.findAll(execution, target, predicate);
  }

  public static List<@Nullable Object> map(Execution execution, List<?> target, Lambda function) {
    List<@Nullable Object> results = stream(execution, target);
    results.replaceAll(function::applyTo);
    return results;
  }

  public static Object distinct(Execution execution, List<?> target) {
    return stream(execution, Constructors.fillCollection(execution, new LinkedHashSet<>(), target));
  }

  public static Object sorted(Execution execution, List<?> target) {
    return sorted(execution, target, null);
  }

  public static Object sorted(Execution execution, List<?> target, @Nullable Lambda comparator) {
    List<@Nullable Object> elements = stream(execution, target);
    CollectionMethods.sort(execution, elements, comparator);
    return elements;
  }

  public static Object limit(Execution execution, List<?> target, long count) {
    return stream(execution, target.subList(0, (int) Math.min(count, target.size())));
  }

  public static long count(List<?> target) {
    return target.size();
  }

  public static boolean anyMatch(List<?> target, Lambda predicate) {
    return CollectionMethods.any(target, predicate);
  }

  public static boolean allMatch(List<?> target, Lambda predicate) {
    return CollectionMethods.every(target, predicate);
  }

  public static boolean noneMatch(List<?> target, Lambda predicate) {
    return !CollectionMethods.any(target, predicate);
  }

  public static Object findFirst(Execution execution, List<?> target) {
    execution.allocateBytes(Values.OBJECT_BYTES);
    return new OptionalValue(
        target.isEmpty() ? null : Conversions.requireType(target.getFirst(), Object.class));
  }

  public static boolean isPresent(OptionalValue target) {
    return target.value != null;
  }

  public static Object get(OptionalValue target) {
    if (target.value == null) {
      throw new NoSuchElementException("the Optional has no value");
    }
    return target.value;
  }

  public static @Nullable Object orElse(OptionalValue target, @Nullable Object defaultValue) {
    return target.value != null ? target.value : defaultValue;
  }

  public static Object collect(Execution execution, Collection<?> target, Object collector) {
    if (collector instanceof Lambda function) {
      return map(execution, stream(execution, target), function);
    }
    return Constructors.fillCollection(
        execution,
        Conversions.requireType(collector, Collector.class) == Collector.TO_SET
            ? new HashSet<>()
            : new ArrayList<>(),
        target);
  }
}
