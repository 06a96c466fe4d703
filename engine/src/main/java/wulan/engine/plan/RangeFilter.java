package wulan.engine.plan;

import java.io.IOException;
import wulan.engine.column.ColumnQuery;
import wulan.engine.column.DocBits;
import wulan.engine.column.SortedColumn;

/** Matches a range of numbers: value by value for few candidates, else by the sorted column. */
final class RangeFilter extends ColumnFilter {
  private final ColumnQuery.Range range;
  private final SortedColumn.Key sortedKey;

  RangeFilter(ColumnQuery query, ColumnQuery.Range range) {
    super(query);
    this.range = range;
    this.sortedKey = new SortedColumn.Key(query.getField(), columnKey);
  }

  @Override
  Cost getCost() {
    return Cost.RANGE;
  }

  @Override
  void retainMatchingValues(PlanContext context, long[] values, long[] docs) throws IOException {
    int maxDoc = context.segment.getMaxDoc();
    int wordCount = context.wordCount;
    SortedColumn sorted =
        maxDoc >= SortedColumn.MIN_DOC_COUNT
                && DocBits.count(docs, wordCount) > SortedColumn.estimateRangeCost(maxDoc)
            ? sortedKey.findColumn(context.segment)
            : null;
    if (sorted != null) {
      sorted.retainRange(docs, wordCount, range.min(), range.max());
      return;
    }
    long min = range.min();
    long biasedWidth = range.max() - min + Long.MIN_VALUE; // For one unsigned comparison.
    for (int i = 0; i < wordCount; i++) {
      long matches = 0;
      for (long word = docs[i]; word != 0; word &= word - 1) {
        int bit = Long.numberOfTrailingZeros(word);
        matches |= (values[(i << 6) + bit] - min + Long.MIN_VALUE <= biasedWidth ? 1L : 0L) << bit;
      }
      docs[i] = matches;
    }
  }
}
