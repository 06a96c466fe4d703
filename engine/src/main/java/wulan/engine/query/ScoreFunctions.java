package wulan.engine.query;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.function.DoubleUnaryOperator;
import java.util.function.LongToDoubleFunction;
import java.util.function.Supplier;
import org.apache.lucene.index.DocValues;
import org.apache.lucene.index.LeafReader;
import org.apache.lucene.index.SortedNumericDocValues;
import org.apache.lucene.index.SortedSetDocValues;
import org.apache.lucene.queries.function.FunctionScoreQuery;
import org.apache.lucene.search.ConstantScoreQuery;
import org.apache.lucene.search.DoubleValuesSource;
import org.apache.lucene.search.FieldExistsQuery;
import org.apache.lucene.search.Query;
import org.apache.lucene.util.SloppyMath;
import org.jspecify.annotations.Nullable;
import wulan.api.aggregation.DistinctCounter;
import wulan.api.query.Distances;
import wulan.api.query.Query.Boosting;
import wulan.api.query.Query.DistanceFeature;
import wulan.api.query.Query.FunctionScore;
import wulan.api.query.Query.ScriptScore;
import wulan.api.query.ScoreFunction;
import wulan.api.query.ScoreFunction.Decay;
import wulan.api.query.ScoreFunction.FieldValueFactor;
import wulan.api.query.ScoreFunction.MultiValueMode;
import wulan.api.query.ScoreFunction.RandomScore;
import wulan.api.script.Script;
import wulan.engine.column.ColumnQuery;
import wulan.engine.column.EncodedPoints;
import wulan.engine.document.SchemaField;
import wulan.engine.query.CombinedScoreQuery.DocumentFunction;
import wulan.engine.query.CombinedScoreQuery.SegmentFunction;
import wulan.engine.store.MetaFields;
import wulan.runtime.Units;
import wulan.runtime.WulanException;
import wulan.script.compiler.ScriptContext;
import wulan.state.mapping.FieldType;
import wulan.state.mapping.GeoPoint;

/** Compiles function_score with its functions, and boosting and distance_feature as such. */
final class ScoreFunctions {
  private ScoreFunctions() {}

  static Query compileQuery(Compilation compilation, FunctionScore request) {
    compilation.movesBoostsInside |= request.minScore() != null;
    return compileFunctions(compilation, compilation.compileQuery(request.query()), request);
  }

  private static Query compileFunctions(
      Compilation compilation, Query query, FunctionScore request) {
    List<CombinedScoreQuery.WeightedFunction> functions = new ArrayList<>();
    for (ScoreFunction function : request.functions()) {
      compilation.countLeaf();
      Query filter =
          function.filter() == null
              ? Compilation.MATCH_ALL
              : compilation.compileQuery(function.filter());
      DocumentScript script =
          function.formula() instanceof ScoreFunction.ScriptValue(Script source)
              ? new DocumentScript(source, ScriptContext.SCORE, compilation)
              : null;
      SegmentFunction values =
          switch (function.formula()) {
            case ScoreFunction.Constant _ -> _ -> _ -> 1;
            case FieldValueFactor factor -> compileFactor(compilation, factor);
            case Decay decay -> compileDecay(compilation, decay);
            case RandomScore random -> compileRandom(compilation, random);
            case ScoreFunction.ScriptValue _ -> bindScript(requireNonNull(script));
          };
      functions.add(
          new CombinedScoreQuery.WeightedFunction(
              filter == Compilation.MATCH_ALL ? null : filter,
              function,
              () -> describeFunction(function),
              values,
              script != null && script.readsScore(),
              findWindow(compilation, function.formula())));
    }
    return new CombinedScoreQuery(query, new ScoreCombination(functions, request));
  }

  static Query compileScriptScore(Compilation compilation, ScriptScore request) {
    compilation.movesBoostsInside = true;
    compilation.countLeaf();
    Query query = compilation.compileQuery(request.query());
    DocumentScript script = new DocumentScript(request.script(), ScriptContext.SCORE, compilation);
    ScoreFunction function =
        new ScoreFunction(null, 1, new ScoreFunction.ScriptValue(request.script()), null);
    return new CombinedScoreQuery(
        script.readsScore() ? query : new ConstantScoreQuery(query),
        new ScoreCombination(
            List.of(
                new CombinedScoreQuery.WeightedFunction(
                    null,
                    function,
                    () -> describeFunction(function),
                    bindScript(script),
                    script.readsScore(),
                    null)),
            new FunctionScore(
                request.query(),
                List.of(function),
                ScoreFunction.ScoreMode.FIRST,
                ScoreFunction.BoostMode.REPLACE,
                Float.MAX_VALUE,
                request.minScore()),
            true));
  }

  private static SegmentFunction bindScript(DocumentScript script) {
    return reader -> {
      DocumentScript.Evaluator evaluator = script.createEvaluator().bindSegment(reader);
      return new DocumentFunction() {
        @Override
        public double computeValue(int doc) {
          return computeValue(doc, 0);
        }

        @Override
        public void beginBatch(int[] docs, int count) {
          evaluator.beginBatch(docs, count);
        }

        @Override
        public double computeValue(int doc, float queryScore) {
          double value = evaluator.computeNumber(doc, queryScore);
          if (!(value >= 0)) {
            throw WulanException.createIllegalArgument(
                "a scoring script must return at least 0, but returned [" + value + "]");
          }
          return value;
        }
      };
    };
  }

  static Query compileBoosting(Compilation compilation, Boosting boosting) {
    Query positive = compilation.compileQuery(boosting.positive());
    // The boost of a boosting query multiplies its result. FunctionScoreQuery does that, instead
    // of passing the boost to its clause.
    return compileFunctions(
        compilation,
        CombinedScoreQuery.isProportionalToBoost(positive)
            ? positive
            : new FunctionScoreQuery(positive, DoubleValuesSource.SCORES),
        multiplyScores(
            boosting.positive(),
            new ScoreFunction(
                boosting.negative(),
                boosting.negativeBoost(),
                new ScoreFunction.Constant(),
                null)));
  }

  private static FunctionScore multiplyScores(wulan.api.query.Query query, ScoreFunction function) {
    return new FunctionScore(
        query,
        List.of(function),
        ScoreFunction.ScoreMode.MULTIPLY,
        ScoreFunction.BoostMode.MULTIPLY,
        Float.MAX_VALUE,
        null);
  }

  static Query compileDistanceFeature(
      Compilation compilation, SchemaField field, DistanceFeature feature) {
    boolean isDate = field.getType() == FieldType.DATE;
    if (!(isDate || field.getType() == FieldType.GEO_POINT)
        || !field.isIndexed()
        || !field.hasDocValues()) {
      throw WulanException.createIllegalArgument(
          "[distance_feature] needs an indexed date or geo_point field with doc values, which ["
              + feature.field()
              + "] is not");
    }
    double pivot = parseLength(field, "pivot", feature.pivot());
    if (isDate) {
      long origin =
          compilation.compiler.parseDate(
              feature.origin().asText(), field.getDateFormat(), null, true);
      return createDistanceFeature(
          feature,
          field.getPath(),
          Math.floor(pivot),
          value -> Math.abs((double) value - (double) origin));
    }
    return createDistanceFeature(
        feature,
        field.getPath(),
        pivot,
        createPointDistance(GeoPoint.parsePoint(feature.origin())));
  }

  /**
   * Matches the documents with a value, and scores them {@code pivot / (pivot + distance)} by their
   * nearest one. {@code distance} takes a doc value, and has the unit of {@code pivot}.
   */
  private static Query createDistanceFeature(
      DistanceFeature feature, String path, double pivot, LongToDoubleFunction distance) {
    if (!(pivot > 0)) {
      throw WulanException.createIllegalArgument("[pivot] must be positive, but was " + pivot);
    }
    SegmentFunction proximity =
        reader -> {
          SortedNumericDocValues values = DocValues.getSortedNumeric(reader, path);
          return doc -> {
            double nearest = Double.POSITIVE_INFINITY;
            for (int i = values.advanceExact(doc) ? values.docValueCount() : 0; i > 0; i--) {
              nearest = Math.min(nearest, distance.applyAsDouble(values.nextValue()));
            }
            return pivot / (pivot + nearest);
          };
        };
    Supplier<String> description =
        () -> "pivot / (pivot + distance), for field " + path + " and pivot " + pivot;
    return scoreValues(feature, path, description, proximity, false);
  }

  /**
   * Matches the documents with a number at {@code path}, and scores them by {@code function}.
   * Unless {@code canExceedOne}, a search skips documents as if no value of {@code function} were
   * above 1.
   */
  static Query scoreValues(
      wulan.api.query.Query request,
      String path,
      Supplier<String> description,
      SegmentFunction function,
      boolean canExceedOne) {
    ScoreFunction.Formula formula =
        canExceedOne
            ? new ScoreFunction.FieldValueFactor(path, 1, ScoreFunction.Modifier.NONE, null)
            : new ScoreFunction.Constant();
    ScoreFunction weight = new ScoreFunction(null, 1, formula, null);
    return new CombinedScoreQuery(
        new ColumnQuery(
            path,
            new ColumnQuery.Range(Long.MIN_VALUE, Long.MAX_VALUE),
            () -> new FieldExistsQuery(path)),
        new ScoreCombination(
            List.of(
                new CombinedScoreQuery.WeightedFunction(
                    null, weight, description, function, false, null)),
            multiplyScores(request, weight)));
  }

  /** Describes a function's value for {@code explain}, in the words of OpenSearch. */
  private static String describeFunction(ScoreFunction function) {
    String name = function.name() == null ? "" : "(_name: " + function.name() + ")";
    return switch (function.formula()) {
      case ScoreFunction.Constant _ -> "constant score 1.0" + name + " - no function provided";
      case FieldValueFactor factor ->
          "field value function%s: %s(doc['%s'].value%s * factor=%s)"
              .formatted(
                  name,
                  factor.modifier().name().toLowerCase(Locale.ROOT),
                  factor.field(),
                  factor.missing() == null ? "" : "?:" + factor.missing(),
                  factor.factor());
      case Decay decay ->
          "Function for field %s%s: %s(origin: %s, scale: %s, offset: %s, decay: %s)"
              .formatted(
                  decay.field(),
                  name,
                  decay.curve().name().toLowerCase(Locale.ROOT),
                  Objects.toString(decay.origin(), "now"),
                  decay.scale(),
                  Objects.toString(decay.offset(), "0"),
                  decay.decay());
      case ScoreFunction.ScriptValue(Script script) ->
          "script score function%s, computed with script:\"%s\"".formatted(name, script.source());
      case RandomScore random ->
          "random score function (seed: %s, field: %s)%s"
              .formatted(random.seed(), Objects.toString(random.field(), MetaFields.ID), name);
    };
  }

  private static SegmentFunction compileFactor(Compilation compilation, FieldValueFactor factor) {
    Double missing = factor.missing();
    if (missing != null && compilation.schema.findField(factor.field()) == null) {
      return _ -> _ -> applyModifier(factor, missing);
    }
    SchemaField field = getNumericField(compilation, factor.field());
    return reader -> {
      SortedNumericDocValues values = DocValues.getSortedNumeric(reader, field.getPath());
      return doc -> {
        if (values.advanceExact(doc)) {
          return applyModifier(factor, field.toDouble(values.nextValue()));
        } else if (missing == null) {
          throw WulanException.createIllegalArgument(
              "Missing value for field [" + factor.field() + "]");
        }
        return applyModifier(factor, missing);
      };
    };
  }

  private static double applyModifier(FieldValueFactor factor, double fieldValue) {
    double result = FactorWindow.applyFactor(factor, fieldValue);
    if (result < 0) {
      throw WulanException.createIllegalArgument(
          "field value function must not produce negative scores, but got: ["
              + result
              + "] for field value: ["
              + fieldValue
              + "]");
    }
    return result;
  }

  private static SegmentFunction compileDecay(Compilation compilation, Decay decay) {
    SchemaField mapped = compilation.schema.findField(decay.field());
    boolean isGeo =
        mapped != null && mapped.getType() == FieldType.GEO_POINT && mapped.hasDocValues();
    SchemaField field =
        isGeo ? requireNonNull(mapped) : getNumericField(compilation, decay.field());
    LongToDoubleFunction distance = createDistanceFunction(compilation, field, decay);
    double scale = parseLength(field, "scale", decay.scale());
    double offset = parseOffset(field, decay);
    if (!(scale > 0) || !(offset >= 0)) {
      throw WulanException.createIllegalArgument(
          "[scale] must be positive and [offset] at least 0, but were " + scale + " and " + offset);
    }
    double logDecay = Math.log(decay.decay());
    DoubleUnaryOperator curve =
        switch (decay.curve()) {
          case GAUSS -> x -> Math.exp(logDecay * x * x);
          case EXP -> x -> Math.exp(logDecay * x);
          case LINEAR -> x -> Math.max(0, 1 - x * (1 - decay.decay()));
        };
    MultiValueMode mode = decay.multiValueMode();
    return reader -> {
      SortedNumericDocValues values = DocValues.getSortedNumeric(reader, field.getPath());
      return doc -> {
        if (!values.advanceExact(doc)) {
          return 1;
        }
        int valueCount = values.docValueCount();
        double combined = mode == MultiValueMode.MIN ? Double.POSITIVE_INFINITY : 0;
        double[] sortedDistances =
            mode == MultiValueMode.MEDIAN ? readSortedDistances(values, distance) : null;
        for (int i = 0; i < valueCount; i++) {
          double valueDistance =
              sortedDistances == null
                  ? distance.applyAsDouble(values.nextValue())
                  : sortedDistances[i];
          double excess = Math.max(0, valueDistance - offset);
          combined =
              switch (mode) {
                case MIN -> Math.min(combined, excess);
                case MAX -> Math.max(combined, excess);
                case SUM -> combined + excess;
                case AVG -> combined + excess / valueCount;
                case MEDIAN ->
                    i == (valueCount - 1) / 2
                        ? excess
                        : i == valueCount / 2 ? (combined + excess) / 2 : combined;
              };
        }
        return curve.applyAsDouble(combined / scale);
      };
    };
  }

  private static double[] readSortedDistances(
      SortedNumericDocValues values, LongToDoubleFunction distance) throws IOException {
    double[] distances = new double[values.docValueCount()];
    for (int i = 0; i < distances.length; i++) {
      distances[i] = distance.applyAsDouble(values.nextValue());
    }
    Arrays.sort(distances);
    return distances;
  }

  private static LongToDoubleFunction createPointDistance(GeoPoint origin) {
    return value ->
        SloppyMath.haversinMeters(
            origin.lat(),
            origin.lon(),
            EncodedPoints.decodeLatitude(value),
            EncodedPoints.decodeLongitude(value));
  }

  private static LongToDoubleFunction createDistanceFunction(
      Compilation compilation, SchemaField field, Decay decay) {
    if (decay.origin() == null && field.getType() != FieldType.DATE) {
      throw WulanException.createIllegalArgument(
          "[origin] must be set for field [" + decay.field() + "]");
    } else if (field.getType() == FieldType.GEO_POINT) {
      return createPointDistance(GeoPoint.parsePoint(requireNonNull(decay.origin())));
    }
    double origin = parseOrigin(compilation, field, decay);
    return value -> Math.abs(field.toDouble(value) - origin);
  }

  /** {@code formula} has been compiled, so it is valid. */
  private static @Nullable ValueWindow findWindow(
      Compilation compilation, ScoreFunction.Formula formula) {
    if (formula instanceof FieldValueFactor factor) {
      SchemaField field = compilation.schema.findField(factor.field());
      return field == null ? null : FactorWindow.findWindow(field, factor);
    }
    return formula instanceof Decay decay ? findDecayWindow(compilation, decay) : null;
  }

  private static @Nullable DecayWindow findDecayWindow(Compilation compilation, Decay decay) {
    SchemaField field = requireNonNull(compilation.schema.findField(decay.field()));
    if (field.getType() != FieldType.DATE && !field.getType().isIntegral()) {
      return null;
    }
    return new DecayWindow(
        field.getPath(),
        parseOrigin(compilation, field, decay),
        parseOffset(field, decay),
        parseLength(field, "scale", decay.scale()),
        decay);
  }

  private static double parseOrigin(Compilation compilation, SchemaField field, Decay decay) {
    String text = decay.origin() == null ? "now" : decay.origin().asText();
    return field.getType() == FieldType.DATE
        ? (double) compilation.compiler.parseDate(text, field.getDateFormat(), null, false)
        : Double.parseDouble(text);
  }

  private static double parseOffset(SchemaField field, Decay decay) {
    return decay.offset() == null ? 0 : parseLength(field, "offset", decay.offset());
  }

  private static double parseLength(SchemaField field, String name, String text) {
    if (field.getType() == FieldType.DATE) {
      return (double) TimeUnit.NANOSECONDS.toMillis(Units.parseNanos(name, text));
    }
    return field.getType() == FieldType.GEO_POINT
        ? Distances.parseMeters(text, "m")
        : Double.parseDouble(text);
  }

  static SegmentFunction compileRandom(Compilation compilation, RandomScore random) {
    long seed =
        DistinctCounter.hashLong(
            random.seed() == null ? compilation.compiler.getNowMillis() : random.seed());
    String path = Objects.requireNonNullElse(random.field(), MetaFields.ID);
    if (path.equals(MetaFields.ID)) {
      return reader -> {
        int[] hashes = DocumentHashes.getIdHashes(reader);
        // The lowest bit is set so that a seed keeps the order that it had in release 0.1.0.
        return doc -> toUnitInterval(seed, hashes[doc] | 1);
      };
    }
    // A script computes the name while it runs, so no check of the request can refuse it.
    if (path.equals(MetaFields.SEQ_NO) && compilation.compiler.isConfined()) {
      throw new WulanException(
          403, "security_exception", "a credential of a filtered alias cannot read [_seq_no]");
    }
    SchemaField field = path.equals(MetaFields.SEQ_NO) ? null : compilation.findLeafField(path);
    if (field != null
        && (PatternQueries.supportsPatterns(field) || field.getType() == FieldType.IP)
        && field.hasDocValues()) {
      return reader -> {
        SortedSetDocValues values = DocValues.getSortedSet(reader, field.getPath());
        int[] hashes =
            DocumentHashes.getTermHashes(reader, field.getPath(), (int) values.getValueCount());
        return doc -> {
          if (!values.advanceExact(doc)) {
            return toUnitInterval(seed, 0);
          }
          int ordinal = (int) values.nextOrd();
          int hash = hashes[ordinal];
          if (hash == 0) {
            hash = DocumentHashes.computeHash(values.lookupOrd(ordinal));
            hashes[ordinal] = hash;
          }
          return toUnitInterval(seed, hash);
        };
      };
    }
    String numericPath =
        path.equals(MetaFields.SEQ_NO) ? path : getNumericField(compilation, path).getPath();
    return reader -> createNumericRandom(reader, numericPath, seed);
  }

  private static DocumentFunction createNumericRandom(LeafReader reader, String path, long seed)
      throws IOException {
    SortedNumericDocValues values = DocValues.getSortedNumeric(reader, path);
    return doc -> toUnitInterval(seed, values.advanceExact(doc) ? values.nextValue() : 0);
  }

  private static double toUnitInterval(long seed, long value) {
    return (double) (DistinctCounter.hashLong(seed ^ value) >>> 40) / (1 << 24);
  }

  private static SchemaField getNumericField(Compilation compilation, String path) {
    SchemaField field = compilation.schema.findField(path);
    if (field == null || !field.hasDocValues() || !field.getType().hasSortableLongs()) {
      throw WulanException.createIllegalArgument(
          "a score function needs a mapped number or date field with doc values, but ["
              + path
              + "] is not one");
    }
    return field;
  }
}
