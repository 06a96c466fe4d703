package wulan.api.aggregation;

import org.jspecify.annotations.Nullable;

/**
 * The type of an aggregation's keys or values, as resolved from the mapping.
 *
 * @param pattern a date or decimal pattern
 */
public record ValueFormat(Kind kind, @Nullable String pattern, @Nullable String timeZone) {
  public static final ValueFormat UNMAPPED = new ValueFormat(Kind.UNMAPPED, null, null);

  /**
   * Keys are {@code Long} for LONG, DATE and BOOLEAN, {@code Double} for DOUBLE, and {@code String}
   * for STRING and IP. An IP key is its 16 bytes in hexadecimal, which sorts as the address does.
   */
  public enum Kind {
    UNMAPPED,
    STRING,
    IP,
    LONG,
    DOUBLE,
    DATE,
    BOOLEAN
  }
}
