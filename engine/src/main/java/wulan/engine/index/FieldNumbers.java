package wulan.engine.index;

import com.github.benmanes.caffeine.cache.Interner;
import java.util.HashMap;
import java.util.Map;
import org.apache.lucene.index.FieldInfos;
import org.jspecify.annotations.Nullable;

/**
 * Numbers a segment's fields. Segments with the same fields share one instance, which therefore
 * stays in the processor's cache. Immutable.
 */
public record FieldNumbers(Map<String, Integer> numbersByName) {
  private static final Interner<FieldNumbers> SHARED = Interner.newWeakInterner();

  /** Returns the numbers of {@code infos}, which are consecutive from 0. */
  public static FieldNumbers getShared(FieldInfos infos) {
    Map<String, Integer> numbers = new HashMap<>();
    infos.forEach(info -> numbers.put(info.name, info.number));
    return SHARED.intern(new FieldNumbers(numbers));
  }

  /** Returns the element of {@code field}, or null if the segment has no such field. */
  public <T> @Nullable T findElement(@Nullable T[] elementsByNumber, String field) {
    Integer number = numbersByName.get(field);
    return number == null ? null : elementsByNumber[number];
  }
}
