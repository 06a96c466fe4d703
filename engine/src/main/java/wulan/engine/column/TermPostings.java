package wulan.engine.column;

import java.io.IOException;
import java.util.Arrays;
import org.apache.lucene.index.LeafReader;
import org.apache.lucene.index.NumericDocValues;
import org.apache.lucene.index.PostingsEnum;
import org.apache.lucene.index.Term;
import org.apache.lucene.index.Terms;
import org.apache.lucene.index.TermsEnum;
import org.apache.lucene.util.ArrayUtil;
import org.jspecify.annotations.Nullable;
import wulan.engine.store.tail.ArrayLeaf;

/**
 * The decoded postings of one term in one segment, deleted documents included. Immutable.
 *
 * <p>An <em>impact</em> is a posting's frequency shifted left by 8 bits, plus the document's norm.
 * A frequent term is a bit set with the rank of each word, and a rare one is a sorted array.
 */
public final class TermPostings {
  /** The impact of a document that does not have the term. */
  public static final int NO_IMPACT = 0;

  private static final int MAX_FREQUENCY = (1 << 24) - 1;
  private static final int[] NO_INTS = {};
  private static final TermPostings EMPTY = new TermPostings(NO_INTS, NO_INTS, 0, 0);

  private final int docFreq;
  private final long @Nullable [] docSet;

  /** The doc IDs, or with {@link #docSet} the number of postings before each of its words. */
  private final int[] positions;

  /** One for each posting; empty if the key is not scored. */
  private final int[] impacts;

  /** The impacts of which one has the highest score, whatever the shard's statistics are. */
  private final int[] bestImpacts;

  /** Finds the postings of one term in any segment. */
  public static final class Key extends SegmentKey<TermPostings> {
    private final Term term;
    private final boolean scored;

    public Key(Term term, boolean scored) {
      super(scored ? 'P' : 'p', term.field(), term.bytes());
      this.term = term;
      this.scored = scored;
    }

    @Override
    protected TermPostings load(SearchSegment segment) throws IOException {
      ArrayLeaf arrays = segment.getArrays();
      return arrays != null ? copyPostings(arrays, segment) : decodePostings(segment);
    }

    @Override
    protected long computeByteCount(TermPostings postings) {
      return postings == EMPTY
          ? 0
          : 80L
              + 4L
                  * (postings.positions.length
                      + postings.impacts.length
                      + postings.bestImpacts.length)
              + (postings.docSet == null ? 0 : 8L * postings.docSet.length);
    }

    private TermPostings copyPostings(ArrayLeaf arrays, SearchSegment segment) {
      ArrayLeaf.Postings postings = arrays.getPostings(term.field(), term.bytes());
      if (postings == null) {
        return EMPTY;
      }
      byte[] norms = scored ? arrays.getNorms(term.field()) : null;
      int[] docs = new int[postings.getCount()];
      int[] impacts = scored ? new int[docs.length] : NO_INTS;
      for (int i = 0, index = postings.start(); i < docs.length; i++, index += postings.stride()) {
        docs[i] = postings.entries()[index];
        if (scored) {
          impacts[i] = toImpact(postings.getFrequency(index), norms == null ? 1 : norms[docs[i]]);
        }
      }
      return new TermPostings(docs, impacts, docs.length, segment.getWordCount());
    }

    private TermPostings decodePostings(SearchSegment segment) throws IOException {
      LeafReader reader = segment.getLeaf().reader();
      TermsEnum terms = Terms.getTerms(reader, term.field()).iterator();
      if (!terms.seekExact(term.bytes())) {
        return EMPTY;
      }
      PostingsEnum postings = terms.postings(null, scored ? PostingsEnum.FREQS : PostingsEnum.NONE);
      byte[] cachedNorms = scored ? segment.findValue(new NormsKey(term.field()), 1) : null;
      NumericDocValues norms =
          scored && cachedNorms == null ? reader.getNormValues(term.field()) : null;
      int[] docs = new int[terms.docFreq()];
      int[] impacts = scored ? new int[docs.length] : NO_INTS;
      for (int i = 0; i < docs.length; i++) {
        docs[i] = postings.nextDoc();
        if (scored) {
          impacts[i] =
              toImpact(
                  postings.freq(),
                  cachedNorms != null ? cachedNorms[docs[i]] : readNorm(norms, docs[i]));
        }
      }
      return new TermPostings(docs, impacts, docs.length, segment.getWordCount());
    }

    private static int toImpact(int frequency, int norm) {
      return Math.min(frequency, MAX_FREQUENCY) << 8 | (norm & 0xFF);
    }
  }

  /** The norm of each document of one field. */
  private static final class NormsKey extends SegmentKey<byte[]> {
    private final String field;

    NormsKey(String field) {
      super('l', field);
      this.field = field;
    }

    @Override
    protected byte[] load(SearchSegment segment) throws IOException {
      NumericDocValues norms = segment.getLeaf().reader().getNormValues(field);
      byte[] normByDoc = new byte[segment.getMaxDoc()];
      for (int doc = 0; doc < normByDoc.length; doc++) {
        normByDoc[doc] = readNorm(norms, doc);
      }
      return normByDoc;
    }

    @Override
    protected long computeByteCount(byte[] normByDoc) {
      return normByDoc.length;
    }
  }

  /** Lucene scores a document without a norm as one of length 1. */
  private static byte readNorm(@Nullable NumericDocValues norms, int doc) throws IOException {
    return norms != null && norms.advanceExact(doc) ? (byte) norms.longValue() : 1;
  }

  private TermPostings(int[] docs, int[] impacts, int docFreq, int wordCount) {
    this.docFreq = docFreq;
    this.impacts = impacts;
    this.bestImpacts = selectBestImpacts(impacts);
    if (docFreq <= wordCount) {
      docSet = null;
      positions = docs;
      return;
    }
    docSet = new long[wordCount];
    for (int doc : docs) {
      DocBits.add(docSet, doc);
    }
    positions = impacts.length == 0 ? NO_INTS : new int[wordCount];
    for (int i = 1; i < positions.length; i++) {
      positions[i] = positions[i - 1] + Long.bitCount(docSet[i - 1]);
    }
  }

  /**
   * Returns the index of the first element of {@code docs[start, end)} that is at least {@code
   * doc}.
   */
  public static int findIndex(int[] docs, int start, int end, int doc) {
    int step = 1;
    int low = start;
    while (low + step <= end && docs[low + step - 1] < doc) {
      low += step;
      step *= 2;
    }
    for (step /= 2; step > 0; step /= 2) {
      if (low + step <= end && docs[low + step - 1] < doc) {
        low += step;
      }
    }
    return low;
  }

  public int getDocFreq() {
    return docFreq;
  }

  /** Returns the highest score of a posting. There is at least one. */
  public float computeMaxScore(FieldStatistics statistics, float weight) {
    float maxScore = 0;
    for (int impact : bestImpacts) {
      maxScore = Math.max(maxScore, statistics.computeScore(weight, impact));
    }
    return maxScore;
  }

  /** Removes from {@code docs} the documents without the term. */
  public void retainIn(long[] docs, int wordCount) {
    if (docSet != null) {
      DocBits.intersect(docs, docSet, wordCount);
      return;
    }
    int nextWord = 0;
    for (int i = 0; i < docFreq; ) {
      int word = positions[i] >> 6;
      long mask = 0;
      for (; i < docFreq && positions[i] >> 6 == word; i++) {
        mask |= 1L << positions[i];
      }
      Arrays.fill(docs, nextWord, word, 0);
      docs[word] &= mask;
      nextWord = word + 1;
    }
    Arrays.fill(docs, nextWord, wordCount, 0);
  }

  /** Adds the documents with the term to {@code docs}. */
  public void addTo(long[] docs, int wordCount) {
    if (docSet != null) {
      DocBits.unite(docs, docSet, wordCount);
      return;
    }
    for (int doc : positions) {
      DocBits.add(docs, doc);
    }
  }

  /**
   * Sets {@code scores[i]} to the score of the ascending {@code docs[i]}, or to {@code noMatch}.
   */
  public void computeScores(
      FieldStatistics statistics,
      float weight,
      int[] docs,
      int count,
      float[] scores,
      float noMatch) {
    if (docSet != null) {
      for (int i = 0; i < count; i++) {
        int doc = docs[i];
        long word = docSet[doc >> 6];
        scores[i] =
            (word & (1L << doc)) == 0
                ? noMatch
                : statistics.computeScore(
                    weight, impacts[positions[doc >> 6] + Long.bitCount(word & ((1L << doc) - 1))]);
      }
      return;
    }
    int index = 0;
    for (int i = 0; i < count; i++) {
      index = findIndex(positions, index, docFreq, docs[i]);
      scores[i] =
          index < docFreq && positions[index] == docs[i]
              ? statistics.computeScore(weight, impacts[index])
              : noMatch;
    }
  }

  /** Keeps the impacts that no other one equals or beats in both frequency and shortness. */
  private static int[] selectBestImpacts(int[] impacts) {
    if (impacts.length <= 4) {
      return impacts;
    }
    int[] best = new int[4];
    int bestCount = 0;
    for (int impact : impacts) {
      int index = 0;
      while (index < bestCount && !dominates(best[index], impact)) {
        index++;
      }
      if (index == bestCount) {
        int keptCount = 0;
        for (int i = 0; i < bestCount; i++) {
          if (!dominates(impact, best[i])) {
            best[keptCount++] = best[i];
          }
        }
        best = ArrayUtil.grow(best, keptCount + 1);
        best[keptCount] = impact;
        bestCount = keptCount + 1;
      }
    }
    return Arrays.copyOf(best, bestCount);
  }

  private static boolean dominates(int impact, int other) {
    return impact >>> 8 >= other >>> 8 && (impact & 0xFF) <= (other & 0xFF);
  }
}
