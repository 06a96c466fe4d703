package wulan.engine.analysis;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.List;
import java.util.Set;

/** Tells which chains give each token a position of its own. An unlisted component does not. */
final class TokenPositions {
  private static final Set<String> ADVANCING_TOKENIZER_TYPES =
      Set.of(
          "standard",
          "classic",
          "uax_url_email",
          "whitespace",
          "letter",
          "lowercase",
          "keyword",
          "thai",
          "icu_tokenizer",
          "simple_pattern",
          "simple_pattern_split",
          "pattern",
          "char_group",
          "ngram",
          "edge_ngram");

  private TokenPositions() {}

  static boolean areDistinct(
      AnalysisSettings settings, JsonNode tokenizer, List<JsonNode> tokenFilters) {
    return ADVANCING_TOKENIZER_TYPES.contains(
            settings.resolveDefinition("tokenizer", tokenizer).path("type").asText())
        && tokenFilters.stream()
            .allMatch(filter -> addsNoToken(settings.resolveDefinition("filter", filter)));
  }

  private static boolean addsNoToken(JsonNode filter) {
    String type = filter.path("type").asText();
    return (WordTermSource.mapsEachToken(type) || ChainAnalyzer.REMOVING_TYPES.contains(type))
        && filter.path("preserve_original").asText("false").equals("false");
  }
}
