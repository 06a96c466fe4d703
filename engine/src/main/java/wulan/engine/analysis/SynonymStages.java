package wulan.engine.analysis;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import java.util.List;
import java.util.function.Supplier;
import org.apache.lucene.analysis.TokenStream;
import wulan.runtime.Json;

/**
 * The compiled synonym filters of this process. Indices that differ in other analysis settings
 * still compile a common list once. An entry lives as long as an analyzer uses it. Thread-safe.
 */
final class SynonymStages {
  /** All that the compiled rules depend on: each component's reference and its definition. */
  private record Key(
      List<JsonNode> components,
      int maxNgramDifference,
      int maxShingleDifference,
      int analysisVersion) {}

  private static final Cache<Key, ChainAnalyzer.Stage<TokenStream>> STAGES =
      Caffeine.newBuilder().executor(Runnable::run).weakValues().build();

  private SynonymStages() {}

  /**
   * Returns the stage of the last of {@code tokenFilters}. Calls {@code factory} unless that is a
   * synonym filter which is already compiled behind the same components.
   */
  static ChainAnalyzer.Stage<TokenStream> getStage(
      AnalysisSettings settings,
      List<JsonNode> charFilters,
      JsonNode tokenizer,
      List<JsonNode> tokenFilters,
      Supplier<ChainAnalyzer.Stage<TokenStream>> factory) {
    String type =
        settings.resolveDefinition("filter", tokenFilters.getLast()).path("type").asText();
    if (!SynonymRules.TYPES.contains(type)) {
      return factory.get();
    }
    List<JsonNode> components =
        List.of(
            resolveComponents(settings, "char_filter", charFilters),
            resolveComponents(settings, "tokenizer", List.of(tokenizer)),
            resolveComponents(settings, "filter", settings.includeBranches(tokenFilters)));
    return STAGES.get(
        new Key(
            components,
            settings.maxNgramDifference(),
            settings.maxShingleDifference(),
            settings.analysisVersion()),
        _ -> factory.get());
  }

  private static JsonNode resolveComponents(
      AnalysisSettings settings, String kind, List<JsonNode> references) {
    ArrayNode components = Json.MAPPER.createArrayNode();
    references.forEach(
        reference -> components.add(reference).add(settings.resolveDefinition(kind, reference)));
    return components;
  }
}
