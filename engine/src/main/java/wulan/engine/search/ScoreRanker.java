package wulan.engine.search;

import java.io.IOException;
import org.jspecify.annotations.Nullable;
import wulan.api.search.SearchAfter;
import wulan.engine.column.ColumnQuery;
import wulan.engine.column.SearchGroup;
import wulan.engine.column.SearchSegment;
import wulan.engine.index.DocSet;
import wulan.engine.index.ValueOrder;
import wulan.engine.index.Workspace;
import wulan.engine.plan.QueryPlan;
import wulan.engine.plan.ScoreCollector;
import wulan.engine.plan.TierRanker;

/** Ranks by descending score first, and lets the plan skip the matches that cannot compete. */
final class ScoreRanker extends TopHits implements ScoreCollector {
  private @Nullable TierRanker tierRanker;

  ScoreRanker(HitRanker ranker, int limit, @Nullable SearchAfter after) {
    super(ranker, limit, after);
  }

  @Override
  public boolean needsScores() {
    return true;
  }

  @Override
  public void findCandidates(QueryPlan plan, int segmentIndex, DocSet docs) throws IOException {
    plan.findCompetitive(segmentIndex, docs, getMinCompetitiveScore());
  }

  @Override
  public void rankMatches(QueryPlan plan, DocSet docs, int count) throws IOException {
    if (Float.isNaN(plan.getConstantScore())) {
      plan.scoreMatches(docs, count, this);
    } else {
      offerAll(docs, toRankKey(plan.getConstantScore()));
    }
  }

  @Override
  public float getMinCompetitiveScore() {
    return isFull() ? toScore(getLastKey()) : 0;
  }

  @Override
  public long getLastTiedSeqNo() {
    return getLastSeqNo(getLastKey());
  }

  @Override
  public void collectScores(int[] docs, float[] scores, int count) throws IOException {
    Workspace.Batch batch = Workspace.getCurrent().acquireBatch();
    int matchCount = 0;
    for (int i = 0; i < count; i++) {
      batch.integers[matchCount] = docs[i];
      batch.indexes[matchCount] = i;
      batch.words[matchCount] = toRankKey(scores[i]);
      matchCount += ~Float.floatToRawIntBits(scores[i] + 0f) >>> 31;
    }
    offerBatch(batch.integers, batch.words, matchCount);
    for (int i = 0; i < matchCount; i++) {
      scores[batch.indexes[i]] = batch.words[i] == LOST_TIE ? -1 : scores[batch.indexes[i]];
    }
    Workspace.getCurrent().returnBatch(batch);
  }

  @Override
  public boolean bindPlan(QueryPlan plan, SearchGroup group) {
    tierRanker = plan.createTierRanker();
    return tierRanker != null || !Float.isNaN(plan.getConstantScore());
  }

  @Override
  public long computeBound(QueryPlan plan, int segmentIndex, SearchSegment segment)
      throws IOException {
    return toBound(
        tierRanker == null ? plan.getConstantScore() : tierRanker.computeMaxScore(segmentIndex));
  }

  /** A tail has the loosest bound on scores, but few good hits. */
  @Override
  public boolean prefersLargest() {
    return tierRanker != null;
  }

  @Override
  public long rankStep(QueryPlan plan, int segmentIndex) throws IOException {
    if (tierRanker != null) {
      return toBound(tierRanker.rankNextTier(segmentIndex, this));
    }
    // All matches tie, so the best ones have the lowest sequence numbers.
    long rankKey = toRankKey(plan.getConstantScore());
    ValueOrder order = hasOneKey() ? getSeqNos().getValueOrder() : null;
    OrderedScan.WindowRanker ranker =
        new OrderedScan.WindowRanker() {
          @Override
          public ColumnQuery.Range getCompetitiveValues() {
            return new ColumnQuery.Range(0, getLastSeqNo(rankKey));
          }

          @Override
          public void rankWindow(DocSet docs, int count) throws IOException {
            offerAll(docs, rankKey);
          }
        };
    OrderedScan scan =
        order == null ? null : new OrderedScan(order, false, plan, segmentIndex, ranker);
    if (scan == null || !scan.scanWindows(getLimit(), Integer.MAX_VALUE)) {
      DocSet docs = Workspace.getCurrent().acquireSet();
      plan.findCandidates(
          segmentIndex,
          docs,
          candidates -> getSeqNos().retainRange(candidates, 0, getLastSeqNo(rankKey)));
      if (scan != null) {
        scan.removeVisited(docs);
      }
      offerAll(docs, rankKey);
      Workspace.getCurrent().returnSet(docs);
    }
    return FINISHED;
  }

  static long toBound(float maxScore) {
    return maxScore < 0 ? FINISHED : toRankKey(maxScore);
  }
}
