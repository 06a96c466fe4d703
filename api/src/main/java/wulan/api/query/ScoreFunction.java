package wulan.api.query;

import com.fasterxml.jackson.databind.JsonNode;
import org.jspecify.annotations.Nullable;
import wulan.api.script.Script;
import wulan.runtime.codec.Since;
import wulan.runtime.codec.TypeId;

/**
 * One function of {@code function_score}; it applies to the documents that match the filter.
 *
 * @param name labels the function in an explanation
 */
public record ScoreFunction(
    @Nullable Query filter, float weight, Formula formula, @Nullable String name) {
  public sealed interface Formula {}

  /** The value 1, so that the function's value is its weight. */
  @TypeId(1)
  public record Constant() implements Formula {}

  @TypeId(2)
  public record FieldValueFactor(
      String field, float factor, Modifier modifier, @Nullable Double missing) implements Formula {}

  /** {@code origin}, {@code scale} and {@code offset} are parsed by the type of the field. */
  @TypeId(3)
  public record Decay(
      Curve curve,
      String field,
      @Nullable JsonNode origin,
      String scale,
      @Nullable String offset,
      double decay,
      MultiValueMode multiValueMode)
      implements Formula {}

  /** A value in [0, 1) from the seed and the field's value, or the document's ID without one. */
  @TypeId(4)
  public record RandomScore(@Nullable Long seed, @Nullable String field) implements Formula {}

  @TypeId(5)
  @Since(4)
  public record ScriptValue(Script script) implements Formula {}

  public enum Modifier {
    @TypeId(0)
    NONE,
    @TypeId(1)
    LOG,
    @TypeId(2)
    LOG1P,
    @TypeId(3)
    LOG2P,
    @TypeId(4)
    LN,
    @TypeId(5)
    LN1P,
    @TypeId(6)
    LN2P,
    @TypeId(7)
    SQUARE,
    @TypeId(8)
    SQRT,
    @TypeId(9)
    RECIPROCAL
  }

  public enum Curve {
    @TypeId(0)
    GAUSS,
    @TypeId(1)
    EXP,
    @TypeId(2)
    LINEAR
  }

  public enum MultiValueMode {
    @TypeId(0)
    MIN,
    @TypeId(1)
    MAX,
    @TypeId(2)
    AVG,
    @TypeId(3)
    SUM,
    @TypeId(4)
    @Since(3)
    MEDIAN
  }

  public enum ScoreMode {
    @TypeId(0)
    MULTIPLY,
    @TypeId(1)
    SUM,
    @TypeId(2)
    AVG,
    @TypeId(3)
    FIRST,
    @TypeId(4)
    MAX,
    @TypeId(5)
    MIN
  }

  public enum BoostMode {
    @TypeId(0)
    MULTIPLY,
    @TypeId(1)
    REPLACE,
    @TypeId(2)
    SUM,
    @TypeId(3)
    AVG,
    @TypeId(4)
    MAX,
    @TypeId(5)
    MIN
  }
}
