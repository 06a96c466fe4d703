package wulan.engine.plan;

import java.io.IOException;
import wulan.engine.column.ColumnQuery;
import wulan.engine.column.DocCursor;
import wulan.engine.column.SortedColumn;

/** Matches a range of numbers: value by value for few candidates, else by the sorted column. */
final class RangeFilter extends ColumnFilter {
  private final ColumnQuery.Range range;

  RangeFilter(ColumnQuery query, ColumnQuery.Range range) {
    super(query);
    this.range = range;
  }

  @Override
  Cost getCost() {
    return Cost.RANGE;
  }

  @Override
  void retainMatchingValues(PlanContext context, long[] values, long[] docs) throws IOException {

    int wordCount = context.wordCount;
    SortedColumn sorted = findSortedColumn(context, docs);
    if (sorted != null) {
      sorted.retainRange(docs, wordCount, range.min(), range.max());
      return;
    }
    long min = range.min();
    long biasedWidth = range.max() - min + Long.MIN_VALUE; // For one unsigned comparison.
    DocCursor cursor = context.workspace.openCursor(docs, wordCount, false);
    for (int count = cursor.gatherValues(values); count > 0; count = cursor.gatherValues(values)) {
      for (int i = 0; i < count; i++) {
        int doc = cursor.docs[i];
        docs[doc >> 6] ^= (cursor.values[i] - min + Long.MIN_VALUE > biasedWidth ? 1L : 0L) << doc;
      }
    }
  }
}
