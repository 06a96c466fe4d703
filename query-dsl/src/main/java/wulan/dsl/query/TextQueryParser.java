package wulan.dsl.query;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import wulan.api.query.Fuzziness;
import wulan.api.query.MatchOptions;
import wulan.api.query.Query;
import wulan.api.query.Query.MatchType;
import wulan.api.query.Query.MultiMatchType;
import wulan.dsl.json.JsonOptions;
import wulan.runtime.WulanException;

/** Parses the full-text and fuzzy queries. */
final class TextQueryParser {
  private static final Pattern AUTO_FUZZINESS =
      Pattern.compile("auto(?::(\\d{1,9}),(\\d{1,9}))?", Pattern.CASE_INSENSITIVE);
  private static final Pattern BOOST = Pattern.compile("\\d{1,9}(?:\\.\\d*)?|\\.\\d+");

  private TextQueryParser() {}

  static Query parseMatch(String field, MatchType type, JsonOptions options) {
    boolean isPhrase = type == MatchType.PHRASE || type == MatchType.PHRASE_PREFIX;
    int maxExpansions =
        type == MatchType.PHRASE
            ? MatchOptions.DEFAULT_MAX_EXPANSIONS
            : parseMaxExpansions(options, "max_expansions");
    MatchOptions matchOptions =
        new MatchOptions(
            !isPhrase && parseOperator(options, "operator"),
            options.findString("analyzer"),
            isPhrase ? null : options.findString("minimum_should_match"),
            isPhrase ? null : findMatchFuzziness(options),
            isPhrase ? options.getInt("slop", 0, 0) : 0,
            maxExpansions,
            type == MatchType.BOOLEAN ? options.findBoolean("lenient") : null,
            type != MatchType.BOOL_PREFIX && parseZeroTermsQuery(options),
            type != MatchType.BOOLEAN || parseSynonymPhrases(options));
    return new Query.Match(field, options.getScalarText("query"), type, matchOptions);
  }

  static Query parseMultiMatch(JsonOptions options) {
    MultiMatchType type = parseMultiMatchType(options);
    Fuzziness fuzziness = findMatchFuzziness(options);
    boolean allowsFuzziness =
        type != MultiMatchType.CROSS_FIELDS
            && type != MultiMatchType.PHRASE
            && type != MultiMatchType.PHRASE_PREFIX;
    String typeName = type.name().toLowerCase(Locale.ROOT);
    if (fuzziness != null && !allowsFuzziness) {
      throw WulanException.createParsingError("Fuzziness not allowed for type [" + typeName + "]");
    }
    int slop = options.getInt("slop", 0, 0);
    if (slop != 0 && type == MultiMatchType.BOOL_PREFIX) {
      throw WulanException.createParsingError("[slop] not allowed for type [" + typeName + "]");
    }
    if (options.findNode("cutoff_frequency") != null) {
      throw WulanException.createParsingError(
          "[cutoff_frequency] not allowed for type [" + typeName + "]");
    }
    return new Query.MultiMatch(
        parseFields(options.getPatterns("fields")),
        options.getScalarText("query"),
        type,
        findTieBreaker(options),
        new MatchOptions(
            parseOperator(options, "operator"),
            options.findString("analyzer"),
            options.findString("minimum_should_match"),
            fuzziness,
            slop,
            parseMaxExpansions(options, "max_expansions"),
            options.findBoolean("lenient"),
            parseZeroTermsQuery(options),
            parseSynonymPhrases(options)));
  }

  static Query parseQueryString(JsonOptions options) {
    JsonNode fieldArray = options.findNode("fields");
    if (fieldArray != null && fieldArray.valueStream().anyMatch(JsonNode::isNull)) {
      throw options.createFailure("field name in [fields] cannot be null");
    }
    List<String> fields = options.getPatterns("fields");
    String defaultField = options.findString("default_field");
    if (defaultField != null && !fields.isEmpty()) {
      throw WulanException.createValidationError(
          "cannot use [fields] parameter in conjunction with [default_field]");
    }
    if (!options.getBoolean("enable_position_increments", true)) {
      throw options.createFailure("[enable_position_increments] supports only [true]");
    }
    String text = options.getText("query");
    if (options.getBoolean("escape", false)) {
      text = text.replaceAll("[\\\\+\\-!():^\\[\\]\"{}~*?|&/]", "\\\\$0");
    }
    return new Query.QueryString(
        new Query.MultiMatch(
            defaultField == null ? parseFields(fields) : Map.of(defaultField, 1f),
            text,
            parseMultiMatchType(options),
            findTieBreaker(options),
            parseStringOptions(options, options.getInt("phrase_slop", 0, 0))),
        parseFuzziness(options, options.getString("fuzziness", "AUTO"), "fuzzy_", "fuzzy_"),
        options.findString("quote_analyzer"),
        options.findString("quote_field_suffix"),
        options.getBoolean("analyze_wildcard", false),
        options.getBoolean("allow_leading_wildcard", true),
        parseMaxDeterminizedStates(options),
        options.findString("rewrite"),
        options.findString("time_zone"),
        defaultField != null);
  }

  static Query parseSimpleQueryString(JsonOptions options) {
    return new Query.SimpleQueryString(
        new Query.MultiMatch(
            parseFields(options.getPatterns("fields")),
            options.getText("query"),
            MultiMatchType.MOST_FIELDS,
            null,
            parseStringOptions(options, 0)),
        parseFuzziness(options, "AUTO", "fuzzy_", "fuzzy_"),
        options.getString("flags", "ALL"),
        options.findString("quote_field_suffix"),
        options.getBoolean("analyze_wildcard", false));
  }

  static Query parseFuzzy(String field, JsonOptions options) {
    return new Query.Fuzzy(
        field,
        options.getScalarText("value"),
        parseFuzziness(options, options.getString("fuzziness", "AUTO"), "", ""));
  }

  static int parseMaxDeterminizedStates(JsonOptions options) {
    return options.getInt("max_determinized_states", 10_000, 0);
  }

  private static MatchOptions parseStringOptions(JsonOptions options, int slop) {
    return new MatchOptions(
        parseOperator(options, "default_operator"),
        options.findString("analyzer"),
        options.findString("minimum_should_match"),
        null,
        slop,
        MatchOptions.DEFAULT_MAX_EXPANSIONS,
        options.findBoolean("lenient"),
        false,
        parseSynonymPhrases(options));
  }

  private static MultiMatchType parseMultiMatchType(JsonOptions options) {
    try {
      return options.getEnum("type", MultiMatchType.BEST_FIELDS);
    } catch (WulanException exception) {
      throw new WulanException(400, "parse_exception", exception.getFailure().reason());
    }
  }

  private static @Nullable Float findTieBreaker(JsonOptions options) {
    return options.findNode("tie_breaker") == null ? null : options.getFloat("tie_breaker", 0, 1);
  }

  private static boolean parseOperator(JsonOptions options, String key) {
    return options.getChoice(key, "or", "and").equals("and");
  }

  private static boolean parseZeroTermsQuery(JsonOptions options) {
    return options.getChoice("zero_terms_query", "none", "all").equals("all");
  }

  private static boolean parseSynonymPhrases(JsonOptions options) {
    return options.getBoolean("auto_generate_synonyms_phrase_query", true);
  }

  private static int parseMaxExpansions(JsonOptions options, String key) {
    return options.getInt(key, MatchOptions.DEFAULT_MAX_EXPANSIONS, 1);
  }

  /** Reads the fuzzy options even without {@code fuzziness}, since clients send their defaults. */
  private static @Nullable Fuzziness findMatchFuzziness(JsonOptions options) {
    String distance = options.findString("fuzziness");
    if (distance != null) {
      return parseFuzziness(options, distance, "", "fuzzy_");
    }
    options.getInt("prefix_length", 0, 0);
    options.getBoolean("fuzzy_transpositions", true);
    options.findString("fuzzy_rewrite");
    return null;
  }

  /**
   * @param limitPrefix the prefix of the keys {@code prefix_length} and {@code max_expansions}
   * @param modePrefix the prefix of the keys {@code transpositions} and {@code rewrite}
   */
  private static Fuzziness parseFuzziness(
      JsonOptions options, String distance, String limitPrefix, String modePrefix) {
    Matcher auto = AUTO_FUZZINESS.matcher(distance);
    boolean hasLengths = auto.matches() && auto.group(1) != null;
    Fuzziness fuzziness =
        new Fuzziness(
            hasLengths ? Integer.parseInt(auto.group(1)) : 3,
            hasLengths ? Integer.parseInt(auto.group(2)) : 6,
            options.getInt(limitPrefix + "prefix_length", 0, 0),
            parseMaxExpansions(options, limitPrefix + "max_expansions"),
            options.getBoolean(modePrefix + "transpositions", true),
            options.findString(modePrefix + "rewrite"));
    if (auto.matches() && fuzziness.oneEditLength() <= fuzziness.twoEditLength()) {
      return fuzziness;
    } else if (distance.matches("\\d{1,9}(\\.\\d*)?")) {
      return fuzziness.withFixedEdits((int) Double.parseDouble(distance));
    }
    throw WulanException.createIllegalArgument(
        "[fuzziness] must be a distance, AUTO or AUTO:low,high, but was [" + distance + "]");
  }

  private static Map<String, Float> parseFields(List<String> fields) {
    Map<String, Float> boostsByField = new TreeMap<>();
    for (String field : fields) {
      int caretIndex = field.indexOf('^');
      String boost = caretIndex < 0 ? null : field.substring(caretIndex + 1);
      if (boost != null && !BOOST.matcher(boost).matches()) {
        throw WulanException.createIllegalArgument(
            "[fields] must contain NAME or NAME^BOOST with a boost of at least 0, but had ["
                + field
                + "]");
      }
      boostsByField.put(
          boost == null ? field : field.substring(0, caretIndex),
          boost == null ? 1f : Float.parseFloat(boost));
    }
    return boostsByField;
  }
}
