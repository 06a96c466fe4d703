package wulan.engine.search;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.util.Arrays;
import org.apache.lucene.index.DocValues;
import org.apache.lucene.index.SortedNumericDocValues;
import org.apache.lucene.util.ArrayUtil;
import org.apache.lucene.util.LongHeap;
import org.apache.lucene.util.NumericUtils;
import org.jspecify.annotations.Nullable;
import wulan.api.search.SearchAfter;
import wulan.api.search.SortKey;
import wulan.engine.column.ColumnQuery;
import wulan.engine.column.DistanceBounds;
import wulan.engine.column.EncodedBox;
import wulan.engine.column.SearchGroup;
import wulan.engine.column.SearchSegment;
import wulan.engine.index.Column;
import wulan.engine.index.DocCursor;
import wulan.engine.index.DocSet;
import wulan.engine.index.SegmentIndex;
import wulan.engine.index.ValueOrder;
import wulan.engine.index.Workspace;
import wulan.engine.plan.CandidateFilter;
import wulan.engine.plan.QueryPlan;

/**
 * Ranks by a numeric first sort key. Where the column has bounds, a segment's blocks are visited
 * from the most promising one on, until none can hold a competitive hit.
 */
final class ColumnRanker extends TopHits {
  /** Up to this many matches are all read, which costs less than ordering their blocks. */
  private static final int MAX_UNPRUNED_COUNT = 64;

  /** The groups of blocks that set the first threshold of a sort by distance. */
  private static final int NEAREST_GROUP_COUNT = 2;

  /**
   * The same for a sort by value, for each hit of the page. Each group has about one good value.
   */
  private static final int GROUPS_PER_HIT = 2;

  /** Groups are selected only while they are at most one in this many of the span's. */
  private static final int GROUP_DIVISOR = 3;

  /** An ordered scan gets this many windows before the bounds of the groups are tried. */
  private static final int FIRST_SCAN_WINDOW_COUNT = 2;

  private final NumericSortColumn sortColumn;
  private final NumericSortColumn.@Nullable Reducer reducer;

  /** Set if the nearest hits come first. */
  private @Nullable DistanceBounds distanceBounds;

  private SortKey.@Nullable Point origin;
  private double metersPerUnit;

  /** The lower bound on the haversine above which a point is not competitive. */
  private double haversineLimit = Double.POSITIVE_INFINITY;

  /** A box around the competitive points. */
  private @Nullable EncodedBox competitiveBox;

  /** The query's own filter on the sort field. */
  private ColumnQuery.Range filteredValues = new ColumnQuery.Range(Long.MIN_VALUE, Long.MAX_VALUE);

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
      origin = key.origins().getFirst();
      distanceBounds = new DistanceBounds(origin.latitude(), origin.longitude());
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
    plan.findCandidates(segmentIndex, docs, createThresholdFilter());
  }

  /** Returns null if a document without a value can be competitive. */
  private @Nullable CandidateFilter createThresholdFilter() throws IOException {
    Column column = getSegment().getIndex().findColumn(sortColumn.path());
    return column == null || hasCompetitiveGaps(column)
        ? null
        : candidates -> retainCompetitive(column, candidates);
  }

  @Override
  public boolean bindPlan(QueryPlan plan, SearchGroup group) throws IOException {
    group.prefetchColumns(sortColumn.path(), false);
    filteredValues = plan.findValueRange(sortColumn.path());
    return true;
  }

  @Override
  public long computeBound(QueryPlan plan, int segmentIndex, SearchSegment segment)
      throws IOException {
    Column column = segment.getIndex().findColumn(sortColumn.path());
    long bound =
        column != null && column.getDocCount() == segment.getMaxDoc()
            ? Long.MAX_VALUE
            : sortColumn.toRankKey(sortColumn.missingKey());
    if (column != null && reducer != null) {
      return Long.MIN_VALUE;
    } else if (column != null) {
      boolean isFiltered = column.isSingleValued();
      long min = Math.max(column.getMinValue(), isFiltered ? filteredValues.min() : Long.MIN_VALUE);
      long max = Math.min(column.getMaxValue(), isFiltered ? filteredValues.max() : Long.MAX_VALUE);
      bound = Math.min(bound, sortColumn.descending() ? ~max : min);
    }
    return Math.min(bound, FINISHED - 1);
  }

  @Override
  public long rankStep(QueryPlan plan, int segmentIndex) throws IOException {
    Column column = getSegment().getIndex().findColumn(sortColumn.path());
    ValueOrder order = column == null || reducer != null ? null : column.getValueOrder();
    OrderedScan scan =
        column == null || order == null
            ? null
            : new OrderedScan(
                order, sortColumn.descending(), plan, segmentIndex, createWindowRanker(column));
    if (scan != null
        && scan.scanWindows(getLimit(), FIRST_SCAN_WINDOW_COUNT)
        && !hasCompetitiveGaps(requireNonNull(column))) {
      return FINISHED;
    }
    DocSet docs = Workspace.getCurrent().acquireSet();
    GroupSelector groups =
        column == null ? null : rankBestGroups(plan, segmentIndex, column, scan, docs);
    if (groups != null
        && !hasCompetitiveGaps(requireNonNull(column))
        && groups.selectGroups(
            this::computeBlockBound, getBoundLimit(), groups.getGroupCount() / GROUP_DIVISOR)) {
      rankGroups(plan, segmentIndex, groups, scan, docs);
    } else if (groups != null
        || scan == null
        || !scan.scanWindows(getLimit(), Integer.MAX_VALUE)
        || hasCompetitiveGaps(requireNonNull(column))) {
      findCandidates(plan, segmentIndex, docs);
      if (groups != null) {
        groups.removeSelected(docs);
      }
      rankUnvisited(plan, scan, docs);
    }
    Workspace.getCurrent().returnSet(docs);
    return FINISHED;
  }

  /**
   * Ranks the few groups of blocks that probably have the best hits, so that the threshold rules
   * out most others before they are filtered. Returns null, and ranks nothing, if the bounds of the
   * groups do not tell which those are.
   */
  private @Nullable GroupSelector rankBestGroups(
      QueryPlan plan, int segmentIndex, Column column, @Nullable OrderedScan scan, DocSet docs)
      throws IOException {
    long[] bounds = hasUsableBounds(column) ? column.findGroupBounds() : null;
    if (bounds == null || !plan.findSpan(segmentIndex, docs)) {
      return null;
    }
    GroupSelector groups = new GroupSelector(bounds, docs);
    DistanceBounds distances = distanceBounds;
    long seedCount = distances != null ? NEAREST_GROUP_COUNT : (long) GROUPS_PER_HIT * getLimit();
    int maxCount = groups.getGroupCount() / GROUP_DIVISOR;
    if (seedCount > maxCount) {
      return null;
    }
    GroupSelector.KeyFunction keys =
        distances == null
            ? this::computeBlockBound
            : (min, max) ->
                NumericUtils.doubleToSortableLong(distances.computeUpperBound(min, max));
    long maxKey = Math.min(groups.findKey(keys, (int) seedCount), getBoundLimit());
    long bestKey =
        sortColumn.descending() ? ~getMaxCompetitiveValue(column) : getMinCompetitiveValue(column);
    if ((distances == null && maxKey < bestKey) || !groups.selectGroups(keys, maxKey, maxCount)) {
      return null;
    }
    rankGroups(plan, segmentIndex, groups, scan, docs);
    return groups;
  }

  /** Ranks the last selection of {@code groups}. */
  private void rankGroups(
      QueryPlan plan,
      int segmentIndex,
      GroupSelector groups,
      @Nullable OrderedScan scan,
      DocSet docs)
      throws IOException {
    groups.readDocs(docs);
    if (docs.trimSpan()) {
      plan.retainCandidates(segmentIndex, docs, createThresholdFilter());
      rankUnvisited(plan, scan, docs);
    }
  }

  private void rankUnvisited(QueryPlan plan, @Nullable OrderedScan scan, DocSet docs)
      throws IOException {
    if (scan != null) {
      scan.removeVisited(docs);
    }
    int count = docs.countDocs();
    if (count > 0) {
      rankMatches(plan, docs, count);
    }
  }

  private OrderedScan.WindowRanker createWindowRanker(Column column) {
    return new OrderedScan.WindowRanker() {
      @Override
      public ColumnQuery.Range getCompetitiveValues() {
        return new ColumnQuery.Range(
            getMinCompetitiveValue(column), getMaxCompetitiveValue(column));
      }

      @Override
      public void rankWindow(DocSet docs, int count) throws IOException {
        rankPresent(column, docs, 0);
      }
    };
  }

  /** Returns whether a document of the segment without a value can be competitive. */
  private boolean hasCompetitiveGaps(Column column) {
    return column.getDocCount() < getSegment().getMaxDoc()
        && sortColumn.toRankKey(sortColumn.missingKey()) <= getLastKey();
  }

  private void retainCompetitive(Column column, DocSet docs) {
    if (getLastKey() < getFirstKey()) {
      docs.narrowSpan(0, 0);
    } else if (reducer == null) {
      column.retainRange(docs, getMinCompetitiveValue(column), getMaxCompetitiveValue(column));
    } else if (competitiveBox != null && hasUsableBounds(column)) {
      column.retainPresent(docs);
      Workspace.Batch batch = Workspace.getCurrent().acquireBatch();
      long[] words = docs.getShrinkableWords();
      for (int start = 0, end = docs.listBlocks(); start < end; start += DocCursor.BATCH_SIZE) {
        int count = batch.readBounds(column, docs, start, end);
        for (int i = 0; i < count; i++) {
          if (!competitiveBox.overlapsBox(batch.minimums[i], batch.maximums[i])) {
            words[batch.indexes[i]] = 0;
          }
        }
      }
      Workspace.getCurrent().returnBatch(batch);
    }
  }

  private long getMinCompetitiveValue(Column column) {
    long min = sortColumn.descending() ? ~getLastKey() : getFirstKey();
    return column.isSingleValued() ? Math.max(min, filteredValues.min()) : min;
  }

  private long getMaxCompetitiveValue(Column column) {
    long max = sortColumn.descending() ? ~getFirstKey() : getLastKey();
    return column.isSingleValued() ? Math.min(max, filteredValues.max()) : max;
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
      rankBestBlocks(column, docs, batch);
    } else {
      cursor.resetCursor(docs);
      for (int size = cursor.readBatch(); size > 0; size = cursor.readBatch()) {
        rankBatch(column, cursor, size);
      }
    }
    Workspace.getCurrent().returnBatch(batch);
  }

  private void rankBestBlocks(Column column, DocSet docs, Workspace.Batch batch)
      throws IOException {
    int blockCount = listCompetitiveBlocks(column, docs, batch);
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
    long[] words = docs.getShrinkableWords();
    int[] blocks = batch.indexes;
    // A batch overlaps its cache misses, and changes the threshold once.
    int batchSize = Math.min(getLimit(), DocCursor.BATCH_SIZE - 2 * DocSet.BLOCK_SIZE);
    while (true) {
      int poppedCount = 0;
      for (int docCount = 0;
          docCount < batchSize
              && blockQueue.size() > 0
              && minBound + (blockQueue.top() >>> Integer.SIZE << shift) <= getBoundLimit(); ) {
        int block = queuedBlocks[(int) blockQueue.pop()];
        blocks[poppedCount++] = block;
        docCount += Long.bitCount(words[block]);
      }
      if (poppedCount == 0) {
        return;
      }
      Arrays.sort(blocks, 0, poppedCount);
      int docCount = 0;
      for (int i = 0; i < poppedCount; i++) {
        docCount = batch.cursor.appendDocs(blocks[i], words[blocks[i]], docCount);
      }
      rankBatch(column, batch.cursor, docCount);
    }
  }

  /** Fills {@link #queuedBlocks} and {@link #queuedBounds}, and returns their length. */
  private int listCompetitiveBlocks(Column column, DocSet docs, Workspace.Batch batch) {
    long limit = getBoundLimit();
    int end = docs.listBlocks();
    queuedBlocks = ArrayUtil.growNoCopy(queuedBlocks, end);
    queuedBounds = ArrayUtil.growNoCopy(queuedBounds, end);
    int queuedCount = 0;
    for (int start = 0; start < end; start += DocCursor.BATCH_SIZE) {
      for (int i = 0, count = batch.readBounds(column, docs, start, end); i < count; i++) {
        long bound = computeBlockBound(batch.minimums[i], batch.maximums[i]);
        if (bound <= limit && !isBeforePage(batch.minimums[i], batch.maximums[i])) {
          queuedBlocks[queuedCount] = batch.indexes[i];
          queuedBounds[queuedCount++] = bound;
        }
      }
    }
    return queuedCount;
  }

  /** Returns a long that is above {@link #getBoundLimit} if no hit of the block is competitive. */
  private long computeBlockBound(long min, long max) {
    if (distanceBounds != null) {
      return NumericUtils.doubleToSortableLong(distanceBounds.computeLowerBound(min, max));
    }
    return sortColumn.descending() ? ~max : min;
  }

  private long getBoundLimit() {
    return distanceBounds != null
        ? NumericUtils.doubleToSortableLong(haversineLimit)
        : getLastKey();
  }

  /** Returns whether all hits of the block precede the {@code search_after} position. */
  private boolean isBeforePage(long min, long max) {
    return distanceBounds == null
        && getFirstKey() != Long.MIN_VALUE
        && (sortColumn.descending() ? ~min : max) < getFirstKey();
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
    long inversion = sortColumn.descending() ? -1 : 0;
    for (int i = 0; i < count; i++) {
      cursor.values[i] ^= inversion;
    }
    offerBatch(cursor.docs, cursor.values, count);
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
    double meters = -1;
    for (int i = 0; i < count; i++) {
      long value = cursor.values[i];
      if ((distanceBounds == null || distanceBounds.computeLowerBound(value) <= haversineLimit)
          && offerHit(cursor.docs[i], sortColumn.toRankKey(keys.toKey(value, 0)))
          && distanceBounds != null
          && isFull()) {
        meters = sortColumn.encoding().toDouble(getThreshold()) * metersPerUnit;
        haversineLimit = DistanceBounds.computeOuterLimit(meters);
      }
    }
    if (origin != null && meters >= 0) {
      competitiveBox = EncodedBox.encloseCircle(origin.latitude(), origin.longitude(), meters);
    }
  }
}
