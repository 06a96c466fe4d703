package wulan.engine.plan;

import java.io.IOException;
import org.jspecify.annotations.Nullable;
import wulan.engine.column.ColumnQuery;
import wulan.engine.column.DocBits;
import wulan.engine.column.NumericColumn;
import wulan.engine.column.SortedColumn;

/** Tests the candidates' values in a column, or leaves a segment without one to Lucene. */
abstract class ColumnFilter extends Matcher {
  private final NumericColumn.Key columnKey;
  private final SortedColumn.Key sortedKey;
  private final LuceneMatcher fallback;

  ColumnFilter(ColumnQuery query) {
    columnKey = new NumericColumn.Key(query.getField());
    sortedKey = new SortedColumn.Key(query.getField(), columnKey);
    fallback = new LuceneMatcher(query, false, 1);
  }

  @Override
  final void bindShard(PlanContext context) {
    fallback.bindShard(context);
  }

  @Override
  final void retainMatches(PlanContext context, long[] docs) throws IOException {
    NumericColumn column = columnKey.findColumn(context.segment);
    if (column == null) {
      fallback.retainMatches(context, docs);
    } else {
      column.retainPresent(docs, context.wordCount);
      retainMatchingValues(context, column.values(), docs);
    }
  }

  /** Removes the documents whose value does not match from {@code docs}, which all have one. */
  abstract void retainMatchingValues(PlanContext context, long[] values, long[] docs)
      throws IOException;

  /** Returns the sorted column if it is available and pays off for this many {@code docs}. */
  final @Nullable SortedColumn findSortedColumn(PlanContext context, long[] docs)
      throws IOException {
    boolean paysOff =
        context.segment.getMaxDoc() >= SortedColumn.MIN_DOC_COUNT
            && SortedColumn.isFasterThanScan(
                DocBits.countDocs(docs, context.wordCount), context.wordCount);
    return paysOff ? sortedKey.findColumn(context.segment) : null;
  }
}
