package wulan.engine.aggregation.source;

import java.util.Arrays;
import java.util.function.LongPredicate;
import wulan.engine.aggregation.AggregationContext;
import wulan.engine.aggregation.DocumentBatch;
import wulan.engine.index.Column;
import wulan.engine.index.DocSet;

/** Copies the values of a batch of documents from a column, as they are stored. */
final class ColumnReader {
  /** With more blocks than this for each document, a set of those with a value costs too much. */
  private static final int MAX_BLOCKS_PER_DOC = 8;

  /** The values in the order of the batch; those of one document ascend. */
  long[] values = {};

  /** For each value, the index of its document in the batch. */
  int[] entries = {};

  private final AggregationContext context;
  private int[] presentDocs = {};

  /** The number of leading {@link #entries} that are known to equal their index. */
  private int identityLength;

  ColumnReader(AggregationContext context) {
    this.context = context;
  }

  void ensureCapacity(long minLength) {
    if (values.length < minLength) {
      values = context.growArray(values, minLength);
      entries = context.growArray(entries, values.length);
    }
  }

  /** Fills {@link #values} and {@link #entries}, and returns their length. */
  int readColumn(Column column, DocumentBatch batch) {
    ensureCapacity(batch.size);
    int startBlock = batch.docs[0] >> DocSet.BLOCK_SHIFT;
    int endBlock = (batch.docs[batch.size - 1] >> DocSet.BLOCK_SHIFT) + 1;
    if (!column.isSingleValued() || endBlock - startBlock > MAX_BLOCKS_PER_DOC * batch.size) {
      return readEachDocument(column, batch);
    }
    DocSet present = context.workspace.acquireSet();
    present.resetSpan(startBlock, endBlock);
    long[] words = present.getWords();
    Arrays.fill(words, startBlock, endBlock, -1L);
    column.retainPresent(present);
    Arrays.fill(words, startBlock, Math.min(endBlock, present.getStart()), 0);
    Arrays.fill(words, Math.max(startBlock, present.getEnd()), endBlock, 0);
    if (batch.superset != null && containsAll(words, batch.superset, startBlock, endBlock)) {
      context.workspace.returnSet(present);
      column.readValues(batch.docs, batch.size, values);
      for (; identityLength < batch.size; identityLength++) {
        entries[identityLength] = identityLength;
      }
      return batch.size;
    }
    identityLength = 0;
    presentDocs = context.growArray(presentDocs, batch.size);
    int length = 0;
    for (int entry = 0; entry < batch.size; entry++) {
      int doc = batch.docs[entry];
      presentDocs[length] = doc;
      entries[length] = entry;
      length += (int) (words[doc >> DocSet.BLOCK_SHIFT] >>> doc) & 1;
    }
    context.workspace.returnSet(present);
    column.readValues(presentDocs, length, values);
    return length;
  }

  private static boolean containsAll(long[] words, DocSet docs, int startBlock, int endBlock) {
    long[] expectedWords = docs.getWords();
    long absentDocs = 0;
    for (int block = startBlock; block < endBlock; block++) {
      absentDocs |= expectedWords[block] & ~words[block];
    }
    return absentDocs == 0;
  }

  private int readEachDocument(Column column, DocumentBatch batch) {
    identityLength = 0;
    int length = 0;
    for (int entry = 0; entry < batch.size; entry++) {
      int start = column.findValueIndex(batch.docs[entry]);
      int count = start == Column.NO_VALUE ? 0 : column.getValueCount(batch.docs[entry]);
      ensureCapacity((long) length + count);
      for (int index = start; index < start + count; index++) {
        values[length] = column.getValue(index);
        entries[length++] = entry;
      }
    }
    return length;
  }

  /**
   * Keeps those of the first {@code length} values that {@code filter} accepts; returns their
   * number.
   */
  int retainValues(int length, LongPredicate filter) {
    identityLength = 0;
    int keptCount = 0;
    for (int i = 0; i < length; i++) {
      if (filter.test(values[i])) {
        values[keptCount] = values[i];
        entries[keptCount++] = entries[i];
      }
    }
    return keptCount;
  }

  /** Sorts each document's values among the first {@code length}. */
  void sortValues(int length) {
    for (int start = 0, end = 0; start < length; start = end) {
      while (end < length && entries[end] == entries[start]) {
        end++;
      }
      Arrays.sort(values, start, end);
    }
  }

  /**
   * Gives {@code value} to each of {@code entryCount} documents without one; returns the length.
   */
  int insertMissingValues(int length, int entryCount, long value) {
    identityLength = 0;
    int newLength = length + entryCount;
    for (int i = 0; i < length; i++) {
      newLength -= i == 0 || entries[i] != entries[i - 1] ? 1 : 0;
    }
    ensureCapacity(newLength);
    int source = length - 1;
    for (int target = newLength - 1, entry = entryCount - 1; target > source; entry--) {
      if (source < 0 || entries[source] != entry) {
        values[target] = value;
        entries[target--] = entry;
      }
      while (source >= 0 && entries[source] == entry) {
        values[target] = values[source--];
        entries[target--] = entry;
      }
    }
    return newLength;
  }
}
