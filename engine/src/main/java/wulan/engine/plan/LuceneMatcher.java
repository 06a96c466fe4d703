package wulan.engine.plan;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.apache.lucene.search.BooleanClause.Occur;
import org.apache.lucene.search.DocIdSetIterator;
import org.apache.lucene.search.IndexSearcher;
import org.apache.lucene.search.Query;
import org.apache.lucene.search.QueryVisitor;
import org.apache.lucene.search.ScoreMode;
import org.apache.lucene.search.Scorer;
import org.apache.lucene.search.ScorerSupplier;
import org.apache.lucene.search.TwoPhaseIterator;
import org.apache.lucene.search.Weight;
import org.apache.lucene.util.ArrayUtil;
import org.jspecify.annotations.Nullable;
import wulan.engine.index.ArrayPostings;
import wulan.engine.index.Cancellation;
import wulan.engine.index.DocSet;
import wulan.engine.index.SortedDocs;
import wulan.engine.query.CombinedScoreQuery;
import wulan.engine.query.ScriptQuery;
import wulan.runtime.WulanException;
import wulan.runtime.memory.TaskMemory;

/** Any other clause: Lucene evaluates it, on the candidates only. */
final class LuceneMatcher extends ScoringMatcher.Leaf {
  /** A document whose score is an error. It fails the search only if the score is needed. */
  private record ScoreFailure(int doc, WulanException exception) {}

  /** Beyond this many, the failures of a segment share the last one's exception. */
  private static final int MAX_DISTINCT_FAILURE_COUNT = 16;

  private final Query query;
  private final boolean scored;
  private final float boost;
  private final Cost cost;
  private final List<ScoreFailure> failures = new ArrayList<>();
  private @Nullable Weight weight;
  private int[] matchedDocs = {};

  /** NaN for a failure. */
  private float[] matchedScores = {};

  private int matchCount;

  LuceneMatcher(Query query, boolean scored, float boost) {
    this.query = query;
    this.scored = scored;
    this.boost = boost;
    cost = canFailToMatch(query) ? Cost.SCRIPT : Cost.LUCENE;
  }

  @Override
  Cost getCost() {
    return cost;
  }

  /** Returns whether testing a document against {@code query} can run a script or a function. */
  private static boolean canFailToMatch(Query query) {
    var visitor =
        new QueryVisitor() {
          boolean canFail;

          @Override
          public void visitLeaf(Query leaf) {
            canFail |= leaf instanceof ScriptQuery;
          }

          @Override
          public QueryVisitor getSubVisitor(Occur occur, Query parent) {
            canFail |= parent instanceof CombinedScoreQuery combined && !combined.keepsAllMatches();
            return this;
          }
        };
    query.visit(visitor);
    return visitor.canFail;
  }

  @Override
  void bindShard(PlanContext context) {
    weight = null;
  }

  @Override
  void retainMatches(PlanContext context, DocSet docs) throws IOException {
    matchCount = 0;
    failures.clear();
    int candidateCount = docs.countDocs();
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
    DocSet matches = context.workspace.acquireEmptySet(docs);
    for (int doc = docs.findNextDoc(0); doc != DocIdSetIterator.NO_MORE_DOCS; ) {
      ScorerSupplier supplier = weight.scorerSupplier(context.segment.getLeaf());
      doc =
          supplier == null
              ? DocIdSetIterator.NO_MORE_DOCS
              : findMatches(supplier.get(candidateCount), docs, doc, matches, context.cancellation);
    }
    docs.intersectSet(matches);
    context.workspace.returnSet(matches);
  }

  /**
   * Tests the candidates from {@code firstDoc} on, and returns the first untested one. It stops
   * after a failed score: scoring can advance the clauses of {@code scorer}, so an exception leaves
   * them in an undefined state.
   */
  private int findMatches(
      Scorer scorer, DocSet candidates, int firstDoc, DocSet matches, Cancellation cancellation)
      throws IOException {
    TwoPhaseIterator twoPhase = scorer.twoPhaseIterator();
    DocIdSetIterator approximation =
        twoPhase == null ? scorer.iterator() : twoPhase.approximation();
    int doc = firstDoc;
    while (doc != DocIdSetIterator.NO_MORE_DOCS) {
      cancellation.countSteps(1);
      int found = approximation.docID() < doc ? approximation.advance(doc) : doc;
      if (found == DocIdSetIterator.NO_MORE_DOCS) {
        return found;
      } else if (found == doc && (twoPhase == null || twoPhase.matches())) {
        matches.addDoc(doc);
        if (scored) {
          if (matchCount == matchedDocs.length) {
            growMatches();
          }
          matchedDocs[matchCount] = doc;
          float score = computeScore(scorer, doc, cancellation);
          matchedScores[matchCount++] = score;
          if (Float.isNaN(score)) {
            return candidates.findNextDoc(doc + 1);
          }
        }
      }
      doc = candidates.findNextDoc(Math.max(found, doc + 1));
    }
    return doc;
  }

  /** Every scored clause of a query keeps such arrays, so they count in {@link TaskMemory}. */
  private void growMatches() {
    int length = ArrayUtil.oversize(matchCount + 1, Integer.BYTES);
    TaskMemory.reserveBytes((long) (Integer.BYTES + Float.BYTES) * (length - matchCount));
    matchedDocs = ArrayUtil.growExact(matchedDocs, length);
    matchedScores = ArrayUtil.growExact(matchedScores, length);
  }

  private float computeScore(Scorer scorer, int doc, Cancellation cancellation) throws IOException {
    try {
      float score = scorer.score();
      if (!(score >= 0)) {
        throw WulanException.createIllegalArgument(
            "a clause must have a score of at least 0, but had [" + score + "]");
      }
      return score;
    } catch (WulanException exception) {
      // The exception can be that of a cancellation, which this repeats.
      cancellation.checkNow();
      if (failures.size() < MAX_DISTINCT_FAILURE_COUNT) {
        failures.add(new ScoreFailure(doc, exception));
      }
      return Float.NaN;
    }
  }

  @Override
  void retainKnownMatches(PlanContext context, DocSet docs) {
    TermFilter.retainPostings(
        matchCount == 0 ? null : new ArrayPostings(matchedDocs, 0, matchCount, 1, null), docs);
  }

  @Override
  void resetMaxScore(PlanContext context, DocSet matches) {
    maxScore = NO_MATCH;
    for (int i = 0; i < matchCount; i++) {
      if (matches.containsDoc(matchedDocs[i])) {
        // A failure is never skipped, so that it does not depend on the order of the documents.
        float score = matchedScores[i];
        maxScore = Math.max(maxScore, Float.isNaN(score) ? Float.POSITIVE_INFINITY : score);
      }
    }
  }

  @Override
  void computeScores(PlanContext context, int[] docs, int count, float[] scores) {
    int index = 0;
    for (int i = 0; i < count; i++) {
      index = SortedDocs.findIndex(matchedDocs, index, matchCount, 1, docs[i]);
      scores[i] =
          index < matchCount && matchedDocs[index] == docs[i] ? matchedScores[index] : NO_MATCH;
      if (Float.isNaN(scores[i])) {
        throw findFailure(docs[i]);
      }
    }
  }

  private WulanException findFailure(int doc) {
    return failures.stream()
        .filter(failure -> failure.doc() == doc)
        .findFirst()
        .orElse(failures.getLast())
        .exception();
  }
}
