package wulan.engine.plan;

import java.io.IOException;
import java.util.List;
import org.apache.lucene.search.Weight;
import org.jspecify.annotations.Nullable;
import wulan.engine.column.SearchSegment;
import wulan.engine.index.DocSet;
import wulan.engine.query.ScoreCombination;

/** Modifies a clause's scores by the functions of a function_score without {@code min_score}. */
final class FunctionScorer extends ScoringMatcher {
  private final ScoringMatcher clause;
  private final ScoreCombination combination;
  private Weight @Nullable [] filterWeights;
  private float minClauseScore = NO_MATCH;

  /** The segment that {@link #functions} are bound to. */
  private @Nullable SearchSegment segment;

  private ScoreCombination.@Nullable SegmentFunctions functions;

  FunctionScorer(ScoringMatcher clause, ScoreCombination combination) {
    this.clause = clause;
    this.combination = combination;
  }

  @Override
  Cost getCost() {
    return clause.getCost();
  }

  @Override
  void bindShard(PlanContext context) throws IOException {
    clause.bindShard(context);
    filterWeights = null;
  }

  @Override
  void narrowSpan(PlanContext context, DocSet docs) throws IOException {
    clause.narrowSpan(context, docs);
  }

  @Override
  void retainMatches(PlanContext context, DocSet docs) throws IOException {
    clause.retainMatches(context, docs);
  }

  @Override
  void addMatches(PlanContext context, DocSet candidates, DocSet result) throws IOException {
    clause.addMatches(context, candidates, result);
  }

  @Override
  int findDenseBlock(PlanContext context) {
    return clause.findDenseBlock(context);
  }

  @Override
  float estimateDensity(PlanContext context) {
    return clause.estimateDensity(context);
  }

  @Override
  void findMatches(PlanContext context, DocSet docs) throws IOException {
    clause.findMatches(context, docs);
  }

  @Override
  void addAllMatches(PlanContext context, DocSet result) throws IOException {
    clause.addAllMatches(context, result);
  }

  @Override
  void collectLeaves(List<Leaf> leaves) {
    clause.collectLeaves(leaves);
  }

  @Override
  boolean isStateless() {
    return clause.isStateless();
  }

  @Override
  boolean isMonotonic() {
    return combination.isMonotonic() && clause.isMonotonic();
  }

  @Override
  boolean isUnionOfLeaves() {
    return clause.isUnionOfLeaves();
  }

  @Override
  float getMaxScore() {
    float maxScore = clause.getMaxScore();
    return maxScore == NO_MATCH ? NO_MATCH : combination.computeMaxScore(maxScore);
  }

  @Override
  void setMinScore(float minScore) {
    minClauseScore = minScore == NO_MATCH ? NO_MATCH : combination.computeMinQueryScore(minScore);
    clause.setMinScore(minClauseScore);
  }

  @Override
  float estimateShare(PlanContext context) {
    return clause.estimateShare(context);
  }

  @Override
  void retainCompetitive(PlanContext context, DocSet docs, float minScore) throws IOException {
    combination.retainCompetitive(context.segment.getIndex(), docs, clause.getMaxScore(), minScore);
  }

  @Override
  void computeScores(PlanContext context, int[] docs, int count, float[] scores)
      throws IOException {
    if (filterWeights == null) {
      filterWeights = combination.createFilterWeights(context::getSearcher);
    }
    if (functions == null || segment != context.segment) {
      segment = context.segment;
      functions = combination.bindSegment(segment.getLeaf(), filterWeights, count);
    }
    clause.computeScores(context, docs, count, scores);
    functions.beginBatch(docs, count);
    combination.prefetchValues(context.segment.getIndex(), docs, count);
    for (int i = 0; i < count; i++) {
      boolean isCompetitive = scores[i] != NO_MATCH && scores[i] >= minClauseScore;
      scores[i] = isCompetitive ? functions.computeScore(docs[i], scores[i]) : NO_MATCH;
    }
  }
}
