package wulan.engine.query;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.function.Supplier;
import org.apache.lucene.index.LeafReaderContext;
import org.apache.lucene.search.Explanation;
import org.apache.lucene.search.IndexSearcher;
import org.apache.lucene.search.Query;
import org.apache.lucene.search.ScoreMode;
import org.apache.lucene.search.Weight;
import wulan.api.query.Query.FunctionScore;
import wulan.api.query.ScoreFunction;
import wulan.engine.index.Column;
import wulan.engine.index.DocSet;
import wulan.engine.index.SegmentIndex;
import wulan.engine.index.Workspace;
import wulan.engine.query.CombinedScoreQuery.DocumentFunction;
import wulan.engine.query.CombinedScoreQuery.WeightedFunction;
import wulan.runtime.WulanException;

/** How function_score combines a query's score with the values of its functions. Immutable. */
public final class ScoreCombination {
  /** Far more than the rounding errors of a score and of a decay's inverse. */
  private static final double RELATIVE_MARGIN = 1e-5;

  private final List<WeightedFunction> functions;
  private final FunctionScore options;
  private final ScoreFunction.ScoreMode scoreMode;

  /** No document's combined function value is higher. */
  private final double maxFactor;

  /** Whether this is a {@code script_score} query, whose boost multiplies its only function. */
  private final boolean isScriptScore;

  /** Whether the functions are multiplied, and one of them has a {@link ValueWindow}. */
  private final boolean hasWindows;

  ScoreCombination(List<WeightedFunction> functions, FunctionScore options) {
    this(functions, options, false);
  }

  ScoreCombination(List<WeightedFunction> functions, FunctionScore options, boolean isScriptScore) {
    this.isScriptScore = isScriptScore;
    this.functions = functions;
    this.options = options;
    boolean isSingleFunction = functions.size() == 1 && functions.getFirst().filter() == null;
    scoreMode = isSingleFunction ? ScoreFunction.ScoreMode.FIRST : options.scoreMode();
    maxFactor = computeMaxFactor();
    hasWindows =
        (scoreMode == ScoreFunction.ScoreMode.MULTIPLY || functions.size() == 1)
            && functions.stream().anyMatch(function -> function.window() != null);
  }

  boolean isScriptScore() {
    return isScriptScore;
  }

  /** Requires {@link #isScriptScore}. */
  ScoreCombination multiplyWeight(float factor) {
    WeightedFunction function = functions.getFirst();
    ScoreFunction request =
        new ScoreFunction(
            null, function.request().weight() * factor, function.request().formula(), null);
    return new ScoreCombination(
        List.of(
            new WeightedFunction(
                null,
                request,
                function.description(),
                function.values(),
                function.readsScore(),
                null)),
        options,
        true);
  }

  FunctionScore getOptions() {
    return options;
  }

  /**
   * Returns whether a lower query score can neither raise a document's score nor make it negative.
   * That holds under every {@code boost_mode} for a factor that is at least 0 and independent of
   * the query score.
   */
  public boolean isMonotonic() {
    for (WeightedFunction function : functions) {
      if (function.readsScore() || function.request().weight() < 0) {
        return false;
      }
    }
    return options.maxBoost() >= 0;
  }

  /** A document without any function has 1. */
  private double computeMaxFactor() {
    double bound = 1;
    for (WeightedFunction function : functions) {
      double weight = function.request().weight();
      if (!isBounded(function) || weight < 0) {
        return Double.POSITIVE_INFINITY;
      }
      bound =
          switch (scoreMode) {
            case MULTIPLY -> bound * Math.max(1, weight);
            case SUM -> bound + weight;
            case AVG, FIRST, MAX, MIN -> Math.max(bound, weight);
          };
    }
    return bound;
  }

  /** Returns a bound on the scores of the documents whose query has at most {@code queryScore}. */
  public float computeMaxScore(float queryScore) {
    // An unbounded function can fail, which must not depend on what is skipped.
    return Double.isInfinite(maxFactor)
        ? Float.POSITIVE_INFINITY
        : functions.isEmpty()
            ? queryScore
            : combineScores(queryScore, maxFactor * (1 + RELATIVE_MARGIN));
  }

  /** Returns a query score below which no document reaches {@code minScore}. It is at least 0. */
  public float computeMinQueryScore(float minScore) {
    double factor = maxFactor * (1 + RELATIVE_MARGIN);
    double score =
        switch (options.boostMode()) {
          case MULTIPLY -> minScore * (1 - RELATIVE_MARGIN) / factor;
          case SUM -> minScore * (1 - RELATIVE_MARGIN) - factor;
          default -> 0;
        };
    return score >= Float.MIN_NORMAL ? (float) score : 0;
  }

  /**
   * Removes from {@code docs} documents whose field values keep them below {@code minScore}, given
   * that their query has at most {@code queryScore}.
   */
  public void retainCompetitive(SegmentIndex index, DocSet docs, float queryScore, float minScore)
      throws IOException {
    if (!hasWindows || minScore < Float.MIN_NORMAL || !(queryScore < Float.MAX_VALUE)) {
      return;
    }
    double score = minScore * (1 - RELATIVE_MARGIN);
    double minFactor =
        switch (options.boostMode()) {
          case MULTIPLY -> score / queryScore;
          case REPLACE -> score;
          case SUM -> score - queryScore;
          default -> 0;
        };
    for (int i = 0; i < functions.size(); i++) {
      WeightedFunction function = functions.get(i);
      if (function.window() != null && function.filter() == null) {
        double minValue = minFactor / computeMaxMultiplier(i);
        if (minValue >= Float.MIN_NORMAL && minValue < Float.MAX_VALUE) {
          function.window().retainAtLeast(index, docs, minValue);
        }
      }
    }
  }

  /**
   * Returns a bound on the product of the weights and of all functions but that at {@code
   * functionIndex}. It is infinite if one of those can fail, which must not depend on what is
   * skipped.
   */
  private double computeMaxMultiplier(int functionIndex) {
    double bound = 1;
    for (int i = 0; i < functions.size(); i++) {
      WeightedFunction other = functions.get(i);
      double weight = other.request().weight();
      boolean isSame = i == functionIndex;
      if (weight < 0 || (!isSame && !isBounded(other))) {
        return Double.POSITIVE_INFINITY;
      }
      bound *= isSame ? weight : Math.max(1, weight);
    }
    return bound;
  }

  /** Each function but a field's or a script's value is from 0 to 1. */
  private static boolean isBounded(WeightedFunction function) {
    return !(function.request().formula() instanceof ScoreFunction.FieldValueFactor
        || function.request().formula() instanceof ScoreFunction.ScriptValue);
  }

  /** Loads the values that the functions read of {@code docs}, with overlapping cache misses. */
  public void prefetchValues(SegmentIndex index, int[] docs, int count) throws IOException {
    for (WeightedFunction function : functions) {
      Column column =
          function.window() == null ? null : index.findColumn(function.window().field());
      if (column != null && column.getDocCount() == index.getMaxDoc()) {
        Workspace.Batch batch = Workspace.getCurrent().acquireBatch();
        column.readValues(docs, count, batch.words);
        Workspace.getCurrent().returnBatch(batch);
      }
    }
  }

  /** Returns the weight of each function's filter, or null for a function without one. */
  public Weight[] createFilterWeights(Supplier<IndexSearcher> searcherSupplier) throws IOException {
    Weight[] filters = new Weight[functions.size()];
    for (int i = 0; i < filters.length; i++) {
      Query filter = functions.get(i).filter();
      if (filter != null) {
        IndexSearcher searcher = searcherSupplier.get();
        filters[i] =
            searcher.createWeight(searcher.rewrite(filter), ScoreMode.COMPLETE_NO_SCORES, 1);
      }
    }
    return filters;
  }

  /** {@code expectedDocCount} is about how many documents of {@code leaf} will be scored. */
  public SegmentFunctions bindSegment(
      LeafReaderContext leaf, Weight[] filterWeights, long expectedDocCount) throws IOException {
    return new SegmentFunctions(leaf, filterWeights, expectedDocCount);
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

  /** The functions on one segment. They are fastest on ascending doc IDs. Used by one thread. */
  public final class SegmentFunctions {

    private final DocumentFunction[] values = new DocumentFunction[functions.size()];
    private final DocumentFilter[] filters = new DocumentFilter[functions.size()];

    private SegmentFunctions(LeafReaderContext leaf, Weight[] filterWeights, long expectedDocCount)
        throws IOException {

      for (int i = 0; i < values.length; i++) {
        values[i] = functions.get(i).values().bindTo(leaf.reader());
        if (filterWeights[i] != null) {
          filters[i] = new DocumentFilter(filterWeights[i], leaf, expectedDocCount);
        }
      }
    }

    /** Announces the next {@code count} {@code docs}. */
    public void beginBatch(int[] docs, int count) {
      for (var function : values) {
        function.beginBatch(docs, count);
      }
    }

    /** A score that is negative or NaN is a 400, and one that overflows is the highest float. */
    public float computeScore(int doc, float queryScore) throws IOException {

      float score =
          values.length == 0
              ? queryScore
              : combineScores(queryScore, computeFactor(doc, queryScore));
      if (!(score >= 0)) {
        throw WulanException.createIllegalArgument(
            "function score query returned an invalid score: " + score);
      }
      return Math.min(score, Float.MAX_VALUE);
    }

    private double computeFactor(int doc, float queryScore) throws IOException {
      double factor = 1;
      double weightSum = 0;
      boolean isFirst = true;
      for (int i = 0;
          i < values.length && (isFirst || scoreMode != ScoreFunction.ScoreMode.FIRST);
          i++) {
        if (filters[i] == null || filters[i].matchesDocument(doc)) {
          float weight = functions.get(i).request().weight();
          double value = values[i].computeValue(doc, queryScore) * weight;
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

    /** Explains the {@code score} of {@code doc}, on which {@code match} explains the query. */
    Explanation explainScore(int doc, float score, Explanation match) throws IOException {
      float queryScore = match.getValue().floatValue();
      List<Explanation> details = new ArrayList<>();
      for (int i = 0;
          i < values.length && (details.isEmpty() || scoreMode != ScoreFunction.ScoreMode.FIRST);
          i++) {
        if (filters[i] == null || filters[i].matchesDocument(doc)) {
          details.add(
              explainFunction(functions.get(i), (float) values[i].computeValue(doc, queryScore)));
        }
      }
      float factor = (float) computeFactor(doc, queryScore);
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
        case MULTIPLY -> Explanation.match(score, "function score, product of:", match, capped);
        case SUM -> Explanation.match(score, "sum of", match, capped);
        case AVG -> Explanation.match(score, "avg of", match, capped);
        case MAX -> Explanation.match(score, "max of:", match, capped);
        case MIN -> Explanation.match(score, "min of", match, capped);
      };
    }

    private static Explanation explainFunction(WeightedFunction function, float value) {
      ScoreFunction request = function.request();
      Explanation explanation = Explanation.match(value, function.description().get());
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
  }
}
