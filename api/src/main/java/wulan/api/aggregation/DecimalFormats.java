package wulan.api.aggregation;

import java.text.DecimalFormat;
import java.text.DecimalFormatSymbols;
import java.util.Locale;
import wulan.runtime.OptionLimits;
import wulan.runtime.WulanException;

/** Compiles the {@code format} option of numbers. */
public final class DecimalFormats {
  private DecimalFormats() {}

  /** Returns a format that is not thread-safe. An invalid {@code pattern} is a 400. */
  public static DecimalFormat compilePattern(String pattern) {
    OptionLimits.checkLength("format", pattern.length());
    try {
      return new DecimalFormat(pattern, DecimalFormatSymbols.getInstance(Locale.ROOT));
    } catch (IllegalArgumentException exception) {
      throw WulanException.createIllegalArgument("invalid [format]: " + exception.getMessage());
    }
  }
}
