package wulan.state.mapping;

import java.util.Locale;
import org.jspecify.annotations.Nullable;

/**
 * A type of the mapping API that is stored as another {@link FieldType}, with further rules. A
 * {@link FieldMapping} holds its name in the parameter {@code type}.
 */
public enum TypeVariant {
  /** Every document has the one value that the mapping names. */
  CONSTANT_KEYWORD(FieldType.KEYWORD),
  /** The leaves of an object are keywords, and its keys add no fields to the mapping. */
  FLAT_OBJECT(FieldType.KEYWORD),
  /** A saved search for the {@code percolate} query. */
  PERCOLATOR(FieldType.KEYWORD),
  /** A positive number for the {@code rank_feature} query. */
  RANK_FEATURE(FieldType.FLOAT),
  /** A text with subfields that index its shingles. */
  SEARCH_AS_YOU_TYPE(FieldType.TEXT);

  private final String typeName = name().toLowerCase(Locale.ROOT);
  private final FieldType baseType;

  TypeVariant(FieldType baseType) {
    this.baseType = baseType;
  }

  public static @Nullable TypeVariant findByName(@Nullable String typeName) {
    for (TypeVariant variant : values()) {
      if (variant.typeName.equals(typeName)) {
        return variant;
      }
    }
    return null;
  }

  public String getTypeName() {
    return typeName;
  }

  FieldType getBaseType() {
    return baseType;
  }
}
