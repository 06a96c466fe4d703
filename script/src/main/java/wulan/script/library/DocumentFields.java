package wulan.script.library;

import java.util.AbstractMap;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The variable {@code doc}: the doc values of the current document. Used by one thread. */
public abstract class DocumentFields extends AbstractMap<String, FieldValues> {
  /** The params through which OpenSearch gives a script its document. */
  public static final Set<String> PARAM_NAMES = Set.of("_source", "_fields", "_doc");

  /** Throws an {@link IllegalArgumentException} unless {@code name} is mapped with doc values. */
  public abstract FieldValues getField(String name);

  public abstract boolean hasField(String name);

  /** Returns the distance in meters, as a geo query computes it. */
  public abstract double computeArcDistance(Point from, Point to);

  public abstract Point parsePoint(String text);

  public abstract double parseMeters(String text);

  /** Parses a date or date math to epoch milliseconds. */
  public abstract long parseDate(String text);

  /** Returns a number in [0, 1) from {@code seed} and the value of a field, or the ID. */
  public abstract double computeRandomScore(int seed, String fieldName);

  @Override
  public final FieldValues get(@Nullable Object name) {
    return getField(Conversions.requireType(name, String.class));
  }

  @Override
  public final boolean containsKey(@Nullable Object name) {
    return name instanceof String text && hasField(text);
  }

  @Override
  public final Set<Map.Entry<String, FieldValues>> entrySet() {
    throw new IllegalArgumentException("the fields of [doc] cannot be listed");
  }
}
