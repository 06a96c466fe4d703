package wulan.api.aggregation;

import org.jspecify.annotations.Nullable;
import wulan.runtime.codec.Since;
import wulan.runtime.codec.TypeId;

/**
 * The type of an aggregation's keys or values, as resolved from the mapping.
 *
 * @param pattern a date or decimal pattern
 * @param locale that of a date pattern
 */
public record ValueFormat(
    Kind kind,
    @Nullable String pattern,
    @Nullable String timeZone,
    @Since(value = 3, droppable = true) @Nullable String locale) {
  public static final ValueFormat UNMAPPED = new ValueFormat(Kind.UNMAPPED, null, null);

  public ValueFormat(Kind kind, @Nullable String pattern, @Nullable String timeZone) {
    this(kind, pattern, timeZone, null);
  }

  /**
   * Keys are {@code Long} for LONG, DATE and BOOLEAN, {@code Double} for DOUBLE, and {@code String}
   * for STRING and IP. An IP key is its 16 bytes in hexadecimal, which sorts as the address does.
   */
  public enum Kind {
    @TypeId(0)
    UNMAPPED,
    @TypeId(1)
    STRING,
    @TypeId(2)
    IP,
    @TypeId(3)
    LONG,
    @TypeId(4)
    DOUBLE,
    @TypeId(5)
    DATE,
    @TypeId(6)
    BOOLEAN
  }
}
