package wulan.engine.index.format;

import java.lang.ref.SoftReference;
import java.util.Arrays;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;
import wulan.engine.index.Cancellation;
import wulan.engine.index.Column;
import wulan.engine.index.DocSet;
import wulan.engine.index.Workspace;

/**
 * The documents of one column's recurring ranges as bits on the heap, which the garbage collector
 * can discard. A range gets its bitmap once its uses have cost about as much as building it, so
 * ranges that do not recur cost little. Thread-safe: a lost update only delays or repeats a build.
 */
final class RangeBitmaps {
  /** Bounds the heap at 8 bytes for each document. */
  private static final int MAX_BITMAP_COUNT = 64;

  private static final int MAX_ENTRY_COUNT = 2 * MAX_BITMAP_COUNT;

  private record Range(long min, long max) {}

  private static final class Entry {
    /** The blocks that were read for the range while it had no bitmap. */
    long readBlockCount;

    /** Whether a search has found the bitmap. */
    boolean isUsed;

    volatile @Nullable SoftReference<long[]> words;
  }

  private final Map<Range, Entry> entries = new ConcurrentHashMap<>();

  /** See {@link Column#findRangeBitmap}. {@code column} has {@code blockCount} blocks. */
  long @Nullable [] findBitmap(Column column, int blockCount, long min, long max, DocSet docs) {
    Range range = new Range(min, max);
    Entry entry = entries.get(range);
    if (entry == null) {
      if (entries.size() >= MAX_ENTRY_COUNT) {
        entries.values().removeIf(other -> other.words == null);
      }
      entry = entries.computeIfAbsent(range, _ -> new Entry());
    }
    SoftReference<long[]> reference = entry.words;
    long[] words = reference == null ? null : reference.get();
    if (words != null) {
      if (!entry.isUsed) {
        entry.isUsed = true;
      }
      return words;
    } else if (entry.readBlockCount < blockCount) {
      entry.readBlockCount += docs.isSparse() ? docs.listBlocks() : docs.getEnd() - docs.getStart();
      return null;
    }
    if (entries.values().stream().filter(other -> other.words != null).count()
        >= MAX_BITMAP_COUNT) {
      entries.clear();
      entries.put(range, entry);
    }
    words = buildBitmap(column, blockCount, range);
    entry.readBlockCount = 0;
    entry.words = new SoftReference<>(words);
    return words;
  }

  /** Builds the bitmaps of the ranges that have been used since {@code predecessor} got theirs. */
  void inheritBitmaps(RangeBitmaps predecessor, Column column, int blockCount) {
    predecessor.entries.forEach(
        (range, previous) -> {
          if (previous.isUsed && entries.size() < MAX_BITMAP_COUNT) {
            Entry entry = new Entry();
            entry.words = new SoftReference<>(buildBitmap(column, blockCount, range));
            entries.put(range, entry);
            Cancellation.getCurrent().checkNow();
          }
        });
  }

  private static long[] buildBitmap(Column column, int blockCount, Range range) {
    DocSet docs = Workspace.getCurrent().acquireSet();
    docs.resetSpan(0, blockCount);
    docs.fillSpan();
    column.retainRange(docs, range.min, range.max);
    long[] words = Arrays.copyOf(docs.getShrinkableWords(), blockCount);
    Workspace.getCurrent().returnSet(docs);
    return words;
  }
}
