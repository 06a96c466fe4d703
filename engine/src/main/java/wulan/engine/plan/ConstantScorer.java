package wulan.engine.plan;

import java.io.IOException;
import wulan.engine.index.DocSet;

/** Gives every match of a filter the same score. */
final class ConstantScorer extends ScoringMatcher.Leaf {
  private final Matcher filter;
  private final float score;
  private final HeldSet matches = new HeldSet();

  ConstantScorer(Matcher filter, float score) {
    this.filter = filter;
    this.score = score;
  }

  Matcher getFilter() {
    return filter;
  }

  float getScore() {
    return score;
  }

  @Override
  Cost getCost() {
    return filter.getCost();
  }

  @Override
  void bindShard(PlanContext context) throws IOException {
    filter.bindShard(context);
  }

  @Override
  void narrowSpan(PlanContext context, DocSet docs) throws IOException {
    filter.narrowSpan(context, docs);
  }

  @Override
  float estimateShare(PlanContext context) {
    return filter.estimateShare(context);
  }

  @Override
  void retainMatches(PlanContext context, DocSet docs) throws IOException {
    filter.retainMatches(context, docs);
    matches.copyFrom(context, docs);
  }

  @Override
  void retainKnownMatches(PlanContext context, DocSet docs) {
    docs.intersectSet(matches.getDocs());
  }

  @Override
  void resetMaxScore(PlanContext context, DocSet docs) {
    maxScore = matches.getDocs().trimSpan() ? score : NO_MATCH;
  }

  @Override
  void computeScores(PlanContext context, int[] docs, int count, float[] scores) {
    for (int i = 0; i < count; i++) {
      scores[i] = matches.getDocs().containsDoc(docs[i]) ? score : NO_MATCH;
    }
  }
}
