package wulan.script.library;

import java.util.List;
import org.jspecify.annotations.Nullable;
import wulan.script.JsonValues;

/** A {@code knn_vector} field in the current document: no value, or one list of floats. */
public abstract class VectorValues extends FieldValues {
  /** A function of the document's vector and a query vector. A score is that of {@code knn}. */
  protected enum Measure {
    SQUARED_DISTANCE,
    PRODUCT,
    COSINE,
    DIFFERENCE_SUM,
    MAX_DIFFERENCE,
    L2_SCORE,
    COSINE_SCORE,
    PRODUCT_SCORE
  }

  /** The components that cost as much as one step of a script. */
  private static final int COMPONENTS_PER_STEP = 16;

  /** The read-only list that {@link #convertedQuery} has the values of, or null. */
  private @Nullable List<?> cachedQuery;

  private float[] convertedQuery = {};

  /** Throws an exception that names the problem unless {@code query} fits the field. */
  protected abstract void checkQuery(float[] query);

  /** Fails if the document has no vector. {@code query} is never modified. */
  protected abstract float computeMeasure(Measure measure, float[] query);

  final float computeMeasure(Execution execution, Measure measure, List<?> query) {
    execution.countSteps(query.size() / COMPONENTS_PER_STEP);
    return computeMeasure(measure, convertQuery(execution, query));
  }

  @SuppressWarnings("ReferenceEquality")
  final float[] convertQuery(Execution execution, List<?> query) {
    if (query != cachedQuery) {
      execution.allocateBytes((long) Float.BYTES * query.size());
      float[] values = new float[query.size()];
      for (int i = 0; i < values.length; i++) {
        values[i] = (float) Conversions.toDouble(query.get(i));
      }
      checkQuery(values);
      convertedQuery = values;
      cachedQuery = JsonValues.isReadOnlyList(query) ? query : null;
    }
    return convertedQuery;
  }
}
