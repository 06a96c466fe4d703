package wulan.state.mapping;

import java.util.Locale;
import org.jspecify.annotations.Nullable;

/** The type of a mapped field. The lower-case name is the one that a mapping uses. */
public enum FieldType {
  TEXT,
  KEYWORD,
  LONG,
  INTEGER,
  SHORT,
  BYTE,
  DOUBLE,
  FLOAT,
  HALF_FLOAT,
  BOOLEAN,
  DATE,
  IP,
  BINARY,
  GEO_POINT,
  OBJECT,
  NESTED,
  ALIAS;

  private final String typeName = name().toLowerCase(Locale.ROOT);

  /** A {@code double} whose values are rounded by its {@code scaling_factor}. */
  public static final String SCALED_FLOAT = "scaled_float";

  public static @Nullable FieldType findByName(String typeName) {
    for (FieldType type : values()) {
      if (type.typeName.equals(typeName)) {
        return type;
      }
    }
    return typeName.equals(SCALED_FLOAT) ? DOUBLE : null;
  }

  public String getTypeName() {
    return typeName;
  }

  public boolean isIntegral() {
    return this == LONG || this == INTEGER || this == SHORT || this == BYTE;
  }

  public boolean isFloatingPoint() {
    return this == DOUBLE || this == FLOAT || this == HALF_FLOAT;
  }

  public boolean isNumeric() {
    return isIntegral() || isFloatingPoint();
  }

  /** Returns whether the field has properties instead of values. */
  public boolean isContainer() {
    return this == OBJECT || this == NESTED;
  }
}
