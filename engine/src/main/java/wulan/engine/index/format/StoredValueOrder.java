package wulan.engine.index.format;

import java.lang.foreign.MemorySegment;
import java.util.function.ObjIntConsumer;
import wulan.engine.index.DocSet;
import wulan.engine.index.ValueOrder;
import wulan.engine.index.Workspace;
import wulan.engine.store.file.Section;

/** The order of a column's documents in the section; see {@link IndexLayout.OrderParts}. */
record StoredValueOrder(
    Section section,
    PackedArray docs,
    PackedArray runStarts,
    long minValue,
    long maxValue,
    boolean hasCodes)
    implements ValueOrder {
  /** A search reads one value less than this at a time, so that their cache misses overlap. */
  private static final int SEARCH_WIDTH = 8;

  /**
   * Listing the documents of one run costs about as much as comparing the codes of so many blocks.
   */
  private static final int FILTERED_BLOCKS_PER_RUN = 4;

  /** Listing so many runs costs about as much as reading the values of one block. */
  private static final int RUNS_PER_READ_BLOCK = 2;

  @Override
  public int getRunCount() {
    return runStarts.length();
  }

  @Override
  public int countAffordableRuns(int blockCount) {
    return hasCodes ? blockCount / FILTERED_BLOCKS_PER_RUN : blockCount * RUNS_PER_READ_BLOCK;
  }

  @Override
  public int findFirstRun(long min, int from, int to) {
    if (min <= minValue || from == to) {
      return from;
    }
    // The last run that starts below the value can still reach it.
    return min > maxValue
        ? to
        : Math.max(from, findRunAbove(min - 1, from, Math.min(to + 1, getRunCount())) - 1);
  }

  @Override
  public int findEndRun(long max, int from, int to) {
    return max >= maxValue ? to : findRunAbove(max, from, to);
  }

  /** Returns the first run in {@code [from, to)} that starts above {@code value}, or {@code to}. */
  private int findRunAbove(long value, int from, int to) {
    MemorySegment memory = runStarts.loadElements(section, from, to);
    int low = from;
    int high = to;
    while (low < high) {
      int step = Math.max(1, (high - low) / SEARCH_WIDTH);
      int probeCount = Math.min(SEARCH_WIDTH - 1, high - low);
      int lowerCount = 0;
      for (int probe = 1; probe <= probeCount; probe++) {
        lowerCount +=
            minValue + runStarts.getElement(memory, low + probe * step - 1) <= value ? 1 : 0;
      }
      high = lowerCount == probeCount ? high : low + (lowerCount + 1) * step - 1;
      low += lowerCount * step;
    }
    return low;
  }

  @Override
  public void addDocs(int from, int to, DocSet result) {
    visitDocs(from, to, result, result::addDocs);
  }

  /** Adds those documents of the runs {@code [from, to)} that {@code source} has. */
  void addMembers(int from, int to, DocSet source, DocSet result) {
    long[] words = source.getShrinkableWords();
    visitDocs(
        from,
        to,
        source,
        (batch, count) -> {
          int memberCount = 0;
          for (int i = 0; i < count; i++) {
            int doc = batch[i];
            batch[memberCount] = doc;
            memberCount += (int) (words[doc >> DocSet.BLOCK_SHIFT] >>> doc) & 1;
          }
          result.addDocs(batch, memberCount);
        });
  }

  /** Removes the documents of the runs {@code [from, to)} from {@code result}. */
  void removeDocs(int from, int to, DocSet result) {
    visitDocs(
        from,
        to,
        result,
        (batch, count) -> {
          for (int i = 0; i < count; i++) {
            result.removeDoc(batch[i]);
          }
        });
  }

  /** Passes the documents of the runs {@code [from, to)} that are in the span of {@code span}. */
  private void visitDocs(int from, int to, DocSet span, ObjIntConsumer<int[]> batchConsumer) {
    int start = span.getStart();
    int length = span.getEnd() - start;
    if (from >= to || length == 0) {
      return;
    }
    int end = (int) Math.min(docs.length(), (long) to * RUN_LENGTH);
    MemorySegment memory = docs.loadElements(section, from * RUN_LENGTH, end);
    Workspace.Batch batch = Workspace.getCurrent().acquireBatch();
    int[] members = batch.integers;
    for (int first = from * RUN_LENGTH; first < end; first += members.length) {
      int docCount = Math.min(end - first, members.length);
      docs.unpackInts(memory, first, docCount, members);
      int count = 0;
      for (int i = 0; i < docCount; i++) {
        int doc = members[i];
        int distance = (doc >> DocSet.BLOCK_SHIFT) - start;
        members[count] = doc;
        count += (~distance & (distance - length)) >>> 31;
      }
      batchConsumer.accept(members, count);
    }
    Workspace.getCurrent().returnBatch(batch);
  }
}
