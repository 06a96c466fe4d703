package wulan.engine.plan;

import java.io.IOException;
import wulan.engine.column.ColumnQuery;
import wulan.engine.column.NumericColumn;

/** Tests the candidates' values in a column, or leaves a segment without one to Lucene. */
abstract class ColumnFilter extends Matcher {
  final NumericColumn.Key columnKey;
  private final LuceneMatcher fallback;

  ColumnFilter(ColumnQuery query) {
    columnKey = new NumericColumn.Key(query.getField());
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
}
