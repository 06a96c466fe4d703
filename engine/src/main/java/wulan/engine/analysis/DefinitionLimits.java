package wulan.engine.analysis;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.TextNode;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import wulan.engine.query.Regexps;
import wulan.runtime.OptionLimits;
import wulan.runtime.WulanException;
import wulan.runtime.regex.BoundedPattern;

/**
 * Bounds the time and the heap that building new analysis components takes, without building them.
 * The size of a component is its characters and its pairs of synonyms. Single use.
 */
public final class DefinitionLimits {
  private static final long MAX_SYNONYM_PAIR_COUNT = 3_000_000;

  /** A component counts once for itself and once for each use, because each use builds it. */
  private static final long MAX_TOTAL_SIZE = 40_000_000;

  /** The size of the objects of any component. */
  private static final int BASE_SIZE = 1000;

  /** The stages of an analyzer call each other recursively. */
  private static final int MAX_STAGE_COUNT = 200;

  private static final List<String> COMPONENT_KINDS = List.of("char_filter", "tokenizer", "filter");

  private static final Set<String> PATTERN_OPTIONS =
      Set.of("pattern", "patterns", "keywords_pattern");

  /** The options that only count toward the total size. Any other one has {@link OptionLimits}. */
  private static final Set<String> DATA_OPTIONS =
      Set.of(
          "articles",
          "char_filter",
          "common_words",
          "escaped_tags",
          "filter",
          "filters",
          "keep_words",
          "keywords",
          "mappings",
          "protected_words",
          "replacement",
          "rules",
          "stem_exclusion",
          "stopwords",
          "synonyms",
          "type_table",
          "word_list");

  private final AnalysisSettings settings;
  private final @Nullable AnalysisSettings accepted;
  private final Map<List<Object>, Long> sizesByReference = new HashMap<>();
  private long totalSize;

  private DefinitionLimits(AnalysisSettings settings, @Nullable AnalysisSettings accepted) {
    this.accepted = accepted;
    this.settings = settings;
  }

  /**
   * Throws a 400 if the definitions of {@code settings} exceed a limit. The options of a component
   * that is unchanged from {@code accepted} are exempt.
   */
  public static void checkSettings(AnalysisSettings settings, @Nullable AnalysisSettings accepted) {
    DefinitionLimits limits = new DefinitionLimits(settings, accepted);
    for (Map.Entry<String, JsonNode> kind : settings.definitions().properties()) {
      for (Map.Entry<String, JsonNode> entry : kind.getValue().properties()) {
        limits.addStages(kind.getKey(), List.of(TextNode.valueOf(entry.getKey())));
        for (String stageKind : COMPONENT_KINDS) {
          limits.addStages(
              stageKind,
              new ComponentOptions("", entry.getValue(), settings.analysisVersion())
                  .getList(stageKind).stream().<JsonNode>map(TextNode::valueOf).toList());
        }
      }
    }
  }

  /** As {@link #checkSettings}, for one chain; returns its size. */
  static long checkChain(
      AnalysisSettings settings,
      List<JsonNode> charFilters,
      List<JsonNode> tokenizers,
      List<JsonNode> tokenFilters) {
    DefinitionLimits limits = new DefinitionLimits(settings, null);
    limits.addStages("char_filter", charFilters);
    limits.addStages("tokenizer", tokenizers);
    limits.addStages("filter", tokenFilters);
    return limits.totalSize;
  }

  private void addStages(String kind, List<JsonNode> stages) {
    List<JsonNode> references = kind.equals("filter") ? settings.includeBranches(stages) : stages;
    if (references.size() > MAX_STAGE_COUNT) {
      throw WulanException.createIllegalArgument(
          "[%s] can list at most %d components, but listed %d"
              .formatted(kind, MAX_STAGE_COUNT, references.size()));
    }
    references.forEach(reference -> addComponent(kind, reference));
  }

  private void addComponent(String kind, JsonNode reference) {
    totalSize +=
        sizesByReference.computeIfAbsent(
            List.of(kind, reference), _ -> measureComponent(kind, reference));
    if (totalSize > MAX_TOTAL_SIZE) {
      throw WulanException.createIllegalArgument(
          ("the analysis components have more than %d characters and pairs of synonyms, where"
                  + " each use of a component counts; shorten their lists, or use them in fewer analyzers")
              .formatted(MAX_TOTAL_SIZE));
    }
  }

  private long measureComponent(String kind, JsonNode reference) {
    JsonNode definition = settings.resolveDefinition(kind, reference);
    ComponentOptions options =
        new ComponentOptions(
            kind + " [" + IndexAnalyzers.getComponentName(reference) + "]",
            definition,
            settings.analysisVersion());
    boolean isAccepted =
        OptionLimits.isAccepted()
            || (accepted != null
                && !reference.isObject()
                && definition.equals(accepted.resolveDefinition(kind, reference)));
    if (!isAccepted) {
      checkOptions(definition, options);
    }
    long pairCount = SynonymRules.countPairs(options);
    if (pairCount > MAX_SYNONYM_PAIR_COUNT) {
      throw options.createError(
          ("option [synonyms] has %d pairs, and the limit is %d. A rule of n equivalent terms has"
                  + " n * n pairs; check that each rule is an element or a line of its own")
              .formatted(pairCount, MAX_SYNONYM_PAIR_COUNT));
    }
    return BASE_SIZE + pairCount + countCharacters(definition);
  }

  private static void checkOptions(JsonNode definition, ComponentOptions options) {
    for (Map.Entry<String, JsonNode> option : definition.properties()) {
      String key = option.getKey();
      if (PATTERN_OPTIONS.contains(key)) {
        options.getElements(key).forEach(BoundedPattern::checkLength);
      } else if (!DATA_OPTIONS.contains(key)) {
        OptionLimits.checkLength(key, countCharacters(option.getValue()) - 1);
      }
    }
    if (definition.path("type").asText().startsWith("simple_pattern")) {
      Regexps.compilePattern(options.getString("pattern", ""));
    } else if (definition.path("type").asText().equals("stemmer_override")) {
      Stemmers.checkOverrideRules(options);
    }
  }

  private static long countCharacters(JsonNode value) {
    return value.isContainerNode()
        ? value.valueStream().mapToLong(DefinitionLimits::countCharacters).sum()
        : value.asText().length() + 1L;
  }
}
