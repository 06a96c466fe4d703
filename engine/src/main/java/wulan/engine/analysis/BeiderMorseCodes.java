package wulan.engine.analysis;

import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import org.apache.commons.codec.language.bm.Languages;
import org.apache.commons.codec.language.bm.NameType;
import org.apache.commons.codec.language.bm.PhoneticEngine;
import org.apache.commons.codec.language.bm.RuleType;

/** The encoder {@code beider_morse} of the {@code phonetic} filter. */
final class BeiderMorseCodes {
  private static final Pattern CODE = Pattern.compile("[^()|-]+");

  /**
   * The engine's time doubles with each prefix such as "de " or "d'", so other words get no code.
   */
  private static final Pattern ENCODED_WORD =
      Pattern.compile("(?s)(?=.{1,64}\\z)[^\\s'-]*+(?:[\\s'-][^\\s'-]*+){0,4}");

  private BeiderMorseCodes() {}

  /**
   * Returns the steps that encoding {@code word} takes, at about 10 ns each. The engine encodes the
   * rest of a word again after each prefix.
   */
  static long estimateSteps(String word) {
    if (!ENCODED_WORD.matcher(word).matches()) {
      return 0;
    }
    long prefixCount =
        word.chars().filter(character -> character == ' ' || character == '\'').count();
    return (1 + prefixCount) * word.length() * (1000 + 60L * word.length());
  }

  static Function<String, List<String>> createEncoder(ComponentOptions options) {
    NameType nameType =
        NameType.valueOf(
            options
                .getChoice("name_type", "generic", "ashkenazi", "sephardic")
                .toUpperCase(Locale.ROOT));
    RuleType ruleType =
        RuleType.valueOf(
            options.getChoice("rule_type", "approx", "exact").toUpperCase(Locale.ROOT));
    PhoneticEngine engine =
        PhoneticEngine.builder().setNameType(nameType).setRuleType(ruleType).setConcat(true).get();
    Set<String> languages = new TreeSet<>(options.getList("languageset"));
    Set<String> knownLanguages = new TreeSet<>(Languages.getInstance(nameType).getLanguages());
    if (!knownLanguages.containsAll(languages)) {
      throw options.createError(
          "option [languageset] must be among " + knownLanguages + ", but was " + languages);
    }
    Languages.LanguageSet languageSet = Languages.LanguageSet.from(languages);
    return word -> {
      if (!ENCODED_WORD.matcher(word).matches()) {
        return List.of();
      }
      String codes = languages.isEmpty() ? engine.encode(word) : engine.encode(word, languageSet);
      return CODE.matcher(codes).results().map(MatchResult::group).toList();
    };
  }
}
