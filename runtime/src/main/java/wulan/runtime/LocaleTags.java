package wulan.runtime;

import java.util.Locale;
import java.util.Set;

/**
 * Parses the locale tags of clients. The JDK's lookup of a locale is quadratic in its subtags, and
 * it caches each locale that it has looked up.
 */
public final class LocaleTags {
  private static final int MAX_SUBTAG_COUNT = 16;
  private static final Set<String> LANGUAGES = Set.of(Locale.getISOLanguages());

  private LocaleTags() {}

  /** Returns the locale of the first subtags, which include its language, script and region. */
  public static Locale parseTag(String tag) {
    String[] subtags = tag.split("-", MAX_SUBTAG_COUNT + 1);
    return Locale.forLanguageTag(
        subtags.length <= MAX_SUBTAG_COUNT
            ? tag
            : tag.substring(0, tag.length() - subtags[MAX_SUBTAG_COUNT].length() - 1));
  }

  /** Returns only the language of {@code tag}, or the root locale if ISO 639-1 lacks it. */
  public static Locale parseLanguage(String tag) {
    String language = parseTag(tag).getLanguage();
    return LANGUAGES.contains(language) ? Locale.of(language) : Locale.ROOT;
  }
}
