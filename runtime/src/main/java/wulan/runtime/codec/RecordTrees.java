package wulan.runtime.codec;

import java.lang.reflect.RecordComponent;
import java.util.Arrays;
import java.util.Collection;
import java.util.Map;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Searches a tree of records and collections by reflection, so that no component can be omitted.
 */
public final class RecordTrees {
  private static final ClassValue<RecordComponent[]> COMPONENTS =
      new ClassValue<>() {
        @Override
        protected RecordComponent[] computeValue(Class<?> type) {
          return type.getRecordComponents();
        }
      };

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

  private static @Nullable Object readComponent(Record part, RecordComponent component) {
    try {
      return component.getAccessor().invoke(part);
    } catch (ReflectiveOperationException exception) {
      throw new IllegalStateException(exception);
    }
  }
}
