package wulan.engine.search;

import java.io.IOException;
import org.apache.lucene.index.DocValues;
import org.apache.lucene.index.SortedNumericDocValues;
import org.apache.lucene.util.ArrayUtil;
import org.apache.lucene.util.LongHeap;
import org.apache.lucene.util.NumericUtils;
import org.jspecify.annotations.Nullable;
import wulan.api.search.SearchAfter;
import wulan.api.search.SortKey;
import wulan.engine.column.DistanceBounds;
import wulan.engine.index.Column;
import wulan.engine.index.DocCursor;
import wulan.engine.index.DocSet;
import wulan.engine.index.SegmentIndex;
import wulan.engine.index.Workspace;
import wulan.engine.plan.QueryPlan;

/**
 * Ranks by a numeric first sort key. Where the column has bounds, a segment's blocks are visited
 * from the most promising one on, until none can hold a competitive hit.
 */
final class ColumnRanker extends TopHits {
  /** Up to this many matches are all read, which costs less than ordering their blocks. */
  private static final int MAX_UNPRUNED_COUNT = 16;

  private final NumericSortColumn sortColumn;
  private final NumericSortColumn.@Nullable Reducer reducer;

  /** Set if the nearest hits come first. */
  private @Nullable DistanceBounds distanceBounds;

  private double metersPerUnit;

  /** The lower bound on the haversine above which a point is not competitive. */
  private double haversineLimit = Double.POSITIVE_INFINITY;

  private final LongHeap blockQueue = new LongHeap(16);
  private int[] queuedBlocks = {};
  private long[] queuedBounds = {};

  ColumnRanker(
      HitRanker ranker, NumericSortColumn sortColumn, int limit, @Nullable SearchAfter after) {
    super(ranker, limit, after);
    this.sortColumn = sortColumn;
    reducer = sortColumn.reducer();
    if (reducer instanceof NumericSortColumn.DistanceReducer(SortKey.GeoDistance key)
        && !key.descending()
        && !key.planar()) {
      distanceBounds =
          new DistanceBounds(
              key.origins().getFirst().latitude(), key.origins().getFirst().longitude());
      metersPerUnit = key.metersPerUnit();
    }
  }

  @Override
  public boolean needsScores() {
    return false;
  }

  /** The newest segments hold the latest times. */
  @Override
  public boolean prefersNewest() {
    return sortColumn.descending();
  }

  @Override
  public void findCandidates(QueryPlan plan, int segmentIndex, DocSet docs) throws IOException {
    Column column = getSegment().getIndex().findColumn(sortColumn.path());
    if (column == null || sortColumn.toRankKey(sortColumn.missingKey()) <= getLastKey()) {
      plan.findMatches(segmentIndex, docs);
    } else {
      plan.findCandidates(segmentIndex, docs, candidates -> retainCompetitive(column, candidates));
    }
  }

  private void retainCompetitive(Column column, DocSet docs) {
    if (getLastKey() < getFirstKey()) {
      docs.narrowSpan(0, 0);
    } else if (reducer == null) {
      column.retainRange(docs, getMinCompetitiveValue(), getMaxCompetitiveValue());
    } else if (hasUsableBounds(column)) {
      column.retainPresent(docs);
      long[] words = docs.getWords();
      for (int block = docs.getStart(); block < docs.getEnd(); block++) {
        if (words[block] != 0 && computeBound(column, block) > getBoundLimit()) {
          words[block] = 0;
        }
      }
    }
  }

  private long getMinCompetitiveValue() {
    return sortColumn.descending() ? ~getLastKey() : getFirstKey();
  }

  private long getMaxCompetitiveValue() {
    return sortColumn.descending() ? ~getFirstKey() : getLastKey();
  }

  private boolean hasUsableBounds(Column column) {
    return reducer == null
        ? column.getBounds() == Column.Bounds.RANGE
        : distanceBounds != null
            && column.getBounds() == Column.Bounds.BOX
            && column.isSingleValued();
  }

  @Override
  public void rankMatches(QueryPlan plan, DocSet docs, int count) throws IOException {
    SegmentIndex index = getSegment().getIndex();
    Column column = index.findColumn(sortColumn.path());
    long missingKey = sortColumn.toRankKey(sortColumn.missingKey());
    if (column == null) {
      offerAll(docs, missingKey);
    } else if (column.getDocCount() == index.getMaxDoc()) {
      rankPresent(column, docs, count);
    } else {
      DocSet missingDocs = Workspace.getCurrent().acquireCopy(docs);
      column.retainPresent(docs);
      missingDocs.subtractSet(docs);
      rankPresent(column, docs, count);
      offerAll(missingDocs, missingKey);
      Workspace.getCurrent().returnSet(missingDocs);
    }
  }

  private void rankPresent(Column column, DocSet docs, int count) throws IOException {
    Workspace.Batch batch = Workspace.getCurrent().acquireBatch();
    DocCursor cursor = batch.cursor;
    if (hasUsableBounds(column) && count > MAX_UNPRUNED_COUNT) {
      rankBestBlocks(column, docs, cursor);
    } else {
      cursor.resetCursor(docs);
      for (int size = cursor.readBatch(); size > 0; size = cursor.readBatch()) {
        rankBatch(column, cursor, size);
      }
    }
    Workspace.getCurrent().returnBatch(batch);
  }

  private void rankBestBlocks(Column column, DocSet docs, DocCursor cursor) throws IOException {
    int blockCount = listCompetitiveBlocks(column, docs);
    long minBound = Long.MAX_VALUE;
    long maxBound = Long.MIN_VALUE;
    for (int i = 0; i < blockCount; i++) {
      minBound = Math.min(minBound, queuedBounds[i]);
      maxBound = Math.max(maxBound, queuedBounds[i]);
    }
    // An entry of the queue is the highest 31 bits of its bound's distance from the best, and an
    // index. Truncating a bound only lowers it.
    int shift = Math.max(0, Integer.SIZE + 1 - Long.numberOfLeadingZeros(maxBound - minBound));
    blockQueue.clear();
    for (int i = 0; i < blockCount; i++) {
      blockQueue.push((queuedBounds[i] - minBound) >>> shift << Integer.SIZE | i);
    }
    while (blockQueue.size() > 0
        && minBound + (blockQueue.top() >>> Integer.SIZE << shift) <= getBoundLimit()) {
      int block = queuedBlocks[(int) blockQueue.pop()];
      long word = docs.getWords()[block];
      if (reducer == null && isFull() && getFirstKey() <= getLastKey()) {
        // A filter on the sort field makes the bounds weak, so the block's codes are compared too.
        word = column.matchRange(block, word, getMinCompetitiveValue(), getMaxCompetitiveValue());
      }
      rankBatch(column, cursor, cursor.appendDocs(block, word, 0));
    }
  }

  /** Fills {@link #queuedBlocks} and {@link #queuedBounds}, and returns their length. */
  private int listCompetitiveBlocks(Column column, DocSet docs) {
    long[] words = docs.getWords();
    long limit = getBoundLimit();
    int count = 0;
    for (int block = docs.getStart(); block < docs.getEnd(); block++) {
      if (words[block] != 0) {
        long bound = computeBound(column, block);
        if (bound <= limit && !isBeforePage(column, block)) {
          queuedBlocks = ArrayUtil.grow(queuedBlocks, count + 1);
          queuedBounds = ArrayUtil.grow(queuedBounds, count + 1);
          queuedBlocks[count] = block;
          queuedBounds[count++] = bound;
        }
      }
    }
    return count;
  }

  /** Returns a long that is above {@link #getBoundLimit} if no hit of the block is competitive. */
  private long computeBound(Column column, int block) {
    if (distanceBounds != null) {
      return NumericUtils.doubleToSortableLong(
          distanceBounds.computeLowerBound(column.getBlockMin(block), column.getBlockMax(block)));
    }
    return sortColumn.descending() ? ~column.getBlockMax(block) : column.getBlockMin(block);
  }

  private long getBoundLimit() {
    return distanceBounds != null
        ? NumericUtils.doubleToSortableLong(haversineLimit)
        : getLastKey();
  }

  /** Returns whether all hits of the block precede the {@code search_after} position. */
  private boolean isBeforePage(Column column, int block) {
    return distanceBounds == null
        && getFirstKey() != Long.MIN_VALUE
        && (sortColumn.descending() ? ~column.getBlockMin(block) : column.getBlockMax(block))
            < getFirstKey();
  }

  /** Offers the first {@code count} documents of {@code cursor}, which have values. */
  private void rankBatch(Column column, DocCursor cursor, int count) throws IOException {
    getCancellation().countSteps(count);
    if (!column.isSingleValued()) {
      for (int i = 0; i < count; i++) {
        offerHit(cursor.docs[i], sortColumn.toRankKey(readKeyOfSeveral(column, cursor.docs[i])));
      }
      return;
    }
    column.readValues(cursor.docs, count, cursor.values);
    if (reducer != null) {
      rankComputedKeys(reducer, cursor, count);
      return;
    }
    long lastKey = getLastKey();
    long inversion = sortColumn.descending() ? -1 : 0;
    for (int i = 0; i < count; i++) {
      long rankKey = cursor.values[i] ^ inversion;
      if (rankKey <= lastKey && offerHit(cursor.docs[i], rankKey)) {
        lastKey = getLastKey();
      }
    }
  }

  private long readKeyOfSeveral(Column column, int doc) throws IOException {
    if (reducer == null) {
      return selectValue(sortColumn, column, doc);
    }
    SortedNumericDocValues values =
        DocValues.getSortedNumeric(getSegment().getLeaf().reader(), sortColumn.path());
    values.advanceExact(doc);
    return sortColumn.computeKey(values);
  }

  private void rankComputedKeys(NumericSortColumn.Reducer keys, DocCursor cursor, int count)
      throws IOException {
    for (int i = 0; i < count; i++) {
      long value = cursor.values[i];
      if ((distanceBounds == null || distanceBounds.computeLowerBound(value) <= haversineLimit)
          && offerHit(cursor.docs[i], sortColumn.toRankKey(keys.toKey(value, 0)))
          && distanceBounds != null
          && isFull()) {
        haversineLimit =
            DistanceBounds.computeOuterLimit(
                sortColumn.encoding().toDouble(getLastKey()) * metersPerUnit);
      }
    }
  }
}
