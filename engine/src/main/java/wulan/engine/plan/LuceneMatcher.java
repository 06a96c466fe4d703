package wulan.engine.plan;

import java.io.IOException;
import org.apache.lucene.search.DocIdSetIterator;
import org.apache.lucene.search.IndexSearcher;
import org.apache.lucene.search.Query;
import org.apache.lucene.search.ScoreMode;
import org.apache.lucene.search.Scorer;
import org.apache.lucene.search.ScorerSupplier;
import org.apache.lucene.search.TwoPhaseIterator;
import org.apache.lucene.search.Weight;
import org.apache.lucene.util.ArrayUtil;
import org.jspecify.annotations.Nullable;
import wulan.engine.column.DocBits;
import wulan.engine.store.tail.SortedDocs;
import wulan.runtime.WulanException;

/** Any other clause: Lucene evaluates it, on the candidates only. */
final class LuceneMatcher extends ScoringMatcher.Leaf {
  private final Query query;
  private final boolean scored;
  private final float boost;
  private @Nullable Weight weight;
  private int[] matchedDocs = {};
  private float[] matchedScores = {};
  private int matchCount;

  LuceneMatcher(Query query, boolean scored, float boost) {
    this.query = query;
    this.scored = scored;
    this.boost = boost;
  }

  @Override
  Cost getCost() {
    return Cost.LUCENE;
  }

  @Override
  void bindShard(PlanContext context) {
    weight = null;
  }

  @Override
  void retainMatches(PlanContext context, long[] docs) throws IOException {
    matchCount = 0;
    int candidateCount = DocBits.countDocs(docs, context.wordCount);
    if (candidateCount == 0) {
      return;
    }
    if (weight == null) {
      IndexSearcher searcher = context.getSearcher();
      // A scored clause is part of a query that has been rewritten for this shard.
      weight =
          scored
              ? searcher.createWeight(query, ScoreMode.COMPLETE, boost)
              : searcher.createWeight(searcher.rewrite(query), ScoreMode.COMPLETE_NO_SCORES, 1);
    }
    ScorerSupplier supplier = weight.scorerSupplier(context.segment.getLeaf());
    long[] matches = context.workspace.acquireEmptyDocSet(context.wordCount);
    if (supplier != null) {
      findMatches(supplier.get(candidateCount), docs, context.wordCount, matches);
    }
    System.arraycopy(matches, 0, docs, 0, context.wordCount);
    context.workspace.returnDocSet(matches);
  }

  private void findMatches(Scorer scorer, long[] candidates, int wordCount, long[] matches)
      throws IOException {
    TwoPhaseIterator twoPhase = scorer.twoPhaseIterator();
    DocIdSetIterator approximation =
        twoPhase == null ? scorer.iterator() : twoPhase.approximation();
    int doc = DocBits.findNext(candidates, wordCount, 0);
    while (doc != DocIdSetIterator.NO_MORE_DOCS) {
      int found = approximation.docID() < doc ? approximation.advance(doc) : doc;
      if (found == DocIdSetIterator.NO_MORE_DOCS) {
        return;
      } else if (found == doc && (twoPhase == null || twoPhase.matches())) {
        DocBits.addDoc(matches, doc);
        if (scored) {
          matchedDocs = ArrayUtil.grow(matchedDocs, matchCount + 1);
          matchedScores = ArrayUtil.grow(matchedScores, matchCount + 1);
          matchedDocs[matchCount] = doc;
          matchedScores[matchCount++] = computeScore(scorer);
        }
      }
      doc = DocBits.findNext(candidates, wordCount, Math.max(found, doc + 1));
    }
  }

  @Override
  void retainKnownMatches(PlanContext context, long[] docs) {
    long[] matches = context.workspace.acquireEmptyDocSet(context.wordCount);
    for (int i = 0; i < matchCount; i++) {
      DocBits.addDoc(matches, matchedDocs[i]);
    }
    DocBits.intersectSets(docs, matches, context.wordCount);
    context.workspace.returnDocSet(matches);
  }

  @Override
  void resetMaxScore(PlanContext context) {
    maxScore = NO_MATCH;
    for (int i = 0; i < matchCount; i++) {
      if (!(matchedScores[i] >= 0)) {
        throw new UnsupportedPlanException();
      }
      maxScore = Math.max(maxScore, matchedScores[i]);
    }
  }

  @Override
  void computeScores(PlanContext context, int[] docs, int count, float[] scores) {
    int index = 0;
    for (int i = 0; i < count; i++) {
      index = SortedDocs.findIndex(matchedDocs, index, matchCount, 1, docs[i]);
      scores[i] =
          index < matchCount && matchedDocs[index] == docs[i] ? matchedScores[index] : NO_MATCH;
    }
  }

  /**
   * A function that refuses this document may never see it in Lucene, which applies all filters
   * first.
   */
  private static float computeScore(Scorer scorer) throws IOException {
    try {
      return scorer.score();
    } catch (WulanException _) {
      throw new UnsupportedPlanException();
    }
  }
}
