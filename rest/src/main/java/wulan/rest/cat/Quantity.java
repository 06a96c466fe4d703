package wulan.rest.cat;

import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.List;
import org.jspecify.annotations.Nullable;
import wulan.runtime.Nanos;
import wulan.runtime.Units;
import wulan.runtime.WulanException;

/**
 * A size or a duration in a {@code _cat} table or under {@code human}, shown in the unit that the
 * request asks for.
 */
public record Quantity(Kind kind, long amount) {
  /** What is measured. The request parameter of the same name chooses the unit. */
  public enum Kind {
    BYTES(List.of("pb", "tb", "gb", "mb", "kb", "b")),
    TIME(List.of("d", "h", "m", "s", "ms"));

    @SuppressWarnings("ImmutableEnumChecker")
    private final List<String> descendingUnits;

    Kind(List<String> descendingUnits) {
      this.descendingUnits = descendingUnits;
    }

    /** Returns the bytes or nanoseconds of one {@code unit}; an unknown unit is a 400. */
    long getUnitAmount(String unit) {
      if (!unit.matches("[a-z]+")) {
        throw WulanException.createIllegalArgument(
            "[" + unit + "] is not one of the units " + descendingUnits);
      }
      return this == BYTES
          ? Units.parseBytes("bytes", 1 + (unit.equals("p") ? "pb" : unit))
          : Units.parseNanos("time", 1 + unit);
    }
  }

  static @Nullable Quantity ofBytes(@Nullable Long byteCount) {
    return byteCount == null ? null : new Quantity(Kind.BYTES, byteCount);
  }

  /** Adds the field {@code NAME_in_bytes}, and with {@code human} also {@code NAME}. */
  public static void putBytes(ObjectNode json, String name, long byteCount, boolean human) {
    json.put(name + "_in_bytes", byteCount);
    if (human) {
      json.put(name, formatBytes(byteCount));
    }
  }

  public static String formatBytes(long byteCount) {
    return new Quantity(Kind.BYTES, byteCount).formatQuantity(null);
  }

  public static String formatMillis(long millis) {
    return millis == 0 ? "0s" : ofNanos(Nanos.ofMillis(millis)).formatQuantity(null);
  }

  static Quantity ofNanos(long nanos) {
    return new Quantity(Kind.TIME, nanos);
  }

  /** Returns a whole number of {@code unit}, or without one a value such as {@code 1.5gb}. */
  String formatQuantity(@Nullable String unit) {
    if (unit != null) {
      return Long.toString(amount / kind.getUnitAmount(unit));
    }
    String fittingUnit =
        kind.descendingUnits.stream()
            .filter(candidate -> amount >= kind.getUnitAmount(candidate))
            .findFirst()
            .orElse(kind.descendingUnits.getLast());
    long tenths = (long) (10.0 * amount / kind.getUnitAmount(fittingUnit));
    return tenths / 10 + (tenths % 10 == 0 ? "" : "." + tenths % 10) + fittingUnit;
  }
}
