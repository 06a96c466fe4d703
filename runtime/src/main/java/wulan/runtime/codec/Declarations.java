package wulan.runtime.codec;

import java.lang.reflect.AnnotatedElement;
import java.lang.reflect.Array;
import java.lang.reflect.Field;
import java.lang.reflect.RecordComponent;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.SortedSet;
import org.jspecify.annotations.Nullable;

/** Reads the IDs, versions and defaults that a type declares for its encoding. */
public final class Declarations {
  private static final int MAX_TYPE_ID = 0xFFFF;

  private static final Map<Class<?>, Object> EMPTY_COLLECTIONS =
      Map.of(
          List.class, List.of(),
          Set.class, Set.of(),
          Map.class, Map.of(),
          SortedSet.class, Collections.emptySortedSet(),
          SortedMap.class, Collections.emptySortedMap());

  private Declarations() {}

  /** Returns the records and enums that {@code type} can be: itself, or a sealed type's leaves. */
  public static List<Class<?>> listConcreteTypes(Class<?> type) {
    if (!type.isSealed() || type.isEnum()) {
      return List.of(type);
    }
    return Arrays.stream(type.getPermittedSubclasses())
        .flatMap(subtype -> listConcreteTypes(subtype).stream())
        .distinct()
        .toList();
  }

  /** Returns the fields that declare the constants of {@code enumType}, in the order of IDs. */
  public static List<Field> listConstants(Class<?> enumType) {
    return Arrays.stream(enumType.getDeclaredFields())
        .filter(Field::isEnumConstant)
        .sorted(Comparator.comparingInt(Declarations::getTypeId))
        .toList();
  }

  /** Returns the {@link TypeId} of a type or an enum constant. */
  public static int getTypeId(AnnotatedElement element) {
    TypeId id = element.getAnnotation(TypeId.class);
    if (id == null || id.value() < 0 || id.value() > MAX_TYPE_ID) {
      throw new IllegalArgumentException(
          element + " is encoded, so it needs a @TypeId from 0 to " + MAX_TYPE_ID);
    }
    return id.value();
  }

  /** Returns the first format version that has {@code element}. */
  public static int getFirstVersion(AnnotatedElement element) {
    Since since = element.getAnnotation(Since.class);
    return since == null ? FormatVersions.FIRST : since.value();
  }

  /** Returns the value of a component marked {@link Since} in the versions that lack it. */
  public static @Nullable Object getDefaultValue(RecordComponent component) {
    Class<?> type = component.getType();
    String text = component.getAnnotation(Since.class).defaultValue();
    String number = text.isEmpty() ? "0" : text;
    if (text.isEmpty() && component.getAnnotatedType().isAnnotationPresent(Nullable.class)) {
      return null;
    } else if (type == long.class) {
      return Long.valueOf(number);
    } else if (type == int.class) {
      return Integer.valueOf(number);
    } else if (type == double.class) {
      return Double.valueOf(number);
    } else if (type == float.class) {
      return Float.valueOf(number);
    } else if (type == boolean.class) {
      return Boolean.valueOf(text);
    } else if (type == String.class) {
      return text;
    } else if (type.isArray()) {
      return Array.newInstance(type.componentType(), 0);
    } else if (EMPTY_COLLECTIONS.containsKey(type)) {
      return EMPTY_COLLECTIONS.get(type);
    }
    try {
      return readStaticField(
          text.isEmpty() && type.isEnum()
              ? listConstants(type).getFirst()
              : type.getDeclaredField(text));
    } catch (NoSuchFieldException exception) {
      throw new IllegalArgumentException(
          "the defaultValue of " + component + " must name a static field of its type", exception);
    }
  }

  static @Nullable Object readStaticField(Field field) {
    try {
      field.setAccessible(true);
      return field.get(null);
    } catch (IllegalAccessException exception) {
      throw new IllegalStateException(exception);
    }
  }
}
