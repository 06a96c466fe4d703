package wulan.engine.search;

import java.io.IOException;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;
import wulan.engine.aggregation.Aggregator;
import wulan.engine.aggregation.Segment;
import wulan.engine.column.SearchGroup;
import wulan.engine.column.SearchSegment;
import wulan.engine.column.SearchShard;
import wulan.engine.index.Cancellation;
import wulan.engine.index.DocCursor;
import wulan.engine.index.DocSet;
import wulan.engine.index.Workspace;
import wulan.engine.plan.CandidateFilter;
import wulan.engine.plan.MatchWindows;
import wulan.engine.plan.QueryPlan;
import wulan.engine.store.ShardSnapshot;

/**
 * Visits a group's segments in order, and aggregates and counts their matches. Used by one thread.
 */
@SuppressWarnings("NullAway.Init") // A group is bound before it is visited.
final class MatchPass {
  /** A segment with more matches is ranked faster by finding its competitive ones again. */
  private static final int MAX_KEPT_DOC_COUNT = 64;

  /**
   * A long span keeps one match for so many of its blocks, because each pass over it costs more.
   */
  private static final int BLOCKS_PER_KEPT_DOC = 24;

  private static final int MAX_LONG_KEPT_DOC_COUNT = 512;

  private static final int MIN_WINDOW_LENGTH = 32;

  /** A window is at most this many times as long as the previous one's candidates required. */
  private static final int MAX_WINDOW_GROWTH = 4;

  /** A window has this many times the candidates that are expected to pass the limit. */
  private static final double WINDOW_MARGIN = 1.15;

  /** The estimate of the share of hits starts as if this many candidates had all been hits. */
  private static final double PRIOR_COUNT = 32;

  private static final int[] NO_DOCS = {};

  private final CompiledSearch search;
  private final MatchLimits limits;
  private final QueryPlan plan;
  private final @Nullable QueryPlan postFilter;
  private final @Nullable Aggregator aggregator;
  private final long countLimit;
  private final Workspace workspace = Workspace.getCurrent();

  private TargetGroup targets;
  private long totalCount;

  /** The counted documents that matched the clauses on postings. */
  private long candidateCount;

  MatchPass(
      CompiledSearch search, MatchLimits limits, QueryPlan plan, @Nullable Aggregator aggregator)
      throws IOException {
    this.search = search;
    this.limits = limits;
    this.plan = plan;
    this.aggregator = aggregator;
    postFilter = search.createPostFilterPlan();
    countLimit = search.job().body().totalHitsLimit();
  }

  /** Returns the number of hits so far, which is exact up to {@code track_total_hits}. */
  long getTotalCount() {
    return totalCount;
  }

  void bindGroup(TargetGroup newTargets) throws IOException {
    targets = newTargets;
    plan.bindGroup(targets.group());
    if (postFilter != null) {
      postFilter.bindGroup(targets.group());
    }
  }

  /**
   * Counts the hits of an incremental plan without {@link MatchLimits}. Returns for each segment
   * its hits if all have been found and they are few, and otherwise null.
   */
  int[] @Nullable [] countSegments() throws IOException {
    int[][] hitsBySegment = new int[targets.group().getSegments().length][];
    DocSet docs = workspace.acquireSet();
    for (int index = 0; index < hitsBySegment.length && needsAllMatches(); index++) {
      if (aggregator != null) {
        plan.findMatches(index, docs);
        int maxCount = computeMaxKeptCount(docs);
        hitsBySegment[index] = appendDocs(NO_DOCS, docs, countMatches(index, docs), maxCount);
      } else {
        hitsBySegment[index] = countSegment(index, docs);
      }
    }
    workspace.returnSet(docs);
    return hitsBySegment;
  }

  /** Counts a segment in windows that are expected to pass the limit. */
  private int @Nullable [] countSegment(int index, DocSet docs) throws IOException {
    int[] hits = NO_DOCS;
    MatchWindows windows = plan.openWindows(index, docs);
    int maxCount = computeMaxKeptCount(docs);
    double docsPerBlock = windows.hasNext() ? plan.estimateDensity() * DocSet.BLOCK_SIZE : 0;
    CandidateFilter limiter = candidates -> limitCandidates(windows, candidates);
    while (windows.hasNext() && needsAllMatches()) {
      windows.openNext(docs, estimateWindowLength(docsPerBlock));
      long previousCount = candidateCount;
      plan.findInSpan(docs, limiter);
      hits = appendDocs(hits, docs, countMatches(index, docs), maxCount);
      docsPerBlock =
          Math.max(
              docsPerBlock / MAX_WINDOW_GROWTH,
              (candidateCount - previousCount) / (windows.getLength() + 1.0));
    }
    return windows.hasNext() ? null : hits;
  }

  /** Keeps as many candidates as will probably pass the limit after the remaining clauses. */
  private void limitCandidates(MatchWindows windows, DocSet candidates) {
    windows.truncateWindow(candidates, estimateCandidateCount());
    candidateCount += candidates.countDocs();
  }

  private int estimateCandidateCount() {
    double candidatesPerHit = (candidateCount + PRIOR_COUNT) / (totalCount + PRIOR_COUNT);
    return (int) (PRIOR_COUNT + WINDOW_MARGIN * (countLimit + 1 - totalCount) * candidatesPerHit);
  }

  private long estimateWindowLength(double docsPerBlock) {
    double maxLength = MatchWindows.computeMaxLength(docsPerBlock);
    return MIN_WINDOW_LENGTH
        + (long) Math.min(maxLength, 2.0 * estimateCandidateCount() / docsPerBlock);
  }

  private static int computeMaxKeptCount(DocSet span) {
    return Math.clamp(
        (span.getEnd() - span.getStart()) / BLOCKS_PER_KEPT_DOC,
        MAX_KEPT_DOC_COUNT,
        MAX_LONG_KEPT_DOC_COUNT);
  }

  /**
   * Returns {@code hits} and the {@code count} members of {@code docs}, or null if they are over
   * {@code maxCount}.
   */
  private int @Nullable [] appendDocs(int @Nullable [] hits, DocSet docs, int count, int maxCount) {
    if (hits == null || hits.length + count > maxCount) {
      return null;
    } else if (count == 0) {
      return hits;
    }
    Workspace.Batch batch = workspace.acquireBatch();
    int[] extended = Arrays.copyOf(hits, hits.length + count);
    DocCursor cursor = batch.cursor.resetCursor(docs);
    for (int length = hits.length, size; (size = cursor.readBatch()) > 0; length += size) {
      System.arraycopy(cursor.docs, 0, extended, length, size);
    }
    workspace.returnBatch(batch);
    if (hits.length > 0 && extended[hits.length] < hits[hits.length - 1]) {
      Arrays.sort(extended);
    }
    return extended;
  }

  /**
   * Visits every segment once. After the count, it finds only the matches that can be on the page.
   */
  void rankSegments(@Nullable MatchRanker ranker) throws IOException {
    SearchGroup group = targets.group();
    DocSet docs = workspace.acquireSet();
    for (int shardIndex = 0; shardIndex < group.getShardCount(); shardIndex++) {
      Cancellation.getCurrent().checkNow();
      long lastSeqNo = limits.findLastSeqNo(group.getShard(shardIndex));
      int start = group.getFirstSegmentIndex(shardIndex);
      int end = group.getFirstSegmentIndex(shardIndex + 1);
      for (int step = start; step < end && (ranker != null || needsAllMatches()); step++) {
        int index = ranker != null && ranker.prefersNewest() ? start + end - 1 - step : step;
        if (ranker != null) {
          targets.selectSegment(ranker, index);
        }
        if (ranker != null && !needsAllMatches()) {
          ranker.findCandidates(plan, index, docs);
        } else {
          MatchLimits.findCandidates(plan, index, group.getSegments()[index], docs, lastSeqNo);
        }
        limits.retainAccepted(plan, group.getSegments()[index], docs, lastSeqNo);
        int count = countMatches(index, docs);
        if (count > 0 && ranker != null) {
          ranker.rankMatches(plan, docs, count);
        }
      }
    }
    workspace.returnSet(docs);
  }

  private boolean needsAllMatches() {
    return aggregator != null || totalCount <= countLimit;
  }

  /** Aggregates {@code docs}, applies the post filter to them, and counts and returns the rest. */
  private int countMatches(int index, DocSet docs) throws IOException {
    int count = docs.countDocs();
    if (aggregator != null) {
      aggregateMatches(aggregator, index, docs, count);
    }
    if (postFilter != null) {
      postFilter.retainMatches(index, docs);
      count = docs.countDocs();
    }
    totalCount += count;
    return count;
  }

  private void aggregateMatches(Aggregator target, int index, DocSet docs, int count)
      throws IOException {
    int shardIndex = targets.group().getShardIndex(index);
    SearchShard shard = targets.group().getShard(shardIndex);
    SearchSegment segment = targets.group().getSegments()[index];
    ShardSnapshot snapshot = shard.getSnapshot();
    target.beginSegment(
        new Segment(
            targets.shards().get(shardIndex).ordinal(),
            snapshot,
            () -> search.createSearcher(snapshot),
            segment.getLeaf(),
            shard));
    if (target.needsScores()) {
      plan.scoreInOrder(docs, target::collectScores);
    } else {
      target.collectSegment(segment, docs, count);
    }
  }
}
