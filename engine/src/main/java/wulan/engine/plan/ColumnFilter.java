package wulan.engine.plan;

import java.io.IOException;
import wulan.engine.index.Column;
import wulan.engine.index.DocSet;

/** Tests the candidates' values in one field's column. A document matches if any value does. */
abstract class ColumnFilter extends Matcher {
  private final String field;

  ColumnFilter(String field) {
    this.field = field;
  }

  final String getField() {
    return field;
  }

  @Override
  Cost getCost() {
    return Cost.RANGE;
  }

  @Override
  final void retainMatches(PlanContext context, DocSet docs) throws IOException {
    Column column = context.segment.getIndex().findColumn(field);
    if (column == null) {
      docs.narrowSpan(0, 0);
    } else {
      retainMatchingValues(column, docs);
    }
  }

  /** Removes from {@code docs} the documents without a matching value. */
  abstract void retainMatchingValues(Column column, DocSet docs);
}
