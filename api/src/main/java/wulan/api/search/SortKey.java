package wulan.api.search;

import java.util.List;
import org.jspecify.annotations.Nullable;
import wulan.api.query.Query;
import wulan.api.script.Script;
import wulan.runtime.codec.Since;
import wulan.runtime.codec.TypeId;

/** One key of a sort. Hits that tie on every key are ordered by shard and sequence number. */
public sealed interface SortKey {
  String MISSING_FIRST = "_first";
  String MISSING_LAST = "_last";

  boolean descending();

  /** How the values of a multi-valued field become one. */
  enum Mode {
    @TypeId(0)
    MIN,
    @TypeId(1)
    MAX,
    @TypeId(2)
    SUM,
    @TypeId(3)
    AVG,
    @TypeId(4)
    MEDIAN
  }

  @TypeId(1)
  record Score(boolean descending) implements SortKey {}

  /** {@code _doc}: the sequence number, which unlike a Lucene doc ID is equal on every copy. */
  @TypeId(2)
  record Doc(boolean descending) implements SortKey {}

  /**
   * {@code _shard_doc}: the shard ordinal above the low 40 bits, and the sequence number in them.
   */
  @TypeId(3)
  record ShardDoc(boolean descending) implements SortKey {
    public static final int SEQ_NO_BITS = 40;
  }

  /**
   * The doc values of a field.
   *
   * @param missing {@link #MISSING_FIRST}, {@link #MISSING_LAST}, or a value to sort by instead
   * @param unmappedType the type to assume in an index that does not map the field
   * @param numericType {@code long}, {@code double} or {@link #WIDENED_INTEGERS}, to convert the
   *     values to
   */
  @TypeId(4)
  record Field(
      String field,
      boolean descending,
      Mode mode,
      String missing,
      @Nullable String unmappedType,
      @Nullable String numericType)
      implements SortKey {
    /** The {@code numericType} that converts 32-bit integers to longs, and no other type. */
    public static final String WIDENED_INTEGERS = "widened_integers";

    /** Returns the sort value of a missing long, or null if {@code missing} is a substitute. */
    public @Nullable Long findMissingLong() {
      boolean isLast = missing.equals(MISSING_LAST);
      if (!isLast && !missing.equals(MISSING_FIRST)) {
        return null;
      }
      return descending == isLast ? Long.MIN_VALUE : Long.MAX_VALUE;
    }

    /** Returns the key with default options. */
    public static Field createKey(String field, boolean descending) {
      return new Field(
          field, descending, descending ? Mode.MAX : Mode.MIN, MISSING_LAST, null, null);
    }
  }

  /** {@code key} over each hit's nested documents at {@code path} that match {@code filter}. */
  @TypeId(5)
  record Nested(SortKey key, String path, Query filter) implements SortKey {
    @Override
    public boolean descending() {
      return key.descending();
    }
  }

  record Point(double latitude, double longitude) {}

  /** The distance from {@code origins} in a unit; {@code planar} selects a flat approximation. */
  @TypeId(6)
  record GeoDistance(
      String field,
      boolean descending,
      Mode mode,
      List<Point> origins,
      double metersPerUnit,
      boolean planar,
      boolean ignoreUnmapped)
      implements SortKey {}

  /** The result of a script: a double if {@code isNumeric}, and otherwise a string. */
  @TypeId(7)
  @Since(4)
  record ScriptValue(Script script, boolean isNumeric, boolean descending) implements SortKey {}
}
