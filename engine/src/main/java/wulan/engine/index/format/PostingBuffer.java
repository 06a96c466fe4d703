package wulan.engine.index.format;

import java.util.Arrays;
import org.apache.lucene.util.ArrayUtil;
import org.apache.lucene.util.FixedBitSet;
import wulan.engine.index.DocSet;

/**
 * Collects the documents of one term or column with their positions or values, in any order of the
 * documents, and then sorts them. Reusable; used by one thread.
 */
final class PostingBuffer {
  /** The documents. The arrays can be longer than their content. */
  int[] docs = new int[16];

  /**
   * The values of {@code docs[i]} are {@code values[starts[i]]} to before {@code starts[i + 1]}.
   */
  int[] starts = new int[16];

  long[] values = new long[16];
  int docCount;

  private final int[] indexByDoc;
  private final FixedBitSet docSet;
  private int[] spareStarts = {};
  private long[] spareValues = {};
  private boolean sorted = true;

  PostingBuffer(int maxDoc) {
    indexByDoc = new int[maxDoc];
    docSet = new FixedBitSet(maxDoc);
  }

  void clearDocs() {
    docCount = 0;
    sorted = true;
  }

  /** Adds a document that is not in the buffer. */
  void addDoc(int doc) {
    docs = ArrayUtil.grow(docs, docCount + 1);
    starts = ArrayUtil.grow(starts, docCount + 2);
    sorted &= docCount == 0 || docs[docCount - 1] < doc;
    docs[docCount++] = doc;
    starts[docCount] = starts[docCount - 1];
  }

  /** Adds a value to the last document. */
  void addValue(long value) {
    values = ArrayUtil.grow(values, starts[docCount] + 1);
    values[starts[docCount]++] = value;
  }

  int getValueCount() {
    return starts[docCount];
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
    long[] sortedValues = ArrayUtil.growNoCopy(spareValues, getValueCount());
    int valueCount = 0;
    for (int i = 0; i < docCount; i++) {
      int index = indexByDoc[docs[i]];
      for (int valueIndex = starts[index]; valueIndex < starts[index + 1]; valueIndex++) {
        sortedValues[valueCount++] = values[valueIndex];
      }
      sortedStarts[i + 1] = valueCount;
    }
    spareStarts = starts;
    spareValues = values;
    starts = sortedStarts;
    values = sortedValues;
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
