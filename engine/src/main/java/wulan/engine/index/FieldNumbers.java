package wulan.engine.index;

import com.github.benmanes.caffeine.cache.Interner;
import java.util.HashMap;
import java.util.Map;
import org.apache.lucene.index.FieldInfos;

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

  /** Returns the number of {@code field}, or the number of fields if the segment lacks it. */
  public int findNumber(String field) {
    Integer number = numbersByName.get(field);
    return number == null ? numbersByName.size() : number;
  }
}
