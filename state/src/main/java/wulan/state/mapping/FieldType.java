package wulan.state.mapping;

import java.util.Locale;
import org.jspecify.annotations.Nullable;
import wulan.runtime.Invariants;
import wulan.runtime.codec.Since;
import wulan.runtime.codec.TypeId;

/**
 * The type of a mapped field. The lower-case name is the one that a mapping uses. In the engine, a
 * {@code FieldHandler} implements each {@link Family}.
 */
public enum FieldType {
  @TypeId(0)
  TEXT(Family.STRING),
  @TypeId(1)
  KEYWORD(Family.STRING),
  @TypeId(2)
  LONG(Family.INTEGRAL, 64),
  @TypeId(3)
  INTEGER(Family.INTEGRAL, 32),
  @TypeId(4)
  SHORT(Family.INTEGRAL, 16),
  @TypeId(5)
  BYTE(Family.INTEGRAL, 8),
  @TypeId(6)
  DOUBLE(Family.FLOATING_POINT, 64),
  @TypeId(7)
  FLOAT(Family.FLOATING_POINT, 32),
  @TypeId(8)
  HALF_FLOAT(Family.FLOATING_POINT, 16),
  @TypeId(9)
  BOOLEAN(Family.BOOLEAN),
  @TypeId(10)
  DATE(Family.DATE),
  @TypeId(11)
  IP(Family.IP),
  @TypeId(12)
  BINARY(Family.BINARY),
  @TypeId(13)
  GEO_POINT(Family.GEO_POINT),
  @TypeId(14)
  OBJECT(Family.CONTAINER),
  @TypeId(15)
  NESTED(Family.CONTAINER),
  @TypeId(16)
  ALIAS(Family.ALIAS),
  @TypeId(17)
  @Since(4)
  KNN_VECTOR(Family.VECTOR);

  /** The types that most code treats alike. */
  public enum Family {
    STRING(Storage.TERMS),
    INTEGRAL(Storage.SORTABLE_LONGS),
    FLOATING_POINT(Storage.SORTABLE_LONGS),
    BOOLEAN(Storage.SORTABLE_LONGS),
    DATE(Storage.SORTABLE_LONGS),
    IP(Storage.TERMS),
    BINARY(Storage.NONE),
    GEO_POINT(Storage.UNORDERED),
    VECTOR(Storage.NONE),
    CONTAINER(Storage.NONE),
    ALIAS(Storage.NONE);

    private final Storage storage;

    Family(Storage storage) {
      this.storage = storage;
    }
  }

  /** What the postings and doc values hold of a family's values. */
  private enum Storage {
    SORTABLE_LONGS,
    TERMS,
    UNORDERED,
    NONE
  }

  /** A {@code double} whose values are rounded by its {@code scaling_factor}. */
  public static final String SCALED_FLOAT = "scaled_float";

  private final String typeName = name().toLowerCase(Locale.ROOT);
  private final Family family;
  private final int bitCount;

  FieldType(Family family) {
    this(family, Long.SIZE);
  }

  FieldType(Family family, int bitCount) {
    this.family = family;
    this.bitCount = bitCount;
  }

  public static @Nullable FieldType findByName(String typeName) {
    for (FieldType type : values()) {
      if (type.typeName.equals(typeName)) {
        return type;
      }
    }
    TypeVariant variant = TypeVariant.findByName(typeName);
    return variant != null ? variant.getBaseType() : typeName.equals(SCALED_FLOAT) ? DOUBLE : null;
  }

  public String getTypeName() {
    return typeName;
  }

  public Family getFamily() {
    return family;
  }

  /** Returns the width of a numeric type. */
  public int getBitCount() {
    return bitCount;
  }

  /** Returns the nearest number that a floating-point type holds, which can be infinite. */
  public double roundValue(double value) {
    Invariants.checkInvariant(isFloatingPoint(), "%s is not a floating-point type", this);
    return switch (bitCount) {
      case Float.SIZE -> (float) value;
      case Short.SIZE -> Float.float16ToFloat(Float.floatToFloat16((float) value));
      default -> value;
    };
  }

  /** Returns whether the type is {@code text} or {@code keyword}. */
  public boolean isString() {
    return family == Family.STRING;
  }

  public boolean isIntegral() {
    return family == Family.INTEGRAL;
  }

  public boolean isFloatingPoint() {
    return family == Family.FLOATING_POINT;
  }

  public boolean isNumeric() {
    return isIntegral() || isFloatingPoint();
  }

  /** Returns whether the field has properties instead of values. */
  public boolean isContainer() {
    return family == Family.CONTAINER;
  }

  /**
   * Returns whether doc values are longs in the order of the values: numbers, dates and booleans.
   */
  public boolean hasSortableLongs() {
    return family.storage == Storage.SORTABLE_LONGS;
  }

  /** Returns whether doc values are terms. */
  public boolean hasTermValues() {
    return family.storage == Storage.TERMS;
  }

  /** Returns whether a field of the type can have postings or doc values. */
  public boolean isIndexable() {
    return family.storage != Storage.NONE;
  }

  /** Returns whether values have an order, so that they can be matched, sorted and grouped. */
  public boolean isOrdered() {
    return hasSortableLongs() || hasTermValues();
  }
}
