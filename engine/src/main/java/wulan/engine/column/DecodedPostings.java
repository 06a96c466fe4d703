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
import wulan.engine.store.tail.SortedDocs;

/**
 * Postings of a sealed segment, decoded once. A frequent term is a bit set with the rank of each
 * word, and a rare one is a sorted array.
 */
final class DecodedPostings extends TermPostings {
  private static final int[] NO_INTS = {};
  static final DecodedPostings EMPTY = new DecodedPostings(NO_INTS, NO_INTS, 0);

  private final int docFreq;
  private final long @Nullable [] docSet;

  /** The doc IDs, or with {@link #docSet} the number of postings before each of its words. */
  private final int[] positions;

  /** One for each posting; empty if the term is not scored. */
  private final int[] impacts;

  /** The impacts of which one has the highest score, whatever the shard's statistics are. */
  private final int[] bestImpacts;

  /** The norm of each document of one field. */
  private static final class NormsKey extends SegmentKey<byte[]> {
    private final String field;

    NormsKey(String field) {
      super('l', field);
      this.field = field;
    }

    @Override
    protected byte[] loadValue(SearchSegment segment) throws IOException {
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

  private DecodedPostings(int[] docs, int[] impacts, int wordCount) {
    this.docFreq = docs.length;
    this.impacts = impacts;
    this.bestImpacts = selectBestImpacts(impacts);
    if (docFreq <= wordCount) {
      docSet = null;
      positions = docs;
      return;
    }
    docSet = new long[wordCount];
    for (int doc : docs) {
      DocBits.addDoc(docSet, doc);
    }
    positions = impacts.length == 0 ? NO_INTS : new int[wordCount];
    for (int i = 1; i < positions.length; i++) {
      positions[i] = positions[i - 1] + Long.bitCount(docSet[i - 1]);
    }
  }

  static DecodedPostings decodeTerm(SearchSegment segment, Term term, boolean scored)
      throws IOException {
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
    return new DecodedPostings(docs, impacts, segment.getWordCount());
  }

  long computeByteCount() {
    return this == EMPTY
        ? 0
        : 80
            + 4L * (positions.length + impacts.length + bestImpacts.length)
            + (docSet == null ? 0 : 8L * docSet.length);
  }

  @Override
  public int getDocFreq() {
    return docFreq;
  }

  @Override
  public float computeMaxScore(FieldStatistics statistics, float weight) {
    float maxScore = 0;
    for (int impact : bestImpacts) {
      maxScore = Math.max(maxScore, statistics.computeScore(weight, impact));
    }
    return maxScore;
  }

  @Override
  public void retainIn(long[] docs, int wordCount) {
    if (docSet != null) {
      DocBits.intersectSets(docs, docSet, wordCount);
    } else {
      retainListed(docs, wordCount, positions, 0, docFreq, 1);
    }
  }

  @Override
  public void addTo(long[] docs, int wordCount) {
    if (docSet != null) {
      DocBits.unionSets(docs, docSet, wordCount);
      return;
    }
    for (int doc : positions) {
      DocBits.addDoc(docs, doc);
    }
  }

  @Override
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
      index = SortedDocs.findIndex(positions, index, docFreq, 1, docs[i]);
      scores[i] =
          index < docFreq && positions[index] == docs[i]
              ? statistics.computeScore(weight, impacts[index])
              : noMatch;
    }
  }

  /** Lucene scores a document without a norm as one of length 1. */
  private static byte readNorm(@Nullable NumericDocValues norms, int doc) throws IOException {
    return norms != null && norms.advanceExact(doc) ? (byte) norms.longValue() : 1;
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
      while (index < bestCount && !dominatesImpact(best[index], impact)) {
        index++;
      }
      if (index == bestCount) {
        int keptCount = 0;
        for (int i = 0; i < bestCount; i++) {
          if (!dominatesImpact(impact, best[i])) {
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

  private static boolean dominatesImpact(int impact, int other) {
    return impact >>> 8 >= other >>> 8 && (impact & 0xFF) <= (other & 0xFF);
  }
}
