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
  private int[] blocks = {};
  private int nextIndex;
  private int blockCount;

  /**
   * Starts to read {@code set}. Until the end, only {@link DocSet#removeDoc} and the set's words
   * may be used, to remove members of a batch that has been read.
   */
  public DocCursor resetCursor(DocSet set) {
    blockCount = set.listBlocks();
    blocks = set.getBlocks();
    words = set.getShrinkableWords();
    nextIndex = 0;
    return this;
  }

  /** Fills {@link #docs} and returns their number, or 0 at the end. */
  public int readBatch() {
    int count = 0;
    int index = nextIndex;
    for (; index < blockCount && count <= BATCH_SIZE - DocSet.BLOCK_SIZE; index++) {
      count = appendDocs(blocks[index], words[blocks[index]], count);
    }
    nextIndex = index;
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
    return appendBits(block, word, docs, count);
  }

  /** As {@link #appendDocs}, to any array. It writes at least 4 elements. */
  static int appendBits(int block, long word, int[] docs, int count) {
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
}
