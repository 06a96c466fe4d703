package wulan.engine.analysis;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.List;

/** Estimates how many times an analyzer repeats each character of its input in its tokens. */
final class Expansion {
  /** For a component whose output depends on rules or patterns that are not examined here. */
  private static final int RULE_BASED_FACTOR = 4;

  /** Each token of {@code path_hierarchy} repeats all earlier ones. */
  private static final int PATH_HIERARCHY_FACTOR = 512;

  /** Keeps the products with text lengths within 64 bits. */
  private static final int MAX_FACTOR = 1 << 24;

  private Expansion() {}

  /** Returns the product of the factors of components that are given by name or inline. */
  static int estimateFactor(
      AnalysisSettings settings, JsonNode tokenizer, List<JsonNode> tokenFilters) {
    double product = estimateComponentFactor(settings.resolveDefinition("tokenizer", tokenizer));
    for (JsonNode filter : tokenFilters) {
      product *= estimateFilterFactor(settings, settings.resolveDefinition("filter", filter));
    }
    return (int) Math.min(product, MAX_FACTOR);
  }

  private static double estimateFilterFactor(AnalysisSettings settings, JsonNode definition) {
    double sum = estimateComponentFactor(definition);
    for (List<JsonNode> branch : Multiplexer.listBranches(definition)) {
      sum +=
          branch.stream()
              .mapToDouble(
                  filter -> estimateComponentFactor(settings.resolveDefinition("filter", filter)))
              .reduce(1, (first, second) -> first * second);
    }
    return sum;
  }

  private static double estimateComponentFactor(JsonNode definition) {
    int originalCount = definition.path("preserve_original").asBoolean() ? 1 : 0;
    double maxGram = Math.max(1, definition.path("max_gram").asInt(2));
    double gramCount =
        Math.max(0, maxGram - definition.path("min_gram").asInt(1)) + 1 + originalCount;
    return switch (definition.path("type").asText()) {
      case "edge_ngram" -> gramCount;
      case "ngram" -> gramCount * maxGram;
      case "asciifolding" -> 1 + originalCount;
      case "keyword_repeat" -> 2;
      case "cjk_bigram", "common_grams" -> 3;
      case "shingle" -> Math.pow(definition.path("max_shingle_size").asInt(2), 2);
      case "path_hierarchy" -> PATH_HIERARCHY_FACTOR;
      case "synonym",
          "synonym_graph",
          "word_delimiter",
          "word_delimiter_graph",
          "dictionary_decompounder",
          "icu_transform",
          "phonetic",
          "pattern_capture" ->
          RULE_BASED_FACTOR;
      default -> 1;
    };
  }
}
