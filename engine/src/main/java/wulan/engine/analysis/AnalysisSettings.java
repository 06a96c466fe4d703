package wulan.engine.analysis;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.ArrayList;
import java.util.List;
import wulan.runtime.Json;
import wulan.runtime.WulanException;
import wulan.state.index.IndexMetadata;
import wulan.state.index.IndexSettings;
import wulan.state.settings.Settings;

/**
 * The index settings that analysis depends on. Indices with equal values share their analyzers.
 *
 * @param definitions {@code index.analysis.*} as a tree of kind, component name and option
 * @param analysisVersion see {@link IndexMetadata#analysisVersion}
 */
public record AnalysisSettings(
    JsonNode definitions, int maxNgramDifference, int maxShingleDifference, int analysisVersion) {
  private static final List<String> KINDS =
      List.of("analyzer", "normalizer", "tokenizer", "filter", "char_filter");

  public static AnalysisSettings parseSettings(Settings settings, int analysisVersion) {
    String prefix = IndexSettings.ANALYSIS.key();
    ObjectNode definitions = Json.createObject();
    settings
        .values()
        .forEach(
            (key, value) -> {
              if (key.startsWith(prefix)) {
                String[] segments = key.substring(prefix.length()).split("\\.", 3);
                if (segments.length < 3 || !KINDS.contains(segments[0])) {
                  throw WulanException.createIllegalArgument(
                      "unknown setting ["
                          + key
                          + "]: expected "
                          + prefix
                          + "KIND.NAME.OPTION with a KIND of "
                          + KINDS);
                }
                definitions
                    .withObjectProperty(segments[0])
                    .withObjectProperty(segments[1])
                    .set(segments[2], value);
              }
            });
    return new AnalysisSettings(
        definitions,
        IndexSettings.MAX_NGRAM_DIFFERENCE.getValue(settings),
        IndexSettings.MAX_SHINGLE_DIFFERENCE.getValue(settings),
        analysisVersion);
  }

  /**
   * Returns the most words in a shingle of {@code analyzer}, or 1 unless it has a configured
   * shingle filter.
   */
  public int getMaxShingleSize(String analyzer) {
    JsonNode filters = definitions.path("analyzer").path(analyzer).path("filter");
    for (JsonNode reference : filters.isArray() ? filters : List.of(filters)) {
      for (String name : reference.asText().split(",")) {
        JsonNode definition = definitions.path("filter").path(name.strip());
        if (definition.path("type").asText().equals("shingle")) {
          return definition.path("max_shingle_size").asInt(2);
        }
      }
    }
    return 1;
  }

  /** Returns {@code references} to token filters, each followed by those of its branches. */
  List<JsonNode> includeBranches(List<JsonNode> references) {
    List<JsonNode> all = new ArrayList<>();
    for (JsonNode reference : references) {
      all.add(reference);
      Multiplexer.listBranches(resolveDefinition("filter", reference)).forEach(all::addAll);
    }
    return all;
  }

  /** Returns the definition of a component given inline, by a configured name or by a type name. */
  JsonNode resolveDefinition(String kind, JsonNode reference) {
    if (reference.isObject()) {
      return reference;
    }
    JsonNode configured = definitions.path(kind).path(reference.asText());
    if (configured.isObject()) {
      return configured;
    }
    ObjectNode builtIn = Json.createObject().put("type", reference.asText());
    // OpenSearch's built-in filter of this name differs from the defaults of its type.
    return kind.equals("filter") && reference.asText().equals("edge_ngram")
        ? builtIn.put("max_gram", 1)
        : builtIn;
  }
}
