package wulan.engine.column;

import org.apache.lucene.search.DocIdSetIterator;

/** Operations on the first {@code wordCount} words of a set of doc IDs, one bit for each. */
public final class DocBits {
  private DocBits() {}

  public static boolean containsDoc(long[] words, int doc) {
    return (words[doc >> 6] & (1L << doc)) != 0;
  }

  public static void addDoc(long[] words, int doc) {
    words[doc >> 6] |= 1L << doc;
  }

  public static void removeDoc(long[] words, int doc) {
    words[doc >> 6] &= ~(1L << doc);
  }

  public static int countDocs(long[] words, int wordCount) {
    int count = 0;
    for (int i = 0; i < wordCount; i++) {
      count += Long.bitCount(words[i]);
    }
    return count;
  }

  public static boolean isEmpty(long[] words, int wordCount) {
    for (int i = 0; i < wordCount; i++) {
      if (words[i] != 0) {
        return false;
      }
    }
    return true;
  }

  public static void intersectSets(long[] target, long[] other, int wordCount) {
    for (int i = 0; i < wordCount; i++) {
      target[i] &= other[i];
    }
  }

  public static void unionSets(long[] target, long[] other, int wordCount) {
    for (int i = 0; i < wordCount; i++) {
      target[i] |= other[i];
    }
  }

  public static void subtractSet(long[] target, long[] other, int wordCount) {
    for (int i = 0; i < wordCount; i++) {
      target[i] &= ~other[i];
    }
  }

  /** Returns the lowest member from {@code doc} on, or {@link DocIdSetIterator#NO_MORE_DOCS}. */
  public static int findNext(long[] words, int wordCount, int doc) {
    long mask = -1L << doc;
    for (int i = doc >> 6; i < wordCount; i++, mask = -1L) {
      if ((words[i] & mask) != 0) {
        return (i << 6) + Long.numberOfTrailingZeros(words[i] & mask);
      }
    }
    return DocIdSetIterator.NO_MORE_DOCS;
  }
}
