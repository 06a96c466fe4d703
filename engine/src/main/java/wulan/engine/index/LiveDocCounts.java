package wulan.engine.index;

import java.util.concurrent.atomic.AtomicLongArray;
import org.apache.lucene.util.FixedBitSet;

/**
 * For the frequent terms that searches have scored in one segment file, the number of live
 * documents at some position of the {@link DeletionLog}. It takes at most a byte for each document
 * of a large segment. Thread-safe: a slot's key never changes, and its value is one atomic long.
 */
public final class LiveDocCounts {
  /** Counting fewer postings costs about as much as a cache miss on the table. */
  static final int MIN_DOC_FREQ = 64;

  /** Testing one deleted document costs as much as counting this many postings or blocks. */
  private static final int POSTINGS_PER_TEST = 16;

  private static final int MIN_SLOT_COUNT = 64;
  private static final int MIN_DOCS_PER_SLOT = 16;

  /** A term whose first slots are all taken makes the table start again. */
  private static final int MAX_PROBE_COUNT = 16;

  private static final long HASH_MULTIPLIER = 0x9E3779B97F4A7C15L;

  /** Pairs of a term's ID plus 1, and its position above its count. 0 is empty for both. */
  private volatile AtomicLongArray slots = new AtomicLongArray(0);

  LiveDocCounts() {}

  /**
   * Returns the number of {@code liveDocs}, which are those of {@code log}, in {@code postings}.
   */
  int countDocs(Postings postings, FixedBitSet liveDocs, DeletionLog.View log) {
    AtomicLongArray table = slots;
    int valueIndex = findValueIndex(table, postings.getTermId() + 1);
    if (valueIndex < 0) {
      int maxSlotCount = Integer.highestOneBit(liveDocs.length() / MIN_DOCS_PER_SLOT);
      slots =
          new AtomicLongArray(
              2 * Math.max(MIN_SLOT_COUNT, Math.min(maxSlotCount, 2 * table.length())));
      return postings.countMembers(liveDocs.getBits());
    }
    // A view has at least one deletion, so the position 0 marks a slot without a value.
    long value = table.getOpaque(valueIndex);
    int position = (int) (value >>> Integer.SIZE);
    if (position == log.end()) {
      return (int) value;
    }
    int blockCount = (postings.getLastDoc() - postings.getFirstDoc()) >> DocSet.BLOCK_SHIFT;
    boolean isRecent =
        position > 0
            && log.coversPosition(position)
            && (log.end() - position - 1) * POSTINGS_PER_TEST
                <= Math.min(postings.getDocFreq(), blockCount);
    int docCount = isRecent ? (int) value : postings.countMembers(liveDocs.getBits());
    for (int next = position; isRecent && next < log.end(); next++) {
      docCount -= postings.containsDoc(log.getDoc(next)) ? 1 : 0;
    }
    if (position < log.end()) {
      table.setOpaque(valueIndex, (long) log.end() << Integer.SIZE | docCount);
    }
    return docCount;
  }

  /** Returns the index of the value of {@code key}, which it adds; -1 if the table is too full. */
  private static int findValueIndex(AtomicLongArray table, long key) {
    int index = (int) ((key * HASH_MULTIPLIER) >>> Integer.SIZE) << 1;
    for (int probe = 0; probe < MAX_PROBE_COUNT && table.length() > 0; probe++, index += 2) {
      index &= table.length() - 1;
      long found = table.getOpaque(index);
      if (found == key || (found == 0 && table.compareAndSet(index, 0, key))) {
        return index + 1;
      }
    }
    return -1;
  }
}
