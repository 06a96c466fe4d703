package wulan.api.query;

import com.fasterxml.jackson.databind.JsonNode;
import org.jspecify.annotations.Nullable;

/** One function of {@code function_score}; it applies to the documents that match the filter. */
public record ScoreFunction(@Nullable Query filter, float weight, Formula formula) {
  public sealed interface Formula {}

  /** The value 1, so that the function's value is its weight. */
  public record Constant() implements Formula {}

  public record FieldValueFactor(
      String field, float factor, Modifier modifier, @Nullable Double missing) implements Formula {}

  /** {@code origin}, {@code scale} and {@code offset} are parsed by the type of the field. */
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
  public record RandomScore(@Nullable Long seed, @Nullable String field) implements Formula {}

  public enum Modifier {
    NONE,
    LOG,
    LOG1P,
    LOG2P,
    LN,
    LN1P,
    LN2P,
    SQUARE,
    SQRT,
    RECIPROCAL
  }

  public enum Curve {
    GAUSS,
    EXP,
    LINEAR
  }

  public enum MultiValueMode {
    MIN,
    MAX,
    AVG,
    SUM
  }

  public enum ScoreMode {
    MULTIPLY,
    SUM,
    AVG,
    FIRST,
    MAX,
    MIN
  }

  public enum BoostMode {
    MULTIPLY,
    REPLACE,
    SUM,
    AVG,
    MAX,
    MIN
  }
}
