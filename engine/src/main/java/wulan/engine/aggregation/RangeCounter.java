package wulan.engine.aggregation;

import java.io.IOException;
import java.util.Arrays;
import java.util.stream.LongStream;
import wulan.engine.column.SearchSegment;
import wulan.engine.document.SchemaField;
import wulan.engine.index.Cancellation;
import wulan.engine.index.Column;
import wulan.engine.index.DocCursor;
import wulan.engine.index.DocSet;
import wulan.engine.index.Workspace;
import wulan.engine.query.NumericQueries.SortableRange;

/**
 * Counts whole document sets into ranges: the fast path of a range facet on a single-valued field.
 */
final class RangeCounter {
  /** With more limits, reading a sparse set's values costs less than comparing its blocks. */
  private static final int MAX_SPARSE_LIMIT_COUNT = 2;

  private final String field;
  private final SortableRange[] ranges;

  /** The distinct ascending values at which a range starts or after which one ends. */
  private final long[] limits;

  RangeCounter(SchemaField field, SortableRange[] ranges) {
    this.field = field.getPath();
    this.ranges = ranges;
    // One above the highest value wraps to the lowest, and neither separates any values.
    limits =
        Arrays.stream(ranges)
            .flatMapToLong(range -> LongStream.of(range.min(), range.max() + 1))
            .filter(limit -> limit != Long.MIN_VALUE)
            .sorted()
            .distinct()
            .toArray();
  }

  /** Adds to {@code counts}, or returns false without counting if the field has several values. */
  boolean countRanges(SearchSegment segment, DocSet docs, long[] counts) throws IOException {
    Column column = segment.getIndex().findColumn(field);
    if (column == null || !column.isSingleValued()) {
      return column == null;
    }
    DocSet copy = Workspace.getCurrent().acquireCopy(docs);
    column.retainPresent(copy);
    int docCount = copy.countDocs();
    if (column.getBounds() == Column.Bounds.RANGE
        && (limits.length <= MAX_SPARSE_LIMIT_COUNT
            || docCount >= (long) limits.length * copy.listBlocks())) {
      countByLimits(column, copy, docCount, counts);
    } else {
      countValues(column, copy, counts);
    }
    Workspace.getCurrent().returnSet(copy);
    return true;
  }

  private void countByLimits(Column column, DocSet docs, int docCount, long[] counts) {
    int[] lowerCounts = new int[limits.length];
    for (int i = 0; i < limits.length; i++) {
      Cancellation.getCurrent().countSteps(docs.getEnd() - docs.getStart());
      lowerCounts[i] = column.countRange(docs, Long.MIN_VALUE, limits[i] - 1);
    }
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
  }

  private void countValues(Column column, DocSet docs, long[] counts) {
    Cancellation cancellation = Cancellation.getCurrent();
    Workspace.Batch batch = Workspace.getCurrent().acquireBatch();
    DocCursor cursor = batch.cursor.resetCursor(docs);
    for (int count = cursor.readValues(column); count > 0; count = cursor.readValues(column)) {
      cancellation.countSteps(ranges.length);
      for (int i = 0; i < ranges.length; i++) {
        if (ranges[i].min() <= ranges[i].max()) {
          counts[i] += countInRange(cursor.values, count, ranges[i].min(), ranges[i].max());
        }
      }
    }
    Workspace.getCurrent().returnBatch(batch);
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
