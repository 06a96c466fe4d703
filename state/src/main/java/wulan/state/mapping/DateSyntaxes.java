package wulan.state.mapping;

import java.time.format.DateTimeFormatter;
import java.time.format.DateTimeFormatterBuilder;
import java.time.format.ResolverStyle;
import java.time.format.SignStyle;
import java.time.temporal.ChronoField;
import java.time.temporal.IsoFields;
import java.time.temporal.TemporalField;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.regex.Pattern;

/**
 * The named date formats, as templates: {@code y M d D} are year, month, day and day of year;
 * {@code x w e} their week-based forms; {@code H m s} the time; {@code f} a fraction; {@code Z} a
 * zone; brackets enclose optional parts; anything else is literal.
 */
final class DateSyntaxes {
  private static final String OPTIONAL_TIME = "y[-M[-d]][T[H[:m[:s[f]]][Z]]]";
  private static final Pattern UPPER_CASE = Pattern.compile("[A-Z]");
  private static final Map<String, Integer> EPOCH_SCALES =
      Map.of("epoch_second", 3, "epoch_millis", 0, "epoch_micros", -3);
  private static final Map<String, String> TEMPLATES = new HashMap<>();

  static {
    for (String entry :
        """
        date=y-M-d date_hour=y-M-dTH date_hour_minute=y-M-dTH:m date_hour_minute_second=y-M-dTH:m:s
        date_hour_minute_second_fraction=y-M-dTH:m:sf date_hour_minute_second_millis=y-M-dTH:m:sf
        date_time=y-M-dTH:m:s[f]Z date_time_no_millis=y-M-dTH:m:sZ year=y year_month=y-M
        year_month_day=y-M-d hour=H hour_minute=H:m hour_minute_second=H:m:s
        hour_minute_second_fraction=H:m:sf hour_minute_second_millis=H:m:sf time=H:m:sfZ
        time_no_millis=H:m:sZ t_time=TH:m:sfZ t_time_no_millis=TH:m:sZ ordinal_date=y-D
        ordinal_date_time=y-DTH:m:s[f]Z ordinal_date_time_no_millis=y-DTH:m:sZ week_date=x-Ww-e
        week_date_time=x-Ww-eTH:m:sfZ week_date_time_no_millis=x-Ww-eTH:m:sZ
        weekyear_week_day=x-Ww-e basic_date=yMd basic_date_time=yMdTHmsfZ
        basic_date_time_no_millis=yMdTHmsZ basic_ordinal_date=yD basic_ordinal_date_time=yDTHmsfZ
        basic_ordinal_date_time_no_millis=yDTHmsZ basic_time=HmsfZ basic_time_no_millis=HmsZ
        basic_t_time=THmsfZ basic_t_time_no_millis=THmsZ basic_week_date=xWwe
        basic_week_date_time=xWweTHmsfZ basic_week_date_time_no_millis=xWweTHmsZ
        rfc3339_lenient=y[-M[-d[TH:m[:s[f]]Z]]] weekyear=x week_year=x weekyear_week=x-Ww
        """
            .strip()
            .split("\\s+")) {
      TEMPLATES.put(
          entry.substring(0, entry.indexOf('=')), entry.substring(entry.indexOf('=') + 1));
    }
    for (String name : List.of("date_optional_time", "date_optional_time_nanos", "iso8601")) {
      TEMPLATES.put(name, OPTIONAL_TIME);
    }
  }

  private DateSyntaxes() {}

  /** Throws {@link IllegalArgumentException} if {@code pattern} is neither a name nor valid. */
  static DateSyntax createSyntax(String pattern, Locale locale, boolean prefersOffset) {
    if (pattern.isBlank()) {
      throw new IllegalArgumentException("a format cannot be empty");
    }
    Integer epochScale = EPOCH_SCALES.get(pattern);
    if (epochScale != null) {
      return new DateSyntax.Epoch(epochScale);
    }
    // A name can be in camel case, such as strictDateOptionalTime.
    String name = UPPER_CASE.matcher(pattern).replaceAll("_$0").toLowerCase(Locale.ROOT);
    String template =
        TEMPLATES.get(name.startsWith("strict_") ? name.substring("strict_".length()) : name);
    if (template == null) {
      DateTimeFormatter formatter =
          DateTimeFormatter.ofPattern(
                  pattern.startsWith("8") ? pattern.substring(1) : pattern, locale)
              .withResolverStyle(ResolverStyle.STRICT);
      return new DateSyntax.Formatted(formatter, formatter, false, prefersOffset);
    }
    boolean fixedWidth =
        name.startsWith("strict_")
            || name.startsWith("basic_")
            || name.equals("iso8601")
            || name.equals("rfc3339_lenient");
    DateSyntax.Formatted syntax =
        new DateSyntax.Formatted(
            compileTemplate(template, fixedWidth, false),
            compileTemplate(template, true, true),
            "yx".indexOf(template.charAt(0)) >= 0 && !name.contains("basic_"),
            prefersOffset);
    return template.equals(OPTIONAL_TIME) ? new DateSyntax.OptionalTime(syntax) : syntax;
  }

  private static DateTimeFormatter compileTemplate(
      String template, boolean fixedWidth, boolean printing) {
    DateTimeFormatterBuilder builder = new DateTimeFormatterBuilder();
    boolean separated = template.contains("-");
    for (int i = 0; i < template.length(); i++) {
      char symbol = template.charAt(i);
      switch (symbol) {
        case 'y', 'x' -> {
          TemporalField field = symbol == 'y' ? ChronoField.YEAR : IsoFields.WEEK_BASED_YEAR;
          if (printing || (fixedWidth && separated)) {
            builder.appendValue(field, 4, printing ? 10 : 9, SignStyle.EXCEEDS_PAD);
          } else {
            appendNumber(builder, field, fixedWidth ? 4 : 9, fixedWidth);
          }
        }
        case 'M' -> appendNumber(builder, ChronoField.MONTH_OF_YEAR, 2, fixedWidth);
        case 'd' -> appendNumber(builder, ChronoField.DAY_OF_MONTH, 2, fixedWidth);
        case 'D' -> appendNumber(builder, ChronoField.DAY_OF_YEAR, 3, fixedWidth);
        case 'w' -> appendNumber(builder, IsoFields.WEEK_OF_WEEK_BASED_YEAR, 2, fixedWidth);
        case 'e' -> appendNumber(builder, ChronoField.DAY_OF_WEEK, 1, fixedWidth);
        case 'H' -> appendNumber(builder, ChronoField.HOUR_OF_DAY, 2, fixedWidth);
        case 'm' -> appendNumber(builder, ChronoField.MINUTE_OF_HOUR, 2, fixedWidth);
        case 's' -> appendNumber(builder, ChronoField.SECOND_OF_MINUTE, 2, fixedWidth);
        case 'f' -> {
          if (printing) {
            builder.appendFraction(ChronoField.NANO_OF_SECOND, 3, 3, true);
          } else {
            for (char separator : new char[] {'.', ','}) {
              builder
                  .optionalStart()
                  .appendLiteral(separator)
                  .appendFraction(ChronoField.NANO_OF_SECOND, 1, 9, false)
                  .optionalEnd();
            }
          }
        }
        case 'Z' -> {
          if (printing) {
            builder.appendOffset("+HH:MM:ss", "Z");
          } else {
            builder.appendPattern("[XXXXX][XX][X][VV]");
          }
        }
        case '[' -> builder.optionalStart();
        case ']' -> builder.optionalEnd();
        default -> builder.appendLiteral(symbol);
      }
    }
    return builder.toFormatter(Locale.ROOT).withResolverStyle(ResolverStyle.STRICT);
  }

  private static void appendNumber(
      DateTimeFormatterBuilder builder, TemporalField field, int width, boolean fixedWidth) {
    builder.appendValue(field, fixedWidth ? width : 1, width, SignStyle.NOT_NEGATIVE);
  }
}
