package wulan.engine.plan;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import org.apache.lucene.index.Term;
import org.apache.lucene.search.TermQuery;
import org.apache.lucene.util.ArrayUtil;
import org.jspecify.annotations.Nullable;
import wulan.coordinator.search.ScoreStatistics;
import wulan.engine.column.FieldStatistics;
import wulan.engine.column.SearchSegment;
import wulan.engine.column.TermPostings;

/** Scores one term with BM25. */
final class TermScorer extends ScoringMatcher.Leaf {
  private final TermQuery query;
  private final float boost;
  private final TermPostings.Key key;
  private TermPostings[] postingsBySegment = {};
  private @Nullable FieldStatistics statistics;
  private float weight;

  TermScorer(TermQuery query, float boost) {
    this.query = query;
    this.boost = boost;
    this.key = new TermPostings.Key(query.getTerm(), true);
  }

  @Override
  Cost getCost() {
    return Cost.POSTINGS;
  }

  @Override
  void bindShard(PlanContext context) throws IOException {
    SearchSegment[] segments = context.shard.getSegments();
    postingsBySegment = ArrayUtil.grow(postingsBySegment, segments.length);
    long docFreq = 0;
    for (int i = 0; i < segments.length; i++) {
      postingsBySegment[i] = segments[i].getValue(key);
      docFreq += postingsBySegment[i].getDocFreq();
    }
    if (docFreq == 0) {
      return;
    }
    Term term = query.getTerm();
    // A rewritten fuzzy query carries the blended document frequency of its terms.
    docFreq = query.getTermStates() == null ? docFreq : query.getTermStates().docFreq();
    ScoreStatistics global = context.globalStatistics;
    ScoreStatistics.FieldCounts fieldCounts =
        global == null ? null : global.fields().get(term.field());
    ScoreStatistics.TermCounts termCounts =
        global == null
            ? null
            : global
                .terms()
                .get(
                    ScoreStatistics.FieldTerm.createTerm(
                        term.field(),
                        term.bytes().bytes,
                        term.bytes().offset,
                        term.bytes().length));
    statistics =
        fieldCounts == null
            ? context.shard.getFieldStatistics(term.field())
            : new FieldStatistics(
                term.field(), fieldCounts.docCount(), fieldCounts.sumTotalTermFreq());
    weight = statistics.computeWeight(termCounts == null ? docFreq : termCounts.docFreq(), boost);
  }

  @Override
  void retainMatches(PlanContext context, long[] docs) {
    retainKnownMatches(context, docs);
  }

  @Override
  void addMatches(PlanContext context, long[] candidates, long[] result) {
    postingsBySegment[context.segmentIndex].addTo(result, context.wordCount);
  }

  @Override
  void retainKnownMatches(PlanContext context, long[] docs) {
    postingsBySegment[context.segmentIndex].retainIn(docs, context.wordCount);
  }

  @Override
  void resetMaxScore(PlanContext context) {
    TermPostings postings = postingsBySegment[context.segmentIndex];
    maxScore =
        postings.getDocFreq() == 0
            ? NO_MATCH
            : postings.computeMaxScore(requireNonNull(statistics), weight);
  }

  @Override
  void computeScores(PlanContext context, int[] docs, int count, float[] scores) {
    postingsBySegment[context.segmentIndex].computeScores(
        requireNonNull(statistics), weight, docs, count, scores, NO_MATCH);
  }
}
