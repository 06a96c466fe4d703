package wulan.engine.plan;

import java.util.Arrays;
import wulan.engine.column.ColumnQuery;
import wulan.engine.index.Column;
import wulan.engine.index.DocSet;
import wulan.engine.index.Workspace;

/** Matches a set of numbers. */
final class ValueSetFilter extends ColumnFilter {
  /** Filtering a block by one value costs as much as reading the values of this many documents. */
  private static final int DOCS_PER_FILTERED_BLOCK = 1;

  private final long[] values;

  ValueSetFilter(String field, ColumnQuery.ValueSet set) {
    super(field);
    values = set.values().stream().mapToLong(Long::longValue).sorted().toArray();
  }

  @Override
  void retainMatchingValues(Column column, DocSet docs) {
    if (docs.isDense(DOCS_PER_FILTERED_BLOCK * values.length)) {
      DocSet matches = Workspace.getCurrent().acquireEmptySet(docs);
      DocSet copy = Workspace.getCurrent().acquireSet();
      for (long value : values) {
        column.retainRange(copy.copyFrom(docs), value, value);
        matches.unionSet(copy);
      }
      docs.intersectSet(matches);
      Workspace.getCurrent().returnSet(copy);
      Workspace.getCurrent().returnSet(matches);
      return;
    }
    column.retainRange(docs, values[0], values[values.length - 1]);
    column.retainMatching(docs, value -> Arrays.binarySearch(values, value) >= 0);
  }
}
