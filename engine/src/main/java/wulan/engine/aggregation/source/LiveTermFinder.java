package wulan.engine.aggregation.source;

import static java.util.Objects.requireNonNull;

import wulan.engine.aggregation.AggregationContext;
import wulan.engine.aggregation.bucket.BucketTable;
import wulan.engine.aggregation.terms.TermIds;
import wulan.engine.index.Column;
import wulan.engine.index.DocSet;

/**
 * Finds the terms that a set of documents has. A segment's term table also has those of deleted
 * documents, which depend on its merges, and in a shared index those of other shards.
 */
final class LiveTermFinder {
  private static final int FIRST_WINDOW_LENGTH = 16;

  private LiveTermFinder() {}

  /**
   * Adds the IDs of the terms of {@code docs}, which all have a value in {@code column}, to {@code
   * table}. Stops reading once {@code table} has every term of the column.
   */
  static void addTerms(
      AggregationContext context, Column column, DocSet docs, TermIds termIds, BucketTable table) {
    int termCount = requireNonNull(column.getTerms()).getTermCount();
    context.reserveBytes((long) Integer.BYTES * termCount);
    int[] counts = new int[termCount];
    DocSet window = context.workspace.acquireSet();
    int ordinal = 0;
    int start = docs.getStart();
    for (int length = FIRST_WINDOW_LENGTH; ordinal < termCount; ) {
      context.cancellation.countSteps(1);
      int id = termIds.convertOrdinal(ordinal);
      if (id == TermIds.OTHER_PARTITION || table.findOrdinal(0, id) >= 0) {
        ordinal++;
      } else if (counts[ordinal] > 0) {
        table.addDocuments(0, id, 0);
        ordinal++;
      } else if (start == docs.getEnd()) {
        ordinal++;
      } else {
        int end = Math.min(docs.getEnd(), start + length);
        context.cancellation.countSteps(end - start);
        column.countOrdinals(window.copyBlocks(docs, start, end), counts);
        start = end;
        length = Math.min(2 * length, DocSet.MAX_WINDOW_LENGTH);
      }
    }
    context.workspace.returnSet(window);
    context.reserveBytes((long) -Integer.BYTES * termCount);
  }
}
