package wulan.engine.analysis;

import static wulan.engine.analysis.TokenFilters.loadFactory;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.UnaryOperator;
import org.apache.lucene.analysis.CharArraySet;
import org.apache.lucene.analysis.TokenStream;
import org.apache.lucene.analysis.commongrams.CommonGramsFilter;
import org.apache.lucene.analysis.commongrams.CommonGramsQueryFilter;
import org.apache.lucene.analysis.compound.DictionaryCompoundWordTokenFilter;
import org.jspecify.annotations.Nullable;

/** The token filters for particular languages and scripts, which need analysis version 4. */
final class LanguageFilters {
  /** The Lucene name of each filter that only changes characters. */
  static final Map<String, String> NORMALIZATIONS =
      Map.of(
          "bengali_normalization", "bengaliNormalization",
          "hindi_normalization", "hindiNormalization",
          "indic_normalization", "indicNormalization",
          "persian_normalization", "persianNormalization",
          "scandinavian_folding", "scandinavianFolding",
          "scandinavian_normalization", "scandinavianNormalization",
          "serbian_normalization", "serbianNormalization",
          "sorani_normalization", "soraniNormalization");

  private static final Set<String> CJK_SCRIPTS = Set.of("han", "hiragana", "katakana", "hangul");

  private LanguageFilters() {}

  /** Returns null for any other {@code type}. */
  static @Nullable UnaryOperator<TokenStream> findFilter(String type, ComponentOptions options) {
    return switch (type) {
      case "arabic_stem", "brazilian_stem", "czech_stem", "persian_stem", "german_stem" ->
          loadFactory(type.replace("_stem", "Stem"), Map.of());
      case "dutch_stem", "french_stem", "russian_stem" ->
          Stemmers.createSnowballStemmer(type.replace("_stem", ""), options);
      case "phonetic" -> PhoneticFilter.createFilter(options);
      case "cjk_bigram" -> createCjkBigramFilter(options);
      case "common_grams" -> createCommonGramsFilter(options);
      case "dictionary_decompounder" -> createDecompounder(options);
      default -> {
        String luceneName = NORMALIZATIONS.get(type);
        yield luceneName == null ? null : loadFactory(luceneName, Map.of());
      }
    };
  }

  static UnaryOperator<TokenStream> createLowerCaseFilter(ComponentOptions options) {
    String language = options.getChoice("language", "greek", "irish", "turkish");
    return loadFactory(language + "Lowercase", Map.of());
  }

  private static UnaryOperator<TokenStream> createCjkBigramFilter(ComponentOptions options) {
    Map<String, String> arguments = new HashMap<>();
    List<String> ignoredScripts = options.getWords("ignored_scripts");
    if (!CJK_SCRIPTS.containsAll(ignoredScripts)) {
      throw options.createError(
          "option [ignored_scripts] takes han, hiragana, katakana and hangul, but was "
              + ignoredScripts);
    }
    ignoredScripts.forEach(script -> arguments.put(script, "false"));
    arguments.put("outputUnigrams", Boolean.toString(options.getBoolean("output_unigrams", false)));
    return loadFactory("cjkBigram", arguments);
  }

  private static UnaryOperator<TokenStream> createCommonGramsFilter(ComponentOptions options) {
    options.getRequiredElements("common_words");
    CharArraySet words =
        options.getStopWords(
            "common_words", CharArraySet.EMPTY_SET, options.getBoolean("ignore_case", false));
    return options.getBoolean("query_mode", false)
        ? input -> new CommonGramsQueryFilter(new CommonGramsFilter(input, words))
        : input -> new CommonGramsFilter(input, words);
  }

  private static UnaryOperator<TokenStream> createDecompounder(ComponentOptions options) {
    CharArraySet dictionary =
        new CharArraySet(
            options.getRequiredWords("word_list"), options.getBoolean("word_list_case", false));
    int minWordLength = options.getInt("min_word_size", 5);
    int minSubwordLength = options.getInt("min_subword_size", 2);
    int maxSubwordLength = options.getInt("max_subword_size", 15);
    if (minSubwordLength < 1 || maxSubwordLength > 255) {
      throw options.createError(
          "the subword sizes must be between 1 and 255, but were [%d] and [%d]"
              .formatted(minSubwordLength, maxSubwordLength));
    }
    boolean onlyLongestMatch = options.getBoolean("only_longest_match", false);
    return input ->
        new DictionaryCompoundWordTokenFilter(
            input, dictionary, minWordLength, minSubwordLength, maxSubwordLength, onlyLongestMatch);
  }
}
