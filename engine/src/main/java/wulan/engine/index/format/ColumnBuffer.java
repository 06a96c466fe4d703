package wulan.engine.index.format;

import java.io.IOException;
import wulan.engine.index.DocSet;

/**
 * Collects the documents of one column in any order, and then sorts them. It holds each one's first
 * value and an address of the others, so its size depends only on the number of documents.
 * Reusable; used by one thread.
 */
final class ColumnBuffer {
  /** Returns the further values of the buffer's documents. */
  @FunctionalInterface
  interface ValueReader {
    /** Returns the value with the index {@code offset} among those at {@code address}. */
    long readValue(long address, int offset);
  }

  /** The documents and their first values by rank, after {@link #sortByDoc}. */
  final int[] docs;

  final long[] firstValues;
  int docCount;

  /** Until {@link #sortByDoc}, the arrays are indexed by doc ID, and these bits mark the used. */
  private final long[] presentWords;

  private final int[] counts;
  private final long[] addresses;
  private ValueReader reader = (_, _) -> 0;
  private boolean hasCounts;
  private long valueCount;

  ColumnBuffer(MergeArrays arrays) {
    docs = arrays.docs();
    counts = arrays.counts();
    firstValues = arrays.values();
    addresses = arrays.spareValues();
    presentWords = new long[DocSet.countBlocks(arrays.getMaxDoc())];
  }

  int getMaxDoc() {
    return docs.length - 1;
  }

  /** Starts a column whose documents are all added by {@link #addValue}. */
  void startSingleValued() {
    hasCounts = false;
    valueCount = 0;
  }

  /** Starts a column whose documents are all added by {@link #addValues}. */
  void startMultiValued(ValueReader valueReader) {
    reader = valueReader;
    hasCounts = true;
    valueCount = 0;
  }

  /** Adds a document that is not in the buffer, and its only value. */
  void addValue(int doc, long value) {
    firstValues[doc] = value;
    presentWords[doc >> DocSet.BLOCK_SHIFT] |= 1L << doc;
  }

  /** Adds a document that is not in the buffer, with {@code count} values at {@code address}. */
  void addValues(int doc, int count, long address) {
    addValue(doc, reader.readValue(address, 0));
    counts[doc] = count;
    addresses[doc] = address;
    valueCount += count;
  }

  void sortByDoc() throws IOException {
    int rank = 0;
    for (int block = 0; block < presentWords.length; block++) {
      for (long word = presentWords[block]; word != 0; word &= word - 1) {
        docs[rank++] = (block << DocSet.BLOCK_SHIFT) + Long.numberOfTrailingZeros(word);
      }
      presentWords[block] = 0;
    }
    docCount = rank;
    // No rank is above its doc ID, so the arrays are compacted in place.
    for (rank = docCount == getMaxDoc() ? docCount : 0; rank < docCount; rank++) {
      firstValues[rank] = firstValues[docs[rank]];
      if (hasCounts) {
        counts[rank] = counts[docs[rank]];
        addresses[rank] = addresses[docs[rank]];
      }
    }
    valueCount = hasCounts ? valueCount : docCount;
    if (valueCount > Integer.MAX_VALUE) {
      throw new IOException("a segment cannot hold over 2^31 values of a field");
    }
  }

  int getValueCount() {
    return (int) valueCount;
  }

  int countValues(int rank) {
    return hasCounts ? counts[rank] : 1;
  }

  /** Returns the value with the index {@code offset} of the document with {@code rank}. */
  long readValue(int rank, int offset) {
    return offset == 0 ? firstValues[rank] : reader.readValue(addresses[rank], offset);
  }
}
