package wulan.state.mapping;

import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.List;
import java.util.Locale;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import wulan.runtime.LocaleTags;
import wulan.runtime.OptionLimits;
import wulan.runtime.WulanException;

/**
 * A date format of OpenSearch: named formats and Java patterns, joined by {@code ||}. Immutable.
 */
public final class DateFormat {
  public static final String DEFAULT_PATTERN = "strict_date_optional_time||epoch_millis";

  /** The names of the root locale, with the weeks of ISO 8601, which Germany has. */
  private static final Locale DEFAULT_LOCALE = LocaleTags.parseTag("und-u-rg-dezzzz");

  public static final DateFormat DEFAULT = new DateFormat(DEFAULT_PATTERN, null, null, true);

  /** The default of the mapping parameter {@code dynamic_date_formats}. */
  public static final List<String> DYNAMIC_PATTERNS =
      List.of(DEFAULT_PATTERN, "yyyy/MM/dd HH:mm:ss||yyyy/MM/dd||epoch_millis");

  private static final DateFormat VERSION_2_DEFAULT =
      new DateFormat(DEFAULT_PATTERN, null, null, false);

  private static final int MAX_YEAR_DIGIT_COUNT = 5;

  private final String pattern;
  private final @Nullable String printPattern;
  private final @Nullable String locale;

  /** If false, weeks start on Sunday without a locale, and a zone overrides an offset before it. */
  private final boolean currentRules;

  private final List<DateSyntax> alternatives;
  private final DateSyntax printer;

  private DateFormat(
      String pattern,
      @Nullable String printPattern,
      @Nullable String locale,
      boolean currentRules) {
    this.pattern = pattern;
    this.printPattern = printPattern;
    this.locale = locale;
    this.currentRules = currentRules;
    alternatives = compileAlternatives(pattern);
    printer = (printPattern == null ? alternatives : compileAlternatives(printPattern)).getFirst();
  }

  private List<DateSyntax> compileAlternatives(String names) {
    OptionLimits.checkLength("format", names.length());
    String tag = getLocaleTag();
    Locale resolved = tag == null ? DEFAULT_LOCALE : LocaleTags.parseTag(tag.replace('_', '-'));
    try {
      return Stream.of(names.split("\\|\\|", -1))
          .map(name -> DateSyntaxes.createSyntax(name, resolved, currentRules))
          .toList();
    } catch (IllegalArgumentException | ClassCastException exception) {
      // The JDK throws the latter for a padded number that is adjacent to another number.
      throw WulanException.createIllegalArgument(
          "Invalid format: [" + names + "]: " + exception.getMessage());
    }
  }

  /** Compiles {@code pattern}; throws a 400 if it is invalid. */
  public static DateFormat compilePattern(String pattern) {
    return compilePattern(pattern, null);
  }

  /** Compiles {@code pattern} with the month and day names of a locale such as {@code id_ID}. */
  public static DateFormat compilePattern(String pattern, @Nullable String locale) {
    return locale == null && pattern.equals(DEFAULT_PATTERN)
        ? DEFAULT
        : new DateFormat(pattern, null, locale, true);
  }

  /** Returns this format as an index before analysis version 3 reads it. */
  DateFormat withVersion2Rules() {
    return equals(DEFAULT)
        ? VERSION_2_DEFAULT
        : new DateFormat(pattern, printPattern, locale, false);
  }

  /** Returns a format that parses as this one does, and prints with {@code newPrintPattern}. */
  DateFormat withPrintPattern(String newPrintPattern) {
    return new DateFormat(pattern, newPrintPattern, locale, currentRules);
  }

  /**
   * Returns the format of a request's {@code newPattern} in this locale; null keeps this format.
   */
  public DateFormat withRequestPattern(@Nullable String newPattern) {
    return newPattern == null ? this : compilePattern(newPattern, locale);
  }

  /** With {@link #getLocaleTag}, compiles to a format that prints as this one does. */
  public String getPrintPattern() {
    return printPattern == null ? pattern : printPattern;
  }

  public @Nullable String getLocaleTag() {
    return locale != null || currentRules ? locale : Locale.ROOT.toLanguageTag();
  }

  public String getPattern() {
    return pattern;
  }

  public long parseMillis(String text) {
    return parseMillis(text, ZoneOffset.UTC, false);
  }

  /**
   * Returns epoch milliseconds, or throws a 400.
   *
   * @param zone the zone of a text that names none
   * @param roundUp whether omitted time fields take their highest values, for {@code gt} and {@code
   *     lte}
   */
  public long parseMillis(String text, ZoneId zone, boolean roundUp) {
    return checkMatch(text, tryParseMillis(text, zone, roundUp, false));
  }

  /**
   * As {@link #parseMillis(String)}, by the rules that documents of format 1 were indexed with: a
   * year can have up to nine digits, so {@code 20260301} can be a year.
   */
  public long parseFormat1Millis(String text) {
    return checkMatch(text, tryParseMillis(text, ZoneOffset.UTC, false, true));
  }

  private long checkMatch(String text, long millis) {
    if (millis == DateSyntax.NO_MATCH) {
      throw WulanException.createIllegalArgument(
          "failed to parse date field [" + text + "] with format [" + pattern + "]");
    }
    return millis;
  }

  public boolean matchesText(String text) {
    return tryParseMillis(text, ZoneOffset.UTC, false, false) != DateSyntax.NO_MATCH;
  }

  public String formatMillis(long millis) {
    return formatMillis(millis, ZoneOffset.UTC);
  }

  /** Prints with the first alternative, unless there is a print format. */
  public String formatMillis(long millis, ZoneId zone) {
    return printer.formatMillis(millis, zone);
  }

  private long tryParseMillis(String text, ZoneId zone, boolean roundUp, boolean allowsLongYear) {
    boolean longYear = !allowsLongYear && startsWithLongNumber(text);
    for (DateSyntax syntax : alternatives) {
      if (longYear && syntax.startsWithVariableWidthYear()) {
        continue;
      }
      long millis = syntax.parseMillis(text, zone, roundUp);
      if (millis != DateSyntax.NO_MATCH) {
        return millis;
      }
    }
    return DateSyntax.NO_MATCH;
  }

  /**
   * Returns whether {@code text} starts with more digits than a year has. A negative number counts
   * only if nothing follows it, because {@code -123456-01-01} is an expanded year of ISO 8601.
   */
  private static boolean startsWithLongNumber(String text) {
    int start = text.startsWith("-") ? 1 : 0;
    int end = start;
    while (end < text.length() && text.charAt(end) >= '0' && text.charAt(end) <= '9') {
      end++;
    }
    return end - start > MAX_YEAR_DIGIT_COUNT && (start == 0 || end == text.length());
  }
}
