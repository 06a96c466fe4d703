package wulan.engine.index;

import org.jspecify.annotations.Nullable;

/**
 * The documents of one segment that have one term, deleted ones included. There is at least one.
 * Immutable and thread-safe.
 */
public interface Postings {
  long NO_TERM_ID = -1;

  int getDocFreq();

  int getFirstDoc();

  int getLastDoc();

  /**
   * Returns about which share of the documents in the parts that {@link #narrowSpan} keeps match.
   */
  default float estimateDensity() {
    return getDocFreq() / (getLastDoc() - getFirstDoc() + 1f);
  }

  /** Removes from both ends of the span of {@code docs} blocks without a posting. */
  default void narrowSpan(DocSet docs) {
    docs.narrowSpan(getFirstDoc() >> DocSet.BLOCK_SHIFT, (getLastDoc() >> DocSet.BLOCK_SHIFT) + 1);
  }

  /**
   * Returns a number that identifies the field and the term in a segment file, or {@link
   * #NO_TERM_ID}.
   */
  default long getTermId() {
    return NO_TERM_ID;
  }

  /** Requires a {@link #getTermId}. */
  default boolean containsDoc(int doc) {
    throw new UnsupportedOperationException("these postings have no term ID");
  }

  /**
   * Moves the term's documents among {@code count} {@code docs}, which are in any order and at most
   * {@link DocCursor#BATCH_SIZE}, to the front, and returns their number. Requires a {@link
   * #getTermId}.
   */
  default int selectMembers(int[] docs, int count) {
    throw new UnsupportedOperationException("these postings have no term ID");
  }

  /**
   * Returns how many of one term's documents are set in {@code words}, which covers the segment.
   */
  default int countMembers(long[] words) {
    throw new UnsupportedOperationException("these postings are not those of one term");
  }

  /**
   * Fills {@code docs} with one term's documents from {@code firstDoc} on, as far as there are any,
   * and returns their number.
   */
  default int readDocs(int firstDoc, int[] docs) {
    throw new UnsupportedOperationException("these postings are not those of one term");
  }

  /** Removes from {@code docs} the documents without the term. */
  void retainIn(DocSet docs);

  /** Adds the documents in the span of {@code docs} that have the term. */
  void addTo(DocSet docs);

  /**
   * Sets {@code frequencies[i]} to the term's frequency in the ascending {@code docs[i]}, or to 0.
   * Without frequencies in the field, a document with the term has the frequency 1.
   */
  void readFrequencies(int[] docs, int count, int[] frequencies);

  /**
   * Returns {@link Impacts} of which one scores at least as high as any posting, whatever the
   * shard's statistics are. The caller does not modify them.
   */
  int[] getBestImpacts();

  /**
   * Reads the positions in the ascending {@code docs[start]} to {@code docs[end - 1]}, of which
   * some can lack the term. Returns the index before which it has stopped, which is above {@code
   * start}. The postings are those of one term in a field with positions.
   */
  default int readPositions(int[] docs, int start, int end, PositionBatch batch) {
    throw new UnsupportedOperationException("these postings have no positions");
  }

  /** Returns these postings, or cheaper ones with at least their documents and frequencies. */
  default Postings getApproximation() {
    return this;
  }

  /** Queues the postings if they are short. */
  default void prefetchPostings(Prefetcher prefetcher) {}

  /** Returns null unless the term is frequent, and few of its postings score above the others. */
  default @Nullable TopTier findTopTier() {
    return null;
  }

  /**
   * A term's postings with the highest impacts.
   *
   * @param docs their documents; its frequencies and impacts are undefined
   * @param otherImpacts the {@link #getBestImpacts} of the term's other postings
   */
  record TopTier(Postings docs, int[] otherImpacts) {}
}
