package wulan.script.library;

import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The syntax for collections: literals, {@code a.b}, {@code a[b]} and iteration. */
@SuppressWarnings("unchecked") // The collections of a script hold any object.
public final class Access {
  private Access() {}

  public static List<@Nullable Object> createList(
      Execution execution, @Nullable Object[] elements) {
    execution.allocateBytes(Values.OBJECT_BYTES + Values.ELEMENT_BYTES * elements.length);
    List<@Nullable Object> list = new ArrayList<>(elements.length);
    for (Object element : elements) {
      list.add(element);
    }
    return list;
  }

  /** Keys and values alternate in {@code elements}. */
  public static Object createMap(Execution execution, @Nullable Object[] elements) {
    execution.allocateBytes(Values.OBJECT_BYTES);
    Map<@Nullable Object, @Nullable Object> map = new HashMap<>();
    for (int i = 0; i < elements.length; i += 2) {
      CollectionMethods.put(execution, map, elements[i], elements[i + 1]);
    }
    return map;
  }

  public static @Nullable Object getProperty(
      Execution execution, @Nullable Object target, String name) {
    if (target instanceof Map<?, ?> map) {
      execution.countLookup(map.size());
      return map.get(name);
    }
    throw Conversions.createUnsupported("the field [" + name + "]", target);
  }

  public static @Nullable Object getElement(
      Execution execution, @Nullable Object target, @Nullable Object key) {
    if (target instanceof DocumentFields fields) {
      return fields.get(Values.checkKey(execution, 0, key));
    } else if (target instanceof Map<?, ?> map) {
      return map.get(Values.checkKey(execution, map.size(), key));
    } else if (target instanceof List<?> list) {
      return list.get(resolveIndex(list, key));
    }
    throw Conversions.createUnsupported("reading [" + describeKey(key) + "]", target);
  }

  public static void setElement(
      Execution execution, @Nullable Object target, @Nullable Object key, @Nullable Object value) {
    if (target instanceof Map<?, ?> map) {
      CollectionMethods.put(execution, (Map<@Nullable Object, @Nullable Object>) map, key, value);
    } else if (target instanceof List<?> list) {
      ((List<@Nullable Object>) list).set(resolveIndex(list, key), value);
    } else {
      throw Conversions.createUnsupported("assigning [" + describeKey(key) + "]", target);
    }
  }

  private static String describeKey(@Nullable Object key) {
    return key instanceof String || key instanceof Number
        ? key.toString()
        : Conversions.describeType(key);
  }

  /** A negative index counts from the end. */
  private static int resolveIndex(List<?> list, @Nullable Object key) {
    int index = Conversions.toInt(key);
    return index < 0 ? index + list.size() : index;
  }

  public static Iterator<?> iterateElements(@Nullable Object elements) {
    if (elements instanceof Collection<?> collection) {
      return collection.iterator();
    }
    throw Conversions.createUnsupported("a [for] loop", elements);
  }
}
