package wulan.script.library;

import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** What {@code new} can create. The method {@code createX} is the constructor of the class X. */
public final class Constructors {
  private Constructors() {}

  static Collection<@Nullable Object> fillCollection(
      Execution execution, Collection<@Nullable Object> collection, Collection<?> elements) {
    execution.allocateBytes(2 * Values.OBJECT_BYTES);
    CollectionMethods.addAll(execution, collection, elements);
    return collection;
  }

  private static Object fillMap(
      Execution execution, Map<@Nullable Object, @Nullable Object> map, Map<?, ?> entries) {
    execution.allocateBytes(2 * Values.OBJECT_BYTES);
    CollectionMethods.putAll(execution, map, entries);
    return map;
  }

  public static Object createArrayList(Execution execution) {
    return createArrayList(execution, List.of());
  }

  public static Object createArrayList(Execution execution, Collection<?> elements) {
    return fillCollection(execution, new ArrayList<>(), elements);
  }

  public static Object createHashSet(Execution execution) {
    return createHashSet(execution, List.of());
  }

  public static Object createHashSet(Execution execution, Collection<?> elements) {
    return fillCollection(execution, new HashSet<>(), elements);
  }

  public static Object createLinkedHashSet(Execution execution) {
    return createLinkedHashSet(execution, List.of());
  }

  public static Object createLinkedHashSet(Execution execution, Collection<?> elements) {
    return fillCollection(execution, new LinkedHashSet<>(), elements);
  }

  public static Object createHashMap(Execution execution) {
    return createHashMap(execution, Map.of());
  }

  public static Object createHashMap(Execution execution, Map<?, ?> entries) {
    return fillMap(execution, new HashMap<>(), entries);
  }

  public static Object createLinkedHashMap(Execution execution) {
    return createLinkedHashMap(execution, Map.of());
  }

  public static Object createLinkedHashMap(Execution execution, Map<?, ?> entries) {
    return fillMap(execution, new LinkedHashMap<>(), entries);
  }

  public static Object createException(Execution execution, String reason) {
    return createFailure(execution, "exception", reason);
  }

  public static Object createRuntimeException(Execution execution, String reason) {
    return createFailure(execution, "runtime_exception", reason);
  }

  public static Object createIllegalArgumentException(Execution execution, String reason) {
    return createFailure(execution, "illegal_argument_exception", reason);
  }

  public static Object createIllegalStateException(Execution execution, String reason) {
    return createFailure(execution, "illegal_state_exception", reason);
  }

  private static Object createFailure(Execution execution, String type, String reason) {
    execution.allocateBytes(4 * Values.OBJECT_BYTES);
    return new ThrownException(type, reason);
  }

  public static Object createStringBuilder(Execution execution) {
    return createStringBuilder(execution, "");
  }

  public static Object createStringBuilder(Execution execution, String text) {
    return StringMethods.append(
        execution, new StringBuilder(), Values.countString(execution, text));
  }

  public static Object createDate(Execution execution) {
    return createDate(execution, execution.getNowMillis());
  }

  public static Object createDate(Execution execution, long millis) {
    return DateMethods.countDate(execution, new DateMethods.LegacyDate(millis));
  }
}
