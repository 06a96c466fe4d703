package wulan.engine.analysis;

import java.util.Locale;
import java.util.TreeMap;
import java.util.function.UnaryOperator;
import org.apache.lucene.analysis.CharArraySet;
import org.apache.lucene.analysis.TokenStream;
import org.apache.lucene.analysis.miscellaneous.WordDelimiterFilter;
import org.apache.lucene.analysis.miscellaneous.WordDelimiterGraphFilter;
import org.apache.lucene.analysis.miscellaneous.WordDelimiterIterator;

/** Creates the filters {@code word_delimiter} and {@code word_delimiter_graph}. */
final class WordDelimiters {
  private WordDelimiters() {}

  @SuppressWarnings("deprecation") // The type word_delimiter names a deprecated filter.
  static UnaryOperator<TokenStream> createFilter(boolean emitsGraph, ComponentOptions options) {
    int flags = parseDelimiterFlags(options);
    byte[] characterTypes = parseTypeTable(options);
    CharArraySet protectedWords = new CharArraySet(options.getWords("protected_words"), false);
    if (!emitsGraph) {
      return input -> new WordDelimiterFilter(input, characterTypes, flags, protectedWords);
    }
    boolean adjustOffsets = options.getBoolean("adjust_offsets", true);
    int graphFlags =
        options.hasNewOption("ignore_keywords") && options.getBoolean("ignore_keywords", false)
            ? flags | WordDelimiterGraphFilter.IGNORE_KEYWORDS
            : flags;
    return input ->
        new WordDelimiterGraphFilter(
            input, adjustOffsets, characterTypes, graphFlags, protectedWords);
  }

  /** Returns the type of each character up to the highest one that {@code type_table} names. */
  private static byte[] parseTypeTable(ComponentOptions options) {
    byte[] defaultTypes = WordDelimiterIterator.DEFAULT_WORD_DELIM_TABLE;
    if (!options.hasNewOption("type_table")) {
      return defaultTypes;
    }
    TreeMap<Character, Byte> typesByCharacter = new TreeMap<>();
    for (String rule : options.getRequiredRules("type_table")) {
      int arrow = rule.lastIndexOf("=>");
      String character =
          arrow < 0 ? "" : CharFilters.unescapeText(rule.substring(0, arrow).strip());
      if (character.length() != 1) {
        throw options.createError(
            "a rule of [type_table] must be CHARACTER => TYPE, but was [" + rule + "]");
      }
      typesByCharacter.put(character.charAt(0), parseType(rule.substring(arrow + 2), options));
    }
    int lastCharacter = typesByCharacter.isEmpty() ? 0 : typesByCharacter.lastKey();
    byte[] types = new byte[Math.max(defaultTypes.length, lastCharacter + 1)];
    for (int character = 0; character < types.length; character++) {
      types[character] =
          typesByCharacter.getOrDefault((char) character, WordDelimiterIterator.getType(character));
    }
    return types;
  }

  @SuppressWarnings("deprecation") // Only the deprecated filter publishes these constants.
  private static byte parseType(String name, ComponentOptions options) {
    return switch (name.strip().toUpperCase(Locale.ROOT)) {
      case "LOWER" -> WordDelimiterFilter.LOWER;
      case "UPPER" -> WordDelimiterFilter.UPPER;
      case "ALPHA" -> WordDelimiterFilter.ALPHA;
      case "DIGIT" -> WordDelimiterFilter.DIGIT;
      case "ALPHANUM" -> WordDelimiterFilter.ALPHANUM;
      case "SUBWORD_DELIM" -> WordDelimiterFilter.SUBWORD_DELIM;
      default ->
          throw options.createError(
              "a type of [type_table] must be LOWER, UPPER, ALPHA, DIGIT, ALPHANUM or SUBWORD_DELIM, but was ["
                  + name.strip()
                  + "]");
    };
  }

  private static int parseDelimiterFlags(ComponentOptions options) {
    return (options.getBoolean("generate_word_parts", true)
            ? WordDelimiterGraphFilter.GENERATE_WORD_PARTS
            : 0)
        | (options.getBoolean("generate_number_parts", true)
            ? WordDelimiterGraphFilter.GENERATE_NUMBER_PARTS
            : 0)
        | (options.getBoolean("catenate_words", false)
            ? WordDelimiterGraphFilter.CATENATE_WORDS
            : 0)
        | (options.getBoolean("catenate_numbers", false)
            ? WordDelimiterGraphFilter.CATENATE_NUMBERS
            : 0)
        | (options.getBoolean("catenate_all", false) ? WordDelimiterGraphFilter.CATENATE_ALL : 0)
        | (options.getBoolean("split_on_case_change", true)
            ? WordDelimiterGraphFilter.SPLIT_ON_CASE_CHANGE
            : 0)
        | (options.getBoolean("preserve_original", false)
            ? WordDelimiterGraphFilter.PRESERVE_ORIGINAL
            : 0)
        | (options.getBoolean("split_on_numerics", true)
            ? WordDelimiterGraphFilter.SPLIT_ON_NUMERICS
            : 0)
        | (options.getBoolean("stem_english_possessive", true)
            ? WordDelimiterGraphFilter.STEM_ENGLISH_POSSESSIVE
            : 0);
  }
}
