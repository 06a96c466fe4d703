package wulan.engine.analysis;

import static wulan.engine.analysis.TokenFilters.loadFactory;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Locale;
import java.util.Map;
import java.util.function.UnaryOperator;
import org.apache.lucene.analysis.TokenStream;
import org.apache.lucene.analysis.miscellaneous.StemmerOverrideFilter;
import org.apache.lucene.analysis.snowball.SnowballFilter;

/** Creates the stemming token filters from OpenSearch's language names and rules. */
final class Stemmers {
  /** The stemmers that analysis version 4 has added. */
  private static final Map<String, String> LUCENE_NAMES =
      Map.ofEntries(
          Map.entry("bengali", "bengaliStem"),
          Map.entry("brazilian", "brazilianStem"),
          Map.entry("bulgarian", "bulgarianStem"),
          Map.entry("czech", "czechStem"),
          Map.entry("galician", "galicianStem"),
          Map.entry("german2", "snowballPorter"),
          Map.entry("greek", "greekStem"),
          Map.entry("latvian", "latvianStem"),
          Map.entry("light_finnish", "finnishLightStem"),
          Map.entry("light_hungarian", "hungarianLightStem"),
          Map.entry("light_norwegian", "norwegianLightStem"),
          Map.entry("light_nynorsk", "norwegianLightStem"),
          Map.entry("light_swedish", "swedishLightStem"),
          Map.entry("minimal_french", "frenchMinimalStem"),
          Map.entry("minimal_galician", "galicianMinimalStem"),
          Map.entry("minimal_german", "germanMinimalStem"),
          Map.entry("minimal_norwegian", "norwegianMinimalStem"),
          Map.entry("minimal_nynorsk", "norwegianMinimalStem"),
          Map.entry("minimal_portuguese", "portugueseMinimalStem"),
          Map.entry("persian", "persianStem"),
          Map.entry("portuguese_rslp", "portugueseStem"),
          Map.entry("sorani", "soraniStem"),
          Map.entry("telugu", "teluguStem"));

  private Stemmers() {}

  static UnaryOperator<TokenStream> createStemmer(String language, ComponentOptions options) {
    String name = language.toLowerCase(Locale.ROOT);
    return switch (name) {
      case "english", "porter" -> loadFactory("porterStem", Map.of());
      case "light_english", "kstem" -> loadFactory("kStem", Map.of());
      case "minimal_english" -> loadFactory("englishMinimalStem", Map.of());
      case "possessive_english" -> loadFactory("englishPossessive", Map.of());
      case "porter2" -> createSnowballStemmer("english", options);
      case "indonesian", "arabic", "hindi" -> loadFactory(name + "Stem", Map.of());
      case "light_french",
          "light_german",
          "light_italian",
          "light_portuguese",
          "light_russian",
          "light_spanish" ->
          loadFactory(name.substring("light_".length()) + "LightStem", Map.of());
      default -> {
        String luceneName = LUCENE_NAMES.get(name);
        // Before analysis version 4, greek names the Snowball stemmer.
        if (luceneName == null || (name.equals("greek") && !options.hasVersion(4))) {
          yield createSnowballStemmer(name, options);
        }
        options.requireVersion(4, "the stemmer [" + name + "]");
        yield switch (name) {
          case "german2" -> createSnowballStemmer("german", options);
          case "light_nynorsk", "minimal_nynorsk" ->
              loadFactory(luceneName, Map.of("variant", "nn"));
          default -> loadFactory(luceneName, Map.of());
        };
      }
    };
  }

  static UnaryOperator<TokenStream> createSnowballStemmer(
      String language, ComponentOptions options) {
    if (!language.matches("[A-Za-z]+")) {
      throw options.createError("unknown stemmer language [" + language + "]");
    }
    String stemmerName =
        language.substring(0, 1).toUpperCase(Locale.ROOT)
            + language.substring(1).toLowerCase(Locale.ROOT);
    return input -> new SnowballFilter(input, stemmerName);
  }

  /**
   * Refuses a new rule with a no-break space around a word. Existing indices have that space in
   * their terms, so it cannot be ignored.
   */
  static void checkOverrideRules(ComponentOptions options) {
    for (String rule : options.getRequiredRules("rules")) {
      for (String word : rule.split("=>|,", -1)) {
        if (!ListLines.stripSpaces(word).equals(word.strip())) {
          throw options.createError("the rule [" + rule + "] has a no-break space around a word");
        }
      }
    }
  }

  static UnaryOperator<TokenStream> createStemmerOverride(ComponentOptions options) {
    StemmerOverrideFilter.Builder builder = new StemmerOverrideFilter.Builder(false);
    for (String rule : options.getRequiredRules("rules")) {
      String[] sides = rule.split("=>", -1);
      if (sides.length != 2 || sides[0].isBlank() || sides[1].isBlank() || sides[1].contains(",")) {
        throw options.createError("Invalid keyword override rule: [" + rule + "]");
      }
      for (String word : sides[0].split(",")) {
        builder.add(word.strip(), sides[1].strip());
      }
    }
    try {
      StemmerOverrideFilter.StemmerOverrideMap overrides = builder.build();
      return input -> new StemmerOverrideFilter(input, overrides);
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }
}
