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
    Workspace workspace = Workspace.getCurrent();
    Cancellation cancellation = Cancellation.getCurrent();
    DocSet presentDocs = workspace.acquireCopy(docs);
    column.retainPresent(presentDocs);
    Workspace.Batch batch = workspace.acquireBatch();
    DocCursor cursor = batch.cursor.resetCursor(presentDocs);
    for (int count = cursor.readValues(column); count > 0; count = cursor.readValues(column)) {
      cancellation.countSteps(ranges.length);
      for (int i = 0; i < ranges.length; i++) {
        if (ranges[i].min() <= ranges[i].max()) {
          counts[i] += countInRange(cursor.values, count, ranges[i].min(), ranges[i].max());
        }
      }
    }
    workspace.returnBatch(batch);
    workspace.returnSet(presentDocs);
    return true;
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
