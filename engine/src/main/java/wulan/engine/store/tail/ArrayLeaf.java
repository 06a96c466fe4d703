package wulan.engine.store.tail;

import org.apache.lucene.util.BytesRef;
import org.jspecify.annotations.Nullable;

/**
 * A leaf reader that shares its arrays with the caller, who must not modify them. An array can be
 * longer than {@code maxDoc}; its elements from there on are undefined. Thread-safe.
 */
public interface ArrayLeaf {
  /**
   * At most one value for each document.
   *
   * @param presentBits one bit for each document, or null if every document has a value
   */
  record Numbers(long[] valueByDoc, long @Nullable [] presentBits) {}

  /**
   * The ascending doc IDs {@code entries[start]}, {@code entries[start + stride]} and so on, before
   * the index {@code end}.
   *
   * @param docSet for a frequent keyword, the same documents as bits; it can end before the last
   *     word of the leaf, and its bits from {@code maxDoc} on are undefined
   */
  record Postings(int[] entries, int start, int end, int stride, long @Nullable [] docSet) {
    public int getCount() {
      return (end - start) / stride;
    }

    /** Returns the term's frequency in the document {@code entries[index]}. */
    public int getFrequency(int index) {
      return PostingLists.getFrequency(entries, index, stride);
    }
  }

  /**
   * Returns a field's doc values: numbers, or for a field of terms their term IDs. Returns null if
   * the field has no doc values, or a document has several.
   */
  @Nullable Numbers getNumbers(String field);

  /** Returns the sorted set ordinal of each term ID, or null if the field has no such values. */
  int @Nullable [] getOrdinals(String field);

  /** Returns null if no document, live or deleted, has the term. */
  @Nullable Postings getPostings(String field, BytesRef term);

  /** Returns the norms, valid for each document that has a term; null if there are none. */
  byte @Nullable [] getNorms(String field);
}
