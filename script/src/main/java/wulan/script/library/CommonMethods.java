package wulan.script.library;

import static wulan.script.library.Conversions.createUnsupported;
import static wulan.script.library.Conversions.requireType;

import java.time.DayOfWeek;
import java.time.Month;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The methods of numbers and doc values, and those that several types have. */
public final class CommonMethods {
  private CommonMethods() {}

  public static String toString(Execution execution, Object target) {
    return Values.formatValue(execution, target);
  }

  public static boolean equals(Execution execution, Object target, @Nullable Object other) {
    return Values.areEqual(execution, target, other);
  }

  public static int hashCode(Execution execution, Object target) {
    if (target instanceof String || target instanceof Number || target instanceof Boolean) {
      Values.checkKey(execution, 0, target);
      return target.hashCode();
    }
    throw createUnsupported("[hashCode]", target);
  }

  public static int compareTo(Execution execution, Object target, Object other) {
    return Values.compareValues(execution, target, other);
  }

  public static int size(Object target) {
    if (target instanceof FieldValues field) {
      return field.size();
    } else if (target instanceof Collection<?> collection) {
      return collection.size();
    } else if (target instanceof Map<?, ?> map) {
      return map.size();
    }
    throw createUnsupported("[size]", target);
  }

  public static int getLength(List<?> target) {
    return target.size();
  }

  public static boolean isEmpty(Object target) {
    if (target instanceof FieldValues field) {
      return field.isEmpty();
    }
    return target instanceof CharSequence text ? text.isEmpty() : size(target) == 0;
  }

  public static boolean contains(Execution execution, Object target, @Nullable Object element) {
    return target instanceof String text
        ? StringMethods.indexOf(execution, text, requireType(element, String.class), 0) >= 0
        : CollectionMethods.containsElement(
            execution, requireType(target, Collection.class), element);
  }

  public static int indexOf(Execution execution, Object target, @Nullable Object element) {
    if (target instanceof String text) {
      return StringMethods.indexOf(execution, text, requireType(element, String.class), 0);
    }
    List<?> list = requireType(target, List.class);
    return CollectionMethods.findElement(execution, list, element);
  }

  public static int lastIndexOf(Execution execution, Object target, @Nullable Object element) {
    if (target instanceof String text) {
      String part = requireType(element, String.class);
      StringMethods.countSearch(execution, text, part);
      return text.lastIndexOf(part);
    }
    List<?> list = requireType(target, List.class);
    int distance = CollectionMethods.findElement(execution, list.reversed(), element);
    return distance < 0 ? -1 : list.size() - 1 - distance;
  }

  public static @Nullable Object getValue(Object target) {
    if (target instanceof FieldValues field) {
      return field.readValue();
    }
    return switch (target) {
      case Map.Entry<?, ?> entry -> entry.getValue();
      case DayOfWeek day -> day.getValue();
      case Month month -> month.getValue();
      default -> throw createUnsupported("[value]", target);
    };
  }

  public static int intValue(Number target) {
    return target.intValue();
  }

  public static long longValue(Number target) {
    return target.longValue();
  }

  public static float floatValue(Number target) {
    return target.floatValue();
  }

  public static double doubleValue(Number target) {
    return target.doubleValue();
  }

  public static boolean isNaN(Number target) {
    return Double.isNaN(target.doubleValue());
  }

  public static boolean booleanValue(Boolean target) {
    return target;
  }

  private static Point toPoint(Object target) {
    return requireType(
        target instanceof FieldValues field ? field.readValue() : target, Point.class);
  }

  public static double getLat(Object target) {
    return toPoint(target).lat();
  }

  public static double getLon(Object target) {
    return toPoint(target).lon();
  }

  public static double arcDistance(
      Execution execution, FieldValues target, double lat, double lon) {
    return execution.getDocument().computeArcDistance(toPoint(target), new Point(lat, lon));
  }

  public static double arcDistanceWithDefault(
      Execution execution, FieldValues target, double lat, double lon, double defaultValue) {
    return target.isEmpty() ? defaultValue : arcDistance(execution, target, lat, lon);
  }

  /** The equirectangular approximation, on a sphere with the Earth's mean radius. */
  public static double planeDistance(FieldValues target, double lat, double lon) {
    Point point = toPoint(target);
    double x =
        Math.toRadians(lon - point.lon()) * Math.cos(Math.toRadians((lat + point.lat()) / 2));
    double y = Math.toRadians(lat - point.lat());
    return Math.sqrt(x * x + y * y) * 6_371_008.7714;
  }

  public static double planeDistanceWithDefault(
      FieldValues target, double lat, double lon, double defaultValue) {
    return target.isEmpty() ? defaultValue : planeDistance(target, lat, lon);
  }
}
