package wulan.engine.search;

import java.io.IOException;
import org.jspecify.annotations.Nullable;
import wulan.api.search.SortKey;
import wulan.engine.column.DistanceBounds;
import wulan.engine.column.DocBits;
import wulan.engine.column.DocCursor;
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
      missingDocs = Workspace.getCurrent().acquireCopy(docs, wordCount);
      DocBits.subtractSet(missingDocs, column.presentDocs(), wordCount);
      column.retainPresent(docs, wordCount);
    }
    if (sortColumn.reducer() != null) {
      scanComputedKeys(sortColumn.reducer(), column.values(), docs, wordCount);
    } else {
      SortedColumn sorted =
          SortedColumn.isFasterThanScan(count, wordCount) ? sortedKey.findColumn(segment) : null;
      if (sorted == null) {
        scanValues(column.values(), docs, wordCount);
      } else if (!walkSortedColumn(sorted, column.values(), docs, count, wordCount)) {
        scanBestBuckets(sorted, column.values(), docs, wordCount);
      }
    }
    if (missingDocs != null) {
      topHits.offerAll(missingDocs, wordCount, sortColumn.toRankKey(sortColumn.missingKey()));
      Workspace.getCurrent().returnDocSet(missingDocs);
    }
  }

  /**
   * Visits the segment in sort order until no document is competitive, and returns true. Gives up
   * if the matches are too rare in that order; the offered ones have left {@code docs}.
   */
  private boolean walkSortedColumn(
      SortedColumn sorted, long[] values, long[] docs, int count, int wordCount)
      throws IOException {
    int[] order = sorted.getDocs();
    long stepLimit = 2L * wordCount + 4L * topHits.getLimit();
    if ((topHits.getMissingCount() + 1L) * order.length / count > stepLimit) {
      return false;
    }
    boolean descending = sortColumn.descending();
    long firstValue = sortColumn.toRankKey(topHits.getFirstKey());
    int start = descending ? sorted.countAtMost(firstValue) - 1 : sorted.countLess(firstValue);
    int direction = descending ? -1 : 1;
    for (int step = 0, rank = start; rank >= 0 && rank < order.length; step++, rank += direction) {
      int doc = order[rank];
      boolean matches = DocBits.containsDoc(docs, doc);
      if (matches || step % Long.SIZE == 0) {
        long rankKey = sortColumn.toRankKey(values[doc]);
        if (rankKey > topHits.getLastKey()) {
          return true;
        } else if (step > stepLimit) {
          return false;
        } else if (matches) {
          DocBits.removeDoc(docs, doc);
          topHits.offerHit(doc, rankKey);
        }
      }
    }
    return true;
  }

  /** Scans the buckets with the best values first, which leaves few of the others competitive. */
  private void scanBestBuckets(SortedColumn sorted, long[] values, long[] docs, int wordCount)
      throws IOException {
    retainCompetitiveBuckets(sorted, docs, wordCount);
    if (DocBits.countDocs(docs, wordCount) > 4L * topHits.getLimit() + wordCount / 4) {
      long[] bestDocs = Workspace.getCurrent().acquireCopy(docs, wordCount);
      sorted.retainExtremeBuckets(bestDocs, wordCount, topHits.getLimit(), sortColumn.descending());
      scanValues(values, bestDocs, wordCount);
      DocBits.subtractSet(docs, bestDocs, wordCount);
      Workspace.getCurrent().returnDocSet(bestDocs);
      retainCompetitiveBuckets(sorted, docs, wordCount);
    }
    scanValues(values, docs, wordCount);
  }

  private void retainCompetitiveBuckets(SortedColumn sorted, long[] docs, int wordCount) {
    long firstValue = sortColumn.toRankKey(topHits.getFirstKey());
    long lastValue = sortColumn.toRankKey(topHits.getLastKey());
    sorted.retainBuckets(
        docs, wordCount, Math.min(firstValue, lastValue), Math.max(firstValue, lastValue));
  }

  /** Values often ascend with the doc ID, as times do, so a descending sort scans backwards. */
  private void scanValues(long[] values, long[] docs, int wordCount) throws IOException {
    long lastKey = topHits.getLastKey();
    boolean descending = sortColumn.descending();
    long inversion = descending ? -1 : 0;
    DocCursor cursor = Workspace.getCurrent().openCursor(docs, wordCount, descending);
    for (int count = cursor.gatherValues(values); count > 0; count = cursor.gatherValues(values)) {
      for (int i = 0; i < count; i++) {
        long rankKey = cursor.values[i] ^ inversion;
        if (rankKey <= lastKey && topHits.offerHit(cursor.docs[i], rankKey)) {
          lastKey = topHits.getLastKey();
        }
      }
    }
  }

  private void scanComputedKeys(
      NumericSortColumn.Reducer reducer, long[] values, long[] docs, int wordCount)
      throws IOException {
    double haversineLimit = computeHaversineLimit();
    DocCursor cursor = Workspace.getCurrent().openCursor(docs, wordCount, false);
    for (int count = cursor.gatherValues(values); count > 0; count = cursor.gatherValues(values)) {
      for (int i = 0; i < count; i++) {
        long value = cursor.values[i];
        if ((distanceBounds == null || distanceBounds.computeLowerBound(value) <= haversineLimit)
            && topHits.offerHit(cursor.docs[i], sortColumn.toRankKey(reducer.toKey(value, 0)))) {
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
