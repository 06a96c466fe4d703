package wulan.engine.plan;

import static java.util.Objects.requireNonNull;

import org.apache.lucene.util.BytesRef;
import wulan.engine.column.ColumnQuery;
import wulan.engine.index.Column;
import wulan.engine.index.DocSet;
import wulan.engine.index.TermTable;

/** Matches a range of terms by their ordinals. */
final class TermRangeFilter extends ColumnFilter {
  private final ColumnQuery.TermRange range;

  TermRangeFilter(String field, ColumnQuery.TermRange range) {
    super(field);
    this.range = range;
  }

  @Override
  void retainMatchingValues(Column column, DocSet docs) {
    TermTable terms = requireNonNull(column.getTerms());
    int start = range.lower() == null ? 0 : countBelow(terms, range.lower(), !range.includeLower());
    int end =
        range.upper() == null
            ? terms.getTermCount()
            : countBelow(terms, range.upper(), range.includeUpper());
    if (start < end) {
      column.retainRange(docs, start, end - 1);
    } else {
      docs.narrowSpan(0, 0);
    }
  }

  private static int countBelow(TermTable terms, BytesRef bound, boolean includesBound) {
    int ordinal = terms.searchTerm(bound);
    return ordinal < 0 ? -1 - ordinal : ordinal + (includesBound ? 1 : 0);
  }
}
