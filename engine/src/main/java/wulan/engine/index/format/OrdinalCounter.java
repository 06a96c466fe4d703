package wulan.engine.index.format;

import wulan.engine.index.Column;
import wulan.engine.index.DocCursor;
import wulan.engine.index.DocSet;
import wulan.engine.index.Workspace;

/** Counts the ordinals of a single-valued column, with a popcount where a block has only one. */
final class OrdinalCounter {
  /** Comparing a block with one ordinal costs as much as counting this many documents. */
  private static final int DOCS_PER_COMPARISON = 3;

  private OrdinalCounter() {}

  /** As {@link Column#countOrdinals}, for a column with bounds. */
  static void countByBlock(Column column, DocSet docs, int[] counts) {
    Workspace.Batch batch = Workspace.getCurrent().acquireBatch();
    long[] words = docs.getShrinkableWords();
    int[] blocks = batch.indexes;
    for (int start = 0, end = docs.listBlocks(); start < end; start += DocCursor.BATCH_SIZE) {
      int count = Math.min(DocCursor.BATCH_SIZE, end - start);
      System.arraycopy(docs.getBlocks(), start, blocks, 0, count);
      column.readBounds(blocks, count, batch.minimums, batch.maximums);
      int mixedCount = 0;
      int mixedDocCount = 0;
      for (int i = 0; i < count; i++) {
        int isMixed = DocSet.countIfNonZero(batch.minimums[i] ^ batch.maximums[i]);
        int docCount = Long.bitCount(words[blocks[i]]);
        counts[(int) batch.minimums[i]] += docCount & (isMixed - 1);
        mixedDocCount += docCount & -isMixed;
        blocks[mixedCount] = blocks[i];
        mixedCount += isMixed;
      }
      long ordinalCount = column.getMaxValue() - column.getMinValue() + 1;
      if (ordinalCount * mixedCount * DOCS_PER_COMPARISON < mixedDocCount) {
        compareBlocks(column, words, batch, mixedCount, counts);
      } else {
        countDocs(column, words, batch, mixedCount, counts);
      }
    }
    Workspace.getCurrent().returnBatch(batch);
  }

  private static void compareBlocks(
      Column column, long[] words, Workspace.Batch batch, int blockCount, int[] counts) {
    for (long ordinal = column.getMinValue(); ordinal <= column.getMaxValue(); ordinal++) {
      for (int i = 0; i < blockCount; i++) {
        batch.words[i] = words[batch.indexes[i]];
      }
      column.matchRange(batch.indexes, batch.words, blockCount, ordinal, ordinal);
      int count = 0;
      for (int i = 0; i < blockCount; i++) {
        count += Long.bitCount(batch.words[i]);
      }
      counts[(int) ordinal] += count;
    }
  }

  private static void countDocs(
      Column column, long[] words, Workspace.Batch batch, int blockCount, int[] counts) {
    DocCursor cursor = batch.cursor;
    for (int next = 0; next < blockCount; ) {
      int docCount = 0;
      for (; next < blockCount && docCount <= DocCursor.BATCH_SIZE - DocSet.BLOCK_SIZE; next++) {
        docCount = cursor.appendDocs(batch.indexes[next], words[batch.indexes[next]], docCount);
      }
      column.readValues(cursor.docs, docCount, cursor.values);
      for (int i = 0; i < docCount; i++) {
        counts[(int) cursor.values[i]]++;
      }
    }
  }
}
