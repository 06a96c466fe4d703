package wulan.engine.aggregation.bucket;

import java.io.IOException;
import java.util.Arrays;
import java.util.TreeSet;
import wulan.engine.column.SearchSegment;
import wulan.engine.document.SchemaField;
import wulan.engine.index.Column;
import wulan.engine.index.DocSet;
import wulan.engine.index.Workspace;
import wulan.engine.query.NumericQueries.SortableRange;

/**
 * Counts whole document sets into ranges: the fast path of a range facet on a single-valued field.
 */
final class RangeCounter {
  /** With more limits, their bitmaps take as many bytes as the column's codes. */
  private static final int MAX_BITMAP_COUNT = 16;

  private final String field;
  private final SortableRange[] ranges;

  /** The distinct ascending values at which a range starts or after which one ends. */
  private final long[] limits;

  RangeCounter(SchemaField field, SortableRange[] ranges) {
    this.field = field.getPath();
    this.ranges = ranges;
    TreeSet<Long> ends = new TreeSet<>();
    for (SortableRange range : ranges) {
      ends.add(range.min());
      ends.add(range.max() + 1);
    }
    // One above the highest value wraps to the lowest, and neither separates any values.
    ends.remove(Long.MIN_VALUE);
    limits = new long[ends.size()];
    Arrays.setAll(limits, _ -> ends.removeFirst());
  }

  /** Adds to {@code counts}, or returns false without counting if the field has several values. */
  boolean countRanges(SearchSegment segment, DocSet docs, int matchCount, long[] counts)
      throws IOException {
    Column column = segment.getIndex().findColumn(field);
    if (column == null || !column.isSingleValued()) {
      return column == null;
    }
    DocSet copy = Workspace.getCurrent().acquireSet();
    DocSet present = column.selectPresent(docs, segment.getMaxDoc(), copy);
    int docCount = present == docs ? matchCount : present.countDocs();
    int[] lowerCounts = new int[limits.length];
    boolean isSparse = present.isSparse() && docCount < (long) limits.length * present.listBlocks();
    if (isSparse || !countByBitmaps(column, present, lowerCounts)) {
      column.countBelow(present, limits, lowerCounts);
    }
    Workspace.getCurrent().returnSet(copy);
    for (int i = 0; i < ranges.length; i++) {
      SortableRange range = ranges[i];
      if (range.min() <= range.max()) {
        counts[i] +=
            range.max() == Long.MAX_VALUE
                ? docCount
                : lowerCounts[Arrays.binarySearch(limits, range.max() + 1)];
        counts[i] -=
            range.min() == Long.MIN_VALUE
                ? 0
                : lowerCounts[Arrays.binarySearch(limits, range.min())];
      }
    }
    return true;
  }

  /** As {@link Column#countBelow}. Returns false without counting unless all limits recur. */
  private boolean countByBitmaps(Column column, DocSet docs, int[] lowerCounts) {
    if (limits.length > MAX_BITMAP_COUNT || !docs.trimSpan()) {
      return false;
    }
    long[][] bitmaps = new long[limits.length][];
    Arrays.setAll(bitmaps, i -> column.findRangeBitmap(Long.MIN_VALUE, limits[i] - 1, docs));
    if (Arrays.asList(bitmaps).contains(null)) {
      return false;
    }
    Arrays.setAll(lowerCounts, i -> docs.countMembers(bitmaps[i]));
    return true;
  }

  /** Has no branch, which would be mispredicted, and which would keep the loop from vectorizing. */
  static long countInRange(long[] values, int length, long lowest, long highest) {
    long outsideCount = 0;
    for (int i = 0; i < length; i++) {
      outsideCount += Column.countIfOutside(values[i], lowest, highest);
    }
    return length - outsideCount;
  }
}
