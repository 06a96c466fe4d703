package wulan.engine.store.shared;

import java.util.Arrays;
import org.apache.lucene.util.ArrayUtil;
import org.apache.lucene.util.FixedBitSet;
import wulan.engine.index.BlockKernels;
import wulan.engine.index.DocSet;

/**
 * The deleted documents of a shared segment, as bits and as a log in the order of their deletion. A
 * <em>position</em> is a number of deletions. Consecutive views share one copy of the bits, and
 * read the later deletions from the log. The caller excludes concurrent writes; views and {@link
 * #getLog} are thread-safe.
 */
final class DeletedDocs {
  /** The bits are copied once for each deletion in so many blocks, which is 2 KiB for each. */
  private static final int BLOCKS_PER_RECENT_DOC = 256;

  /**
   * The first {@code position} deletions.
   *
   * @param words the first {@code copiedCount} deletions as bits; covers the segment
   * @param log has the other deletions, by position
   */
  record View(long[] words, int copiedCount, int[] log, int position) {
    /** Sets {@code flags[i]} to 1 if the ascending {@code docs[i]} is deleted, or else to 0. */
    void markDeleted(int[] docs, int count, int[] flags) {
      for (int i = 0; i < count; i++) {
        flags[i] = (int) (words[docs[i] >> DocSet.BLOCK_SHIFT] >>> docs[i]) & 1;
      }
      for (int next = copiedCount; next < position; next++) {
        int doc = log[next];
        int index =
            doc < docs[0] || doc > docs[count - 1] ? -1 : Arrays.binarySearch(docs, 0, count, doc);
        if (index >= 0) {
          flags[index] = 1;
        }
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
      int start = docs.getStart();
      int length = docs.getEnd() - start;
      for (int next = copiedCount; next < position; next++) {
        if (Integer.compareUnsigned((log[next] >> DocSet.BLOCK_SHIFT) - start, length) < 0) {
          docs.removeDoc(log[next]);
        }
      }
    }

    FixedBitSet createLiveDocs(int maxDoc) {
      FixedBitSet docs = new FixedBitSet(Arrays.copyOf(words, DocSet.countBlocks(maxDoc)), maxDoc);
      for (int next = copiedCount; next < position; next++) {
        docs.set(log[next]);
      }
      docs.flip(0, maxDoc);
      return docs;
    }
  }

  private long[] words = {};
  private long[] copiedWords = {};
  private int copiedCount;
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
    }
    return new View(copiedWords, copiedCount, log, position);
  }
}
