package wulan.engine.aggregation.source;

import static java.util.Objects.requireNonNull;

import org.jspecify.annotations.Nullable;
import wulan.api.aggregation.DecimalFormats;
import wulan.api.aggregation.GeoFunction;
import wulan.api.aggregation.ValueFormat.Kind;
import wulan.api.aggregation.ValueSource;
import wulan.engine.aggregation.AggregationContext;
import wulan.engine.aggregation.source.ValueReader.Usage;
import wulan.engine.document.SchemaField;
import wulan.runtime.WulanException;
import wulan.state.mapping.FieldType;

/** Checks an aggregation's field and format against the mapping; a mismatch is a 400. */
final class ValueSources {
  private ValueSources() {}

  static Kind resolveKind(
      @Nullable SchemaField field, ValueSource source, @Nullable Object missing, Usage usage) {
    if (usage == Usage.DATES) {
      return Kind.DATE;
    } else if (source.geoFunction() != null || usage == Usage.POINTS) {
      return source.geoFunction() instanceof GeoFunction.Distance ? Kind.DOUBLE : Kind.LONG;
    } else if (field == null
        && missing != null
        && source.unmappedKind() != null
        && (usage != Usage.NUMBERS || source.unmappedKind() == Kind.DATE)) {
      return source.unmappedKind();
    } else if (field == null) {
      return missing == null ? Kind.UNMAPPED : usage == Usage.NUMBERS ? Kind.DOUBLE : Kind.STRING;
    }
    return requireNonNull(field.getHandler().findKeyKind());
  }

  static @Nullable SchemaField findField(
      AggregationContext context, String path, String aggregationType, Usage usage) {
    SchemaField field = context.compiler.getSchema().findField(path);
    boolean needsNumbers = usage == Usage.NUMBERS || usage == Usage.DATES;
    if (field == null
        && (path.matches("_(routing|seq_no|version|source|ignored|field_names)")
            || (needsNumbers && path.matches("_(id|index)")))) {
      throw WulanException.createIllegalArgument(
          "aggregations are not supported on field [" + path + "]");
    } else if (field == null || field.getType().isContainer()) {
      return null;
    }
    FieldType type = field.getType();
    if (!field.hasDocValues()) {
      throw WulanException.createIllegalArgument(
          type == FieldType.TEXT
              ? "Text fields are not optimised for operations that require per-document field data like"
                  + " aggregations and sorting. Use a keyword field instead of ["
                  + path
                  + "]."
              : "Can't load fielddata on [" + path + "] because it has no doc values.");
    }

    boolean isSupported =
        switch (usage) {
          case NUMBERS, DATES -> type.hasSortableLongs();
          case POINTS -> type == FieldType.GEO_POINT;
          case KEYS -> type.isOrdered();
          case HASHES, PRESENCE -> type.isOrdered() || type == FieldType.GEO_POINT;
        };
    if (!isSupported) {
      throw WulanException.createIllegalArgument(
          "Field ["
              + path
              + "] of type ["
              + type.getTypeName()
              + "] is not supported for aggregation ["
              + aggregationType
              + "]");
    }
    return field;
  }

  static boolean isDecimalPattern(String pattern) {
    try {
      DecimalFormats.compilePattern(pattern);
      return true;
    } catch (WulanException _) {
      return false;
    }
  }

  static void checkDecimalPattern(String path, Kind kind, String pattern) {
    if (kind != Kind.LONG && kind != Kind.DOUBLE) {
      throw WulanException.createIllegalArgument(
          "Field [" + path + "] does not support custom formats");
    }
    DecimalFormats.compilePattern(pattern);
  }
}
