package wulan.engine.search;

import java.io.IOException;
import org.jspecify.annotations.Nullable;
import wulan.api.search.SearchAfter;
import wulan.engine.index.DocSet;
import wulan.engine.plan.QueryPlan;
import wulan.engine.plan.ScoreCollector;

/** Ranks by descending score first, and lets the plan skip the matches that cannot compete. */
final class ScoreRanker extends TopHits implements ScoreCollector {
  ScoreRanker(HitRanker ranker, int limit, @Nullable SearchAfter after) {
    super(ranker, limit, after);
  }

  @Override
  public boolean needsScores() {
    return true;
  }

  @Override
  public void findCandidates(QueryPlan plan, int segmentIndex, DocSet docs) throws IOException {
    plan.findCandidates(segmentIndex, docs, getMinCompetitiveScore());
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
  public void collectScores(int[] docs, float[] scores, int count) throws IOException {
    float minScore = getMinCompetitiveScore();
    for (int i = 0; i < count; i++) {
      if (scores[i] >= minScore && offerHit(docs[i], toRankKey(scores[i]))) {
        minScore = getMinCompetitiveScore();
      }
    }
  }
}
