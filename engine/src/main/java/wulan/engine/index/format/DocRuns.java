package wulan.engine.index.format;

import java.util.Arrays;
import org.apache.lucene.util.ArrayUtil;
import wulan.engine.index.DocCursor;
import wulan.engine.index.DocSet;
import wulan.engine.index.Postings;
import wulan.engine.index.SortedDocs;

/**
 * A term's documents as ranges of consecutive IDs, which is what a sort key after the first has.
 * Filtering by them reads no posting, and skips the blocks between them. Immutable.
 *
 * @param boundaries ascending: the first document of a run, the one after its last, and so on;
 *     empty if the term has too many runs
 * @param blockKinds with many runs, 2 bits for each block up to the last run's: the lower is set if
 *     its first document is in a run, and the higher if it has a later boundary. Otherwise empty
 */
record DocRuns(long termId, int[] boundaries, long[] blockKinds) {
  /** Searching fewer boundaries takes no longer than reading a block's kind. */
  private static final int MIN_KIND_BOUNDARY_COUNT = 64;

  private static final int KINDS_PER_WORD = Long.SIZE / 2;

  /** A run costs about as much as intersecting this many blocks of a bitmap. */
  private static final int MIN_BLOCKS_PER_RUN = 4;

  private static final int MIN_DOCS_PER_RUN = 32;

  /** The same for a term in most documents, whose short gaps narrow no span. */
  private static final int MIN_BLOCKS_PER_GAP = 64;

  static DocRuns findRuns(Postings postings) {
    int docCount = postings.getLastDoc() - postings.getFirstDoc();
    int blocksPerRun =
        postings.getDocFreq() > docCount / 2 ? MIN_BLOCKS_PER_GAP : MIN_BLOCKS_PER_RUN;
    int maxRunCount =
        Math.min(
            postings.getDocFreq() / MIN_DOCS_PER_RUN,
            (docCount >> DocSet.BLOCK_SHIFT) / blocksPerRun);
    int[] docs = new int[DocCursor.BATCH_SIZE];
    int[] boundaries = {};
    int length = 0;
    for (int nextDoc = 0; nextDoc <= postings.getLastDoc(); ) {
      for (int i = 0, count = postings.readDocs(nextDoc, docs); i < count; i++) {
        if (length == 0 || docs[i] != nextDoc) {
          if (length == 2 * maxRunCount) {
            return new DocRuns(postings.getTermId(), new int[0], new long[0]);
          }
          length += 2;
          boundaries = ArrayUtil.grow(boundaries, length);
          boundaries[length - 2] = docs[i];
        }
        nextDoc = docs[i] + 1;
        boundaries[length - 1] = nextDoc;
      }
    }
    boundaries = Arrays.copyOf(boundaries, length);
    boolean hasKinds =
        length >= MIN_KIND_BOUNDARY_COUNT
            && postings.getDocFreq() > postings.getLastDoc() >> DocSet.BLOCK_SHIFT;
    return new DocRuns(
        postings.getTermId(), boundaries, hasKinds ? computeKinds(boundaries) : new long[0]);
  }

  private static long[] computeKinds(int[] boundaries) {
    int blockCount = DocSet.countBlocks(boundaries[boundaries.length - 1]);
    long[] kinds = new long[Math.ceilDiv(blockCount, KINDS_PER_WORD)];
    for (int block = 0, index = 0; block < blockCount; block++) {
      index =
          SortedDocs.findIndex(
              boundaries, index, boundaries.length, 1, (block << DocSet.BLOCK_SHIFT) + 1);
      long kind = (index & 1L) + (boundaries[index] >> DocSet.BLOCK_SHIFT == block ? 2 : 0);
      kinds[block / KINDS_PER_WORD] |= kind << (2 * block);
    }
    return kinds;
  }

  /** Returns the number of boundaries up to {@code doc}, which is odd if it is in a run. */
  private int countBoundaries(int doc) {
    return SortedDocs.countBelow(boundaries, boundaries.length, doc + 1);
  }

  /**
   * As {@link #countBoundaries(int)}, given that there are at least {@code fromIndex}, and few
   * more.
   */
  private int countBoundaries(int fromIndex, int doc) {
    return SortedDocs.findIndex(boundaries, fromIndex, boundaries.length, 1, doc + 1);
  }

  /** Removes the blocks before the first run in the span of {@code docs}, and after the last. */
  void narrowSpan(DocSet docs) {
    int first = countBoundaries(docs.getStart() << DocSet.BLOCK_SHIFT) & -2;
    int end = (countBoundaries((docs.getEnd() << DocSet.BLOCK_SHIFT) - 1) + 1) & -2;
    if (first >= end) {
      docs.narrowSpan(0, 0);
    } else {
      docs.narrowSpan(
          boundaries[first] >> DocSet.BLOCK_SHIFT, DocSet.countBlocks(boundaries[end - 1]));
    }
  }

  void retainIn(DocSet docs) {
    narrowSpan(docs);
    long[] words = docs.getShrinkableWords();
    if (docs.isSparse()) {
      retainListed(docs.listBlocks(), docs.getBlocks(), words);
      return;
    }
    int endDoc = docs.getEnd() << DocSet.BLOCK_SHIFT;
    int doc = docs.getStart() << DocSet.BLOCK_SHIFT;
    for (int index = countBoundaries(doc); doc < endDoc; index++) {
      int nextDoc = index == boundaries.length ? endDoc : Math.min(endDoc, boundaries[index]);
      if (index % 2 == 0) {
        clearRange(words, doc, nextDoc);
      }
      doc = nextDoc;
    }
  }

  private void retainListed(int count, int[] blocks, long[] words) {
    int index = 0;
    for (int i = 0; i < count; i++) {
      long kind =
          blockKinds.length == 0 ? 2 : blockKinds[blocks[i] / KINDS_PER_WORD] >>> (2 * blocks[i]);
      if ((kind & 2) == 0) {
        words[blocks[i]] &= -(kind & 1);
        continue;
      }
      int firstDoc = blocks[i] << DocSet.BLOCK_SHIFT;
      index = countBoundaries(index, firstDoc);
      long mask = -(index & 1);
      for (;
          index < boundaries.length && boundaries[index] < firstDoc + DocSet.BLOCK_SIZE;
          index++) {
        mask ^= -1L << boundaries[index];
      }
      words[blocks[i]] &= mask;
    }
  }

  /** Clears the non-empty range {@code [fromDoc, toDoc)}. */
  private static void clearRange(long[] words, int fromDoc, int toDoc) {
    int firstBlock = fromDoc >> DocSet.BLOCK_SHIFT;
    int lastBlock = (toDoc - 1) >> DocSet.BLOCK_SHIFT;
    long firstMask = -1L << fromDoc;
    long lastMask = -1L >>> -toDoc;
    if (firstBlock == lastBlock) {
      words[firstBlock] &= ~(firstMask & lastMask);
    } else {
      words[firstBlock] &= ~firstMask;
      Arrays.fill(words, firstBlock + 1, lastBlock, 0);
      words[lastBlock] &= ~lastMask;
    }
  }
}
