package wulan.engine.store.shared;

import java.util.Arrays;
import org.apache.lucene.util.ArrayUtil;
import org.apache.lucene.util.FixedBitSet;
import wulan.engine.index.BlockKernels;
import wulan.engine.index.DocSet;
import wulan.engine.index.SortedDocs;

/**
 * The deleted documents of a shared segment, as bits and as a log in the order of their deletion. A
 * <em>position</em> is a number of deletions. Consecutive views share one copy of the bits, and
 * list the later deletions. The caller excludes concurrent writes; views and {@link #getLog} are
 * thread-safe.
 */
final class DeletedDocs {
  /** The bits are copied once for each deletion in so many blocks, which is 2 KiB for each. */
  private static final int BLOCKS_PER_RECENT_DOC = 256;

  /**
   * The first {@code position} deletions.
   *
   * @param words the earlier ones as bits; covers the segment
   * @param recentDocs the others, ascending
   */
  record View(long[] words, int[] recentDocs, int position) {
    /** Sets {@code flags[i]} to 1 if the ascending {@code docs[i]} is deleted, or else to 0. */
    void markDeleted(int[] docs, int count, int[] flags) {
      for (int i = 0; i < count; i++) {
        flags[i] = (int) (words[docs[i] >> DocSet.BLOCK_SHIFT] >>> docs[i]) & 1;
      }
      for (int next = SortedDocs.countBelow(recentDocs, recentDocs.length, docs[0]);
          next < recentDocs.length && recentDocs[next] <= docs[count - 1];
          next++) {
        int index = SortedDocs.countBelow(docs, count, recentDocs[next]);
        flags[index] |= 1 - DocSet.countIfNonZero(docs[index] ^ recentDocs[next]);
      }
    }

    void removeFrom(DocSet docs) {
      long[] target = docs.getShrinkableWords();
      if (docs.isSparse()) {
        int[] blocks = docs.getBlocks();
        for (int i = 0, count = docs.listBlocks(); i < count; i++) {
          target[blocks[i]] &= ~words[blocks[i]];
        }
      } else {
        BlockKernels.INSTANCE.intersectArray(target, docs.getStart(), docs.getEnd(), words, 0, -1L);
      }
      int startDoc = docs.getStart() << DocSet.BLOCK_SHIFT;
      for (int next = SortedDocs.countBelow(recentDocs, recentDocs.length, startDoc);
          next < recentDocs.length && recentDocs[next] >> DocSet.BLOCK_SHIFT < docs.getEnd();
          next++) {
        docs.removeDoc(recentDocs[next]);
      }
    }

    FixedBitSet createLiveDocs(int maxDoc) {
      FixedBitSet docs = new FixedBitSet(Arrays.copyOf(words, DocSet.countBlocks(maxDoc)), maxDoc);
      for (int doc : recentDocs) {
        docs.set(doc);
      }
      docs.flip(0, maxDoc);
      return docs;
    }
  }

  private long[] words = {};
  private long[] copiedWords = {};
  private int copiedCount;

  /** The deletions from {@link #copiedCount} to the last view's position, ascending. */
  private int[] recentDocs = {};

  private volatile int[] log = {};
  private int position;

  int getPosition() {
    return position;
  }

  /** Returns the deleted documents by position, at least up to that of any view. Do not modify. */
  int[] getLog() {
    return log;
  }

  /** Returns false if {@code doc} is already deleted. */
  boolean addDoc(int doc) {
    int block = doc >> DocSet.BLOCK_SHIFT;
    words = ArrayUtil.grow(words, block + 1);
    if ((words[block] & 1L << doc) != 0) {
      return false;
    }
    words[block] |= 1L << doc;
    int[] docs = log;
    if (position == docs.length) {
      docs = ArrayUtil.grow(docs);
      log = docs;
    }
    docs[position++] = doc;
    return true;
  }

  View createView(int maxDoc) {
    int blockCount = DocSet.countBlocks(maxDoc);
    if (copiedWords.length < blockCount
        || position - copiedCount > blockCount / BLOCKS_PER_RECENT_DOC) {
      copiedWords = Arrays.copyOf(words, blockCount);
      copiedCount = position;
      recentDocs = new int[0];
    } else if (copiedCount + recentDocs.length < position) {
      addRecentDocs();
    }
    return new View(copiedWords, recentDocs, position);
  }

  private void addRecentDocs() {
    int[] docs = Arrays.copyOf(recentDocs, position - copiedCount);
    for (int count = recentDocs.length; count < docs.length; count++) {
      int doc = log[copiedCount + count];
      int index = SortedDocs.countBelow(docs, count, doc);
      System.arraycopy(docs, index, docs, index + 1, count - index);
      docs[index] = doc;
    }
    recentDocs = docs;
  }
}
