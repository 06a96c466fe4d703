package wulan.engine.search;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.apache.lucene.index.LeafReaderContext;
import org.apache.lucene.util.ArrayUtil;
import org.apache.lucene.util.NumericUtils;
import org.jspecify.annotations.Nullable;
import wulan.api.search.Hit;
import wulan.api.search.HitComparator;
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
  /** A hit whose further sort values are read only to break a tie or to return it. */
  private final class Candidate {
    final long rankKey;
    final int shardOrdinal = currentOrdinal;
    final ShardSnapshot snapshot = requireNonNull(currentSnapshot);
    final LeafReaderContext leaf = getSegment().getLeaf();
    final Column seqNos = getSeqNos();
    final @Nullable Column secondValues = currentSecondValues;
    final int doc;
    private @Nullable List<@Nullable Object> furtherValues;
    private long seqNo;

    Candidate(long rankKey, int doc, long seqNo) {
      this.seqNo = seqNo;
      this.rankKey = rankKey;
      this.doc = doc;
    }

    long getSeqNo() {
      if (seqNo == UNREAD) {
        seqNo = seqNos.readValue(doc);
      }
      return seqNo;
    }

    List<@Nullable Object> getFurtherValues() throws IOException {
      if (furtherValues == null) {
        furtherValues = columns.size() == 1 ? List.of() : readFurtherValues();
      }
      return furtherValues;
    }

    private List<@Nullable Object> readFurtherValues() throws IOException {
      List<@Nullable Object> values = new ArrayList<>(columns.size() - 1);
      for (SortColumn column : columns.subList(1, columns.size())) {
        values.add(
            switch (column) {
              case NumericSortColumn numeric -> numeric.readValue(leaf.reader(), doc);
              case KeywordSortColumn keyword -> keyword.readValue(leaf.reader(), doc);
              case SortColumn.Id _ -> snapshot.getId(leaf, doc);
              case SortColumn.Score _, NestedSortColumn _, ScriptSortColumn _ ->
                  throw new IllegalStateException("cannot read the further sort key " + column);
            });
      }
      return values;
    }
  }

  /** The sequence number of a document until it is read. */
  private static final long UNREAD = -1;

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

  /** A binary heap with the worst hit at index 0. */
  private Candidate[] heap;

  private int size;

  /** The highest rank key with which a document of the current shard can be on the page. */
  private long lastKey = Long.MAX_VALUE;

  private int currentOrdinal;
  private @Nullable ShardSnapshot currentSnapshot;
  private @Nullable SearchSegment currentSegment;
  private @Nullable Column currentSeqNos;
  private @Nullable Column currentSecondValues;

  TopHits(HitRanker ranker, int limit, @Nullable SearchAfter requestedPosition) {
    this.request = ranker.getRequest();
    this.columns = ranker.getColumns();
    this.limit = limit;
    this.after = ranker.resolvePosition(requestedPosition);
    this.heap = new Candidate[Math.min(limit, 128)];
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
    return isFull() ? heap[0].rankKey : Long.MAX_VALUE;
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
    return hasOneKey() && isTieWithWorst(rankKey) && heap[0].shardOrdinal == currentOrdinal
        ? heap[0].getSeqNo()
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
    return size == limit;
  }

  private void updateLastKey() {
    if (isFull()) {
      // Without further keys, a tie goes to the earlier shard.
      boolean losesTies = columns.size() == 1 && heap[0].shardOrdinal < currentOrdinal;
      lastKey = heap[0].rankKey - (losesTies && heap[0].rankKey != Long.MIN_VALUE ? 1 : 0);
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

  /** Offers the ascending {@code docs} with their {@code rankKeys}. */
  final void offerBatch(int[] docs, long[] rankKeys, int docCount) throws IOException {
    cancellation.countSteps(docCount);
    if (firstKey > lastKey) {
      return;
    }
    Workspace.Batch batch = Workspace.getCurrent().acquireBatch();
    int[] offeredDocs = batch.integers;
    long[] offeredKeys = batch.minimums;
    long[] offeredSeqNos = batch.maximums;
    int count = 0;
    for (int i = 0; i < docCount; i++) {
      offeredDocs[count] = docs[i];
      offeredKeys[count] = rankKeys[i];
      count += 1 - (int) Column.countIfOutside(rankKeys[i], firstKey, lastKey);
    }
    if (count >= MIN_EAGER_COUNT && hasOneKey()) {
      // The cache misses of a batch overlap, while those of single ties would not.
      getSeqNos().readValues(offeredDocs, count, offeredSeqNos);
    } else {
      Arrays.fill(offeredSeqNos, 0, count, UNREAD);
    }
    for (int i = 0; i < count; i++) {
      offerHit(offeredDocs[i], offeredKeys[i], offeredSeqNos[i]);
    }
    Workspace.getCurrent().returnBatch(batch);
  }

  private boolean isTieWithWorst(long rankKey) {
    return isFull() && rankKey == heap[0].rankKey;
  }

  /** Returns whether {@code doc} is among the best hits so far. */
  final boolean offerHit(int doc, long rankKey) throws IOException {
    return offerHit(doc, rankKey, UNREAD);
  }

  private boolean offerHit(int doc, long rankKey, long seqNo) throws IOException {
    if (rankKey < firstKey
        || rankKey > lastKey
        || (isTieWithWorst(rankKey) && losesTie(doc, seqNo))) {
      return false;
    }
    Candidate candidate = new Candidate(rankKey, doc, seqNo);
    if (after != null && rankKey == firstKey) {
      int order = compareFurtherValues(candidate.getFurtherValues(), furtherAfterValues);
      if (order < 0
          || (order == 0 && candidate.getSeqNo() <= after.getLastSkippedSeqNo(currentOrdinal))) {
        return false;
      }
    }
    if (size < limit) {
      addCandidate(candidate);
    } else if (compareCandidates(candidate, heap[0]) < 0) {
      replaceWorst(candidate);
    } else {
      return false;
    }
    updateLastKey();
    return true;
  }

  /** Returns true if one column shows that {@code doc} ranks after the worst hit, which it ties. */
  private boolean losesTie(int doc, long seqNo) {
    Candidate worst = heap[0];
    if (secondColumn != null) {
      return secondColumn.toRankKey(selectValue(secondColumn, currentSecondValues, doc))
          > secondColumn.toRankKey(selectValue(secondColumn, worst.secondValues, worst.doc));
    }
    return seqNo > getLastSeqNo(worst.rankKey);
  }

  @Override
  public final Hits toHits(long totalCount) throws IOException {
    Hit[] hits = new Hit[size];
    while (size > 0) {
      Candidate worst = heap[0];
      hits[--size] = toHit(worst);
      replaceWorst(heap[size]);
    }
    return new Hits(
        totalCount, hits.length == 0 ? Float.NaN : hits[0].score(), Arrays.asList(hits));
  }

  private Hit toHit(Candidate candidate) throws IOException {
    NumericSortColumn numeric =
        columns.getFirst() instanceof NumericSortColumn column ? column : null;
    float score = numeric == null ? toScore(candidate.rankKey) : Float.NaN;
    List<@Nullable Object> values = List.of();
    if (!request.sort().isEmpty()) {
      values = new ArrayList<>(columns.size());
      values.add(
          numeric == null
              ? (Object) score
              : numeric.decodeKey(numeric.toRankKey(candidate.rankKey), candidate.shardOrdinal));
      values.addAll(candidate.getFurtherValues());
    }
    return new Hit(
        candidate.shardOrdinal,
        candidate.getSeqNo(),
        candidate.leaf.docBase + candidate.doc,
        score,
        values,
        null,
        null);
  }

  private int compareCandidates(Candidate left, Candidate right) throws IOException {
    if (left.rankKey != right.rankKey) {
      return left.rankKey < right.rankKey ? -1 : 1;
    }
    int order =
        columns.size() == 1
            ? 0
            : compareFurtherValues(left.getFurtherValues(), right.getFurtherValues());
    if (order == 0) {
      order = Integer.compare(left.shardOrdinal, right.shardOrdinal);
    }
    return order != 0 ? order : Long.compare(left.getSeqNo(), right.getSeqNo());
  }

  private int compareFurtherValues(List<@Nullable Object> left, List<@Nullable Object> right) {
    int order = 0;
    for (int i = 1; order == 0 && i <= right.size(); i++) {
      order = HitComparator.compareByKey(request.sort().get(i), left.get(i - 1), right.get(i - 1));
    }
    return order;
  }

  private void addCandidate(Candidate candidate) throws IOException {
    heap = ArrayUtil.grow(heap, size + 1);
    int index = size++;
    for (;
        index > 0 && compareCandidates(candidate, heap[(index - 1) / 2]) > 0;
        index = (index - 1) / 2) {
      heap[index] = heap[(index - 1) / 2];
    }
    heap[index] = candidate;
  }

  private void replaceWorst(Candidate candidate) throws IOException {
    int index = 0;
    for (int child = 1; child < size; child = 2 * index + 1) {
      if (child + 1 < size && compareCandidates(heap[child + 1], heap[child]) > 0) {
        child++;
      }
      if (compareCandidates(heap[child], candidate) <= 0) {
        break;
      }
      heap[index] = heap[child];
      index = child;
    }
    heap[index] = candidate;
  }
}
