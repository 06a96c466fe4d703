package wulan.engine.query;

import java.io.IOException;
import java.util.function.Supplier;
import org.apache.lucene.index.LeafReader;
import org.apache.lucene.index.LeafReaderContext;
import org.apache.lucene.search.BooleanClause;
import org.apache.lucene.search.BooleanClause.Occur;
import org.apache.lucene.search.BooleanQuery;
import org.apache.lucene.search.BoostQuery;
import org.apache.lucene.search.DisjunctionMaxQuery;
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
import wulan.engine.index.IdentityQuery;

/** The query of function_score. Its functions are opaque, so it equals only itself. */
public final class CombinedScoreQuery extends IdentityQuery {
  /** Takes doc IDs of one segment, in any order. */
  interface DocumentFunction {
    double computeValue(int doc) throws IOException;

    default double computeValue(int doc, float queryScore) throws IOException {
      return computeValue(doc);
    }

    /** Announces the next {@code count} {@code docs}. */
    default void beginBatch(int[] docs, int count) {}
  }

  interface SegmentFunction {
    DocumentFunction bindTo(LeafReader reader) throws IOException;
  }

  /**
   * @param readsScore whether the values depend on the score of the query
   * @param window tells for which values the function is high, or is null
   */
  record WeightedFunction(
      @Nullable Query filter,
      ScoreFunction request,
      Supplier<String> description,
      SegmentFunction values,
      boolean readsScore,
      @Nullable ValueWindow window) {}

  private final Query query;
  private final ScoreCombination combination;
  private final FunctionScore options;

  CombinedScoreQuery(Query query, ScoreCombination combination) {
    this.query = query;
    this.combination = combination;
    options = combination.getOptions();
  }

  /** Returns the query whose scores are modified. */
  public Query getQuery() {
    return query;
  }

  public CombinedScoreQuery withQuery(Query newQuery) {
    return new CombinedScoreQuery(newQuery, combination);
  }

  public ScoreCombination getCombination() {
    return combination;
  }

  /** Returns whether the query has the matches of {@link #getQuery}, whatever their scores are. */
  public boolean keepsAllMatches() {
    return options.minScore() == null;
  }

  /** Returns whether a boost of {@code query} only multiplies its scores. */
  public static boolean isProportionalToBoost(Query query) {
    var visitor =
        new QueryVisitor() {
          boolean isProportional = true;

          @Override
          public QueryVisitor getSubVisitor(Occur occur, Query parent) {
            if (parent instanceof CombinedScoreQuery combined) {
              isProportional &=
                  combined.keepsAllMatches()
                      && combined.options.boostMode() == ScoreFunction.BoostMode.MULTIPLY;
            }
            return super.getSubVisitor(occur, parent);
          }
        };
    query.visit(visitor);
    return visitor.isProportional;
  }

  /**
   * Returns {@code query} under {@code boost}, with each boost that affects a {@code min_score}
   * inside its {@code function_score}. An execution without scores drops the boosts outside.
   */
  static Query moveBoostsInside(Query query, float boost) {
    return switch (query) {
      case BoostQuery boosted -> moveBoostsInside(boosted.getQuery(), boost * boosted.getBoost());
      case Query _ when isProportionalToBoost(query) -> Compilation.applyBoost(query, boost);
      case CombinedScoreQuery combined when combined.combination.isScriptScore() ->
          new CombinedScoreQuery(
              moveBoostsInside(combined.query, 1), combined.combination.multiplyWeight(boost));
      case CombinedScoreQuery combined ->
          new CombinedScoreQuery(moveBoostsInside(combined.query, boost), combined.combination);
      case DisjunctionMaxQuery disjunction ->
          new DisjunctionMaxQuery(
              disjunction.getDisjuncts().stream()
                  .map(clause -> moveBoostsInside(clause, boost))
                  .toList(),
              disjunction.getTieBreakerMultiplier());
      case NestedQuery nested when nested.usesChildScores() ->
          nested.withChildQuery(moveBoostsInside(nested.getChildQuery(), boost));
      case BooleanQuery bool -> {
        BooleanQuery.Builder builder =
            new BooleanQuery.Builder()
                .setMinimumNumberShouldMatch(bool.getMinimumNumberShouldMatch());
        for (BooleanClause clause : bool.clauses()) {
          builder.add(
              clause.isScoring() ? moveBoostsInside(clause.query(), boost) : clause.query(),
              clause.occur());
        }
        yield builder.build();
      }
      default -> Compilation.applyBoost(query, boost);
    };
  }

  @Override
  public Query rewrite(IndexSearcher searcher) throws IOException {
    Query rewritten = query.rewrite(searcher);
    return rewritten == query ? this : new CombinedScoreQuery(rewritten, combination);
  }

  @Override
  public Weight createWeight(IndexSearcher searcher, ScoreMode mode, float boost)
      throws IOException {
    if (!mode.needsScores() && options.minScore() == null) {
      return query.createWeight(searcher, mode, boost);
    }
    return new CombinedWeight(
        query.createWeight(searcher, ScoreMode.COMPLETE, boost),
        combination.createFilterWeights(() -> searcher));
  }

  @Override
  public void visit(QueryVisitor visitor) {
    query.visit(visitor.getSubVisitor(Occur.MUST, this));
  }

  @Override
  public String toString(String defaultField) {
    return "function_score(" + query.toString(defaultField) + ", " + options.functions() + ")";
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
        return options.functions().isEmpty()
            ? match
            : scorer.functions.explainScore(doc, scorer.score(), match);
      }
    }

    @Override
    public boolean isCacheable(LeafReaderContext leaf) {
      return false;
    }
  }

  private final class CombinedScorer extends Scorer {
    private final Scorer scorer;
    private final ScoreCombination.SegmentFunctions functions;
    private final @Nullable TwoPhaseIterator twoPhase;
    private int scoredDoc = -1;
    private float score;

    CombinedScorer(Scorer scorer, LeafReaderContext leaf, Weight[] filterWeights)
        throws IOException {
      this.scorer = scorer;
      functions = combination.bindSegment(leaf, filterWeights, scorer.iterator().cost());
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
        score = functions.computeScore(doc, scorer.score());
      }
      return score;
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
