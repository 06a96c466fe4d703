package wulan.engine.plan;

import java.io.IOException;
import wulan.engine.index.Column;
import wulan.engine.index.DocSet;
import wulan.engine.index.SegmentIndex;

/** Matches the documents that have a field's norm or else its doc values, as Lucene does. */
final class ExistsFilter extends Matcher {
  private final String field;

  ExistsFilter(String field) {
    this.field = field;
  }

  @Override
  Cost getCost() {
    return Cost.POSTINGS;
  }

  @Override
  void retainMatches(PlanContext context, DocSet docs) throws IOException {
    SegmentIndex index = context.segment.getIndex();
    Column norms = index.findNorms(field);
    Column column = norms != null ? norms : index.findColumn(field);
    if (column == null) {
      docs.narrowSpan(0, 0);
    } else {
      column.retainPresent(docs);
    }
  }
}
