package wulan.engine.plan;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.util.Arrays;
import org.apache.lucene.index.Term;
import org.apache.lucene.search.TermQuery;
import org.apache.lucene.util.ArrayUtil;
import org.jspecify.annotations.Nullable;
import wulan.coordinator.search.ScoreStatistics;
import wulan.engine.column.FieldStatistics;
import wulan.engine.column.SearchSegment;
import wulan.engine.index.Column;
import wulan.engine.index.DocSet;
import wulan.engine.index.Impacts;
import wulan.engine.index.Postings;
import wulan.engine.index.Workspace;

/** Scores one term with BM25. */
final class TermScorer extends ScoringMatcher.Leaf {
  private final TermQuery query;
  private final float boost;

  private @Nullable Postings[] postingsBySegment = {};
  private @Nullable FieldStatistics statistics;
  private float weight;
  private @Nullable Column norms;

  TermScorer(TermQuery query, float boost) {
    this.query = query;
    this.boost = boost;
  }

  @Override
  Cost getCost() {
    return Cost.POSTINGS;
  }

  @Override
  void bindShard(PlanContext context) throws IOException {
    Term term = query.getTerm();
    SearchSegment[] segments = context.shard.getSegments();
    postingsBySegment = ArrayUtil.grow(postingsBySegment, segments.length);
    long docFreq = 0;
    for (int i = 0; i < segments.length; i++) {
      Postings postings = segments[i].getIndex().findPostings(term.field(), term.bytes());
      postingsBySegment[i] = postings;
      docFreq += postings == null ? 0 : postings.getDocFreq();
    }
    if (docFreq == 0) {
      return;
    }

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
  void narrowSpan(PlanContext context, DocSet docs) {
    TermFilter.narrowToPostings(postingsBySegment[context.segmentIndex], docs);
  }

  @Override
  void retainMatches(PlanContext context, DocSet docs) {
    retainKnownMatches(context, docs);
  }

  @Override
  void addMatches(PlanContext context, DocSet candidates, DocSet result) {
    Postings postings = postingsBySegment[context.segmentIndex];
    if (postings != null) {
      postings.addTo(result);
    }
  }

  @Override
  void retainKnownMatches(PlanContext context, DocSet docs) {
    TermFilter.retainPostings(postingsBySegment[context.segmentIndex], docs);
  }

  @Override
  void resetMaxScore(PlanContext context, DocSet docs) throws IOException {
    Postings postings = postingsBySegment[context.segmentIndex];
    maxScore = NO_MATCH;
    if (postings != null) {
      maxScore = requireNonNull(statistics).computeMaxScore(weight, postings.getBestImpacts());
      norms = context.segment.getIndex().findNorms(query.getTerm().field());
    }
  }

  @Override
  void computeScores(PlanContext context, int[] docs, int count, float[] scores) {
    FieldStatistics fieldStatistics = requireNonNull(statistics);
    Workspace.Batch batch = context.workspace.acquireBatch();
    int[] frequencies = batch.integers;
    requireNonNull(postingsBySegment[context.segmentIndex])
        .readFrequencies(docs, count, frequencies);
    // The matches are gathered first, so that the cache misses of their norms overlap.
    int matchCount = 0;
    for (int i = 0; i < count; i++) {
      scores[i] = NO_MATCH;
      batch.indexes[matchCount] = i;
      batch.cursor.docs[matchCount] = docs[i];
      matchCount += frequencies[i] > 0 ? 1 : 0;
    }
    long[] normValues = batch.cursor.values;
    if (norms == null) {
      Arrays.fill(normValues, 0, matchCount, Impacts.DEFAULT_NORM);
    } else {
      norms.readValues(batch.cursor.docs, matchCount, normValues);
    }
    for (int match = 0; match < matchCount; match++) {
      int i = batch.indexes[match];
      scores[i] = fieldStatistics.computeScore(weight, frequencies[i], (int) normValues[match]);
    }
    context.workspace.returnBatch(batch);
  }
}
