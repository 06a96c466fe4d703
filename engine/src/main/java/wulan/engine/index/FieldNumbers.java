package wulan.engine.index;

import com.github.benmanes.caffeine.cache.Interner;
import java.util.Arrays;
import org.apache.lucene.index.FieldInfo;
import org.apache.lucene.index.FieldInfos;
import org.jspecify.annotations.Nullable;

/**
 * Numbers a segment's fields. Segments with the same fields share one instance, which therefore
 * stays in the processor's cache. Immutable.
 */
public final class FieldNumbers {
  private static final Interner<FieldNumbers> SHARED = Interner.newWeakInterner();

  /**
   * A hash table with linear probing. Its names are interned, as those of queries are, so that a
   * lookup reads two arrays and no name.
   */
  private final @Nullable String[] names;

  /** For each slot, the hash of its name above its number. */
  private final long[] entries;

  private final int fieldCount;

  private FieldNumbers(FieldInfos infos) {
    fieldCount = infos.size();
    names = new String[4 * Integer.highestOneBit(fieldCount + 1)];
    entries = new long[names.length];
    for (FieldInfo info : infos) {
      int slot = getFirstSlot(info.name.hashCode());
      while (names[slot] != null) {
        slot = (slot + 1) & (names.length - 1);
      }
      names[slot] = info.name.intern();
      entries[slot] = (long) info.name.hashCode() << Integer.SIZE | info.number;
    }
  }

  /** Returns the numbers of {@code infos}, which are consecutive from 0. */
  public static FieldNumbers getShared(FieldInfos infos) {
    return SHARED.intern(new FieldNumbers(infos));
  }

  /** Returns the number of {@code field}, or the number of fields if the segment lacks it. */
  public int findNumber(String field) {
    int hash = field.hashCode();
    for (int slot = getFirstSlot(hash);
        names[slot] != null;
        slot = (slot + 1) & (names.length - 1)) {
      if ((int) (entries[slot] >> Integer.SIZE) == hash && field.equals(names[slot])) {
        return (int) entries[slot];
      }
    }
    return fieldCount;
  }

  private int getFirstSlot(int hash) {
    return (hash ^ hash >>> Short.SIZE) & (names.length - 1);
  }

  @Override
  public boolean equals(Object other) {
    return other instanceof FieldNumbers numbers
        && Arrays.equals(entries, numbers.entries)
        && Arrays.equals(names, numbers.names);
  }

  @Override
  public int hashCode() {
    return Arrays.hashCode(entries);
  }
}
