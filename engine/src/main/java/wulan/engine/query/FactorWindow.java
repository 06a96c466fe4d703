package wulan.engine.query;

import java.io.IOException;
import org.jspecify.annotations.Nullable;
import wulan.api.query.ScoreFunction.FieldValueFactor;
import wulan.api.query.ScoreFunction.Modifier;
import wulan.engine.document.SchemaField;
import wulan.engine.index.Column;
import wulan.engine.index.DocSet;
import wulan.engine.index.SegmentIndex;
import wulan.engine.index.Workspace;

/**
 * The inverse of a {@code field_value_factor} that never falls as a value of at least 0 rises.
 *
 * @param minKey the function is at least 0 from this value of the column on, so it cannot fail
 */
record FactorWindow(SchemaField schemaField, FieldValueFactor factor, long minKey)
    implements ValueWindow {
  /** Covers the rounding errors of the inverse. The function itself confirms each bound. */
  private static final double RELATIVE_MARGIN = 1e-6;

  /** Returns null if the function of {@code factor} can fall. */
  static @Nullable FactorWindow findWindow(SchemaField field, FieldValueFactor factor) {
    if (!(factor.factor() > 0) || factor.modifier() == Modifier.RECIPROCAL) {
      return null;
    }
    long minKey = field.toKey(Math.max(0, invertFactor(factor, 0)));
    minKey += applyFactor(factor, field.toDouble(minKey)) >= 0 ? 0 : 1;
    return field.toDouble(minKey) >= 0 && applyFactor(factor, field.toDouble(minKey)) >= 0
        ? new FactorWindow(field, factor, minKey)
        : null;
  }

  /** Returns the function's value, which can be negative or NaN. */
  static double applyFactor(FieldValueFactor factor, double fieldValue) {
    double value = fieldValue * factor.factor();
    return switch (factor.modifier()) {
      case NONE -> value;
      case LOG -> Math.log10(value);
      case LOG1P -> Math.log10(value + 1);
      case LOG2P -> Math.log10(value + 2);
      case LN -> Math.log(value);
      case LN1P -> Math.log1p(value);
      case LN2P -> Math.log1p(value + 1);
      case SQUARE -> value * value;
      case SQRT -> Math.sqrt(value);
      case RECIPROCAL -> 1 / value;
    };
  }

  private static double invertFactor(FieldValueFactor factor, double result) {
    double value =
        switch (factor.modifier()) {
          case NONE -> result;
          case LOG -> Math.pow(10, result);
          case LOG1P -> Math.pow(10, result) - 1;
          case LOG2P -> Math.pow(10, result) - 2;
          case LN -> Math.exp(result);
          case LN1P -> Math.expm1(result);
          case LN2P -> Math.expm1(result) - 1;
          case SQUARE -> Math.sqrt(result);
          case SQRT -> result * result;
          case RECIPROCAL -> 1 / result;
        };
    return value / factor.factor();
  }

  @Override
  public String field() {
    return schemaField.getPath();
  }

  @Override
  public void retainAtLeast(SegmentIndex index, DocSet docs, double minValue) throws IOException {
    Column column = index.findColumn(field());
    long maxKey = schemaField.toKey(invertFactor(factor, minValue * (1 - RELATIVE_MARGIN)));
    if (column == null || !column.isSingleValued() || maxKey < minKey) {
      return;
    }
    maxKey -= isBelow(maxKey, minValue) ? 0 : 1;
    if (maxKey >= minKey && isBelow(maxKey, minValue)) {
      DocSet tooLow = Workspace.getCurrent().acquireCopy(docs);
      column.retainRange(tooLow, minKey, maxKey);
      docs.subtractSet(tooLow);
      Workspace.getCurrent().returnSet(tooLow);
    }
  }

  private boolean isBelow(long key, double value) {
    return applyFactor(factor, schemaField.toDouble(key)) < value;
  }
}
