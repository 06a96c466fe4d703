package wulan.engine.field;

import org.apache.lucene.util.NumericUtils;

/** What a sortable long stands for. */
public enum NumberEncoding {
  INT,
  LONG,
  FLOAT,
  DOUBLE,
  /** A sequence number, shown with the shard ordinal in the high bits. */
  SHARD_DOC;

  public boolean is32Bit() {
    return this == INT || this == FLOAT;
  }

  public boolean isIntegral() {
    return this != FLOAT && this != DOUBLE;
  }

  public double toDouble(long key) {
    return switch (this) {
      case FLOAT -> NumericUtils.sortableIntToFloat((int) key);
      case DOUBLE -> NumericUtils.sortableLongToDouble(key);
      default -> (double) key;
    };
  }

  /** Returns the nearest key; an infinite value gives the lowest or highest one. */
  public long toKey(double value) {
    return switch (this) {
      case FLOAT -> NumericUtils.floatToSortableInt((float) value);
      case DOUBLE -> NumericUtils.doubleToSortableLong(value);
      case INT -> (int) Math.clamp(Math.round(value), Integer.MIN_VALUE, Integer.MAX_VALUE);
      default -> Math.round(value);
    };
  }
}
