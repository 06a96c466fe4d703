package wulan.api.page;

import java.util.List;
import wulan.runtime.WulanException;
import wulan.runtime.codec.TypeId;

/**
 * How a {@link Hybrid} query turns the scores of its queries into one. Each list is empty or has
 * one element for each query.
 *
 * @param rankConstant applies to {@link Normalization#RECIPROCAL_RANK}
 * @param lowerBounds applies to {@link Normalization#MIN_MAX}, as does {@code upperBounds}
 */
public record Fusion(
    Normalization normalization,
    Combination combination,
    List<Float> weights,
    int rankConstant,
    List<Bound> lowerBounds,
    List<Bound> upperBounds) {
  /** Applies to a search whose pipeline has no processor, or that has no pipeline. */
  public static final Fusion DEFAULT =
      new Fusion(
          Normalization.MIN_MAX, Combination.ARITHMETIC_MEAN, List.of(), 0, List.of(), List.of());

  public enum Normalization {
    @TypeId(0)
    MIN_MAX,
    @TypeId(1)
    L2,
    @TypeId(2)
    Z_SCORE,
    @TypeId(3)
    RECIPROCAL_RANK
  }

  public enum Combination {
    @TypeId(0)
    ARITHMETIC_MEAN,
    @TypeId(1)
    GEOMETRIC_MEAN,
    @TypeId(2)
    HARMONIC_MEAN,
    @TypeId(3)
    SUM
  }

  /** A score that replaces the lowest or the highest one of a query. */
  public record Bound(BoundMode mode, float score) {}

  /** What a {@link Bound} does with a score beyond it. */
  public enum BoundMode {
    /** The score is normalized without the bound. */
    @TypeId(0)
    APPLY,
    /** The score counts as the bound. */
    @TypeId(1)
    CLIP,
    /** The bound has no effect on any score. */
    @TypeId(2)
    IGNORE
  }

  /** Throws a 400 unless the lists fit a hybrid query with {@code queryCount} queries. */
  public void checkQueryCount(int queryCount) {
    checkLength("weights", weights, queryCount);
    checkLength("lower_bounds", lowerBounds, queryCount);
    checkLength("upper_bounds", upperBounds, queryCount);
  }

  private static void checkLength(String name, List<?> elements, int queryCount) {
    if (!elements.isEmpty() && elements.size() != queryCount) {
      throw WulanException.createIllegalArgument(
          "the number of [%s] in the search pipeline, [%d], must match the number of [queries] in the hybrid query, [%d]"
              .formatted(name, elements.size(), queryCount));
    }
  }
}
