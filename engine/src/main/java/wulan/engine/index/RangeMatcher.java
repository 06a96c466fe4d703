package wulan.engine.index;

/**
 * Tests one range of values on a column. Each step is its own loop without unpredictable branches,
 * so that the processor overlaps the cache misses of many blocks. Used by one thread.
 */
final class RangeMatcher {
  /** A search of the column's {@link ValueOrder} costs as much as listing this many runs. */
  private static final int MIN_RUN_COUNT_FOR_SEARCH = 16;

  /** Listing a run costs as much as reading this many scattered values. */
  private static final int READ_VALUES_PER_RUN = 6;

  /** Comparing the codes of fewer blocks takes about as long as a cache miss on their bounds. */
  private static final int MIN_BLOCK_COUNT_FOR_BOUNDS = 64;

  /** Blocks that are further apart share no cache line of bounds, so each costs a miss. */
  private static final int MAX_BLOCK_DISTANCE_FOR_BOUNDS = 4;

  /** Bounds are read for the next batch if they decided one block in this many. */
  private static final int BLOCKS_PER_DECIDED_BLOCK = 3;

  /** Otherwise they are skipped for this many batches. */
  private static final int SKIPPED_BATCH_COUNT = 3;

  private final Column column;
  private final long min;
  private final long max;
  private final Workspace workspace = Workspace.getCurrent();
  private int remainingSkipCount;

  /** The range is inclusive, and overlaps the column's bounds. */
  RangeMatcher(Column column, long min, long max) {
    this.column = column;
    this.min = min;
    this.max = max;
  }

  /** Keeps the matches in {@code docs}, which all have a value. */
  void retainMatches(DocSet docs) {
    retainListed(docs);
    if (column.tryRetainLargeRange(docs, min, max)) {
      return;
    }
    Workspace.Batch batch = workspace.acquireBatch();
    long[] words = docs.getShrinkableWords();
    for (int start = 0, end = docs.listBlocks(); start < end; start += DocCursor.BATCH_SIZE) {
      int count = matchBatch(docs, start, end, batch);
      for (int i = 0; i < count; i++) {
        words[batch.indexes[i]] = batch.words[i];
      }
    }
    workspace.returnBatch(batch);
  }

  /** Keeps only the documents of the runs that overlap the range, if those runs are few. */
  private void retainListed(DocSet docs) {
    ValueOrder order = column.getValueOrder();
    if (order == null || !column.isNarrowRange(min, max)) {
      return;
    }
    int blockCount = docs.isSparse() ? docs.listBlocks() : docs.getEnd() - docs.getStart();
    int maxRunCount = order.countAffordableRuns(blockCount);
    if (maxRunCount >= MIN_RUN_COUNT_FOR_SEARCH) {
      maxRunCount = Math.min(maxRunCount, docs.countDocs() / READ_VALUES_PER_RUN);
    }
    if (maxRunCount < MIN_RUN_COUNT_FOR_SEARCH) {
      return;
    }
    int from = order.findFirstRun(min, 0, order.getRunCount());
    int to = order.findEndRun(max, from, Math.min(order.getRunCount(), from + maxRunCount + 1));
    if (to - from <= maxRunCount) {
      DocSet listed = workspace.acquireEmptySet(docs);
      order.addDocs(from, to, listed);
      docs.intersectSet(listed);
      workspace.returnSet(listed);
    }
  }

  /**
   * Tests a batch of the listed blocks from index {@code start} on. It leaves those that their
   * bounds do not decide in {@code batch.indexes}, their matches in {@code batch.words}, and
   * returns their number.
   */
  private int matchBatch(DocSet docs, int start, int end, Workspace.Batch batch) {
    int count = Math.min(DocCursor.BATCH_SIZE, end - start);
    int[] blocks = batch.indexes;
    long[] words = docs.getShrinkableWords();
    System.arraycopy(docs.getBlocks(), start, blocks, 0, count);
    if (column.getBounds() == Column.Bounds.RANGE
        && (count >= MIN_BLOCK_COUNT_FOR_BOUNDS || !column.hasCodes())
        && (blocks[count - 1] - blocks[0] < MAX_BLOCK_DISTANCE_FOR_BOUNDS * count
            || !column.hasCodes())
        && remainingSkipCount-- <= 0) {
      int crossingCount = applyBounds(words, batch, count);
      boolean isUseful = (count - crossingCount) * BLOCKS_PER_DECIDED_BLOCK >= count;
      remainingSkipCount = isUseful ? 0 : SKIPPED_BATCH_COUNT;
      count = crossingCount;
    }
    for (int i = 0; i < count; i++) {
      batch.words[i] = words[blocks[i]];
    }
    if (count > 0) {
      column.matchRange(blocks, batch.words, count, min, max);
    }
    return count;
  }

  /** Empties the blocks outside the range, keeps listed those partly inside, and counts them. */
  private int applyBounds(long[] words, Workspace.Batch batch, int count) {
    int[] blocks = batch.indexes;
    column.readBounds(blocks, count, batch.minimums, batch.maximums);
    int crossingCount = 0;
    for (int i = 0; i < count; i++) {
      int block = blocks[i];
      long blockMin = batch.minimums[i];
      long blockMax = batch.maximums[i];
      long outside = countIfLess(max, blockMin) | countIfLess(blockMax, min);
      long exceeds = countIfLess(blockMin, min) | countIfLess(max, blockMax);
      words[block] &= outside - 1;
      blocks[crossingCount] = block;
      crossingCount += (int) (exceeds & ~outside);
    }
    return crossingCount;
  }

  /** The JIT would compile a comparison to a branch if it had been predictable so far. */
  static long countIfLess(long left, long right) {
    long difference = left - right;
    return (difference ^ ((left ^ right) & (difference ^ left))) >>> 63;
  }
}
