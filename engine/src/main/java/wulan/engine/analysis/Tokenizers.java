package wulan.engine.analysis;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.IntPredicate;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.apache.lucene.analysis.TokenStream;
import org.apache.lucene.analysis.Tokenizer;
import org.apache.lucene.analysis.TokenizerFactory;
import org.apache.lucene.analysis.core.KeywordTokenizer;
import org.apache.lucene.analysis.core.LetterTokenizer;
import org.apache.lucene.analysis.icu.segmentation.ICUTokenizer;
import org.apache.lucene.analysis.ngram.EdgeNGramTokenizer;
import org.apache.lucene.analysis.ngram.NGramTokenizer;
import org.apache.lucene.analysis.th.ThaiTokenizer;
import org.apache.lucene.analysis.util.CharTokenizer;
import org.apache.lucene.util.automaton.Automaton;
import org.apache.lucene.util.automaton.CharacterRunAutomaton;
import org.apache.lucene.util.automaton.TooComplexToDeterminizeException;
import wulan.engine.query.Regexps;
import wulan.runtime.regex.BoundedPattern;
import wulan.state.index.IndexSettings;

/** Lucene's tokenizers under OpenSearch's names. */
final class Tokenizers {
  static final int DEFAULT_MAX_TOKEN_LENGTH = 255;

  /**
   * {@code classic} is absent, because a write must run it to learn whether it exceeds its steps.
   */
  private static final Set<String> SHORT_TOKEN_TYPES =
      Set.of("standard", "uax_url_email", "whitespace", "letter");

  private Tokenizers() {}

  /** Returns whether tokens have at most 255 characters and do not overlap. */
  static boolean emitsShortTokens(JsonNode definition) {
    return SHORT_TOKEN_TYPES.contains(definition.path("type").asText())
        && !definition.has("max_token_length");
  }

  static Supplier<Tokenizer> createTokenizer(
      String type, ComponentOptions options, AnalysisSettings settings) {
    return switch (type) {
      case "standard", "classic" -> createLimited(type, "maxTokenLength", options);
      case "uax_url_email" -> createLimited("uax29UrlEmail", "maxTokenLength", options);
      case "whitespace" -> createLimited(type, "maxTokenLen", options);
      // IndexAnalyzers adds the filter of the lowercase tokenizer.
      case "letter", "lowercase" -> LetterTokenizer::new;
      case "keyword" -> {
        readBufferSize(options);
        yield KeywordTokenizer::new;
      }
      case "thai", "icu_tokenizer" -> {
        options.requireVersion(4, "type [" + type + "]");
        yield type.equals("thai") ? ThaiTokenizer::new : ICUTokenizer::new;
      }
      case "simple_pattern", "simple_pattern_split" -> {
        options.requireVersion(4, "type [" + type + "]");
        CharacterRunAutomaton automaton = new CharacterRunAutomaton(compileSimplePattern(options));
        yield () -> new AutomatonTokenizer(automaton, type.equals("simple_pattern_split"));
      }
      case "pattern" -> {
        BoundedPattern pattern = options.getPattern("\\W+");
        int group = options.getInt("group", -1);
        yield () -> new BoundedPatternTokenizer(pattern, group);
      }
      case "path_hierarchy" -> {
        readBufferSize(options);
        String delimiter = options.getString("delimiter", "/");
        yield loadFactory(
            "pathHierarchy",
            Map.of(
                "delimiter",
                delimiter,
                "replace",
                options.getString("replacement", delimiter),
                "skip",
                Integer.toString(options.getInt("skip", 0)),
                "reverse",
                Boolean.toString(options.getBoolean("reverse", false))));
      }
      case "char_group" -> {
        IntPredicate separators =
            parseCharacterClasses(options.getRequiredCharacters("tokenize_on_chars"), options);
        int maxLength =
            options.hasNewOption("max_token_length")
                ? options.getInt("max_token_length", 0)
                : DEFAULT_MAX_TOKEN_LENGTH;
        yield () ->
            new CharTokenizer(TokenStream.DEFAULT_TOKEN_ATTRIBUTE_FACTORY, maxLength) {
              @Override
              protected boolean isTokenChar(int codePoint) {
                return !separators.test(codePoint);
              }
            };
      }
      case "ngram", "edge_ngram" ->
          createNgramTokenizer(type.equals("edge_ngram"), options, settings);
      default -> throw options.createError("unknown type [" + type + "]");
    };
  }

  /** The initial size of a buffer is a hint that cannot change a token. */
  private static void readBufferSize(ComponentOptions options) {
    if (options.hasNewOption("buffer_size")) {
      options.getInt("buffer_size", 0);
    }
  }

  private static Automaton compileSimplePattern(ComponentOptions options) {
    try {
      return Regexps.compileAcceptedPattern(options.getString("pattern", ""));
    } catch (TooComplexToDeterminizeException exception) {
      throw options.createError("option [pattern] is too complex: " + exception.getMessage());
    }
  }

  private static Supplier<Tokenizer> createLimited(
      String luceneName, String lengthKey, ComponentOptions options) {
    return loadFactory(
        luceneName,
        Map.of(
            lengthKey,
            Integer.toString(options.getInt("max_token_length", DEFAULT_MAX_TOKEN_LENGTH))));
  }

  private static Supplier<Tokenizer> loadFactory(String luceneName, Map<String, String> arguments) {
    return TokenizerFactory.forName(luceneName, new HashMap<>(arguments))::create;
  }

  private static Supplier<Tokenizer> createNgramTokenizer(
      boolean edgesOnly, ComponentOptions options, AnalysisSettings settings) {
    int minimum = options.getInt("min_gram", 1);
    int maximum = options.getInt("max_gram", 2);
    if (maximum > 1024) {
      throw options.createError(
          "option [max_gram] must be at most 1024, but was [" + maximum + "]");
    }
    List<String> classNames =
        options.readsListsAsLines() && options.hasOption("token_chars")
            ? options.getRequiredCharacters("token_chars")
            : options.getList("token_chars");
    IntPredicate tokenCharacters =
        classNames.isEmpty() ? _ -> true : parseCharacterClasses(classNames, options);
    if (edgesOnly) {
      return () ->
          new EdgeNGramTokenizer(minimum, maximum) {
            @Override
            protected boolean isTokenChar(int codePoint) {
              return tokenCharacters.test(codePoint);
            }
          };
    }
    options.checkDifference(
        minimum, maximum, settings.maxNgramDifference(), IndexSettings.MAX_NGRAM_DIFFERENCE.key());
    return () ->
        new NGramTokenizer(minimum, maximum) {
          @Override
          protected boolean isTokenChar(int codePoint) {
            return tokenCharacters.test(codePoint);
          }
        };
  }

  private static IntPredicate parseCharacterClasses(List<String> names, ComponentOptions options) {
    IntPredicate union = _ -> false;
    for (String name : names) {
      union =
          union.or(
              switch (name) {
                case "letter" -> Character::isLetter;
                case "digit" -> Character::isDigit;
                case "whitespace" -> Character::isWhitespace;
                case "punctuation" ->
                    matchCategories(
                        Character.START_PUNCTUATION,
                        Character.END_PUNCTUATION,
                        Character.OTHER_PUNCTUATION,
                        Character.CONNECTOR_PUNCTUATION,
                        Character.DASH_PUNCTUATION,
                        Character.INITIAL_QUOTE_PUNCTUATION,
                        Character.FINAL_QUOTE_PUNCTUATION);
                case "symbol" ->
                    matchCategories(
                        Character.CURRENCY_SYMBOL,
                        Character.MATH_SYMBOL,
                        Character.OTHER_SYMBOL,
                        Character.MODIFIER_SYMBOL);
                case "custom" -> matchCharacters(options.getRequiredString("custom_token_chars"));
                default -> {
                  String character = CharFilters.unescapeText(name);
                  if (character.length() != 1) {
                    throw options.createError("unknown character class [" + name + "]");
                  }
                  yield matchCharacters(character);
                }
              });
    }
    return union;
  }

  private static IntPredicate matchCharacters(String characters) {
    return codePoint -> characters.indexOf(codePoint) >= 0;
  }

  private static IntPredicate matchCategories(int... categories) {
    int mask = IntStream.of(categories).map(category -> 1 << category).sum();
    return codePoint -> (mask & (1 << Character.getType(codePoint))) != 0;
  }
}
