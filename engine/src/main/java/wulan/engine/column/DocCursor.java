package wulan.engine.column;

/**
 * Reads a {@link DocBits} set in batches of ascending doc IDs. A loop over a batch has no
 * unpredictable branch, so the processor overlaps its cache misses. Reusable; used by one thread.
 */
public final class DocCursor {
  public static final int BATCH_SIZE = 256;

  /** The current batch. */
  public final int[] docs = new int[BATCH_SIZE];

  /** The output of {@link #gatherValues}. */
  public final long[] values = new long[BATCH_SIZE];

  private long[] words = {};
  private int remainingWordCount;
  private int wordIndex;
  private int direction;

  /**
   * With {@code backwards}, the words are read from the last to the first, so IDs do not ascend.
   */
  public DocCursor resetCursor(long[] newWords, int wordCount, boolean backwards) {
    words = newWords;
    remainingWordCount = wordCount;
    wordIndex = backwards ? wordCount - 1 : 0;
    direction = backwards ? -1 : 1;
    return this;
  }

  /** Fills {@link #docs} and returns their number, or 0 at the end. They may then leave the set. */
  public int readBatch() {
    int count = 0;
    int index = wordIndex;
    int remaining = remainingWordCount;
    for (; remaining > 0 && count <= BATCH_SIZE - Long.SIZE; remaining--, index += direction) {
      long word = words[index];
      if ((remaining & 7) == 0 && isEmptyRun(index)) {
        remaining -= 7;
        index += 7 * direction;
        continue;
      }
      int base = index << 6;
      int end = count + Long.bitCount(word);
      // Most words of a filtered set have few bits. Writing past them avoids mispredicted branches.
      for (int i = 0; i < 4; i++, word &= word - 1) {
        docs[count + i] = base + Long.numberOfTrailingZeros(word);
      }
      for (int i = count + 4; i < end; i++, word &= word - 1) {
        docs[i] = base + Long.numberOfTrailingZeros(word);
      }
      count = end;
    }
    wordIndex = index;
    remainingWordCount = remaining;
    return count;
  }

  /**
   * As {@link #readBatch}, and copies each document's element of {@code column} to {@link #values}.
   */
  public int gatherValues(long[] column) {
    int count = readBatch();
    for (int i = 0; i < count; i++) {
      values[i] = column[docs[i]];
    }
    return count;
  }

  /** Returns whether the next 8 words are 0, so that a sparse set takes one branch for them. */
  private boolean isEmptyRun(int index) {
    int start = direction > 0 ? index : index - 7;
    long union = 0;
    for (int i = 0; i < 8; i++) {
      union |= words[start + i];
    }
    return union == 0;
  }
}
