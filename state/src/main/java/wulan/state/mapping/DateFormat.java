package wulan.state.mapping;

import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.List;
import java.util.Locale;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import wulan.runtime.WulanException;

/**
 * A date format of OpenSearch: named formats and Java patterns, joined by {@code ||}. Immutable.
 */
public final class DateFormat {
  public static final String DEFAULT_PATTERN = "strict_date_optional_time||epoch_millis";
  public static final DateFormat DEFAULT = new DateFormat(DEFAULT_PATTERN, Locale.ROOT);

  private final String pattern;
  private final List<DateSyntax> alternatives;

  private DateFormat(String pattern, Locale locale) {
    this.pattern = pattern;
    try {
      alternatives =
          Stream.of(pattern.split("\\|\\|", -1))
              .map(name -> DateSyntaxes.createSyntax(name, locale))
              .toList();
    } catch (IllegalArgumentException | ClassCastException exception) {
      // The JDK throws the latter for a padded number that is adjacent to another number.
      throw WulanException.createIllegalArgument(
          "Invalid format: [" + pattern + "]: " + exception.getMessage());
    }
  }

  /** Compiles {@code pattern}; throws a 400 if it is invalid. */
  public static DateFormat compilePattern(String pattern) {
    return compilePattern(pattern, null);
  }

  /** Compiles {@code pattern} with the month and day names of a locale such as {@code id_ID}. */
  public static DateFormat compilePattern(String pattern, @Nullable String locale) {
    if (locale == null) {
      return pattern.equals(DEFAULT_PATTERN) ? DEFAULT : new DateFormat(pattern, Locale.ROOT);
    }
    return new DateFormat(pattern, Locale.forLanguageTag(locale.replace('_', '-')));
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
    long millis = tryParseMillis(text, zone, roundUp);
    if (millis == DateSyntax.NO_MATCH) {
      throw WulanException.createIllegalArgument(
          "failed to parse date field [" + text + "] with format [" + pattern + "]");
    }
    return millis;
  }

  public boolean matchesText(String text) {
    return tryParseMillis(text, ZoneOffset.UTC, false) != DateSyntax.NO_MATCH;
  }

  public String formatMillis(long millis) {
    return formatMillis(millis, ZoneOffset.UTC);
  }

  /** Prints with the first alternative. */
  public String formatMillis(long millis, ZoneId zone) {
    return alternatives.getFirst().formatMillis(millis, zone);
  }

  private long tryParseMillis(String text, ZoneId zone, boolean roundUp) {
    for (DateSyntax syntax : alternatives) {
      long millis = syntax.parseMillis(text, zone, roundUp);
      if (millis != DateSyntax.NO_MATCH) {
        return millis;
      }
    }
    return DateSyntax.NO_MATCH;
  }
}
