package wulan.engine.store.tail;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.ref.SoftReference;
import java.util.Arrays;
import java.util.concurrent.atomic.AtomicReferenceArray;
import org.apache.lucene.search.DocIdSetIterator;
import org.apache.lucene.util.FixedBitSet;
import org.jspecify.annotations.Nullable;
import wulan.engine.index.Column;
import wulan.engine.index.DocSet;
import wulan.engine.index.TermTable;

/**
 * A column whose values are decoded on demand into softly referenced pages. However many values it
 * has, it retains only about four bytes of heap for each document.
 */
public final class PagedColumn extends Column {
  /** Decodes values. Thread-safe. */
  public interface ValueDecoder {
    /** Fills {@code values} with those of the documents {@code [fromDoc, toDoc)}, in order. */
    void decodeValues(int fromDoc, int toDoc, long[] values) throws IOException;
  }

  /** The values of document {@code d} have the indexes {@code [starts[d], starts[d + 1])}. */
  private final int[] starts;

  private final FixedBitSet presentDocs;
  private final int docCount;
  private final int valueCount;
  private final int pageLength;
  private final AtomicReferenceArray<@Nullable SoftReference<long[]>> pages;
  private final ValueDecoder decoder;
  private final @Nullable TermTable terms;

  /** Takes ownership of {@code starts}, which has an element for each document and one more. */
  public PagedColumn(
      int[] starts, int pageLength, ValueDecoder decoder, @Nullable TermTable terms) {
    this.starts = starts;
    this.pageLength = pageLength;
    this.decoder = decoder;
    this.terms = terms;
    presentDocs = new FixedBitSet(starts.length - 1);
    for (int doc = 0; doc < presentDocs.length(); doc++) {
      if (starts[doc + 1] > starts[doc]) {
        presentDocs.set(doc);
      }
    }
    docCount = presentDocs.cardinality();
    valueCount = starts[starts.length - 1];
    pages = new AtomicReferenceArray<>(Math.ceilDiv(valueCount, pageLength));
  }

  @Override
  public int getDocCount() {
    return docCount;
  }

  @Override
  public boolean isSingleValued() {
    return valueCount == docCount;
  }

  @Override
  public int findValueIndex(int doc) {
    return doc < presentDocs.length() && presentDocs.get(doc) ? starts[doc] : NO_VALUE;
  }

  @Override
  public int getValueCount(int doc) {
    return starts[doc + 1] - starts[doc];
  }

  @Override
  public long getValue(int valueIndex) {
    int pageIndex = valueIndex / pageLength;
    SoftReference<long[]> reference = pages.get(pageIndex);
    long[] page = reference == null ? null : reference.get();
    return (page != null ? page : loadPage(pageIndex))[valueIndex % pageLength];
  }

  @Override
  public int findNextDoc(int doc) {
    return doc < presentDocs.length() ? presentDocs.nextSetBit(doc) : DocIdSetIterator.NO_MORE_DOCS;
  }

  @Override
  public void retainPresent(DocSet docs) {
    long[] words = docs.getShrinkableWords();
    for (int block = docs.getStart(); block < docs.getEnd(); block++) {
      words[block] &= presentDocs.getBits()[block];
    }
  }

  @Override
  public @Nullable TermTable getTerms() {
    return terms;
  }

  private long[] loadPage(int pageIndex) {
    int from = pageIndex * pageLength;
    int length = Math.min(pageLength, valueCount - from);
    int fromDoc = findDoc(from);
    int toDoc = findDoc(from + length - 1) + 1;
    long[] values = new long[starts[toDoc] - starts[fromDoc]];
    try {
      decoder.decodeValues(fromDoc, toDoc, values);
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
    int offset = from - starts[fromDoc];
    long[] page =
        values.length == length ? values : Arrays.copyOfRange(values, offset, offset + length);
    pages.set(pageIndex, new SoftReference<>(page));
    return page;
  }

  /** Returns the document that has the value {@code valueIndex}. */
  private int findDoc(int valueIndex) {
    int found = Arrays.binarySearch(starts, valueIndex);
    // Documents without a value have the start of the next one.
    return found < 0 ? -2 - found : presentDocs.nextSetBit(found);
  }
}
