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
      default -> createSnowballStemmer(name, options);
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
