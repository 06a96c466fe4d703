package wulan.engine.search;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.apache.lucene.index.LeafReaderContext;
import org.apache.lucene.search.Collector;
import org.apache.lucene.search.DocIdSetIterator;
import org.apache.lucene.search.FieldDoc;
import org.apache.lucene.search.FilterLeafCollector;
import org.apache.lucene.search.LeafCollector;
import org.apache.lucene.search.Scorable;
import org.apache.lucene.search.ScoreDoc;
import org.apache.lucene.search.ScoreMode;
import org.apache.lucene.search.Sort;
import org.apache.lucene.search.SortField;
import org.apache.lucene.search.TopDocs;
import org.apache.lucene.search.TopDocsCollector;
import org.apache.lucene.search.TopFieldCollectorManager;
import org.apache.lucene.search.TotalHitCountCollector;
import org.apache.lucene.search.Weight;
import org.jspecify.annotations.Nullable;
import wulan.api.search.Hit;
import wulan.api.search.Hits;
import wulan.api.search.HitsRequest;
import wulan.api.search.SearchAfter;
import wulan.engine.store.ShardSnapshot;
import wulan.runtime.memory.TaskMemory;

/** Collects the best hits of one shard with Lucene's comparators, and counts the matches. */
public final class ShardHitsCollector implements Collector {
  /** No document has a field with an empty name. */
  private static final String ABSENT_FIELD = "";

  private static final int MAX_UNCOUNTED_HIT_COUNT = 100;
  private static final int SAMPLE_INTERVAL = 16;
  private static final int BYTES_PER_SORT_VALUE = 64;

  private final HitRanker ranker;
  private final ShardSnapshot snapshot;
  private final int shardOrdinal;
  private final Collector delegate;

  /** Whether the maximum score is not the best hit's, and is tracked over all matches. */
  private final boolean tracksMaxScore;

  private float maxScore = Float.NaN;
  private int uncountedSlotCount;
  private long reservedBytes;

  /** The index of a sort field that was inserted among the request's keys, or -1. */
  private int constantKeyIndex = -1;

  /**
   * Unless {@code countsAll}, the count is wrong and documents that cannot compete may be skipped.
   */
  ShardHitsCollector(
      HitRanker ranker,
      ShardSnapshot snapshot,
      int shardOrdinal,
      int limit,
      @Nullable SearchAfter after,
      boolean countsAll) {
    this.ranker = ranker;
    this.snapshot = snapshot;
    this.shardOrdinal = shardOrdinal;
    HitsRequest request = ranker.getRequest();
    this.tracksMaxScore = limit > 0 && request.trackScores() && !request.isRankedByScore();
    int hitCount = Math.min(limit, Math.max(1, snapshot.getReader().maxDoc()));
    uncountedSlotCount = hitCount > MAX_UNCOUNTED_HIT_COUNT ? hitCount : 0;
    delegate =
        limit == 0
            ? new TotalHitCountCollector()
            : createSortingCollector(
                hitCount, after, countsAll || tracksMaxScore ? Integer.MAX_VALUE : 0);
  }

  /**
   * Sorts by the request's keys, then by sequence number, then by a score that is only reported.
   */
  private Collector createSortingCollector(
      int hitCount, @Nullable SearchAfter requestedPosition, int countLimit) {
    SearchAfter after = ranker.resolvePosition(requestedPosition);
    List<SortField> sortFields = new ArrayList<>();
    List<@Nullable Object> afterValues = new ArrayList<>();
    for (SortColumn column : ranker.getColumns()) {
      if (requestedPosition != null) {
        afterValues.add(
            column.toLuceneValue(
                requestedPosition.sortValues().get(sortFields.size()), shardOrdinal));
      }
      sortFields.add(column.createSortField(snapshot));
    }
    if (after != null && after.sortValues().size() < sortFields.size()) {
      // A key that is 0 for every document puts the position before or after all ties so far.
      constantKeyIndex = after.sortValues().size();
      sortFields.add(constantKeyIndex, new SortField(ABSENT_FIELD, SortField.Type.LONG));
      afterValues.add(constantKeyIndex, after.getLastSkippedSeqNo(shardOrdinal));
    }

    sortFields.add(new SortField(snapshot.getTieField(), SortField.Type.LONG));
    afterValues.add(after == null ? null : after.getLastSkippedSeqNo(shardOrdinal));
    if (ranker.getRequest().reportsScores()) {
      sortFields.add(SortField.FIELD_SCORE);
      afterValues.add(Float.NEGATIVE_INFINITY);
    }
    FieldDoc afterDoc =
        after == null ? null : new FieldDoc(Integer.MAX_VALUE, Float.NaN, afterValues.toArray());
    return new TopFieldCollectorManager(
            new Sort(sortFields.toArray(SortField[]::new)), hitCount, afterDoc, countLimit)
        .newCollector();
  }

  @Override
  public ScoreMode scoreMode() {
    return delegate.scoreMode();
  }

  @Override
  public void setWeight(Weight weight) {
    delegate.setWeight(weight);
  }

  @Override
  public LeafCollector getLeafCollector(LeafReaderContext leaf) throws IOException {
    LeafCollector leafCollector = countCandidates(delegate.getLeafCollector(leaf), leaf);
    if (!tracksMaxScore) {
      return leafCollector;
    }
    return new FilterLeafCollector(leafCollector) {
      private @Nullable Scorable scorable;

      @Override
      public void setScorer(Scorable newScorable) throws IOException {
        scorable = newScorable;
        super.setScorer(newScorable);
      }

      @Override
      public void collect(int doc) throws IOException {
        float score = requireNonNull(scorable).score();
        maxScore = Float.isNaN(maxScore) ? score : Math.max(maxScore, score);
        super.collect(doc);
      }
    };
  }

  /**
   * Reserves the heap of the candidates while they fill the queue. Lucene's comparators copy their
   * keywords without a hook, so the lengths are those of a sample.
   */
  private LeafCollector countCandidates(LeafCollector collector, LeafReaderContext leaf) {
    if (uncountedSlotCount <= 0) {
      return collector;
    }
    return new FilterLeafCollector(collector) {
      @Override
      public void collect(int doc) throws IOException {
        if (uncountedSlotCount > 0 && uncountedSlotCount-- % SAMPLE_INTERVAL == 0) {
          long byteCount = 0;
          for (SortColumn column : ranker.getColumns()) {
            byteCount +=
                BYTES_PER_SORT_VALUE
                    + (column instanceof KeywordSortColumn keyword
                            && keyword.readValue(leaf.reader(), doc) instanceof String value
                        ? value.length()
                        : 0);
          }
          // A value exists in the comparator and in the hit.
          TaskMemory.reserveBytes(2 * SAMPLE_INTERVAL * byteCount);
          reservedBytes += 2 * SAMPLE_INTERVAL * byteCount;
        }
        super.collect(doc);
      }

      @Override
      public @Nullable DocIdSetIterator competitiveIterator() throws IOException {
        return in.competitiveIterator();
      }
    };
  }

  /** Returns the best {@code from + size} hits, without content. Call it once. */
  public Hits toHits() throws IOException {
    if (delegate instanceof TotalHitCountCollector counter) {
      return new Hits(counter.getTotalHits(), Float.NaN, List.of());
    }
    TopDocs topDocs = ((TopDocsCollector<?>) delegate).topDocs();
    List<Hit> hits = new ArrayList<>(topDocs.scoreDocs.length);
    for (ScoreDoc scoreDoc : topDocs.scoreDocs) {
      hits.add(toHit((FieldDoc) scoreDoc));
    }
    TaskMemory.reserveBytes(-reservedBytes);

    return new Hits(
        topDocs.totalHits.value(),
        ranker.getRequest().isRankedByScore() && !hits.isEmpty()
            ? hits.getFirst().score()
            : maxScore,
        hits);
  }

  private Hit toHit(FieldDoc fieldDoc) {
    List<Object> keys = new ArrayList<>(Arrays.asList(fieldDoc.fields));
    if (constantKeyIndex >= 0) {
      keys.remove(constantKeyIndex);
    }
    List<SortColumn> columns = ranker.getColumns();
    List<@Nullable Object> values = new ArrayList<>();
    for (int i = 0; i < ranker.getRequest().sort().size(); i++) {
      values.add(columns.get(i).toHitValue(keys.get(i), shardOrdinal));
    }
    float score =
        ranker.getRequest().reportsScores() ? (Float) keys.get(columns.size() + 1) : Float.NaN;
    return new Hit(
        shardOrdinal, (Long) keys.get(columns.size()), fieldDoc.doc, score, values, null, null);
  }
}
