package wulan.state.mapping;

import java.util.Locale;
import org.jspecify.annotations.Nullable;
import wulan.runtime.codec.TypeId;

/** The type of a mapped field. The lower-case name is the one that a mapping uses. */
public enum FieldType {
  @TypeId(0)
  TEXT,
  @TypeId(1)
  KEYWORD,
  @TypeId(2)
  LONG,
  @TypeId(3)
  INTEGER,
  @TypeId(4)
  SHORT,
  @TypeId(5)
  BYTE,
  @TypeId(6)
  DOUBLE,
  @TypeId(7)
  FLOAT,
  @TypeId(8)
  HALF_FLOAT,
  @TypeId(9)
  BOOLEAN,
  @TypeId(10)
  DATE,
  @TypeId(11)
  IP,
  @TypeId(12)
  BINARY,
  @TypeId(13)
  GEO_POINT,
  @TypeId(14)
  OBJECT,
  @TypeId(15)
  NESTED,
  @TypeId(16)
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
