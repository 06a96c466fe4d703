package wulan.engine.aggregation;

import java.io.IOException;
import org.apache.lucene.util.NumericUtils;
import wulan.engine.column.DocBits;
import wulan.engine.column.NumericColumn;
import wulan.engine.column.SearchSegment;
import wulan.engine.column.SortedColumn;
import wulan.engine.document.SchemaField;

/**
 * Counts whole document sets into ranges: the fast path of a range facet on a single-valued field.
 */
final class RangeCounter {
  private static final int BUFFER_LENGTH = 256;

  /** A range of a sorted column costs about as much as reading this share of the documents. */
  private static final int DOCS_PER_SORTED_STEP = 32;

  private final NumericColumn.Key columnKey;
  private final SortedColumn.Key sortedKey;

  /** The inclusive bounds of each range, as sortable longs. */
  private final long[] min;

  private final long[] max;
  private final long[] buffer = new long[BUFFER_LENGTH];
  private long[] rangeDocs = {};

  /**
   * Range {@code i} has the values from {@code from[i]}, inclusive, to {@code to[i]}, exclusive.
   */
  RangeCounter(SchemaField field, double[] from, double[] to) {
    columnKey = new NumericColumn.Key(field.getPath());
    sortedKey = new SortedColumn.Key(field.getPath(), columnKey);
    min = new long[from.length];
    max = new long[from.length];
    for (int i = 0; i < from.length; i++) {
      long first = findFirstAtLeast(field, from[i]);
      long end = findFirstAtLeast(field, to[i]);
      boolean includesFirst = field.toDouble(first) >= from[i] && field.toDouble(first) < to[i];
      min[i] = includesFirst ? first : 1;
      max[i] = !includesFirst ? 0 : field.toDouble(end) < to[i] ? end : end - 1;
    }
  }

  /** Adds to {@code counts}, or returns false without counting if the segment has no column. */
  boolean countRanges(SearchSegment segment, long[] docs, int matchCount, long[] counts)
      throws IOException {
    NumericColumn column = columnKey.findColumn(segment);
    if (column == null) {
      return false;
    }
    int wordCount = segment.getWordCount();
    boolean isDense = matchCount > (long) min.length * segment.getMaxDoc() / DOCS_PER_SORTED_STEP;
    SortedColumn sorted = isDense ? sortedKey.findColumn(segment) : null;
    if (sorted == null) {
      countValues(column, docs, wordCount, counts);
      return true;
    }
    rangeDocs = rangeDocs.length < wordCount ? new long[wordCount] : rangeDocs;
    for (int range = 0; range < min.length; range++) {
      if (min[range] <= max[range]) {
        System.arraycopy(docs, 0, rangeDocs, 0, wordCount);
        sorted.retainRange(rangeDocs, wordCount, min[range], max[range]);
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
        for (int range = 0; range < min.length; range++) {
          counts[range] +=
              min[range] <= max[range] ? countInRange(length, min[range], max[range]) : 0;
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

  /**
   * Returns the least sortable long whose number is at least {@code bound}, or else the highest.
   */
  private static long findFirstAtLeast(SchemaField field, double bound) {
    long high =
        switch (field.getType()) {
          case DOUBLE -> NumericUtils.doubleToSortableLong(Double.POSITIVE_INFINITY);
          case FLOAT, HALF_FLOAT -> NumericUtils.floatToSortableInt(Float.POSITIVE_INFINITY);
          default -> Long.MAX_VALUE;
        };
    long low = -high - 1;
    while (low < high) {
      long middle = low + ((high - low) >>> 1);
      if (field.toDouble(middle) >= bound) {
        high = middle;
      } else {
        low = middle + 1;
      }
    }
    return low;
  }
}
