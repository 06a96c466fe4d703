package wulan.engine.analysis;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.fasterxml.jackson.databind.node.TextNode;
import java.io.IOException;
import java.io.Reader;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.apache.lucene.analysis.Analyzer;
import org.apache.lucene.analysis.CharArraySet;
import org.apache.lucene.analysis.LowerCaseFilter;
import org.apache.lucene.analysis.TokenStream;
import wulan.runtime.Json;
import wulan.runtime.Problems;
import wulan.runtime.WulanException;
import wulan.runtime.regex.StepBudget;

/** The configured and built-in analyzers and normalizers of an index. Thread-safe. */
public final class IndexAnalyzers {
  private static final int DEFAULT_POSITION_INCREMENT_GAP = 100;

  private final AnalysisSettings settings;
  private final NamedAnalyzer keywordAnalyzer;
  private final StepBudget.Origin storedTextOrigin;
  private final boolean hasKeywordsPattern;
  private final Map<String, NamedAnalyzer> analyzers = new ConcurrentHashMap<>();
  private final Map<String, NamedAnalyzer> indexAnalyzers = new ConcurrentHashMap<>();
  private final Map<String, NamedAnalyzer> normalizers = new ConcurrentHashMap<>();

  /** Builds every configured component, so that an invalid one is a 400 here. */
  public IndexAnalyzers(AnalysisSettings settings) {
    this.settings = settings;
    keywordAnalyzer = createNormalizerChain("keyword", List.of(), List.of());
    JsonNode definitions = settings.definitions();
    hasKeywordsPattern = definitions.findValue("keywords_pattern") != null;
    boolean hasPatterns =
        hasKeywordsPattern
            || Stream.of("pattern", "patterns")
                .anyMatch(option -> definitions.findValue(option) != null);
    storedTextOrigin =
        hasPatterns && settings.analysisVersion() < 3
            ? StepBudget.Origin.STORED_WITHOUT_LIMIT
            : StepBudget.Origin.STORED;
    checkDefinitions();
  }

  /** Throws one 400 that names every invalid definition. */
  private void checkDefinitions() {
    JsonNode whitespace = createInline("whitespace");
    Problems problems = new Problems();
    checkEach(problems, "analyzer", this::getAnalyzer);
    checkEach(problems, "normalizer", this::getNormalizer);
    checkEach(
        problems,
        "tokenizer",
        name -> createChain(name, List.of(), TextNode.valueOf(name), List.of()).analyzer().close());
    checkEach(
        problems,
        "char_filter",
        name ->
            createChain(name, toReferences(List.of(name)), whitespace, List.of())
                .analyzer()
                .close());
    checkEach(
        problems,
        "filter",
        name ->
            createChain(name, List.of(), whitespace, toReferences(List.of(name)))
                .analyzer()
                .close());
    problems.throwIfAny();
  }

  private void checkEach(Problems problems, String kind, Consumer<String> check) {
    settings
        .definitions()
        .path(kind)
        .fieldNames()
        .forEachRemaining(name -> problems.runCheck(() -> check.accept(name)));
  }

  public AnalysisSettings getSettings() {
    return settings;
  }

  /** Returns the origin that determines the steps of regular expressions on committed texts. */
  public StepBudget.Origin getStoredTextOrigin() {
    return storedTextOrigin;
  }

  /** Returns whether a release without limits can have run a regular expression on a text. */
  public boolean mayPredateLimits() {
    return storedTextOrigin == StepBudget.Origin.STORED_WITHOUT_LIMIT;
  }

  /** As {@link #getStoredTextOrigin}, for a text that a primary has validated for its field. */
  public StepBudget.Origin getValidatedTextOrigin() {
    return mayPredateLimits() ? StepBudget.Origin.VALIDATED : storedTextOrigin;
  }

  /** Returns whether a text can have been committed before a regular expression has run on it. */
  public boolean hasUnvalidatedPattern() {
    return hasKeywordsPattern && mayPredateLimits();
  }

  public boolean isConfigured(String analyzerName) {
    return settings.definitions().path("analyzer").has(analyzerName);
  }

  /** Returns a configured or built-in analyzer, or throws a 400. */
  public NamedAnalyzer getAnalyzer(String name) {
    return analyzers.computeIfAbsent(name, this::createAnalyzer);
  }

  /**
   * As {@link #getAnalyzer}, for the values of a text field. A {@code synonym} filter puts the
   * further words of a synonym at the positions of the text's next words, so no phrase could tell
   * whether two words are adjacent. From analysis version 5 on, such a filter is a flattened graph.
   */
  public NamedAnalyzer getIndexAnalyzer(String name) {
    return indexAnalyzers.computeIfAbsent(name, _ -> createIndexAnalyzer(getAnalyzer(name)));
  }

  private NamedAnalyzer createIndexAnalyzer(NamedAnalyzer base) {
    if (settings.analysisVersion() < 5
        || !(base.analyzer() instanceof ChainAnalyzer chain)
        || !chain.hasFlatPhrases()) {
      return base;
    }
    Analyzer analyzer =
        chain.createIndexVariant(createTokenStage(createInline("flatten_graph"), chain));
    return new NamedAnalyzer(
        base.name(),
        analyzer,
        TermSource.wrapAnalyzer(analyzer),
        false,
        _ -> false,
        base.expansionFactor(),
        false,
        base.positionIncrementGap());
  }

  /** Throws a 400 if a phrase could miss a text that the analyzer {@code name} has indexed. */
  public void checkPhraseSupport(String name) {
    String conflict =
        isConfigured(name) && getAnalyzer(name).analyzer() instanceof ChainAnalyzer chain
            ? chain.findPhraseConflict()
            : null;
    if (conflict != null) {
      throw WulanException.createIllegalArgument(
          ("a phrase could miss a text that the analyzer [%s] indexes, because %s; use the synonyms only"
                  + " in a [search_analyzer], or name the analyzer only in fields with [index_options] [freqs]")
              .formatted(name, conflict));
    }
  }

  /** Returns the analyzer that emits its input as one token. */
  public NamedAnalyzer getKeywordAnalyzer() {
    return keywordAnalyzer;
  }

  /** Returns a configured or built-in normalizer, or throws a 400. */
  public NamedAnalyzer getNormalizer(String name) {
    return normalizers.computeIfAbsent(name, this::createNormalizer);
  }

  private NamedAnalyzer createAnalyzer(String name) {
    JsonNode definition = settings.resolveDefinition("analyzer", TextNode.valueOf(name));
    ComponentOptions options =
        new ComponentOptions("analyzer [" + name + "]", definition, settings.analysisVersion());
    String type = options.getString("type", "custom");
    NamedAnalyzer analyzer =
        switch (type) {
          case "custom" ->
              createChain(
                  name,
                  toReferences(options.getList("char_filter")),
                  TextNode.valueOf(options.getRequiredString("tokenizer")),
                  toReferences(options.getList("filter")));
          case "standard", "default" ->
              createBuiltIn(
                  name,
                  copyOptions(definition, options, "standard", "max_token_length"),
                  true,
                  definition,
                  options,
                  "_none_");
          case "pattern" ->
              createBuiltIn(
                  name,
                  copyOptions(definition, options, "pattern", "pattern", "flags"),
                  options.getBoolean("lowercase", true),
                  definition,
                  options,
                  "_none_");
          case "simple", "stop" ->
              createBuiltIn(
                  name,
                  copyOptions(definition, options, "letter"),
                  true,
                  definition,
                  options,
                  type.equals("stop") ? "_english_" : "_none_");
          case "fingerprint" -> {
            options.requireVersion(4, "type [" + type + "]");
            List<JsonNode> filters =
                new ArrayList<>(List.of(createInline("lowercase"), createInline("asciifolding")));
            if (options.hasOption("stopwords")) {
              filters.add(copyOptions(definition, options, "stop", "stopwords"));
            }
            filters.add(copyOptions(definition, options, type, "separator", "max_output_size"));
            yield createChain(name, List.of(), createInline("standard"), filters);
          }
          case "icu_analyzer" -> {
            ObjectNode normalizer =
                createInline("icu_normalizer")
                    .put("name", options.getString("method", "nfkc_cf"))
                    .put("mode", options.getString("mode", "compose"));
            yield createChain(
                name,
                List.of(normalizer),
                createInline("icu_tokenizer"),
                List.of(createInline("icu_folding")));
          }
          case "whitespace", "keyword" ->
              createChain(name, List.of(), copyOptions(definition, options, type), List.of());
          default -> {
            Language language = Language.findByName(type);
            if (language == null) {
              throw WulanException.createIllegalArgument(
                  isConfigured(name)
                      ? "Unknown analyzer type [" + type + "] for [" + name + "]"
                      : "failed to find analyzer [" + name + "]");
            }
            options.requireVersion(language.firstVersion, "type [" + type + "]");
            Analyzer languageAnalyzer =
                language.createAnalyzer(
                    options.getStopWords("stopwords", language.getStopWords(), false),
                    new CharArraySet(
                        language.hasStemExclusions()
                            ? options.getWords("stem_exclusion")
                            : List.of(),
                        false));
            if (settings.analysisVersion() >= 3) {
              languageAnalyzer = FinalSurrogateReader.wrapAnalyzer(languageAnalyzer);
            }
            yield new NamedAnalyzer(
                name,
                languageAnalyzer,
                language.analyzesWordByWord()
                    ? new WordTermSource(languageAnalyzer, false)
                    : TermSource.wrapAnalyzer(languageAnalyzer),
                false,
                _ -> true,
                1,
                language.analyzesWordByWord(),
                DEFAULT_POSITION_INCREMENT_GAP);
          }
        };
    int gap = options.getInt("position_increment_gap", DEFAULT_POSITION_INCREMENT_GAP);
    if (gap < 0) {
      throw options.createError(
          "option [position_increment_gap] must not be negative, but was [" + gap + "]");
    }
    options.checkFullyRead();
    return new NamedAnalyzer(
        name,
        analyzer.analyzer(),
        analyzer.terms(),
        analyzer.lowercasesAscii(),
        analyzer.knownIndexable(),
        analyzer.expansionFactor(),
        analyzer.hasDistinctPositions(),
        gap);
  }

  private NamedAnalyzer createBuiltIn(
      String name,
      JsonNode tokenizer,
      boolean lowercase,
      JsonNode definition,
      ComponentOptions options,
      String defaultStopWords) {
    List<JsonNode> filters = new ArrayList<>();
    if (lowercase) {
      filters.add(createInline("lowercase"));
    }
    if (options.hasOption("stopwords") || !defaultStopWords.equals("_none_")) {
      filters.add(copyOptions(definition, options, "stop", "stopwords"));
    }
    return createChain(name, List.of(), tokenizer, filters);
  }

  private static ObjectNode createInline(String type) {
    return Json.createObject().put("type", type);
  }

  /** Returns an inline component of {@code type} that takes over {@code keys} from an analyzer. */
  private static JsonNode copyOptions(
      JsonNode definition, ComponentOptions options, String type, String... keys) {
    ObjectNode component = createInline(type);
    for (String key : keys) {
      if (options.hasOption(key)) {
        options.getElements(key);
        component.set(key, definition.get(key));
      }
    }
    return component;
  }

  private NamedAnalyzer createNormalizer(String name) {
    JsonNode definition = settings.definitions().path("normalizer").path(name);
    if (definition.isMissingNode()) {
      if (!name.equals("lowercase")) {
        throw WulanException.createIllegalArgument("normalizer [" + name + "] not found");
      }
      return createNormalizerChain(name, List.of(), List.of(createInline("lowercase")));
    }
    ComponentOptions options =
        new ComponentOptions("normalizer [" + name + "]", definition, settings.analysisVersion());
    if (!options.getString("type", "custom").equals("custom")) {
      throw options.createError("option [type] must be [custom]");
    }
    NamedAnalyzer normalizer =
        createNormalizerChain(
            name,
            toReferences(options.getList("char_filter")),
            toReferences(options.getList("filter")));
    options.checkFullyRead();
    return normalizer;
  }

  NamedAnalyzer createNormalizerChain(
      String name, List<JsonNode> charFilters, List<JsonNode> tokenFilters) {
    NamedAnalyzer normalizer =
        createChain(name, charFilters, createInline("keyword"), tokenFilters);
    ChainAnalyzer chain = (ChainAnalyzer) normalizer.analyzer();
    Stream.concat(chain.getCharFilters().stream(), chain.getTokenFilters().stream())
        .filter(stage -> !stage.normalizing())
        .forEach(
            stage -> {
              throw WulanException.createIllegalArgument(
                  "Custom normalizer [" + name + "] may not use filter [" + stage.name() + "]");
            });
    return normalizer;
  }

  /** Builds an analyzer from components that are given by name or inline. */
  NamedAnalyzer createChain(
      String name, List<JsonNode> charFilters, JsonNode tokenizer, List<JsonNode> tokenFilters) {
    // Character filters leave a text unchanged unless it has one of these characters.
    BitSet triggerCharacters = new BitSet();
    try {
      List<ChainAnalyzer.Stage<Reader>> readerStages = new ArrayList<>();
      for (JsonNode reference : charFilters) {
        readerStages.add(
            createComponent(
                "char_filter",
                reference,
                (type, options) ->
                    new ChainAnalyzer.Stage<>(
                        getComponentName(reference),
                        type,
                        CharFilters.createCharFilter(type, options, triggerCharacters),
                        !type.equals("html_strip"))));
      }
      boolean alwaysIndexable =
          Tokenizers.emitsShortTokens(settings.resolveDefinition("tokenizer", tokenizer));
      ChainAnalyzer chain =
          new ChainAnalyzer(
              readerStages,
              getComponentName(tokenizer),
              createComponent(
                  "tokenizer",
                  tokenizer,
                  (type, options) -> Tokenizers.createTokenizer(type, options, settings)),
              List.of(),
              settings.analysisVersion() >= 3);
      List<ChainAnalyzer.Stage<TokenStream>> tokenStages = new ArrayList<>();
      if (settings
          .resolveDefinition("tokenizer", tokenizer)
          .path("type")
          .asText()
          .equals("lowercase")) {
        tokenStages.add(
            new ChainAnalyzer.Stage<>("lowercase", "lowercase", LowerCaseFilter::new, true));
      }
      for (int i = 0; i < tokenFilters.size(); i++) {
        JsonNode reference = tokenFilters.get(i);
        ChainAnalyzer precedingChain = chain.withTokenFilters(tokenStages);
        Supplier<ChainAnalyzer.Stage<TokenStream>> factory =
            () -> createTokenStage(reference, precedingChain);
        ChainAnalyzer.Stage<TokenStream> stage =
            SynonymStages.getStage(
                settings, charFilters, tokenizer, tokenFilters.subList(0, i + 1), factory);
        alwaysIndexable &=
            TokenFilters.NORMALIZING_TYPES.contains(stage.type())
                || TokenFilters.OFFSET_PRESERVING_TYPES.contains(stage.type());
        tokenStages.add(stage);
      }
      ChainAnalyzer analyzer = chain.withTokenFilters(tokenStages);
      // Lucene's constructors check their arguments, and run only when a stream is created.
      analyzer.tokenStream("", "").close();
      return new NamedAnalyzer(
          name,
          analyzer,
          createTermSource(
              analyzer, settings.resolveDefinition("tokenizer", tokenizer), triggerCharacters),
          readerStages.isEmpty() && analyzer.lowercasesAscii(),
          alwaysIndexable ? text -> containsNone(text, triggerCharacters) : _ -> false,
          Expansion.estimateFactor(settings, tokenizer, tokenFilters),
          TokenPositions.areDistinct(settings, tokenizer, tokenFilters),
          DEFAULT_POSITION_INCREMENT_GAP);
    } catch (IllegalArgumentException | IOException exception) {
      throw WulanException.createIllegalArgument(
          "failed to build [" + name + "]: " + exception.getMessage());
    }
  }

  private ChainAnalyzer.Stage<TokenStream> createTokenStage(
      JsonNode reference, ChainAnalyzer precedingChain) {
    return createComponent(
        "filter",
        reference,
        (type, options) -> {
          String name = getComponentName(reference);
          String stageType =
              hasSynonymBranch(reference)
                  ? Multiplexer.SYNONYM_STAGE_TYPE
                  : TokenFilters.getStageType(type, options);
          UnaryOperator<TokenStream> filter =
              type.equals(Multiplexer.TYPE)
                  ? createMultiplexer(reference, options, precedingChain)
                  : TokenFilters.createTokenFilter(type, options, settings, precedingChain);
          int synonymLength =
              filter instanceof SynonymFilterFactory factory
                  ? factory.synonyms().maxHorizontalContext
                  : stageType.equals(Multiplexer.SYNONYM_STAGE_TYPE) ? 1 : 0;
          return new ChainAnalyzer.Stage<>(
              name,
              stageType,
              FilterGuard.guardFilter(name, stageType, filter),
              TokenFilters.NORMALIZING_TYPES.contains(type) || type.equals("icu_transform"),
              synonymLength,
              type.equals("synonym_graph") ? new SynonymPrefixes(options, precedingChain) : null,
              filter instanceof SynonymFilterFactory factory && !factory.emitsGraph()
                  ? new ChainAnalyzer.Stage<>(
                      name,
                      "synonym_graph",
                      FilterGuard.guardFilter(name, "synonym_graph", factory.toGraphFactory()),
                      false,
                      synonymLength,
                      synonymLength > 1 ? new SynonymPrefixes(options, precedingChain) : null,
                      null)
                  : null);
        });
  }

  private boolean hasSynonymBranch(JsonNode reference) {
    return settings.includeBranches(List.of(reference)).stream()
        .skip(1)
        .map(filter -> settings.resolveDefinition("filter", filter).path("type").asText())
        .anyMatch(SynonymRules.TYPES::contains);
  }

  private UnaryOperator<TokenStream> createMultiplexer(
      JsonNode reference, ComponentOptions options, ChainAnalyzer precedingChain) {
    options.requireVersion(4, "type [" + Multiplexer.TYPE + "]");
    options.getRequiredElements("filters");
    List<List<UnaryOperator<TokenStream>>> branches = new ArrayList<>();
    for (List<JsonNode> branch :
        Multiplexer.listBranches(settings.resolveDefinition("filter", reference))) {
      List<UnaryOperator<TokenStream>> filters = new ArrayList<>();
      for (JsonNode filter : branch) {
        if (settings
            .resolveDefinition("filter", filter)
            .path("type")
            .asText()
            .equals(Multiplexer.TYPE)) {
          throw options.createError(
              "option [filters] cannot name the multiplexer [" + filter.asText() + "]");
        }
        filters.add(createTokenStage(filter, precedingChain).wrapper());
      }
      branches.add(filters);
    }
    return Multiplexer.createFilter(branches, options.getBoolean("preserve_original", true));
  }

  private static TermSource createTermSource(
      ChainAnalyzer chain, JsonNode tokenizer, BitSet triggerCharacters) {
    String tokenizerType = tokenizer.path("type").asText();
    TermSource wholeText = TermSource.wrapAnalyzer(chain);
    if (tokenizer.has("max_token_length")
        || !WordTermSource.supportsChain(
            tokenizerType,
            chain.getTokenFilters().stream().map(ChainAnalyzer.Stage::type).toList())) {
      return wholeText;
    }
    TermSource words =
        new WordTermSource(
            chain.removeCharFilters(), tokenizerType.equals("standard") && chain.lowercasesAscii());
    return chain.getCharFilters().isEmpty()
        ? words
        : (text, consumer) ->
            (containsNone(text, triggerCharacters) ? words : wholeText).emitTerms(text, consumer);
  }

  private <T> T createComponent(
      String kind, JsonNode reference, BiFunction<String, ComponentOptions, T> factory) {
    JsonNode definition = settings.resolveDefinition(kind, reference);

    ComponentOptions options =
        new ComponentOptions(
            kind + " [" + getComponentName(reference) + "]",
            definition,
            settings.analysisVersion());
    T component = factory.apply(options.getRequiredString("type"), options);
    options.checkFullyRead();
    return component;
  }

  private static boolean containsNone(String text, BitSet characters) {
    if (characters.isEmpty()) {
      return true;
    }
    for (int i = 0; i < text.length(); i++) {
      if (characters.get(text.charAt(i))) {
        return false;
      }
    }
    // A pattern can also match the empty text, and html_strip drops text before a final surrogate.
    return !text.isEmpty() && !Character.isHighSurrogate(text.charAt(text.length() - 1));
  }

  static String getComponentName(JsonNode reference) {
    return reference.isObject()
        ? "__anonymous__" + reference.path("type").asText()
        : reference.asText();
  }

  private static List<JsonNode> toReferences(List<String> names) {
    return names.stream().<JsonNode>map(TextNode::valueOf).toList();
  }
}
