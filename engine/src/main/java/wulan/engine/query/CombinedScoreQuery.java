package wulan.engine.query;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import org.apache.lucene.index.LeafReader;
import org.apache.lucene.index.LeafReaderContext;
import org.apache.lucene.search.BooleanClause.Occur;
import org.apache.lucene.search.DocIdSetIterator;
import org.apache.lucene.search.Explanation;
import org.apache.lucene.search.IndexSearcher;
import org.apache.lucene.search.Query;
import org.apache.lucene.search.QueryVisitor;
import org.apache.lucene.search.ScoreMode;
import org.apache.lucene.search.Scorer;
import org.apache.lucene.search.ScorerSupplier;
import org.apache.lucene.search.TwoPhaseIterator;
import org.apache.lucene.search.Weight;
import org.jspecify.annotations.Nullable;
import wulan.api.query.Query.FunctionScore;
import wulan.api.query.ScoreFunction;
import wulan.runtime.WulanException;

/** The query of function_score. Its functions are opaque, so it equals only itself. */
public final class CombinedScoreQuery extends Query {
  /** Takes ascending doc IDs of one segment. */
  interface DocumentFunction {
    double computeValue(int doc) throws IOException;
  }

  interface SegmentFunction {
    DocumentFunction bindTo(LeafReader reader) throws IOException;
  }

  record WeightedFunction(@Nullable Query filter, ScoreFunction request, SegmentFunction values) {}

  private final Query query;
  private final List<WeightedFunction> functions;
  private final FunctionScore options;
  private final ScoreFunction.ScoreMode scoreMode;

  CombinedScoreQuery(Query query, List<WeightedFunction> functions, FunctionScore options) {
    this.query = query;
    this.functions = functions;
    this.options = options;
    boolean isSingleFunction = functions.size() == 1 && functions.getFirst().filter() == null;
    scoreMode = isSingleFunction ? ScoreFunction.ScoreMode.FIRST : options.scoreMode();
  }

  /** Returns the query whose scores are modified. */
  public Query getQuery() {
    return query;
  }

  @Override
  public Query rewrite(IndexSearcher searcher) throws IOException {
    Query rewritten = query.rewrite(searcher);
    return rewritten == query ? this : new CombinedScoreQuery(rewritten, functions, options);
  }

  @Override
  public Weight createWeight(IndexSearcher searcher, ScoreMode mode, float boost)
      throws IOException {
    if (!mode.needsScores() && options.minScore() == null) {
      return query.createWeight(searcher, mode, boost);
    }
    Weight[] filters = new Weight[functions.size()];
    for (int i = 0; i < filters.length; i++) {
      Query filter = functions.get(i).filter();
      if (filter != null) {
        filters[i] =
            searcher.createWeight(searcher.rewrite(filter), ScoreMode.COMPLETE_NO_SCORES, 1);
      }
    }
    return new CombinedWeight(query.createWeight(searcher, ScoreMode.COMPLETE, boost), filters);
  }

  @Override
  public void visit(QueryVisitor visitor) {
    query.visit(visitor.getSubVisitor(Occur.MUST, this));
  }

  @Override
  public String toString(String defaultField) {
    return "function_score(" + query.toString(defaultField) + ", " + options.functions() + ")";
  }

  @Override
  public boolean equals(Object other) {
    return this == other;
  }

  @Override
  public int hashCode() {
    return System.identityHashCode(this);
  }

  private final class CombinedWeight extends Weight {
    private final Weight weight;
    private final Weight[] filters;

    CombinedWeight(Weight weight, Weight[] filters) {
      super(CombinedScoreQuery.this);
      this.weight = weight;
      this.filters = filters;
    }

    @Override
    public @Nullable ScorerSupplier scorerSupplier(LeafReaderContext leaf) throws IOException {
      ScorerSupplier supplier = weight.scorerSupplier(leaf);
      if (supplier == null) {
        return null;
      }
      return new ScorerSupplier() {
        @Override
        public Scorer get(long leadCost) throws IOException {
          return new CombinedScorer(supplier.get(leadCost), leaf, filters);
        }

        @Override
        public long cost() {
          return supplier.cost();
        }
      };
    }

    @Override
    public Explanation explain(LeafReaderContext leaf, int doc) throws IOException {
      Explanation match = weight.explain(leaf, doc);
      if (!match.isMatch()) {
        return match;
      } else if (!(scorer(leaf) instanceof CombinedScorer scorer)
          || scorer.iterator().advance(doc) != doc) {
        return Explanation.noMatch("the score is below min_score " + options.minScore(), match);
      } else {
        return functions.isEmpty() ? match : scorer.explainScore(doc, match);
      }
    }

    @Override
    public boolean isCacheable(LeafReaderContext leaf) {
      return false;
    }
  }

  private final class CombinedScorer extends Scorer {
    private final Scorer scorer;
    private final DocumentFunction[] values = new DocumentFunction[functions.size()];
    private final DocumentFilter[] filters = new DocumentFilter[functions.size()];
    private final @Nullable TwoPhaseIterator twoPhase;
    private int scoredDoc = -1;
    private float score;

    CombinedScorer(Scorer scorer, LeafReaderContext leaf, Weight[] filterWeights)
        throws IOException {
      this.scorer = scorer;
      for (int i = 0; i < values.length; i++) {
        values[i] = functions.get(i).values().bindTo(leaf.reader());
        if (filterWeights[i] != null) {
          filters[i] = new DocumentFilter(filterWeights[i], leaf, scorer.iterator().cost());
        }
      }
      Float minScore = options.minScore();
      twoPhase = minScore == null ? scorer.twoPhaseIterator() : createMinScoreIterator(minScore);
    }

    @Override
    public int docID() {
      return scorer.docID();
    }

    @Override
    public DocIdSetIterator iterator() {
      return twoPhase == null ? scorer.iterator() : TwoPhaseIterator.asDocIdSetIterator(twoPhase);
    }

    @Override
    public @Nullable TwoPhaseIterator twoPhaseIterator() {
      return twoPhase;
    }

    @Override
    public float getMaxScore(int upTo) {
      return Float.POSITIVE_INFINITY;
    }

    @Override
    public float score() throws IOException {
      int doc = scorer.docID();
      if (doc != scoredDoc) {
        scoredDoc = doc;
        score =
            values.length == 0 ? scorer.score() : combineScores(scorer.score(), computeFactor(doc));
        if (!(score >= 0) || Float.isInfinite(score)) {
          throw WulanException.createIllegalArgument(
              "function score query returned an invalid score: " + score);
        }
      }
      return score;
    }

    /** Explains the score of the current document, on which {@code match} explains the query. */
    Explanation explainScore(int doc, Explanation match) throws IOException {
      List<Explanation> details = new ArrayList<>();
      for (int i = 0;
          i < values.length && (details.isEmpty() || scoreMode != ScoreFunction.ScoreMode.FIRST);
          i++) {
        if (filters[i] == null || filters[i].matchesDocument(doc)) {
          details.add(explainFunction(functions.get(i), (float) values[i].computeValue(doc)));
        }
      }
      float factor = (float) computeFactor(doc);
      Explanation combined;
      if (details.isEmpty()) {
        combined = Explanation.match(factor, "No function matched");
      } else if (functions.size() == 1 && functions.getFirst().filter() == null) {
        combined = details.getFirst();
      } else {
        String modeName = scoreMode.name().toLowerCase(Locale.ROOT);
        combined =
            Explanation.match(factor, "function score, score mode [" + modeName + "]", details);
      }
      Explanation capped =
          Explanation.match(
              Math.min(factor, options.maxBoost()),
              "min of:",
              combined,
              Explanation.match(options.maxBoost(), "maxBoost"));
      return switch (options.boostMode()) {
        case REPLACE -> capped;
        case MULTIPLY -> Explanation.match(score(), "function score, product of:", match, capped);
        case SUM -> Explanation.match(score(), "sum of", match, capped);
        case AVG -> Explanation.match(score(), "avg of", match, capped);
        case MAX -> Explanation.match(score(), "max of:", match, capped);
        case MIN -> Explanation.match(score(), "min of", match, capped);
      };
    }

    private static Explanation explainFunction(WeightedFunction function, float value) {
      ScoreFunction request = function.request();
      Explanation explanation = Explanation.match(value, ScoreFunctions.describeFunction(request));
      if (request.weight() != 1 || request.formula() instanceof ScoreFunction.Constant) {
        explanation =
            Explanation.match(
                value * request.weight(),
                "product of:",
                explanation,
                Explanation.match(request.weight(), "weight"));
      }
      return function.filter() == null
          ? explanation
          : Explanation.match(
              explanation.getValue(),
              "function score, product of:",
              Explanation.match(1f, "match filter: " + function.filter()),
              explanation);
    }

    private float combineScores(double queryScore, double uncappedFactor) {
      double factor = Math.min(uncappedFactor, options.maxBoost());
      return (float)
          switch (options.boostMode()) {
            case MULTIPLY -> queryScore * factor;
            case REPLACE -> factor;
            case SUM -> queryScore + factor;
            case AVG -> (queryScore + factor) / 2;
            case MAX -> Math.max(queryScore, factor);
            case MIN -> Math.min(queryScore, factor);
          };
    }

    private double computeFactor(int doc) throws IOException {
      double factor = 1;
      double weightSum = 0;
      boolean isFirst = true;
      for (int i = 0;
          i < values.length && (isFirst || scoreMode != ScoreFunction.ScoreMode.FIRST);
          i++) {
        if (filters[i] == null || filters[i].matchesDocument(doc)) {
          float weight = functions.get(i).request().weight();
          double value = values[i].computeValue(doc) * weight;
          weightSum += weight;
          factor =
              isFirst
                  ? value
                  : switch (scoreMode) {
                    case MULTIPLY -> factor * value;
                    case MAX -> Math.max(factor, value);
                    case MIN -> Math.min(factor, value);
                    case SUM, AVG, FIRST -> factor + value;
                  };
          isFirst = false;
        }
      }
      return switch (scoreMode) {
        case SUM -> weightSum == 0 ? 1 : factor;
        case AVG -> weightSum == 0 ? 1 : factor / weightSum;
        default -> factor;
      };
    }

    private TwoPhaseIterator createMinScoreIterator(float minScore) {
      TwoPhaseIterator inner = scorer.twoPhaseIterator();
      return new TwoPhaseIterator(inner == null ? scorer.iterator() : inner.approximation()) {
        @Override
        public boolean matches() throws IOException {
          return (inner == null || inner.matches()) && score() >= minScore;
        }

        @Override
        public float matchCost() {
          return 1000 + (inner == null ? 0 : inner.matchCost());
        }
      };
    }
  }
}
