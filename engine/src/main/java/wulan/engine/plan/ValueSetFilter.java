package wulan.engine.plan;

import java.util.Arrays;
import wulan.engine.column.ColumnQuery;
import wulan.engine.index.Column;
import wulan.engine.index.DocSet;

/** Matches a set of numbers. */
final class ValueSetFilter extends ColumnFilter {
  private final long[] values;

  ValueSetFilter(String field, ColumnQuery.ValueSet set) {
    super(field);
    values = set.values().stream().mapToLong(Long::longValue).sorted().toArray();
  }

  @Override
  void retainMatchingValues(Column column, DocSet docs) {
    column.retainRange(docs, values[0], values[values.length - 1]);
    column.retainMatching(docs, value -> Arrays.binarySearch(values, value) >= 0);
  }
}
