package wulan.engine.search;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.apache.lucene.util.NumericUtils;
import org.jspecify.annotations.Nullable;
import wulan.api.search.Hit;
import wulan.api.search.Hits;
import wulan.api.search.HitsRequest;
import wulan.api.search.SearchAfter;
import wulan.api.search.SortKey;
import wulan.engine.column.SearchSegment;
import wulan.engine.field.NumberEncoding;
import wulan.engine.index.Cancellation;
import wulan.engine.index.Column;
import wulan.engine.index.DocCursor;
import wulan.engine.index.DocSet;
import wulan.engine.index.Workspace;
import wulan.engine.store.ShardSnapshot;

/**
 * The best hits of all of a node's shards of one index, so that all segments share one threshold. A
 * subclass offers documents with the rank keys of their first sort values.
 */
abstract class TopHits implements BoundedRanker {
  static final long LOST_TIE = Long.MAX_VALUE;

  /** A longer page gets a new threshold only when its buffer is full, and not after each batch. */
  private static final int MAX_EAGER_LIMIT = 128;

  /** A batch with fewer competitive documents reads a sequence number only when it needs it. */
  private static final int MIN_EAGER_COUNT = 4;

  private final HitsRequest request;
  private final List<SortColumn> columns;
  private final int limit;
  private final @Nullable SearchAfter after;
  private final List<@Nullable Object> furtherAfterValues = new ArrayList<>();
  private final Cancellation cancellation = Cancellation.getCurrent();

  /** The second sort key if it is a value of a column, which decides most ties cheaply. */
  private final @Nullable NumericSortColumn secondColumn;

  /** The lowest rank key that can be on the page. */
  private final long firstKey;

  private final HitBuffer candidates;

  /** The highest rank key with which a document of the current shard can be on the page. */
  private long lastKey = Long.MAX_VALUE;

  private int currentOrdinal;
  private @Nullable ShardSnapshot currentSnapshot;
  private @Nullable SearchSegment currentSegment;
  private @Nullable Column currentSeqNos;
  private @Nullable Column currentSecondValues;
  private HitBuffer.@Nullable Source currentSource;

  TopHits(HitRanker ranker, int limit, @Nullable SearchAfter requestedPosition) {
    this.request = ranker.getRequest();
    this.columns = ranker.getColumns();
    this.limit = limit;
    this.after = ranker.resolvePosition(requestedPosition);
    candidates = new HitBuffer(ranker, limit);
    secondColumn =
        columns.size() > 1
                && columns.get(1) instanceof NumericSortColumn column
                && column.reducer() == null
            ? column
            : null;
    if (after == null) {
      firstKey = Long.MIN_VALUE;
      return;
    }
    Object value = after.sortValues().getFirst();
    firstKey =
        columns.getFirst() instanceof NumericSortColumn column
            ? column.toRankKey(column.encodeKey(value, 0))
            : toRankKey((float) NumericSortColumn.parseDouble(value));
    for (int i = 1; i < after.sortValues().size(); i++) {
      furtherAfterValues.add(
          columns.get(i).toHitValue(columns.get(i).toLuceneValue(after.sortValues().get(i), 0), 0));
    }
  }

  /** Returns whether this class can rank by the columns of {@code ranker}. */
  static boolean supportsSort(HitRanker ranker) {
    List<SortColumn> columns = ranker.getColumns();
    for (int i = 0; i < columns.size(); i++) {
      boolean supported =
          switch (columns.get(i)) {
            case SortColumn.Score score -> i == 0 && score.descending();
            case NumericSortColumn numeric ->
                numeric.encoding() != NumberEncoding.SHARD_DOC
                    && (i > 0
                        || numeric.reducer() == null
                        || numeric.reducer().getVariantCount() == 1);
            case KeywordSortColumn _, SortColumn.Id _ -> i > 0;
            case NestedSortColumn _, ScriptSortColumn _ -> false;
          };
      if (!supported) {
        return false;
      }
    }
    return ranker.getRequest().isRankedByScore() || !ranker.getRequest().trackScores();
  }

  static long toRankKey(float score) {
    return ~(long) NumericUtils.floatToSortableInt(score);
  }

  static float toScore(long rankKey) {
    return NumericUtils.sortableIntToFloat((int) ~rankKey);
  }

  /** Returns the key of {@code doc} for a {@code sortColumn} without a reducer. */
  static long selectValue(NumericSortColumn sortColumn, @Nullable Column values, int doc) {
    int index = values == null ? Column.NO_VALUE : values.findValueIndex(doc);
    if (values == null || index == Column.NO_VALUE) {
      return sortColumn.missingKey();
    }
    boolean selectsLast = !values.isSingleValued() && sortColumn.mode() == SortKey.Mode.MAX;
    return values.getValue(selectsLast ? index + values.getValueCount(doc) - 1 : index);
  }

  @Override
  public final void bindSegment(int shardOrdinal, ShardSnapshot snapshot, SearchSegment segment)
      throws IOException {
    currentOrdinal = shardOrdinal;
    currentSnapshot = snapshot;
    currentSegment = segment;
    currentSeqNos = null;
    currentSource = null;
    currentSecondValues =
        secondColumn == null ? null : segment.getIndex().findColumn(secondColumn.path());
    updateLastKey();
  }

  final SearchSegment getSegment() {
    return requireNonNull(currentSegment);
  }

  final Column getSeqNos() {
    if (currentSeqNos == null) {
      try {
        currentSeqNos = getSegment().getSeqNos();
      } catch (IOException exception) {
        throw new UncheckedIOException(exception);
      }
    }
    return currentSeqNos;
  }

  final int getLimit() {
    return limit;
  }

  @Override
  public final long getThreshold() {
    return isFull() ? candidates.getRankKey(limit - 1) : Long.MAX_VALUE;
  }

  /** Returns whether equal first sort values are in the order of shards and sequence numbers. */
  final boolean hasOneKey() {
    return columns.size() == 1;
  }

  /**
   * Returns a bound on the sequence numbers of the segment's competitive hits with {@code rankKey}.
   */
  final long getLastSeqNo(long rankKey) {
    if (rankKey < firstKey || rankKey > lastKey) {
      return -1;
    }
    return hasOneKey()
            && isTieWithWorst(rankKey)
            && getWorstSource().shardOrdinal() == currentOrdinal
        ? candidates.getSeqNo(limit - 1)
        : Long.MAX_VALUE;
  }

  final Cancellation getCancellation() {
    return cancellation;
  }

  final long getFirstKey() {
    return firstKey;
  }

  @Override
  public final long getLastKey() {
    return lastKey;
  }

  /** Returns whether a further hit displaces one. */
  final boolean isFull() {
    return candidates.isFull();
  }

  private HitBuffer.Source getWorstSource() {
    return candidates.getSource(limit - 1);
  }

  private void updateLastKey() {
    if (isFull()) {
      // Without further keys, a tie goes to the earlier shard.
      boolean losesTies = columns.size() == 1 && getWorstSource().shardOrdinal() < currentOrdinal;
      lastKey = getThreshold() - (losesTies && getThreshold() != Long.MIN_VALUE ? 1 : 0);
    }
  }

  /** Offers {@code docs}, which all have {@code rankKey}, and are overwritten. */
  final void offerAll(DocSet docs, long rankKey) throws IOException {
    Workspace.Batch batch = Workspace.getCurrent().acquireBatch();
    DocSet window = Workspace.getCurrent().acquireSet();
    for (long start = docs.getStart(), length = 1;
        start < docs.getEnd();
        start += length, length *= 4) {
      window.copyBlocks(docs, (int) start, (int) Math.min(docs.getEnd(), start + length));
      getSeqNos().retainRange(window, 0, getLastSeqNo(rankKey));
      DocCursor cursor = batch.cursor.resetCursor(window);
      for (int count = cursor.readBatch(); count > 0; count = cursor.readBatch()) {
        Arrays.fill(cursor.values, 0, count, rankKey);
        offerBatch(cursor.docs, cursor.values, count);
      }
    }
    Workspace.getCurrent().returnSet(window);
    Workspace.getCurrent().returnBatch(batch);
  }

  /**
   * Offers the ascending {@code docs} with their {@code rankKeys}. It may set the key of a document
   * that loses a tie with the worst hit to {@link #LOST_TIE}.
   */
  final void offerBatch(int[] docs, long[] rankKeys, int docCount) throws IOException {
    cancellation.countSteps(docCount);
    if (firstKey > lastKey) {
      return;
    }
    Workspace.Batch batch = Workspace.getCurrent().acquireBatch();
    int[] offeredDocs = batch.integers;
    int[] indexes = batch.indexes;
    long[] offeredSeqNos = batch.maximums;
    int count = 0;
    for (int i = 0; i < docCount; i++) {
      offeredDocs[count] = docs[i];
      indexes[count] = i;
      count += 1 - (int) Column.countIfOutside(rankKeys[i], firstKey, lastKey);
    }
    if (count > limit + limit / 2) {
      count = retainBestKeys(rankKeys, batch, count);
    }
    if (count >= MIN_EAGER_COUNT && hasOneKey()) {
      // The cache misses of a batch overlap, while those of single ties would not.
      getSeqNos().readValues(offeredDocs, count, offeredSeqNos);
    } else {
      Arrays.fill(offeredSeqNos, 0, count, HitBuffer.UNREAD);
    }
    long tiedKey = lastKey;
    long lastSeqNo = count == 0 ? Long.MAX_VALUE : getLastSeqNo(tiedKey);
    for (int i = 0; i < count; i++) {
      long rankKey = rankKeys[indexes[i]];
      if (rankKey == tiedKey && offeredSeqNos[i] > lastSeqNo) {
        rankKeys[indexes[i]] = LOST_TIE;
      } else {
        offerHit(offeredDocs[i], rankKey, offeredSeqNos[i]);
      }
    }
    if (limit <= MAX_EAGER_LIMIT && candidates.truncateCandidates()) {
      updateLastKey();
    }
    Workspace.getCurrent().returnBatch(batch);
  }

  /**
   * Removes from the {@code count} documents in {@code batch} those that {@link #limit} others of
   * them precede, which costs less than sorting them out of the buffer. Returns the new count.
   */
  private int retainBestKeys(long[] rankKeys, Workspace.Batch batch, int count) {
    long[] keys = batch.minimums;
    for (int i = 0; i < count; i++) {
      long rankKey = rankKeys[batch.indexes[i]];
      // A tie with the search_after position can be on an earlier page.
      keys[i] = after != null && rankKey == firstKey ? Long.MAX_VALUE : rankKey;
    }
    long maxKey = KeySorter.selectKey(keys, count, limit - 1);
    int keptCount = 0;
    for (int i = 0; i < count; i++) {
      int index = batch.indexes[i];
      batch.integers[keptCount] = batch.integers[i];
      batch.indexes[keptCount] = index;
      keptCount += 1 - (int) Column.countIfOutside(rankKeys[index], Long.MIN_VALUE, maxKey);
    }
    return keptCount;
  }

  private boolean isTieWithWorst(long rankKey) {
    return isFull() && rankKey == getThreshold();
  }

  /** Returns whether {@code doc} ranks before the threshold, or there is none. */
  final boolean offerHit(int doc, long rankKey) throws IOException {
    return offerHit(doc, rankKey, HitBuffer.UNREAD);
  }

  private boolean offerHit(int doc, long rankKey, long seqNo) throws IOException {
    if (rankKey < firstKey
        || rankKey > lastKey
        || (isTieWithWorst(rankKey) && losesTie(doc, seqNo))) {
      return false;
    }
    if (currentSource == null) {
      currentSource =
          new HitBuffer.Source(
              currentOrdinal,
              requireNonNull(currentSnapshot),
              getSegment().getLeaf(),
              getSeqNos(),
              currentSecondValues);
    }
    int index = candidates.getSize();
    candidates.stageCandidate(currentSource, doc, rankKey, seqNo);
    if (after != null && rankKey == firstKey) {
      int order =
          candidates.compareFurtherValues(candidates.getFurtherValues(index), furtherAfterValues);
      if (order < 0
          || (order == 0
              && candidates.getSeqNo(index) <= after.getLastSkippedSeqNo(currentOrdinal))) {
        return false;
      }
    }
    if (isTieWithWorst(rankKey) && candidates.compareTies(index, limit - 1) > 0) {
      return false;
    }
    if (candidates.addStaged()) {
      updateLastKey();
    }
    return true;
  }

  /** Returns true if one column shows that {@code doc} ranks after the worst hit, which it ties. */
  private boolean losesTie(int doc, long seqNo) {
    if (secondColumn != null) {
      return secondColumn.toRankKey(selectValue(secondColumn, currentSecondValues, doc))
          > secondColumn.toRankKey(
              selectValue(
                  secondColumn, getWorstSource().secondValues(), candidates.getDoc(limit - 1)));
    }
    return seqNo > getLastSeqNo(getThreshold());
  }

  @Override
  public final Hits toHits(long totalCount) throws IOException {
    candidates.sortCandidates();
    Hit[] hits = new Hit[candidates.getSize()];
    for (int index = 0; index < hits.length; index++) {
      hits[index] = toHit(index);
    }
    return new Hits(
        totalCount, hits.length == 0 ? Float.NaN : hits[0].score(), Arrays.asList(hits));
  }

  private Hit toHit(int index) throws IOException {
    HitBuffer.Source source = candidates.getSource(index);
    long rankKey = candidates.getRankKey(index);
    NumericSortColumn numeric =
        columns.getFirst() instanceof NumericSortColumn column ? column : null;
    float score = numeric == null ? toScore(rankKey) : Float.NaN;
    List<@Nullable Object> values = List.of();
    if (!request.sort().isEmpty()) {
      values = new ArrayList<>(columns.size());
      values.add(
          numeric == null
              ? (Object) score
              : numeric.decodeKey(numeric.toRankKey(rankKey), source.shardOrdinal()));
      values.addAll(candidates.getFurtherValues(index));
    }
    return candidates.createHit(index, score, values);
  }
}
