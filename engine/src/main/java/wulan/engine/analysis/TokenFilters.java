package wulan.engine.analysis;

import java.io.IOException;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.lucene.analysis.CharArraySet;
import org.apache.lucene.analysis.LowerCaseFilter;
import org.apache.lucene.analysis.StopFilter;
import org.apache.lucene.analysis.TokenFilter;
import org.apache.lucene.analysis.TokenFilterFactory;
import org.apache.lucene.analysis.TokenStream;
import org.apache.lucene.analysis.core.TypeTokenFilter;
import org.apache.lucene.analysis.fr.FrenchAnalyzer;
import org.apache.lucene.analysis.miscellaneous.ASCIIFoldingFilter;
import org.apache.lucene.analysis.miscellaneous.KeepWordFilter;
import org.apache.lucene.analysis.miscellaneous.LengthFilter;
import org.apache.lucene.analysis.miscellaneous.LimitTokenCountFilter;
import org.apache.lucene.analysis.miscellaneous.RemoveDuplicatesTokenFilter;
import org.apache.lucene.analysis.miscellaneous.SetKeywordMarkerFilter;
import org.apache.lucene.analysis.ngram.EdgeNGramTokenFilter;
import org.apache.lucene.analysis.ngram.NGramTokenFilter;
import org.apache.lucene.analysis.reverse.ReverseStringFilter;
import org.apache.lucene.analysis.synonym.SynonymMap;
import org.apache.lucene.analysis.tokenattributes.CharTermAttribute;
import org.apache.lucene.analysis.tokenattributes.PositionIncrementAttribute;
import org.apache.lucene.analysis.util.ElisionFilter;
import org.apache.lucene.search.suggest.analyzing.SuggestStopFilter;
import wulan.runtime.regex.BoundedPattern;
import wulan.state.index.IndexSettings;

/** Lucene's token filters under OpenSearch's names. */
final class TokenFilters {
  /** The types that also apply to normalizers, and to the terms of prefixes and patterns. */
  static final Set<String> NORMALIZING_TYPES =
      Stream.concat(
              LanguageFilters.NORMALIZATIONS.keySet().stream(),
              Stream.of(
                  "lowercase",
                  "language_lowercase",
                  "icu_normalizer",
                  "icu_folding",
                  "uppercase",
                  "asciifolding",
                  "trim",
                  "truncate",
                  "decimal_digit",
                  "cjk_width",
                  "elision",
                  "arabic_normalization",
                  "german_normalization"))
          .collect(Collectors.toUnmodifiableSet());

  /** The other types that keep offsets and positions, and never lengthen a term much. */
  static final Set<String> OFFSET_PRESERVING_TYPES =
      Set.of(
          "stop",
          "stemmer",
          "snowball",
          "porter_stem",
          "kstem",
          "keyword_marker",
          "edge_ngram",
          "ngram",
          "length",
          "unique",
          "reverse",
          "apostrophe",
          "classic",
          "keep",
          "limit",
          "remove_duplicates");

  private static final Map<String, String> LUCENE_NAMES =
      Map.ofEntries(
          Map.entry("uppercase", "uppercase"),
          Map.entry("trim", "trim"),
          Map.entry("decimal_digit", "decimalDigit"),
          Map.entry("cjk_width", "cjkWidth"),
          Map.entry("arabic_normalization", "arabicNormalization"),
          Map.entry("german_normalization", "germanNormalization"),
          Map.entry("porter_stem", "porterStem"),
          Map.entry("kstem", "kStem"),
          Map.entry("reverse", "reverseString"),
          Map.entry("apostrophe", "apostrophe"),
          Map.entry("classic", "classic"),
          Map.entry("keyword_repeat", "keywordRepeat"),
          Map.entry("remove_duplicates", "removeDuplicates"),
          Map.entry("flatten_graph", "flattenGraph"));

  private TokenFilters() {}

  /** {@code precedingChain} is the analyzer so far, with which synonym rules are analyzed. */
  static UnaryOperator<TokenStream> createTokenFilter(
      String type,
      ComponentOptions options,
      AnalysisSettings settings,
      ChainAnalyzer precedingChain) {
    return switch (type) {
      case "lowercase" ->
          options.hasNewOption("language")
              ? LanguageFilters.createLowerCaseFilter(options)
              : LowerCaseFilter::new;
      case "asciifolding" -> {
        boolean preserveOriginal = options.getBoolean("preserve_original", false);
        yield input -> new ASCIIFoldingFilter(input, preserveOriginal);
      }
      case "stop" -> {
        CharArraySet words =
            options.getStopWords(
                "stopwords",
                Language.ENGLISH.getStopWords(),
                options.getBoolean("ignore_case", false));
        boolean removesTrailing =
            !options.hasNewOption("remove_trailing") || options.getBoolean("remove_trailing", true);
        yield input ->
            removesTrailing ? new StopFilter(input, words) : new SuggestStopFilter(input, words);
      }
      case "stemmer" ->
          Stemmers.createStemmer(
              options.getString("language", options.getString("name", "porter")), options);
      case "snowball" ->
          Stemmers.createSnowballStemmer(
              options.getString("language", options.getString("name", "english")), options);
      case "keyword_marker" -> {
        if (options.hasOption("keywords_pattern")) {
          BoundedPattern pattern =
              BoundedPattern.compilePattern(options.getRequiredString("keywords_pattern"), 0);
          yield input -> new PatternFilters.KeywordMarker(input, pattern);
        }
        CharArraySet keywords =
            new CharArraySet(
                options.getRequiredWords("keywords"), options.getBoolean("ignore_case", false));
        yield input -> new SetKeywordMarkerFilter(input, keywords);
      }
      case "stemmer_override" -> Stemmers.createStemmerOverride(options);
      case "synonym", "synonym_graph" -> {
        boolean ignoreCase =
            options.hasNewOption("ignore_case") && options.getBoolean("ignore_case", false);
        SynonymMap synonyms = SynonymRules.parseSynonyms(options, precedingChain, ignoreCase);
        yield new SynonymFilterFactory(synonyms, ignoreCase, type.equals("synonym_graph"));
      }
      case "edge_ngram", "ngram" -> {
        int minimum = options.getInt("min_gram", 1);
        int maximum = options.getInt("max_gram", 2);
        boolean preserveOriginal = options.getBoolean("preserve_original", false);
        if (type.equals("edge_ngram")) {
          UnaryOperator<TokenStream> prefixes =
              input -> new EdgeNGramTokenFilter(input, minimum, maximum, preserveOriginal);
          if (options.getChoice("side", "front", "back").equals("front")) {
            yield prefixes;
          }
          options.requireVersion(4, "[side] with the value [back]");
          yield input -> new ReverseStringFilter(prefixes.apply(new ReverseStringFilter(input)));
        }
        options.checkDifference(
            minimum,
            maximum,
            settings.maxNgramDifference(),
            IndexSettings.MAX_NGRAM_DIFFERENCE.key());
        yield input -> new NGramTokenFilter(input, minimum, maximum, preserveOriginal);
      }
      case "shingle" -> createShingleFilter(options, settings);
      case "word_delimiter", "word_delimiter_graph" ->
          WordDelimiters.createFilter(type.endsWith("graph"), options);
      case "fingerprint" ->
          loadFactory(
              "fingerprint",
              Map.of(
                  "separator",
                  options.getString("separator", " "),
                  "maxOutputTokenSize",
                  Integer.toString(options.getInt("max_output_size", 255))));
      case "keep_types" -> {
        Set<String> types = Set.copyOf(options.getRequiredWords("types"));
        String mode = options.getString("mode", "include");
        if (!mode.matches("include|exclude")) {
          throw options.createError(
              "option [mode] must be include or exclude, but was [" + mode + "]");
        }
        yield input -> new TypeTokenFilter(input, types, mode.equals("include"));
      }
      case "pattern_capture" -> {
        List<String> elements = options.getRequiredElements("patterns");
        List<BoundedPattern> patterns =
            (options.readsListsAsLines() ? ListLines.readPatterns(elements) : elements)
                .stream().map(pattern -> BoundedPattern.compilePattern(pattern, 0)).toList();
        if (patterns.isEmpty()) {
          throw options.createError("option [patterns] must not be empty");
        }
        boolean preserveOriginal = options.getBoolean("preserve_original", true);
        yield input -> new PatternFilters.Capturer(input, patterns, preserveOriginal);
      }
      case "length" -> {
        int minimum = options.getInt("min", 0);
        int maximum = options.getInt("max", Integer.MAX_VALUE);
        yield input -> new LengthFilter(input, minimum, maximum);
      }
      case "truncate" ->
          loadFactory(
              "truncate", Map.of("prefixLength", Integer.toString(options.getInt("length", 10))));
      case "limit" -> {
        int maximum = options.getInt("max_token_count", 1);
        boolean consumeAll = options.getBoolean("consume_all_tokens", false);
        yield input -> new LimitTokenCountFilter(input, maximum, consumeAll);
      }
      case "unique" ->
          options.getBoolean("only_on_same_position", false)
              ? RemoveDuplicatesTokenFilter::new
              : input -> new UniqueFilter(input, settings.analysisVersion() == 1);
      case "keep" -> {
        CharArraySet words =
            new CharArraySet(
                options.getRequiredWords("keep_words"),
                options.getBoolean("keep_words_case", false));
        yield input -> new KeepWordFilter(input, words);
      }
      case "elision" -> {
        CharArraySet articles =
            options.getStopWords(
                "articles",
                FrenchAnalyzer.DEFAULT_ARTICLES,
                options.getBoolean("articles_case", !options.hasOption("articles")));
        yield input -> new ElisionFilter(input, articles);
      }
      case "pattern_replace" -> {
        PatternReplacement replacement =
            new PatternReplacement(
                options.getPattern(null),
                options.getString("replacement", ""),
                options.getBoolean("all", true));
        yield input -> new PatternFilters.Replacer(input, replacement);
      }
      default -> {
        String luceneName = LUCENE_NAMES.get(type);
        if (luceneName != null) {
          yield loadFactory(luceneName, Map.of());
        }
        UnaryOperator<TokenStream> filter =
            type.startsWith("icu_")
                ? IcuComponents.findFilter(type, options)
                : LanguageFilters.findFilter(type, options);
        if (filter == null) {
          throw options.createError("unknown type [" + type + "]");
        }
        options.requireVersion(4, "type [" + type + "]");
        yield filter;
      }
    };
  }

  /**
   * Returns {@code type}, or another name if an option changes a property that the sets of types
   * describe.
   */
  static String getStageType(String type, ComponentOptions options) {
    if (options.hasOption("keywords_pattern")) {
      // A pattern can fail, and its steps are counted over the whole text.
      return "pattern_keyword_marker";
    } else if (type.equals("stop") && !options.getBoolean("remove_trailing", true)) {
      return "suggest_stop";
    } else if (type.equals("unique") && options.getBoolean("only_on_same_position", false)) {
      return "remove_duplicates";
    }
    return type.equals("lowercase") && options.hasOption("language") ? "language_lowercase" : type;
  }

  static UnaryOperator<TokenStream> loadFactory(String luceneName, Map<String, String> arguments) {
    return TokenFilterFactory.forName(luceneName, new HashMap<>(arguments))::create;
  }

  private static UnaryOperator<TokenStream> createShingleFilter(
      ComponentOptions options, AnalysisSettings settings) {
    int minimum = options.getInt("min_shingle_size", 2);
    int maximum = options.getInt("max_shingle_size", 2);
    boolean outputUnigrams = options.getBoolean("output_unigrams", true);
    options.checkDifference(
        minimum - (outputUnigrams ? 1 : 0),
        maximum,
        settings.maxShingleDifference(),
        IndexSettings.MAX_SHINGLE_DIFFERENCE.key());
    return loadFactory(
        "shingle",
        Map.of(
            "minShingleSize",
            Integer.toString(minimum),
            "maxShingleSize",
            Integer.toString(maximum),
            "outputUnigrams",
            Boolean.toString(outputUnigrams),
            "outputUnigramsIfNoShingles",
            Boolean.toString(options.getBoolean("output_unigrams_if_no_shingles", false)),
            "tokenSeparator",
            options.getString("token_separator", " "),
            "fillerToken",
            options.getString("filler_token", "_")));
  }

  /** Drops each token whose term has already occurred in the stream. */
  private static final class UniqueFilter extends TokenFilter {
    private final CharTermAttribute term = addAttribute(CharTermAttribute.class);
    private final PositionIncrementAttribute increment =
        addAttribute(PositionIncrementAttribute.class);
    private final Set<String> seenTerms = new HashSet<>();
    private final boolean leavesGaps;
    private int gap;

    UniqueFilter(TokenStream input, boolean leavesGaps) {
      super(input);
      this.leavesGaps = leavesGaps;
    }

    @Override
    public boolean incrementToken() throws IOException {
      gap = 0;
      while (input.incrementToken()) {
        if (seenTerms.add(term.toString())) {
          increment.setPositionIncrement(increment.getPositionIncrement() + gap);
          return true;
        }
        gap += leavesGaps ? increment.getPositionIncrement() : 0;
      }
      return false;
    }

    @Override
    public void end() throws IOException {
      super.end();
      increment.setPositionIncrement(increment.getPositionIncrement() + gap);
    }

    @Override
    public void reset() throws IOException {
      super.reset();
      seenTerms.clear();
      gap = 0;
    }
  }
}
