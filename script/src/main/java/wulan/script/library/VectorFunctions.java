package wulan.script.library;

import java.util.List;
import wulan.script.library.VectorValues.Measure;

/** The functions of a query vector and a {@code knn_vector} field that a scoring script calls. */
public final class VectorFunctions {
  private VectorFunctions() {}

  public static float l2Squared(Execution execution, List<?> query, FieldValues field) {
    return requireVector(field).computeMeasure(execution, Measure.SQUARED_DISTANCE, query);
  }

  public static float l1Norm(Execution execution, List<?> query, FieldValues field) {
    return requireVector(field).computeMeasure(execution, Measure.DIFFERENCE_SUM, query);
  }

  public static float lInfNorm(Execution execution, List<?> query, FieldValues field) {
    return requireVector(field).computeMeasure(execution, Measure.MAX_DIFFERENCE, query);
  }

  public static float innerProduct(Execution execution, List<?> query, FieldValues field) {
    return requireVector(field).computeMeasure(execution, Measure.PRODUCT, query);
  }

  public static float cosineSimilarity(Execution execution, List<?> query, FieldValues field) {
    return requireVector(field).computeMeasure(execution, Measure.COSINE, query);
  }

  /**
   * As the overload, but uses {@code squaredQueryLength} as the squared length of {@code query}.
   */
  public static float cosineSimilarity(
      Execution execution, List<?> query, FieldValues field, double squaredQueryLength) {
    double squaredLength = 0;
    for (float value : requireVector(field).convertQuery(execution, query)) {
      squaredLength += value * value;
    }
    return (float)
        (cosineSimilarity(execution, query, field) * Math.sqrt(squaredLength / squaredQueryLength));
  }

  /** Implements the script {@code knn_score}. A document without a vector scores 0. */
  public static float knnScore(
      Execution execution, List<?> query, FieldValues field, String spaceType) {
    VectorValues vector = requireVector(field);
    vector.convertQuery(execution, query);
    if (vector.isEmpty()) {
      return 0;
    }
    return switch (spaceType) {
      case "l1" -> 1 / (1 + l1Norm(execution, query, field));
      case "linf" -> 1 / (1 + lInfNorm(execution, query, field));
      case "l2" -> vector.computeMeasure(execution, Measure.L2_SCORE, query);
      case "cosinesimil" -> vector.computeMeasure(execution, Measure.COSINE_SCORE, query);
      case "innerproduct" -> vector.computeMeasure(execution, Measure.PRODUCT_SCORE, query);
      default -> throw new IllegalArgumentException("unknown [space_type] [" + spaceType + "]");
    };
  }

  private static VectorValues requireVector(FieldValues field) {
    if (field instanceof VectorValues vector) {
      return vector;
    }
    throw new IllegalArgumentException("a vector function needs a field of type [knn_vector]");
  }
}
