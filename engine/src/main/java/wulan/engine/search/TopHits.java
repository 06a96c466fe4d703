package wulan.engine.search;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.apache.lucene.index.LeafReaderContext;
import org.apache.lucene.search.DocIdSetIterator;
import org.apache.lucene.util.ArrayUtil;
import org.apache.lucene.util.NumericUtils;
import org.jspecify.annotations.Nullable;
import wulan.api.search.Hit;
import wulan.api.search.HitComparator;
import wulan.api.search.Hits;
import wulan.api.search.HitsRequest;
import wulan.api.search.SearchAfter;
import wulan.engine.column.DocBits;
import wulan.engine.plan.ScoreCollector;
import wulan.engine.plan.UnsupportedPlanException;
import wulan.engine.store.ShardSnapshot;

/**
 * The best hits of all of a node's shards of one index, so that each shard starts with the bound
 * that the previous ones reached. A <em>rank key</em> is the first sort value as a long, of which
 * lower is better. Used by one thread.
 */
final class TopHits implements ScoreCollector {
  /** How many more reads of further sort keys than hits are allowed before Lucene is faster. */
  private static final int EXTRA_SORT_VALUE_READS = 2_000;

  /**
   * A hit whose further sort values and sequence number are read only to break a tie or to return
   * it.
   */
  private final class Candidate {
    final long rankKey;
    final int shardOrdinal = currentOrdinal;
    final ShardSnapshot snapshot = requireNonNull(currentSnapshot);
    final LeafReaderContext leaf = requireNonNull(currentLeaf);
    final int doc;
    private @Nullable List<@Nullable Object> furtherValues;
    private long seqNo = -1;

    Candidate(long rankKey, int doc) {
      this.rankKey = rankKey;
      this.doc = doc;
    }

    long getSeqNo() throws IOException {
      if (seqNo < 0) {
        seqNo = snapshot.getSeqNo(leaf, doc);
      }
      return seqNo;
    }

    /** Returns a number that ascends with the sequence number within the shard. */
    long getTieBreaker() throws IOException {
      return snapshot.isInSeqNoOrder() ? leaf.docBase + doc : getSeqNo();
    }

    List<@Nullable Object> getFurtherValues() throws IOException {
      if (furtherValues == null) {
        furtherValues = columns.size() == 1 ? List.of() : readFurtherValues();
      }
      return furtherValues;
    }

    private List<@Nullable Object> readFurtherValues() throws IOException {
      if (--remainingReadCount < 0) {
        throw new UnsupportedPlanException();
      }
      List<@Nullable Object> values = new ArrayList<>(columns.size() - 1);
      for (SortColumn column : columns.subList(1, columns.size())) {
        values.add(
            switch (column) {
              case NumericSortColumn numeric -> numeric.readValue(leaf.reader(), doc);

              case KeywordSortColumn keyword -> keyword.readValue(leaf.reader(), doc);
              case SortColumn.Id _ -> snapshot.getId(leaf, doc);
              case SortColumn.Score _, NestedSortColumn _ -> throw new UnsupportedPlanException();
            });
      }
      return values;
    }
  }

  private final HitsRequest request;
  private final List<SortColumn> columns;
  private final int limit;
  private final @Nullable SearchAfter after;
  private final List<@Nullable Object> furtherAfterValues = new ArrayList<>();

  /** The lowest rank key that can be on the page. */
  private final long firstKey;

  /** A binary heap with the worst hit at index 0. */
  private Candidate[] heap;

  private int size;

  /** The highest rank key that can be on the page. */
  private long lastKey = Long.MAX_VALUE;

  private long remainingReadCount;
  private int currentOrdinal;
  private @Nullable ShardSnapshot currentSnapshot;
  private @Nullable LeafReaderContext currentLeaf;
  private boolean inSeqNoOrder;

  TopHits(HitRanker ranker, int limit, @Nullable SearchAfter requestedPosition) {
    this.request = ranker.getRequest();
    this.columns = ranker.getColumns();
    this.limit = limit;
    this.after = ranker.resolvePosition(requestedPosition);
    this.heap = new Candidate[Math.min(limit, 128)];
    this.remainingReadCount = 10L * limit + EXTRA_SORT_VALUE_READS;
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
                numeric.encoding() != NumericSortColumn.Encoding.SHARD_DOC
                    && (i > 0
                        || numeric.reducer() == null
                        || numeric.reducer().getVariantCount() == 1);
            case KeywordSortColumn _, SortColumn.Id _ -> i > 0;
            case NestedSortColumn _ -> false;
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

  /** Selects the segment of the following offers. Shards come in ascending ordinal order. */
  void bindSegment(int ordinal, ShardSnapshot newSnapshot, LeafReaderContext newLeaf) {
    currentOrdinal = ordinal;
    currentSnapshot = newSnapshot;
    currentLeaf = newLeaf;
    inSeqNoOrder = newSnapshot.isInSeqNoOrder();
  }

  int getLimit() {
    return limit;
  }

  long getFirstKey() {
    return firstKey;
  }

  long getLastKey() {
    return lastKey;
  }

  /** Returns about how many more hits are needed to fill the page. */
  int getMissingCount() {
    return limit - size;
  }

  @Override
  public float getMinCompetitiveScore() {
    return size < limit ? 0 : toScore(lastKey);
  }

  @Override
  public void collectScores(int[] docs, float[] scores, int count) throws IOException {
    float minScore = getMinCompetitiveScore();
    for (int i = 0; i < count; i++) {
      if (scores[i] >= minScore && offerHit(docs[i], toRankKey(scores[i]))) {
        minScore = getMinCompetitiveScore();
      }
    }
  }

  /** Offers {@code docs}, which all have {@code rankKey}. */
  void offerAll(long[] docs, int wordCount, long rankKey) throws IOException {
    // Without further keys, each document of an unsorted index ranks after the previous one.
    boolean ordered = inSeqNoOrder && columns.size() == 1 && rankKey != firstKey;
    for (int doc = DocBits.findNext(docs, wordCount, 0);
        doc != DocIdSetIterator.NO_MORE_DOCS && rankKey >= firstKey && rankKey <= lastKey;
        doc = DocBits.findNext(docs, wordCount, doc + 1)) {
      if (!offerHit(doc, rankKey) && ordered) {
        return;
      }
    }
  }

  /** Returns whether {@code doc} is among the best hits so far. */
  boolean offerHit(int doc, long rankKey) throws IOException {
    if (rankKey < firstKey || rankKey > lastKey) {
      return false;
    }
    Candidate candidate = new Candidate(rankKey, doc);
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
    lastKey = size < limit ? Long.MAX_VALUE : heap[0].rankKey;
    return true;
  }

  /** Returns the hits in rank order. Call it once. */
  Hits toHits(long totalCount) throws IOException {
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

  private static float toScore(long rankKey) {
    return NumericUtils.sortableIntToFloat((int) ~rankKey);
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
    return order != 0 ? order : Long.compare(left.getTieBreaker(), right.getTieBreaker());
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
