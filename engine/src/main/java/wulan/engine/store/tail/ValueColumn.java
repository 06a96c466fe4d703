package wulan.engine.store.tail;

import java.util.Arrays;
import java.util.List;
import org.apache.lucene.search.DocIdSetIterator;
import org.apache.lucene.util.FixedBitSet;

/** Any number of long values for each document, in append-only arrays. One thread writes. */
final class ValueColumn {
  /**
   * An immutable prefix of a column. The values of a document below {@code docLimit} are at the
   * indexes {@code [starts[doc], starts[doc + 1])}.
   */
  record View(long[] values, int[] starts, int docLimit, int docCount) {
    boolean isSingleValued() {
      return starts[docLimit] == docCount;
    }

    /**
     * Copies the values only if a document below {@code maxDoc} has none. Requires single values.
     */
    ArrayLeaf.Numbers toNumbers(int maxDoc) {
      if (docCount == maxDoc) {
        return new ArrayLeaf.Numbers(values, null);
      }
      long[] valueByDoc = new long[maxDoc];
      FixedBitSet present = new FixedBitSet(maxDoc);
      for (int doc = 0; doc < docLimit; doc++) {
        if (hasValue(doc)) {
          valueByDoc[doc] = values[starts[doc]];
          present.set(doc);
        }
      }
      return new ArrayLeaf.Numbers(valueByDoc, present.getBits());
    }

    boolean hasValue(int doc) {
      return doc < docLimit && starts[doc] < starts[doc + 1];
    }

    int findNextDoc(int target) {
      for (int doc = target; doc < docLimit; doc++) {
        if (starts[doc] < starts[doc + 1]) {
          return doc;
        }
      }
      return DocIdSetIterator.NO_MORE_DOCS;
    }
  }

  private long[] values = new long[4];
  private int[] starts = new int[4];
  private int valueCount;
  private int docLimit;
  private int docCount;

  /** Adds a value to the current document. */
  void addValue(long value) {
    values = TailArrays.growArray(values, valueCount + 1);
    values[valueCount++] = value;
  }

  /** Treats the current document's values as term IDs; sorts them by term and drops duplicates. */
  void sortTerms(TermDictionary dictionary) {
    int start = starts[docLimit];
    if (valueCount - start > 1) {
      List<Integer> ids =
          Arrays.stream(values, start, valueCount)
              .mapToObj(id -> (int) id)
              .distinct()
              .sorted(dictionary::compareTerms)
              .toList();
      valueCount = start;
      ids.forEach(this::addValue);
    }
  }

  void sortNumbers() {
    if (valueCount - starts[docLimit] > 1) {
      Arrays.sort(values, starts[docLimit], valueCount);
    }
  }

  /** Assigns the values added since the last call, if there are any, to {@code doc}. */
  void finishDocument(int doc) {
    int start = starts[docLimit];
    if (valueCount > start) {
      starts = TailArrays.growArray(starts, doc + 2);
      Arrays.fill(starts, docLimit + 1, doc + 1, start);
      starts[doc + 1] = valueCount;
      docLimit = doc + 1;
      docCount++;
    }
  }

  View createView() {
    return new View(values, starts, docLimit, docCount);
  }

  long getMemoryBytes() {
    return (long) Long.BYTES * values.length + (long) Integer.BYTES * starts.length;
  }
}
