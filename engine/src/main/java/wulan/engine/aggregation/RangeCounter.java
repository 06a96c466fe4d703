package wulan.engine.aggregation;

import java.io.IOException;
import wulan.engine.column.DocBits;
import wulan.engine.column.NumericColumn;
import wulan.engine.column.SearchSegment;
import wulan.engine.column.SortedColumn;
import wulan.engine.document.SchemaField;
import wulan.engine.query.NumericQueries.SortableRange;

/**
 * Counts whole document sets into ranges: the fast path of a range facet on a single-valued field.
 */
final class RangeCounter {
  private static final int BUFFER_LENGTH = 256;

  /** A range of a sorted column costs about as much as reading this share of the documents. */
  private static final int DOCS_PER_SORTED_STEP = 32;

  private final NumericColumn.Key columnKey;
  private final SortedColumn.Key sortedKey;

  private final SortableRange[] ranges;

  private final long[] buffer = new long[BUFFER_LENGTH];
  private long[] rangeDocs = {};

  RangeCounter(SchemaField field, SortableRange[] ranges) {
    columnKey = new NumericColumn.Key(field.getPath());
    sortedKey = new SortedColumn.Key(field.getPath(), columnKey);
    this.ranges = ranges;
  }

  /** Adds to {@code counts}, or returns false without counting if the segment has no column. */
  boolean countRanges(SearchSegment segment, long[] docs, int matchCount, long[] counts)
      throws IOException {
    NumericColumn column = columnKey.findColumn(segment);
    if (column == null) {
      return false;
    }
    int wordCount = segment.getWordCount();
    boolean isDense =
        matchCount > (long) ranges.length * segment.getMaxDoc() / DOCS_PER_SORTED_STEP;
    SortedColumn sorted = isDense ? sortedKey.findColumn(segment) : null;
    if (sorted == null) {
      countValues(column, docs, wordCount, counts);
      return true;
    }
    rangeDocs = rangeDocs.length < wordCount ? new long[wordCount] : rangeDocs;
    for (int range = 0; range < ranges.length; range++) {
      if (ranges[range].min() <= ranges[range].max()) {
        System.arraycopy(docs, 0, rangeDocs, 0, wordCount);
        sorted.retainRange(rangeDocs, wordCount, ranges[range].min(), ranges[range].max());
        counts[range] += DocBits.countDocs(rangeDocs, wordCount);
      }
    }
    return true;
  }

  private void countValues(NumericColumn column, long[] docs, int wordCount, long[] counts) {
    long[] values = column.values();
    long[] present = column.presentDocs();
    int length = 0;
    for (int i = 0; i < wordCount; i++) {
      for (long word = present == null ? docs[i] : docs[i] & present[i];
          word != 0;
          word &= word - 1) {
        buffer[length++] = values[i * Long.SIZE + Long.numberOfTrailingZeros(word)];
      }
      if (length > BUFFER_LENGTH - Long.SIZE || i == wordCount - 1) {
        for (int range = 0; range < ranges.length; range++) {
          counts[range] +=
              ranges[range].min() <= ranges[range].max()
                  ? countInRange(length, ranges[range].min(), ranges[range].max())
                  : 0;
        }
        length = 0;
      }
    }
  }

  /** Has no branch, which would be mispredicted, and which would keep the loop from vectorizing. */
  private long countInRange(int length, long lowest, long highest) {
    long width = highest - lowest;
    long outsideCount = 0;
    for (int i = 0; i < length; i++) {
      long offset = buffer[i] - lowest;
      // The borrow of the unsigned subtraction width - offset.
      outsideCount += ((~width & offset) | ((~width | offset) & (width - offset))) >>> 63;
    }
    return length - outsideCount;
  }
}
