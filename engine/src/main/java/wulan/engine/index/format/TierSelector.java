package wulan.engine.index.format;

import java.util.Arrays;
import org.apache.lucene.util.ArrayUtil;
import org.apache.lucene.util.SmallFloat;
import org.jspecify.annotations.Nullable;
import wulan.engine.column.FieldStatistics;
import wulan.engine.index.Impacts;

/**
 * Selects the top tier of a frequent term: its postings with the highest BM25 scores under the
 * segment's own statistics. A search that has ranked them can bound the others much lower. The
 * selection changes only the speed of searches. Used by one thread.
 */
final class TierSelector {
  /** Scoring all postings of a rarer term costs no more than a further pass. */
  private static final int MIN_DOC_FREQ = 256;

  /** The tier has at most one in this many of the postings. */
  private static final int TIER_DIVISOR = 16;

  /** A posting's score as a share of the term's weight is rounded to this many levels. */
  private static final int LEVEL_COUNT = 128;

  private final byte[] normByDoc;
  private final int[] countsByLevel = new int[LEVEL_COUNT + 1];
  private @Nullable FieldStatistics statistics;
  private byte[] levels = {};
  private int[] topDocs = {};

  TierSelector(byte[] normByDoc) {
    this.normByDoc = normByDoc;
  }

  /** Returns the ascending documents of the last tier. */
  int[] getTopDocs() {
    return topDocs;
  }

  /**
   * Returns the size of the tier, or 0 if the term has none. If it has one, the other postings are
   * added to {@code otherImpacts}.
   */
  int selectTopTier(PostingBuffer postings, Impacts otherImpacts) {
    int docCount = postings.docCount;
    if (docCount < MIN_DOC_FREQ) {
      return 0;
    }
    FieldStatistics scorer = getStatistics();
    levels = ArrayUtil.growNoCopy(levels, docCount);
    Arrays.fill(countsByLevel, 0);
    for (int rank = 0; rank < docCount; rank++) {
      int level =
          (int)
              scorer.computeScore(
                  LEVEL_COUNT, getFrequency(postings, rank), getNorm(postings, rank));
      levels[rank] = (byte) level;
      countsByLevel[level]++;
    }
    int topCount = 0;
    int otherLevel = LEVEL_COUNT;
    while (topCount + countsByLevel[otherLevel] <= docCount / TIER_DIVISOR) {
      topCount += countsByLevel[otherLevel--];
    }
    topDocs = ArrayUtil.growNoCopy(topDocs, topCount);
    for (int rank = 0, index = 0; topCount > 0 && rank < docCount; rank++) {
      if (Byte.toUnsignedInt(levels[rank]) > otherLevel) {
        topDocs[index++] = postings.docs[rank];
      } else {
        otherImpacts.addPosting(getFrequency(postings, rank), getNorm(postings, rank));
      }
    }
    return topCount;
  }

  /** A document without the field counts as one of length 1, which is close enough. */
  private FieldStatistics getStatistics() {
    if (statistics == null) {
      long tokenCount = 1;
      for (byte norm : normByDoc) {
        tokenCount += SmallFloat.byte4ToInt(norm);
      }
      statistics = new FieldStatistics("", normByDoc.length, tokenCount);
    }
    return statistics;
  }

  private static int getFrequency(PostingBuffer postings, int rank) {
    return postings.frequencies[rank];
  }

  private int getNorm(PostingBuffer postings, int rank) {
    return Byte.toUnsignedInt(normByDoc[postings.docs[rank]]);
  }
}
