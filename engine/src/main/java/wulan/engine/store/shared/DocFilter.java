package wulan.engine.store.shared;

import java.util.Arrays;
import wulan.engine.index.DocCursor;
import wulan.engine.index.DocSet;
import wulan.engine.index.Postings;

/**
 * A Bloom filter of one term's documents that stays in the processor's cache, so that most deleted
 * documents are ruled out without a cache miss. Each thread has one.
 */
final class DocFilter {
  private static final int BITS_PER_DOC = 32;
  private static final int MIN_BIT_COUNT = 1 << 12;
  private static final int MAX_BIT_COUNT = 1 << 21;

  private static final ThreadLocal<DocFilter> CURRENT = ThreadLocal.withInitial(DocFilter::new);

  private final int[] docs = new int[DocCursor.BATCH_SIZE];
  private long[] words = {};

  /** A document's bit is its ID modulo a power of 2, so that postings fill the words in order. */
  private int wordMask;

  private DocFilter() {}

  /** Returns the calling thread's filter, with the documents of {@code postings}. */
  static DocFilter fillCurrent(Postings postings) {
    DocFilter filter = CURRENT.get();
    filter.fillWords(postings);
    return filter;
  }

  private void fillWords(Postings postings) {
    int bitCount =
        Math.clamp((long) BITS_PER_DOC * postings.getDocFreq(), MIN_BIT_COUNT, MAX_BIT_COUNT);
    int wordCount = Integer.highestOneBit(bitCount) / Long.SIZE;
    words = words.length < wordCount ? new long[wordCount] : words;
    wordMask = wordCount - 1;
    Arrays.fill(words, 0, wordCount, 0);
    for (int doc = 0; doc <= postings.getLastDoc(); ) {
      int count = postings.readDocs(doc, docs);
      for (int i = 0; i < count; i++) {
        words[(docs[i] >> DocSet.BLOCK_SHIFT) & wordMask] |= 1L << docs[i];
      }
      doc = docs[count - 1] + 1;
    }
  }

  /**
   * Appends those of {@code source[start, end)} that can be in the postings to the first {@code
   * length} elements of {@code result}, and returns the new length.
   */
  int appendCandidates(int[] source, int start, int end, int[] result, int length) {
    int count = length;
    for (int i = start; i < end; i++) {
      int doc = source[i];
      result[count] = doc;
      count += (int) (words[(doc >> DocSet.BLOCK_SHIFT) & wordMask] >>> doc) & 1;
    }
    return count;
  }
}
