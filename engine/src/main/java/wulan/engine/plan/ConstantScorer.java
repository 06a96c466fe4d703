package wulan.engine.plan;

import java.io.IOException;
import org.apache.lucene.util.ArrayUtil;
import wulan.engine.column.DocBits;

/** Gives every match of a filter the same score. */
final class ConstantScorer extends ScoringMatcher.Leaf {
  private final Matcher filter;
  private final float score;
  private long[] matches = {};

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
  void retainMatches(PlanContext context, long[] docs) throws IOException {
    filter.retainMatches(context, docs);
    matches = ArrayUtil.growNoCopy(matches, context.wordCount);
    System.arraycopy(docs, 0, matches, 0, context.wordCount);
  }

  @Override
  void retainKnownMatches(PlanContext context, long[] docs) {
    DocBits.intersectSets(docs, matches, context.wordCount);
  }

  @Override
  void resetMaxScore(PlanContext context) {
    maxScore = DocBits.isEmpty(matches, context.wordCount) ? NO_MATCH : score;
  }

  @Override
  void computeScores(PlanContext context, int[] docs, int count, float[] scores) {
    for (int i = 0; i < count; i++) {
      scores[i] = DocBits.containsDoc(matches, docs[i]) ? score : NO_MATCH;
    }
  }
}
