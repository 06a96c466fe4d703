package wulan.engine.column;

import java.io.IOException;
import org.apache.lucene.index.DocValues;
import org.apache.lucene.index.SortedNumericDocValues;
import org.apache.lucene.search.DocIdSetIterator;
import org.jspecify.annotations.Nullable;
import wulan.engine.store.tail.ArrayLeaf;

/**
 * The doc values of a single-valued numeric field in one segment. The arrays are shared, must not
 * be modified, and can be longer than the segment.
 *
 * @param values the sortable long of each document that has one
 * @param presentDocs the documents that have a value, or null if all do
 */
public record NumericColumn(long[] values, long @Nullable [] presentDocs) {
  private static final NumericColumn MULTI_VALUED = new NumericColumn(new long[0], null);

  /** Finds the column of one field in any segment. */
  public static final class Key extends SegmentKey<NumericColumn> {
    private final String field;

    public Key(String field) {
      super('n', field);
      this.field = field;
    }

    /** Returns null if a document has several values, or if the cache is full. */
    public @Nullable NumericColumn findColumn(SearchSegment segment) throws IOException {
      ArrayLeaf arrays = segment.getArrays();
      ArrayLeaf.Numbers numbers = arrays == null ? null : arrays.getNumbers(field);
      if (numbers != null) {
        return new NumericColumn(numbers.valueByDoc(), numbers.presentBits());
      }
      NumericColumn column =
          arrays != null ? loadValue(segment) : segment.findValue(this, Long.BYTES);
      return column == MULTI_VALUED ? null : column;
    }

    @Override
    protected NumericColumn loadValue(SearchSegment segment) throws IOException {
      SortedNumericDocValues docValues =
          DocValues.getSortedNumeric(segment.getLeaf().reader(), field);
      long[] values = new long[segment.getMaxDoc()];
      long[] presentDocs = new long[segment.getWordCount()];
      int presentCount = 0;
      for (int doc = docValues.nextDoc();
          doc != DocIdSetIterator.NO_MORE_DOCS;
          doc = docValues.nextDoc()) {
        if (docValues.docValueCount() > 1) {
          return MULTI_VALUED;
        }
        values[doc] = docValues.nextValue();
        DocBits.addDoc(presentDocs, doc);
        presentCount++;
      }
      return new NumericColumn(values, presentCount == values.length ? null : presentDocs);
    }

    @Override
    protected long computeByteCount(NumericColumn column) {
      return (long) Long.BYTES * column.values.length + column.values.length / Byte.SIZE;
    }
  }

  public boolean hasValue(int doc) {
    return presentDocs == null || DocBits.containsDoc(presentDocs, doc);
  }

  /** Removes from {@code docs} the documents without a value. */
  public void retainPresent(long[] docs, int wordCount) {
    if (presentDocs != null) {
      DocBits.intersectSets(docs, presentDocs, wordCount);
    }
  }
}
