package wulan.dsl.search;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.List;
import java.util.Locale;
import org.jspecify.annotations.Nullable;
import wulan.api.page.Fusion;
import wulan.dsl.json.JsonOptions;
import wulan.runtime.WulanException;

/** Parses the definition of a search pipeline. Malformed input is a 400. */
public final class SearchPipelineParser {
  private static final String NORMALIZATION_PROCESSOR = "normalization-processor";
  private static final String RANK_PROCESSOR = "score-ranker-processor";
  private static final String PHASE_PROCESSORS = "phase_results_processors";
  private static final int DEFAULT_RANK_CONSTANT = 60;
  private static final int MAX_RANK_CONSTANT = 10_000;
  private static final double MAX_BOUND = 10_000;
  private static final double WEIGHT_SUM_TOLERANCE = 0.01;

  private SearchPipelineParser() {}

  /** Returns the fusion that {@code json} defines, or null if it has no processor. */
  public static @Nullable Fusion parsePipeline(JsonNode json) {
    JsonOptions options = new JsonOptions("search_pipeline", json);
    options.findText("description");
    options.getInt("version", 0, Integer.MIN_VALUE);
    List<Fusion> fusions =
        List.of("request_processors", "response_processors", PHASE_PROCESSORS).stream()
            .flatMap(
                key ->
                    JsonOptions.toList(
                        options.findNode(key), element -> parseProcessor(key, element))
                        .stream())
            .toList();
    options.checkFullyRead();
    if (fusions.size() > 1) {
      throw options.createFailure(
          "can have at most one of [" + PHASE_PROCESSORS + "], but had " + fusions.size());
    }
    return fusions.isEmpty() ? null : fusions.getFirst();
  }

  private static Fusion parseProcessor(String listKey, JsonNode json) {
    List<String> types = new JsonOptions(listKey, json).listKeys();
    if (types.size() != 1) {
      throw WulanException.createIllegalArgument(
          "an element of [" + listKey + "] must have one processor, but had " + types);
    }
    String type = types.getFirst();
    if (!listKey.equals(PHASE_PROCESSORS)
        || !(type.equals(NORMALIZATION_PROCESSOR) || type.equals(RANK_PROCESSOR))) {
      throw WulanException.createIllegalArgument(
          "the processor [%s] is not supported in [%s]; a search pipeline can only have [%s] or [%s] in [%s]"
              .formatted(type, listKey, NORMALIZATION_PROCESSOR, RANK_PROCESSOR, PHASE_PROCESSORS));
    }
    JsonOptions options = new JsonOptions(type, json.get(type));
    options.findString("tag");
    options.findText("description");
    options.findBoolean("ignore_failure"); // As in OpenSearch, a failed fusion fails the search.
    Fusion fusion =
        type.equals(RANK_PROCESSOR) ? parseRankFusion(options) : parseScoreFusion(options);
    options.checkFullyRead();
    return fusion;
  }

  private static Fusion parseRankFusion(JsonOptions options) {
    JsonOptions combination = options.getObject("combination");
    combination.getChoice("technique", "rrf");
    JsonOptions parameters = combination.getObject("parameters");
    // OpenSearch has documented the constant at both levels.
    int rankConstant =
        combination.getInt(
            "rank_constant",
            parameters.getInt("rank_constant", DEFAULT_RANK_CONSTANT, 1, MAX_RANK_CONSTANT),
            1,
            MAX_RANK_CONSTANT);
    List<Float> weights = parseWeights(parameters);
    combination.checkFullyRead();
    return new Fusion(
        Fusion.Normalization.RECIPROCAL_RANK,
        Fusion.Combination.SUM,
        weights,
        rankConstant,
        List.of(),
        List.of());
  }

  private static Fusion parseScoreFusion(JsonOptions options) {
    JsonOptions normalization = options.getObject("normalization");
    JsonOptions combination = options.getObject("combination");
    String normalizationName = normalization.getChoice("technique", "min_max", "l2", "z_score");
    String combinationName =
        combination.getChoice("technique", "arithmetic_mean", "geometric_mean", "harmonic_mean");
    if (normalizationName.equals("z_score") && !combinationName.equals("arithmetic_mean")) {
      throw WulanException.createIllegalArgument(
          "the normalization [z_score] needs the combination [arithmetic_mean], but it was ["
              + combinationName
              + "]");
    }
    JsonOptions bounds = normalization.getObject("parameters");
    boolean hasBounds = normalizationName.equals("min_max");
    Fusion fusion =
        new Fusion(
            Fusion.Normalization.valueOf(normalizationName.toUpperCase(Locale.ROOT)),
            Fusion.Combination.valueOf(combinationName.toUpperCase(Locale.ROOT)),
            parseWeights(combination.getObject("parameters")),
            0,
            hasBounds ? parseBounds(bounds, "lower_bounds", "min_score", 0) : List.of(),
            hasBounds ? parseBounds(bounds, "upper_bounds", "max_score", 1) : List.of());
    bounds.checkFullyRead();
    normalization.checkFullyRead();
    combination.checkFullyRead();
    return fusion;
  }

  /** Also rejects the unread keys of {@code parameters}. */
  private static List<Float> parseWeights(JsonOptions parameters) {
    List<Double> weights = parameters.getDoubles("weights");
    parameters.checkFullyRead();
    double sum = weights.stream().mapToDouble(Double::doubleValue).sum();
    if (weights.stream().anyMatch(weight -> weight < 0 || weight > 1)
        || (!weights.isEmpty() && (float) Math.abs(sum - 1) > (float) WEIGHT_SUM_TOLERANCE)) {
      throw WulanException.createIllegalArgument(
          "[weights] must be between 0 and 1 and have the sum 1, but were " + weights);
    }
    return weights.stream().map(Double::floatValue).toList();
  }

  private static List<Fusion.Bound> parseBounds(
      JsonOptions parameters, String key, String scoreKey, double defaultScore) {
    return JsonOptions.toList(
        parameters.findNode(key),
        json -> {
          JsonOptions options = new JsonOptions(key, json);
          Fusion.BoundMode mode = options.getEnum("mode", Fusion.BoundMode.APPLY);
          double score = options.getDouble(scoreKey, defaultScore);
          options.checkFullyRead();
          if (Math.abs(score) > MAX_BOUND) {
            throw options.createFailure(
                "[%s] must be between %s and %s, but was [%s]"
                    .formatted(scoreKey, -MAX_BOUND, MAX_BOUND, score));
          }
          return new Fusion.Bound(mode, (float) score);
        });
  }
}
