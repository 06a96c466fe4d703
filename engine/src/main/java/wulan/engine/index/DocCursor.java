package wulan.engine.index;

/**
 * Reads a {@link DocSet} in batches of ascending doc IDs. A loop over a batch has no unpredictable
 * branch, so the processor overlaps its cache misses. Reusable; used by one thread.
 */
public final class DocCursor {
  public static final int BATCH_SIZE = 256;

  /** The current batch. */
  public final int[] docs = new int[BATCH_SIZE];

  /** The output of {@link #readValues}. */
  public final long[] values = new long[BATCH_SIZE];

  private long[] words = {};
  private int nextBlock;
  private int endBlock;

  /** Starts to read {@code set}. The members of a batch that has been read may leave the set. */
  public DocCursor resetCursor(DocSet set) {
    words = set.getWords();
    nextBlock = set.getStart();
    endBlock = set.getEnd();
    return this;
  }

  /** Fills {@link #docs} and returns their number, or 0 at the end. */
  public int readBatch() {
    int count = 0;
    int block = nextBlock;
    for (; block < endBlock && count <= BATCH_SIZE - DocSet.BLOCK_SIZE; block++) {
      if ((block & 7) == 0 && block + 8 <= endBlock && isEmptyRun(block)) {
        block += 7;
      } else {
        count = appendDocs(block, words[block], count);
      }
    }
    nextBlock = block;
    return count;
  }

  /**
   * As {@link #readBatch}, and copies each document's value to {@link #values}. Every member of the
   * set has a value in {@code column}.
   */
  public int readValues(Column column) {
    int count = readBatch();
    column.readValues(docs, count, values);
    return count;
  }

  /**
   * Writes the members of one block to {@link #docs} from index {@code count} on, where 64 elements
   * must be free, and returns the index after them.
   */
  public int appendDocs(int block, long word, int count) {
    int base = block << DocSet.BLOCK_SHIFT;
    int end = count + Long.bitCount(word);
    long remaining = word;
    // Most words of a filtered set have few bits. Writing past them avoids mispredicted branches.
    for (int i = 0; i < 4; i++, remaining &= remaining - 1) {
      docs[count + i] = base + Long.numberOfTrailingZeros(remaining);
    }
    for (int i = count + 4; i < end; i++, remaining &= remaining - 1) {
      docs[i] = base + Long.numberOfTrailingZeros(remaining);
    }
    return end;
  }

  /** Returns whether the 8 words from {@code block} on are 0, which then take only one branch. */
  private boolean isEmptyRun(int block) {
    long union = 0;
    for (int i = 0; i < 8; i++) {
      union |= words[block + i];
    }
    return union == 0;
  }
}
