package wulan.engine.plan;

import wulan.engine.column.ColumnQuery;
import wulan.engine.index.Column;
import wulan.engine.index.DocSet;

/** Matches a range of numbers. */
final class RangeFilter extends ColumnFilter {
  private final ColumnQuery.Range range;

  RangeFilter(String field, ColumnQuery.Range range) {
    super(field);
    this.range = range;
  }

  @Override
  void retainMatchingValues(Column column, DocSet docs) {
    column.retainRange(docs, range.min(), range.max());
  }

  ColumnQuery.Range getRange() {
    return range;
  }
}
