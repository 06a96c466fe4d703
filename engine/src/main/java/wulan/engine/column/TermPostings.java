package wulan.engine.column;

import java.io.IOException;
import java.util.Arrays;
import org.apache.lucene.index.Term;
import wulan.engine.store.tail.ArrayLeaf;

/**
 * The postings of one term in one segment, deleted documents included. Immutable.
 *
 * <p>An <em>impact</em> is a posting's frequency shifted left by 8 bits, plus the document's norm.
 */
public abstract sealed class TermPostings permits DecodedPostings, SharedPostings {
  private static final int MAX_FREQUENCY = (1 << 24) - 1;

  /** Finds the postings of one term in any segment. */
  public static final class Key extends SegmentKey<TermPostings> {
    private final Term term;
    private final boolean scored;

    /** Unless {@code scored}, the postings only match. */
    public Key(Term term, boolean scored) {
      super(scored ? 'P' : 'p', term.field(), term.bytes());
      this.term = term;
      this.scored = scored;
    }

    @Override
    protected TermPostings loadValue(SearchSegment segment) throws IOException {
      ArrayLeaf arrays = segment.getArrays();
      if (arrays == null) {
        return DecodedPostings.decodeTerm(segment, term, scored);
      }
      ArrayLeaf.Postings postings = arrays.getPostings(term.field(), term.bytes());
      return postings == null
          ? DecodedPostings.EMPTY
          : new SharedPostings(postings, scored ? arrays.getNorms(term.field()) : null);
    }

    /** Postings are many and quick to load, so they leave first. */
    @Override
    int getRetainedSweepCount() {
      return 1;
    }

    @Override
    protected long computeByteCount(TermPostings postings) {
      return ((DecodedPostings) postings).computeByteCount();
    }
  }

  public abstract int getDocFreq();

  /** Returns at least the highest score of a posting. There is at least one. */
  public abstract float computeMaxScore(FieldStatistics statistics, float weight);

  /** Removes from {@code docs} the documents without the term. */
  public abstract void retainIn(long[] docs, int wordCount);

  /** Adds the documents with the term to {@code docs}, and any bits past the segment's end. */
  public abstract void addTo(long[] docs, int wordCount);

  /**
   * Sets {@code scores[i]} to the score of the ascending {@code docs[i]}, or to {@code noMatch}.
   */
  public abstract void computeScores(
      FieldStatistics statistics,
      float weight,
      int[] docs,
      int count,
      float[] scores,
      float noMatch);

  static int toImpact(int frequency, int norm) {
    return Math.min(frequency, MAX_FREQUENCY) << 8 | (norm & 0xFF);
  }

  /**
   * Keeps in {@code docs} only the ascending {@code list[start]}, {@code list[start + stride]} and
   * so on.
   */
  static void retainListed(long[] docs, int wordCount, int[] list, int start, int end, int stride) {
    int nextWord = 0;
    for (int i = start; i < end; ) {
      int word = list[i] >> 6;
      long mask = 0;
      for (; i < end && list[i] >> 6 == word; i += stride) {
        mask |= 1L << list[i];
      }
      Arrays.fill(docs, nextWord, word, 0);
      docs[word] &= mask;
      nextWord = word + 1;
    }
    Arrays.fill(docs, nextWord, wordCount, 0);
  }
}
