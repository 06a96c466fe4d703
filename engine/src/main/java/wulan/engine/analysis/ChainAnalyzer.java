package wulan.engine.analysis;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import java.io.Reader;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.apache.lucene.analysis.Analyzer;
import org.apache.lucene.analysis.TokenStream;
import org.apache.lucene.analysis.Tokenizer;
import org.apache.lucene.analysis.miscellaneous.LimitTokenCountFilter;
import org.jspecify.annotations.Nullable;

/** Character filters, a tokenizer and token filters, applied in that order. */
final class ChainAnalyzer extends Analyzer {
  /**
   * A character filter or a token filter.
   *
   * @param normalizing whether it also applies to normalizers and to wildcard and prefix terms
   * @param synonymLength the most words in a synonym of the filter, or 0 if it has none
   * @param synonymPrefixes null unless the filter is a {@code synonym_graph}
   * @param graphStage for a {@code synonym} filter, the {@code synonym_graph} with its rules. That
   *     has {@code synonymPrefixes} only if a synonym has several words
   */
  record Stage<T>(
      String name,
      String type,
      UnaryOperator<T> wrapper,
      boolean normalizing,
      int synonymLength,
      @Nullable SynonymPrefixes synonymPrefixes,
      @Nullable Stage<T> graphStage) {
    Stage(String name, String type, UnaryOperator<T> wrapper, boolean normalizing) {
      this(name, type, wrapper, normalizing, 0, null, null);
    }
  }

  /** Which filters see the placeholders of removed tokens, and so keep their gaps. */
  record Marking(boolean precedesSynonyms, boolean precedesFlattening) {}

  private static final Set<String> FLATTENING_TYPES = Set.of("flatten_graph");

  static final Set<String> REMOVING_TYPES =
      Set.of("stop", "suggest_stop", "length", "keep", "keep_types");

  /** The types whose output would change if their input had placeholders for removed tokens. */
  private static final Set<String> SEQUENCE_TYPES =
      Set.of("shingle", "unique", "fingerprint", "limit", "word_delimiter", "common_grams");

  private final List<Stage<Reader>> charFilters;
  private final String tokenizerName;
  private final Supplier<Tokenizer> tokenizerFactory;
  private final List<Stage<TokenStream>> tokenFilters;
  private final boolean replacesFinalSurrogate;
  private final boolean hasSynonyms;
  private final boolean revealsSynonyms;
  private final Map<Marking, Analyzer> markingAnalyzers = new ConcurrentHashMap<>();
  private final Map<List<Stage<TokenStream>>, ChainAnalyzer> subchains = new ConcurrentHashMap<>();
  private volatile @Nullable ChainAnalyzer indexVariant;

  ChainAnalyzer(
      List<Stage<Reader>> charFilters,
      String tokenizerName,
      Supplier<Tokenizer> tokenizerFactory,
      List<Stage<TokenStream>> tokenFilters,
      boolean replacesFinalSurrogate) {
    super(ComponentReuse.INSTANCE);
    this.replacesFinalSurrogate = replacesFinalSurrogate;
    this.charFilters = List.copyOf(charFilters);
    this.tokenizerName = tokenizerName;
    this.tokenizerFactory = tokenizerFactory;
    this.tokenFilters = List.copyOf(tokenFilters);
    hasSynonyms = tokenFilters.stream().anyMatch(ChainAnalyzer::addsSynonyms);
    revealsSynonyms =
        tokenFilters.stream()
            .dropWhile(stage -> !addsSynonyms(stage))
            .map(Stage::type)
            .allMatch(
                type ->
                    SynonymRules.TYPES.contains(type)
                        || REMOVING_TYPES.contains(type)
                        || WordTermSource.mapsEachToken(type));
  }

  List<Stage<Reader>> getCharFilters() {
    return charFilters;
  }

  String getTokenizerName() {
    return tokenizerName;
  }

  List<Stage<TokenStream>> getTokenFilters() {
    return tokenFilters;
  }

  ChainAnalyzer withTokenFilters(List<Stage<TokenStream>> newTokenFilters) {
    return new ChainAnalyzer(
        charFilters, tokenizerName, tokenizerFactory, newTokenFilters, replacesFinalSurrogate);
  }

  ChainAnalyzer removeCharFilters() {
    return charFilters.isEmpty()
        ? this
        : new ChainAnalyzer(
            List.of(), tokenizerName, tokenizerFactory, tokenFilters, replacesFinalSurrogate);
  }

  /** Returns whether the token filters lowercase an ASCII token, and do nothing else to it. */
  boolean lowercasesAscii() {
    return findLastFilter(Set.of("lowercase")) >= 0
        && tokenFilters.stream()
            .allMatch(
                stage -> stage.type().equals("lowercase") || stage.type().equals("asciifolding"));
  }

  boolean hasShingles() {
    return findLastFilter(Set.of("shingle")) >= 0;
  }

  boolean flattensGraph() {
    return findLastFilter(FLATTENING_TYPES) >= 0;
  }

  boolean hasSynonyms() {
    return hasSynonyms;
  }

  /**
   * Returns whether each added synonym reaches the output, as a token of its type or a placeholder.
   */
  boolean revealsSynonyms() {
    return revealsSynonyms;
  }

  static boolean addsSynonyms(Stage<TokenStream> stage) {
    return SynonymRules.TYPES.contains(stage.type())
        || stage.type().equals(Multiplexer.SYNONYM_STAGE_TYPE);
  }

  /** Returns the texts after which {@code text} can continue a synonym of several words. */
  Set<String> findSynonymPrefixes(String text) {
    Set<String> prefixes = new LinkedHashSet<>();
    for (Stage<TokenStream> stage : tokenFilters) {
      SynonymPrefixes table = stage.synonymPrefixes();
      if (table != null) {
        prefixes.addAll(table.findPrefixes(text));
      }
    }
    return prefixes;
  }

  ChainAnalyzer removeSynonyms() {
    return getSubchain(tokenFilters.stream().filter(stage -> !addsSynonyms(stage)).toList());
  }

  /** Returns this analyzer with a {@code synonym_graph} for each {@code synonym} filter, if any. */
  @Nullable ChainAnalyzer findGraphVariant() {
    if (!hasSynonyms || tokenFilters.stream().allMatch(stage -> stage.graphStage() == null)) {
      return null;
    }
    return subchains.computeIfAbsent(
        tokenFilters.stream().map(stage -> requireNonNullElse(stage.graphStage(), stage)).toList(),
        this::withTokenFilters);
  }

  /** Returns the indices of the filters that follow synonyms, and can insert positions. */
  List<Integer> listInsertingFiltersAfterSynonyms() {
    List<Integer> indices = new ArrayList<>();
    boolean followsSynonyms = false;
    for (int index = 0; index < tokenFilters.size(); index++) {
      Stage<TokenStream> stage = tokenFilters.get(index);
      if (followsSynonyms && (addsSynonyms(stage) || stage.type().startsWith("word_delimiter"))) {
        indices.add(index);
      }
      followsSynonyms |= addsSynonyms(stage);
    }
    return indices;
  }

  /** Returns whether a {@code synonym} filter has a synonym of several words. */
  boolean hasFlatPhrases() {
    return tokenFilters.stream().anyMatch(ChainAnalyzer::hasFlatPhrases);
  }

  private static boolean hasFlatPhrases(Stage<TokenStream> stage) {
    return stage.graphStage() != null && stage.synonymLength() > 1;
  }

  /**
   * Returns why a phrase can miss a text that this analyzer has indexed, or null. After synonyms,
   * these filters give a word a position that depends on the text outside the phrase.
   */
  @Nullable String findPhraseConflict() {
    Stage<TokenStream> synonyms = null;
    for (Stage<TokenStream> stage : tokenFilters) {
      if (stage.synonymLength() > (synonyms == null ? 0 : synonyms.synonymLength())) {
        synonyms = stage;
      } else if (synonyms != null && stage.type().equals("unique")) {
        return "the [unique] filter [%s] without [only_on_same_position] follows the synonym filter [%s]"
            .formatted(stage.name(), synonyms.name());
      } else if (synonyms != null
          && synonyms.synonymLength() > 1
          && stage.type().equals("shingle")) {
        return "the [shingle] filter [%s] follows the filter [%s], which has a synonym of several words"
            .formatted(stage.name(), synonyms.name());
      }
    }
    return null;
  }

  /** Returns this analyzer with a graph and {@code flattening} for each such filter. */
  ChainAnalyzer createIndexVariant(Stage<TokenStream> flattening) {
    indexVariant =
        withTokenFilters(
            tokenFilters.stream()
                .flatMap(
                    stage ->
                        hasFlatPhrases(stage)
                            ? Stream.of(requireNonNull(stage.graphStage()), flattening)
                            : Stream.of(stage))
                .toList());
    return indexVariant;
  }

  /** Returns whether {@code analyzer} is the result of {@link #createIndexVariant}. */
  boolean isIndexedAs(Analyzer analyzer) {
    return analyzer.equals(indexVariant);
  }

  /** Returns this analyzer with only its first {@code filterCount} token filters. */
  ChainAnalyzer truncateFilters(int filterCount) {
    return getSubchain(tokenFilters.subList(0, filterCount));
  }

  private ChainAnalyzer getSubchain(List<Stage<TokenStream>> stages) {
    return stages.size() == tokenFilters.size()
        ? this
        : subchains.computeIfAbsent(stages, this::withTokenFilters);
  }

  boolean hasSynonymsAfterRemoval() {
    return tokenFilters.subList(0, findLastFilter(SynonymRules.TYPES) + 1).stream()
        .anyMatch(stage -> REMOVING_TYPES.contains(stage.type()));
  }

  /**
   * Returns this analyzer with a {@link RemovedTokenMarker} around the filters that remove tokens.
   * Without the placeholders, a removed token disconnects a path of a token graph.
   */
  Analyzer getMarkingAnalyzer(Marking marking) {
    return markingAnalyzers.computeIfAbsent(marking, this::createMarkingAnalyzer);
  }

  private Analyzer createMarkingAnalyzer(Marking marking) {
    int synonymIndex = findLastFilter(SynonymRules.TYPES);
    if (synonymIndex < 0 && findLastFilter(Set.of("word_delimiter_graph")) < 0) {
      return this;
    }
    List<Stage<TokenStream>> stages = new ArrayList<>(tokenFilters);
    int start =
        1
            + Math.max(
                findLastFilter(SEQUENCE_TYPES), marking.precedesSynonyms() ? -1 : synonymIndex);
    if (!marking.precedesFlattening()) {
      start = Math.max(start, 1 + findLastFilter(FLATTENING_TYPES));
    }
    stages
        .subList(start, stages.size())
        .replaceAll(
            stage ->
                REMOVING_TYPES.contains(stage.type())
                    ? new Stage<TokenStream>(
                        stage.name(),
                        stage.type(),
                        input -> new RemovedTokenMarker(input, stage.wrapper()),
                        false)
                    : stage);
    return withTokenFilters(stages);
  }

  /** Returns the index of the last token filter that has one of {@code types}, or -1. */
  private int findLastFilter(Set<String> types) {
    int index = tokenFilters.size() - 1;
    while (index >= 0 && !types.contains(tokenFilters.get(index).type())) {
      index--;
    }
    return index;
  }

  @Override
  protected TokenStreamComponents createComponents(String fieldName) {
    Tokenizer tokenizer = tokenizerFactory.get();
    return ComponentReuse.createComponents(
        this, RescanMeter.createSource(tokenizer), applyStages(tokenFilters, tokenizer, false));
  }

  @Override
  protected TokenStream normalize(String fieldName, TokenStream input) {
    // With preserve_original, asciifolding emits the original after the folded token.
    return new LimitTokenCountFilter(applyStages(tokenFilters, input, true), 1, true);
  }

  @Override
  protected Reader initReader(String fieldName, Reader reader) {
    return applyStages(
        charFilters, replacesFinalSurrogate ? new FinalSurrogateReader(reader) : reader, false);
  }

  @Override
  protected Reader initReaderForNormalization(String fieldName, Reader reader) {
    return applyStages(charFilters, reader, true);
  }

  private static <T> T applyStages(List<Stage<T>> stages, T input, boolean onlyNormalizing) {
    T output = input;
    for (Stage<T> stage : stages) {
      if (stage.normalizing() || !onlyNormalizing) {
        output = stage.wrapper().apply(output);
      }
    }
    return output;
  }
}
