package wulan.engine.aggregation;

import java.io.IOException;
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
  /** Filtering a block by one range costs as much as reading the values of this many documents. */
  private static final int DOCS_PER_FILTERED_BLOCK = 2;

  private final String field;
  private final SortableRange[] ranges;

  RangeCounter(SchemaField field, SortableRange[] ranges) {
    this.field = field.getPath();
    this.ranges = ranges;
  }

  /** Adds to {@code counts}, or returns false without counting if the field has several values. */
  boolean countRanges(SearchSegment segment, DocSet docs, long[] counts) throws IOException {
    Column column = segment.getIndex().findColumn(field);
    if (column == null || !column.isSingleValued()) {
      return column == null;
    }
    DocSet copy = Workspace.getCurrent().acquireCopy(docs);
    if (column.getBounds() == Column.Bounds.RANGE
        && docs.isDense(DOCS_PER_FILTERED_BLOCK * ranges.length)) {
      for (int i = 0; i < ranges.length; i++) {
        if (ranges[i].min() <= ranges[i].max()) {
          column.retainRange(copy.copyFrom(docs), ranges[i].min(), ranges[i].max());
          counts[i] += copy.countDocs();
        }
      }
    } else {
      column.retainPresent(copy);
      countValues(column, copy, counts);
    }
    Workspace.getCurrent().returnSet(copy);
    return true;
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
  private static long countInRange(long[] values, int length, long lowest, long highest) {
    long width = highest - lowest;
    long outsideCount = 0;
    for (int i = 0; i < length; i++) {
      long offset = values[i] - lowest;
      // The borrow of the unsigned subtraction width - offset.
      outsideCount += ((~width & offset) | ((~width | offset) & (width - offset))) >>> 63;
    }
    return length - outsideCount;
  }
}
