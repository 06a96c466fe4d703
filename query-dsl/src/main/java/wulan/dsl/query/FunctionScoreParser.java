package wulan.dsl.query;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import org.jspecify.annotations.Nullable;
import wulan.api.query.Query;
import wulan.api.query.ScoreFunction;
import wulan.api.query.ScoreFunction.Formula;
import wulan.dsl.json.JsonOptions;
import wulan.dsl.json.ShardErrors;
import wulan.dsl.script.ScriptParser;
import wulan.runtime.WulanException;

/** Parses {@code function_score} and {@code script_score}. */
final class FunctionScoreParser {
  private FunctionScoreParser() {}

  static Query parseFunctionScore(JsonOptions options) {
    JsonNode query = options.findNode("query");
    JsonNode functionArray = options.findNode("functions");
    List<ScoreFunction> functions;
    if (functionArray != null) {
      functions = JsonOptions.toList(functionArray, FunctionScoreParser::parseArrayElement);
    } else {
      ScoreFunction function = findFunction(options, null, null);
      functions = function == null ? List.of() : List.of(function);
    }
    Double minScore = options.findDouble("min_score");
    return new Query.FunctionScore(
        query == null ? Query.MATCH_ALL : QueryParser.parseQuery(query),
        functions,
        options.getEnum("score_mode", ScoreFunction.ScoreMode.MULTIPLY),
        options.getEnum("boost_mode", ScoreFunction.BoostMode.MULTIPLY),
        options.getFloat("max_boost", Float.MAX_VALUE, Float.MAX_VALUE),
        minScore == null ? null : minScore.floatValue());
  }

  static Query parseScriptScore(JsonOptions options) {
    Double minScore = options.findDouble("min_score");
    return new Query.ScriptScore(
        QueryParser.parseQuery(options.getNode("query")),
        ScriptParser.parseScript(options),
        minScore == null ? null : minScore.floatValue());
  }

  private static ScoreFunction parseArrayElement(JsonNode json) {
    JsonOptions options = new JsonOptions("function_score", json);
    JsonNode filter = options.findNode("filter");
    ScoreFunction function =
        findFunction(
            options, filter == null ? null : parseFilter(filter), options.findString("_name"));
    options.checkFullyRead();
    if (function == null) {
      throw options.createFailure("an entry in [functions] is missing a function");
    }
    return function;
  }

  /** A document has to match every query of an array. */
  private static Query parseFilter(JsonNode json) {
    List<Query> queries = JsonOptions.toList(json, QueryParser::parseQuery);
    return queries.size() == 1
        ? queries.getFirst()
        : new Query.Bool(queries, List.of(), List.of(), List.of(), null);
  }

  private static @Nullable ScoreFunction findFunction(
      JsonOptions options, @Nullable Query filter, @Nullable String entryName) {
    String functionName = entryName;
    List<Formula> formulas = new ArrayList<>();
    for (String name :
        List.of("gauss", "exp", "linear", "field_value_factor", "random_score", "script_score")) {
      JsonNode body = options.findNode(name);
      if (body != null) {
        JsonOptions formulaOptions = new JsonOptions(name, body);
        if (body.has("_name")) {
          functionName = formulaOptions.findString("_name");
        }
        formulas.add(parseFormula(name, formulaOptions));
        formulaOptions.checkFullyRead();
      }
    }
    if (formulas.size() > 1) {
      throw options.createFailure("found several functions; use the [functions] array");
    } else if (formulas.isEmpty() && options.findNode("weight") == null) {
      return null;
    }
    return new ScoreFunction(
        filter,
        options.getFloat("weight", 1, Float.MAX_VALUE),
        formulas.isEmpty() ? new ScoreFunction.Constant() : formulas.getFirst(),
        functionName);
  }

  private static Formula parseFormula(String name, JsonOptions options) {
    return switch (name) {
      case "field_value_factor" ->
          new ScoreFunction.FieldValueFactor(
              options.getString("field"),
              (float) options.getDouble("factor", 1),
              options.getEnum("modifier", ScoreFunction.Modifier.NONE),
              options.findDouble("missing"));
      case "script_score" -> new ScoreFunction.ScriptValue(ScriptParser.parseScript(options));
      case "random_score" -> {
        Object seed = options.findScalar("seed");
        yield new ScoreFunction.RandomScore(
            seed == null ? null : Long.valueOf(seed.hashCode()), options.findString("field"));
      }
      default -> {
        var mode = options.getEnum("multi_value_mode", ScoreFunction.MultiValueMode.MIN);
        var curve = ScoreFunction.Curve.valueOf(name.toUpperCase(Locale.ROOT));
        yield options.parseField(
            (field, body) -> parseDecay(curve, field, mode, new JsonOptions(name, body)));
      }
    };
  }

  private static Formula parseDecay(
      ScoreFunction.Curve curve,
      String field,
      ScoreFunction.MultiValueMode mode,
      JsonOptions options) {
    double decay = options.getDouble("decay", 0.5);
    if (decay <= 0 || decay >= 1) {
      throw WulanException.createIllegalArgument(
          "[decay] must be greater than 0 and less than 1, but was [" + decay + "]");
    }
    Formula formula =
        new ScoreFunction.Decay(
            curve,
            field,
            options.findNode("origin"),
            options.getString("scale"),
            options.findString("offset"),
            decay,
            mode);
    try {
      options.checkFullyRead();
    } catch (WulanException cause) {
      throw ShardErrors.wrapCause(cause.getFailure().reason(), cause);
    }
    return formula;
  }
}
