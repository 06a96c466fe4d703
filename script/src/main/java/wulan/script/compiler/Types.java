package wulan.script.compiler;

import java.lang.constant.ClassDesc;
import java.time.DayOfWeek;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.time.Month;
import java.time.ZoneId;
import java.time.ZonedDateTime;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import wulan.script.library.DateMethods;
import wulan.script.library.Point;
import wulan.script.library.Regex;
import wulan.script.library.TypedArray;
import wulan.script.syntax.CompileException;
import wulan.script.syntax.TypeName;

/** The types that a script can name. Naming a type gives no access to its members. */
final class Types {
  private static final Map<String, Class<?>> BY_NAME = new HashMap<>();

  static {
    List.of(
            boolean.class,
            byte.class,
            short.class,
            char.class,
            int.class,
            long.class,
            float.class,
            double.class,
            Boolean.class,
            Byte.class,
            Short.class,
            Character.class,
            Integer.class,
            Long.class,
            Float.class,
            Double.class,
            Number.class,
            Object.class,
            String.class,
            CharSequence.class,
            StringBuilder.class,
            Collection.class,
            List.class,
            ArrayList.class,
            Set.class,
            HashSet.class,
            LinkedHashSet.class,
            Map.class,
            HashMap.class,
            LinkedHashMap.class,
            Iterator.class,
            ZonedDateTime.class,
            Instant.class,
            LocalDate.class,
            ZoneId.class,
            Duration.class,
            DayOfWeek.class,
            Month.class)
        .forEach(type -> BY_NAME.put(type.getSimpleName(), type));
    BY_NAME.put("def", Object.class);
    BY_NAME.put("Date", DateMethods.LegacyDate.class);
    BY_NAME.put("DateTimeFormatter", DateMethods.DateFormat.class);
    BY_NAME.put("GeoPoint", Point.class);
    BY_NAME.put("Pattern", Regex.class);
    BY_NAME.put("Matcher", Regex.TextMatcher.class);
  }

  private Types() {}

  static Class<?> resolveType(TypeName name) {
    Class<?> type = BY_NAME.get(name.name());
    if (type == null) {
      throw CompileException.createUnsupported(name.offset(), "the type [" + name.name() + "]");
    }
    if (!name.isArray()) {
      return type;
    }
    return type.isPrimitive() ? type.arrayType() : TypedArray.class;
  }

  /**
   * Returns the class of the values of {@code type}. Only the compiler has arrays of primitives.
   */
  static Class<?> toRuntimeClass(Class<?> type) {
    return type.isArray() && type.componentType().isPrimitive() ? TypedArray.class : type;
  }

  static Class<?> resolveReturnType(TypeName name) {
    return name.name().equals("void") ? void.class : resolveType(name);
  }

  /** Returns the type of a variable of {@code type} in the generated code. */
  static Class<?> eraseType(Class<?> type) {
    return type.isPrimitive() ? type : Object.class;
  }

  static boolean isNumeric(Class<?> type) {
    return type.isPrimitive() && type != boolean.class && type != void.class;
  }

  static boolean isIntegral(Class<?> type) {
    return isNumeric(type) && type != float.class && type != double.class;
  }

  /** Java's binary numeric promotion. */
  static Class<?> promoteTypes(Class<?> left, Class<?> right) {
    for (Class<?> type : List.of(double.class, float.class, long.class)) {
      if (left == type || right == type) {
        return type;
      }
    }
    return int.class;
  }

  static ClassDesc describeType(Class<?> type) {
    return type.describeConstable().orElseThrow();
  }
}
