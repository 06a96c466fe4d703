package wulan.engine.search;

import java.io.IOException;
import java.util.List;
import org.apache.lucene.search.IndexSearcher;
import org.apache.lucene.search.Query;
import org.jspecify.annotations.Nullable;
import wulan.api.search.Hits;
import wulan.api.search.SearchBody;
import wulan.coordinator.search.NodeSearcher.Shard;
import wulan.coordinator.search.SearchJob;
import wulan.engine.aggregation.Aggregator;
import wulan.engine.aggregation.Segment;
import wulan.engine.column.DocBits;
import wulan.engine.column.SearchSegment;
import wulan.engine.column.SearchShard;
import wulan.engine.column.SegmentCaches;
import wulan.engine.plan.QueryPlan;
import wulan.engine.plan.Workspace;
import wulan.engine.store.ShardSnapshot;

/**
 * Searches shards of one index on bit sets and arrays: each segment's matches are found once, then
 * counted, aggregated and ranked. Used by one thread, for one call of {@link #searchShards}.
 */
final class ArraySearch {
  private final SearchJob job;
  private final SegmentCaches caches;
  private final QueryPlan plan;
  private final @Nullable QueryPlan postFilter;
  private final @Nullable Aggregator aggregator;
  private final @Nullable TopHits topHits;
  private final @Nullable ColumnRanker columnRanker;
  private long totalCount;

  /** Ranks {@code limit} hits; {@link #supportsRequest} holds. */
  ArraySearch(
      SearchJob job,
      SegmentCaches caches,
      Query query,
      @Nullable Query postFilterQuery,
      HitRanker ranker,
      int limit,
      @Nullable Aggregator aggregator)
      throws IOException {
    this.job = job;
    this.caches = caches;
    this.aggregator = aggregator;
    this.topHits = limit == 0 ? null : new TopHits(ranker, limit, job.body().searchAfter());
    this.columnRanker =
        topHits != null && ranker.getColumns().getFirst() instanceof NumericSortColumn column
            ? new ColumnRanker(column, topHits)
            : null;
    this.plan =
        new QueryPlan(
            query, topHits != null && columnRanker == null, job.statistics(), this::createSearcher);
    this.postFilter =
        postFilterQuery == null
            ? null
            : new QueryPlan(postFilterQuery, false, null, this::createSearcher);
  }

  /** Returns whether the search is of a kind that this class runs. It can still give up later. */
  static boolean supportsRequest(
      SearchBody body, HitRanker ranker, @Nullable Aggregator aggregator) {
    return !MatchLimiter.isNeeded(body)
        && (aggregator == null || !aggregator.needsScores())
        && (body.hits().size() == 0 || TopHits.supportsSort(ranker));
  }

  /** Returns the hits with an exact count, or throws {@link UnsupportedPlanException}. */
  Hits searchShards(List<Shard> shards, Runnable checkDeadline) throws IOException {
    for (Shard shard : shards) {
      checkDeadline.run();
      searchShard(shard.ordinal(), caches.getShard(LuceneNodeSearcher.getSnapshot(shard)));
    }
    return topHits == null
        ? new Hits(totalCount, Float.NaN, List.of())
        : topHits.toHits(totalCount);
  }

  private void searchShard(int ordinal, SearchShard shard) throws IOException {
    plan.bindShard(shard);
    if (postFilter != null) {
      postFilter.bindShard(shard);
    }
    Workspace workspace = Workspace.getCurrent();
    SearchSegment[] segments = shard.getSegments();
    // The newest segments hold the latest times, and the oldest and largest ones the most top
    // scores.
    boolean newestFirst = columnRanker != null && job.body().hits().sort().getFirst().descending();
    for (int step = 0; step < segments.length; step++) {
      int index = newestFirst ? segments.length - 1 - step : step;
      SearchSegment segment = segments[index];
      long[] docs = workspace.acquireDocSet(segment.getWordCount());
      segment.copySearchableDocs(docs);
      plan.findMatches(index, docs);
      if (aggregator != null) {
        aggregator.beginSegment(
            new Segment(
                ordinal,
                shard.getSnapshot(),
                () -> createSearcher(shard.getSnapshot()),
                segment.getLeaf(),
                shard));
        aggregator.collectSegment(segment, docs);
      }
      if (postFilter != null) {
        postFilter.findMatches(index, docs);
      }
      int count = DocBits.countDocs(docs, segment.getWordCount());
      totalCount += count;
      if (count > 0 && topHits != null) {
        topHits.bindSegment(ordinal, shard.getSnapshot(), segment.getLeaf());
        rankMatches(topHits, segment, docs, count);
      }
      workspace.returnDocSet(docs);
    }
  }

  private void rankMatches(TopHits hits, SearchSegment segment, long[] docs, int count)
      throws IOException {
    if (columnRanker != null) {
      columnRanker.rankMatches(segment, docs, count);
    } else if (Float.isNaN(plan.getConstantScore())) {
      plan.scoreMatches(docs, count, hits);
    } else {
      hits.offerAll(docs, segment.getWordCount(), TopHits.toRankKey(plan.getConstantScore()));
    }
  }

  private IndexSearcher createSearcher(ShardSnapshot snapshot) {
    return new StatisticsSearcher(snapshot.getReader(), job.statistics());
  }
}
