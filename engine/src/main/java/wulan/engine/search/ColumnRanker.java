package wulan.engine.search;

import java.io.IOException;
import org.jspecify.annotations.Nullable;
import wulan.api.search.SortKey;
import wulan.engine.column.DistanceBounds;
import wulan.engine.column.DocBits;
import wulan.engine.column.NumericColumn;
import wulan.engine.column.SearchSegment;
import wulan.engine.column.SortedColumn;
import wulan.engine.plan.UnsupportedPlanException;
import wulan.engine.plan.Workspace;

/**
 * Offers a segment's matches to {@link TopHits} by a numeric first sort key. Used by one thread.
 */
final class ColumnRanker {
  private final NumericSortColumn sortColumn;
  private final TopHits topHits;
  private final NumericColumn.Key columnKey;
  private final SortedColumn.Key sortedKey;

  /** Set if the nearest hits come first. */
  private @Nullable DistanceBounds distanceBounds;

  private double metersPerUnit;

  ColumnRanker(NumericSortColumn sortColumn, TopHits topHits) {
    this.sortColumn = sortColumn;
    this.topHits = topHits;
    this.columnKey = new NumericColumn.Key(sortColumn.path());
    this.sortedKey = new SortedColumn.Key(sortColumn.path(), columnKey);
    if (sortColumn.reducer() instanceof NumericSortColumn.DistanceReducer(SortKey.GeoDistance key)
        && !key.descending()
        && !key.planar()) {
      distanceBounds =
          new DistanceBounds(
              key.origins().getFirst().latitude(), key.origins().getFirst().longitude());
      metersPerUnit = key.metersPerUnit();
    }
  }

  /** Ranks {@code docs}, which are {@code count} documents and are overwritten. */
  void rankMatches(SearchSegment segment, long[] docs, int count) throws IOException {
    NumericColumn column = columnKey.findColumn(segment);
    if (column == null) {
      throw new UnsupportedPlanException();
    }
    int wordCount = segment.getWordCount();
    long[] missingDocs = null;
    if (column.presentDocs() != null) {
      missingDocs = Workspace.getCurrent().borrowCopy(docs, wordCount);
      DocBits.subtract(missingDocs, column.presentDocs(), wordCount);
      column.retainPresent(docs, wordCount);
    }
    if (sortColumn.reducer() != null) {
      scanComputedKeys(sortColumn.reducer(), column.values(), docs, wordCount);
    } else if (!walkSortedColumn(segment, column.values(), docs, count)) {
      scanValues(column.values(), docs, wordCount);
    }
    if (missingDocs != null) {
      topHits.offerAll(missingDocs, wordCount, sortColumn.toRankKey(sortColumn.missingKey()));
      Workspace.getCurrent().returnDocSet(missingDocs);
    }
  }

  /**
   * Visits the segment in sort order until no document is competitive, and returns true. Gives up
   * once a scan of the matches would have been cheaper; the offered ones have left {@code docs}.
   */
  private boolean walkSortedColumn(SearchSegment segment, long[] values, long[] docs, int count)
      throws IOException {
    long stepLimit = 2L * count;
    long expectedSteps = (topHits.getMissingCount() + 1L) * segment.getMaxDoc() / count;
    SortedColumn sorted = expectedSteps < stepLimit ? sortedKey.findColumn(segment) : null;
    if (sorted == null) {
      return false;
    }
    int[] order = sorted.getDocs();
    boolean descending = sortColumn.descending();
    long firstValue = sortColumn.toRankKey(topHits.getFirstKey());
    int start = descending ? sorted.countAtMost(firstValue) - 1 : sorted.countLess(firstValue);
    int direction = descending ? -1 : 1;
    for (int step = 0, rank = start; rank >= 0 && rank < order.length; step++, rank += direction) {
      int doc = order[rank];
      boolean matches = DocBits.contains(docs, doc);
      if (matches || step % Long.SIZE == 0) {
        long rankKey = sortColumn.toRankKey(values[doc]);
        if (rankKey > topHits.getLastKey()) {
          return true;
        } else if (step > stepLimit) {
          return false;
        } else if (matches) {
          DocBits.remove(docs, doc);
          topHits.offer(doc, rankKey);
        }
      }
    }
    return true;
  }

  /** Values often ascend with the doc ID, as times do, so a descending sort scans backwards. */
  private void scanValues(long[] values, long[] docs, int wordCount) throws IOException {
    long lastKey = topHits.getLastKey();
    boolean descending = sortColumn.descending();
    long inversion = descending ? -1 : 0;
    for (int step = 0; step < wordCount; step++) {
      int wordIndex = descending ? wordCount - 1 - step : step;
      for (long word = docs[wordIndex]; word != 0; word &= word - 1) {
        int doc = (wordIndex << 6) + Long.numberOfTrailingZeros(word);
        long rankKey = values[doc] ^ inversion;
        if (rankKey <= lastKey && topHits.offer(doc, rankKey)) {
          lastKey = topHits.getLastKey();
        }
      }
    }
  }

  private void scanComputedKeys(
      NumericSortColumn.Reducer reducer, long[] values, long[] docs, int wordCount)
      throws IOException {
    double haversineLimit = computeHaversineLimit();
    for (int i = 0; i < wordCount; i++) {
      for (long word = docs[i]; word != 0; word &= word - 1) {
        int doc = (i << 6) + Long.numberOfTrailingZeros(word);
        if ((distanceBounds == null
                || distanceBounds.computeLowerBound(values[doc]) <= haversineLimit)
            && topHits.offer(
                doc,
                sortColumn.toRankKey(
                    sortColumn.encoding().toKey(reducer.toNumber(values[doc], 0))))) {
          haversineLimit = computeHaversineLimit();
        }
      }
    }
  }

  private double computeHaversineLimit() {
    return distanceBounds == null || topHits.getMissingCount() > 0
        ? Double.POSITIVE_INFINITY
        : DistanceBounds.computeOuterLimit(
            sortColumn.encoding().toDouble(topHits.getLastKey()) * metersPerUnit);
  }
}
