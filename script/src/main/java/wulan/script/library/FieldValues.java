package wulan.script.library;

import java.util.AbstractList;
import java.util.Objects;

/**
 * The ascending values of one field in the current document: each a {@code Long}, {@code Double},
 * {@code Boolean}, {@code String}, {@code ZonedDateTime} or {@link Point}.
 */
public abstract class FieldValues extends AbstractList<Object> {
  /** Which method reads the field's first value without boxing it. */
  public enum Kind {
    LONG,
    DOUBLE,
    /** {@link #readLong} returns epoch milliseconds. */
    DATE,
    OTHER
  }

  /** Returns the first value. Like the other two, it fails if the document has none. */
  public Object readValue() {
    return get(0);
  }

  public long readLong() {
    return Conversions.toLong(readValue());
  }

  public double readDouble() {
    return Conversions.toDouble(readValue());
  }

  /** Returns a field that has {@code text} in every document. */
  public static FieldValues createConstant(String text) {
    return new FieldValues() {
      @Override
      public int size() {
        return 1;
      }

      @Override
      public Object get(int index) {
        Objects.checkIndex(index, 1);
        return text;
      }
    };
  }
}
