package wulan.engine.index.format;

import java.io.IOException;
import java.util.Arrays;
import org.apache.lucene.util.ArrayUtil;
import org.apache.lucene.util.FixedBitSet;
import wulan.engine.index.DocSet;

/**
 * Collects the documents of one term or column in any order, and then sorts them. It holds the
 * number of each one's positions or values and an address of them, so its size depends only on the
 * number of documents. Reusable; used by one thread.
 */
final class PostingBuffer {
  /** Returns the values of the buffer's documents. */
  @FunctionalInterface
  interface ValueReader {
    /** Returns the value with the index {@code offset} among those at {@code address}. */
    long readValue(long address, int offset) throws IOException;
  }

  /** The documents by their rank. The arrays can be longer than their content. */
  int[] docs = new int[16];

  /** At each rank, the number of values of the documents before it. */
  int[] starts = new int[16];

  long[] addresses = new long[16];
  int docCount;

  private final int[] indexByDoc;
  private final FixedBitSet docSet;
  private int[] spareStarts = {};
  private long[] spareAddresses = {};
  private boolean sorted = true;

  PostingBuffer(int maxDoc) {
    indexByDoc = new int[maxDoc];
    docSet = new FixedBitSet(maxDoc);
  }

  /** Returns an address of the number {@code index} in the input with the index {@code input}. */
  static long toAddress(int input, int index) {
    return (long) input << Integer.SIZE | index;
  }

  static int getInput(long address) {
    return (int) (address >>> Integer.SIZE);
  }

  void clearDocs() {
    docCount = 0;
    sorted = true;
  }

  /** Adds a document that is not in the buffer. */
  void addDoc(int doc, int valueCount, long address) throws IOException {
    if (valueCount > Integer.MAX_VALUE - getValueCount()) {
      throw new IOException(
          "a segment cannot hold over 2^31 occurrences of a term or values of a field");
    }
    // An unconditional assignment would run the garbage collector's write barrier three times.
    if (docCount >= Math.min(Math.min(docs.length, addresses.length), starts.length - 1)) {
      docs = ArrayUtil.grow(docs, docCount + 1);
      starts = ArrayUtil.grow(starts, docCount + 2);
      addresses = ArrayUtil.grow(addresses, docCount + 1);
    }
    sorted &= docCount == 0 || docs[docCount - 1] < doc;
    docs[docCount] = doc;
    addresses[docCount] = address;
    starts[docCount + 1] = starts[docCount] + valueCount;
    docCount++;
  }

  int getValueCount() {
    return starts[docCount];
  }

  /** Returns the values of all documents in order. Each index is to be read once, ascending. */
  PackedArray.Elements concatenateValues(ValueReader reader) {
    int[] rank = {0};
    return index -> {
      while (index >= starts[rank[0] + 1]) {
        rank[0]++;
      }
      return reader.readValue(addresses[rank[0]], index - starts[rank[0]]);
    };
  }

  void sortByDoc() {
    if (sorted) {
      return;
    }
    for (int i = 0; i < docCount; i++) {
      indexByDoc[docs[i]] = i;
    }
    sortDocs();
    int[] sortedStarts = ArrayUtil.growNoCopy(spareStarts, docCount + 1);
    long[] sortedAddresses = ArrayUtil.growNoCopy(spareAddresses, docCount);
    for (int rank = 0; rank < docCount; rank++) {
      int index = indexByDoc[docs[rank]];
      sortedStarts[rank + 1] = sortedStarts[rank] + starts[index + 1] - starts[index];
      sortedAddresses[rank] = addresses[index];
    }
    spareStarts = starts;
    spareAddresses = addresses;
    starts = sortedStarts;
    addresses = sortedAddresses;
    sorted = true;
  }

  /** Dense documents are sorted in linear time, by a pass over their bits. */
  private void sortDocs() {
    long[] words = docSet.getBits();
    if (docCount < words.length / 8) {
      Arrays.sort(docs, 0, docCount);
      return;
    }
    for (int i = 0; i < docCount; i++) {
      docSet.set(docs[i]);
    }
    int count = 0;
    for (int block = 0; block < words.length; block++) {
      for (; words[block] != 0; words[block] &= words[block] - 1) {
        docs[count++] = (block << DocSet.BLOCK_SHIFT) + Long.numberOfTrailingZeros(words[block]);
      }
    }
  }
}
