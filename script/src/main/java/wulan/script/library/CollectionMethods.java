package wulan.script.library;

import static wulan.script.library.Conversions.requireType;
import static wulan.script.library.Values.checkKey;

import java.util.ArrayList;
import java.util.Collection;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The methods of lists, sets, maps and iterators. */
public final class CollectionMethods {
  private CollectionMethods() {}

  static boolean containsElement(
      Execution execution, Collection<?> target, @Nullable Object element) {
    return target instanceof Set<?> set
        ? set.contains(checkKey(execution, set.size(), element))
        : findElement(execution, target, element) >= 0;
  }

  static int findElement(Execution execution, Collection<?> target, @Nullable Object element) {
    int index = 0;
    for (Object candidate : target) {
      if (Values.areEqual(execution, element, candidate)) {
        return index;
      }
      index++;
    }
    return -1;
  }

  /** Counts the elements that an insertion or a removal at {@code index} moves. */
  private static void countMoves(Execution execution, List<?> target, int index) {
    execution.countSteps(Math.max(0L, (long) target.size() - index) >> 3);
  }

  public static @Nullable Object get(Execution execution, Object target, @Nullable Object key) {
    return target instanceof List<?> list
        ? list.get(Conversions.toInt(key))
        : Access.getElement(execution, target, key);
  }

  public static boolean add(
      Execution execution, Collection<@Nullable Object> target, @Nullable Object element) {
    boolean isSet = target instanceof Set;
    boolean isAdded = target.add(isSet ? checkKey(execution, target.size(), element) : element);
    execution.allocateBytes(!isAdded ? 0 : isSet ? Values.ENTRY_BYTES : Values.ELEMENT_BYTES);
    return isAdded;
  }

  public static void add(
      Execution execution, List<@Nullable Object> target, int index, @Nullable Object element) {
    execution.allocateBytes(Values.ELEMENT_BYTES);
    countMoves(execution, target, index);
    target.add(index, element);
  }

  public static boolean addAll(
      Execution execution, Collection<@Nullable Object> target, Collection<?> elements) {
    boolean isChanged = false;
    execution.countSteps(elements.size());
    for (Object element : elements.toArray()) {
      isChanged |= add(execution, target, element);
    }
    return isChanged;
  }

  public static @Nullable Object set(
      List<@Nullable Object> target, int index, @Nullable Object element) {
    return target.set(index, element);
  }

  /** Takes an index on a list, and a key on a map or a set. */
  public static @Nullable Object remove(Execution execution, Object target, @Nullable Object key) {
    if (target instanceof Map<?, ?> map) {
      return map.remove(checkKey(execution, map.size(), key));
    } else if (target instanceof Set<?> set) {
      return set.remove(checkKey(execution, set.size(), key));
    }
    List<?> list = requireType(target, List.class);
    int index = Conversions.toInt(key);
    countMoves(execution, list, index);
    return list.remove(index);
  }

  public static boolean removeIf(Collection<?> target, Lambda predicate) {
    return target.removeIf(predicate::testValue);
  }

  public static boolean removeAll(Execution execution, Collection<?> target, Collection<?> others) {
    execution.countSteps(target.size());
    return target.removeIf(element -> containsElement(execution, others, element));
  }

  public static boolean retainAll(Execution execution, Collection<?> target, Collection<?> others) {
    execution.countSteps(target.size());
    return target.removeIf(element -> !containsElement(execution, others, element));
  }

  public static boolean containsAll(
      Execution execution, Collection<?> target, Collection<?> others) {
    execution.countSteps(others.size());
    return others.stream().allMatch(element -> containsElement(execution, target, element));
  }

  public static void clear(Execution execution, Object target) {
    execution.countSteps(CommonMethods.size(target));
    (target instanceof Map<?, ?> map ? map.keySet() : requireType(target, Collection.class))
        .clear();
  }

  /**
   * Returns a view. A change of its size updates each enclosing view, whose number its bytes bound.
   */
  public static Object subList(Execution execution, List<?> target, int from, int to) {
    execution.allocateBytes(8 * Values.OBJECT_BYTES);
    return target.subList(from, to);
  }

  /** A null {@code comparator} stands for the natural order. */
  public static void sort(Execution execution, List<?> target, @Nullable Lambda comparator) {
    execution.allocateBytes((long) Long.BYTES * target.size());
    target.sort(
        (left, right) ->
            comparator == null
                ? Values.compareValues(execution, left, right)
                : Conversions.toInt(comparator.applyTo(left, right)));
  }

  public static void forEach(Object target, Lambda action) {
    if (target instanceof Map<?, ?> map) {
      map.forEach(action::applyTo);
    } else {
      Access.iterateElements(target).forEachRemaining(action::applyTo);
    }
  }

  public static boolean any(Collection<?> target, Lambda predicate) {
    return target.stream().anyMatch(predicate::testValue);
  }

  public static boolean every(Collection<?> target, Lambda predicate) {
    return target.stream().allMatch(predicate::testValue);
  }

  public static @Nullable Object find(Collection<?> target, Lambda predicate) {
    for (Object element : target) {
      if (predicate.testValue(element)) {
        return element;
      }
    }
    return null;
  }

  public static List<@Nullable Object> findAll(
      Execution execution, Collection<?> target, Lambda predicate) {
    execution.allocateBytes(Values.OBJECT_BYTES);
    List<@Nullable Object> matches = new ArrayList<>();
    for (Object element : target) {
      if (predicate.testValue(element)) {
        add(execution, matches, element);
      }
    }
    return matches;
  }

  public static String join(Execution execution, Collection<?> target, String separator) {
    StringBuilder text = new StringBuilder();
    Values.appendElements(execution, text, target, separator);
    return Values.countString(execution, text.toString());
  }

  public static Object iterator(Execution execution, Collection<?> target) {
    execution.allocateBytes(Values.OBJECT_BYTES);
    return target.iterator();
  }

  public static boolean hasNext(Iterator<?> target) {
    return target.hasNext();
  }

  public static @Nullable Object next(Iterator<?> target) {
    return target.next();
  }

  /** The size of the iterator's list is unknown, so this counts a move of 64,000 elements. */
  public static void remove(Execution execution, Iterator<?> target) {
    execution.countSteps(8000);
    target.remove();
  }

  public static @Nullable Object put(
      Execution execution,
      Map<@Nullable Object, @Nullable Object> target,
      @Nullable Object key,
      @Nullable Object value) {
    int oldSize = target.size();
    Object previous = target.put(checkKey(execution, target.size(), key), value);
    execution.allocateBytes(Values.ENTRY_BYTES * (target.size() - oldSize));
    return previous;
  }

  public static void putAll(
      Execution execution, Map<@Nullable Object, @Nullable Object> target, Map<?, ?> entries) {
    execution.countSteps(entries.size());
    entries.forEach((key, value) -> put(execution, target, key, value));
  }

  public static @Nullable Object putIfAbsent(
      Execution execution,
      Map<@Nullable Object, @Nullable Object> target,
      @Nullable Object key,
      @Nullable Object value) {
    Object previous = target.get(checkKey(execution, target.size(), key));
    return previous != null ? previous : put(execution, target, key, value);
  }

  public static @Nullable Object computeIfAbsent(
      Execution execution,
      Map<@Nullable Object, @Nullable Object> target,
      @Nullable Object key,
      Lambda factory) {
    Object value = target.get(checkKey(execution, target.size(), key));
    if (value == null && (value = factory.applyTo(key)) != null) {
      put(execution, target, key, value);
    }
    return value;
  }

  public static @Nullable Object merge(
      Execution execution,
      Map<@Nullable Object, @Nullable Object> target,
      @Nullable Object key,
      Object value,
      Lambda combiner) {
    Object previous = target.get(checkKey(execution, target.size(), key));
    Object merged = previous == null ? value : combiner.applyTo(previous, value);
    if (merged == null) {
      target.remove(key);
    } else {
      put(execution, target, key, merged);
    }
    return merged;
  }

  public static @Nullable Object getOrDefault(
      Execution execution, Map<?, ?> target, @Nullable Object key, @Nullable Object defaultValue) {
    return containsKey(execution, target, key) ? target.get(key) : defaultValue;
  }

  public static boolean containsKey(Execution execution, Map<?, ?> target, @Nullable Object key) {
    int entryCount = target instanceof DocumentFields ? 0 : target.size();
    return target.containsKey(checkKey(execution, entryCount, key));
  }

  public static boolean containsValue(
      Execution execution, Map<?, ?> target, @Nullable Object value) {
    return containsElement(execution, target.values(), value);
  }

  public static Object keySet(Map<?, ?> target) {
    return target.keySet();
  }

  public static Object values(Map<?, ?> target) {
    return target.values();
  }

  public static Object entrySet(Map<?, ?> target) {
    return target.entrySet();
  }

  public static @Nullable Object getKey(Map.Entry<?, ?> target) {
    return target.getKey();
  }

  public static @Nullable Object setValue(
      Map.Entry<?, @Nullable Object> target, @Nullable Object value) {
    return target.setValue(value);
  }
}
