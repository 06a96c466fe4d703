package wulan.api.aggregation;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * A sum of doubles without rounding error, so that the order and the grouping of the terms do not
 * change it. It is an expansion: parts that ascend in magnitude and share no binary digit. Once a
 * partial sum is infinite or NaN, the sum stays so. Not thread-safe.
 */
public final class ExactSum {
  private double[] parts = new double[4];
  private int partCount;

  /** Returns {@code left + right} minus its rounded value, exactly (Knuth's two-sum). */
  public static double computeRoundingError(double left, double right) {
    double sum = left + right;
    double addedPart = sum - left;
    return (left - (sum - addedPart)) + (right - addedPart);
  }

  public ExactSum addValue(double value) {
    double sum = value;
    int count = 0;
    for (int i = 0; i < partCount; i++) {
      double error = computeRoundingError(sum, parts[i]);
      sum += parts[i];
      if (error != 0) {
        parts[count++] = error;
      }
    }
    count = Double.isFinite(sum) ? count : 0;
    if (count == parts.length) {
      parts = Arrays.copyOf(parts, 2 * count);
    }
    parts[count] = sum;
    partCount = sum == 0 ? count : count + 1;
    return this;
  }

  public ExactSum addValues(List<Double> values) {
    values.forEach(this::addValue);
    return this;
  }

  public ExactSum addSum(ExactSum other) {
    for (int i = 0; i < other.partCount; i++) {
      addValue(other.parts[i]);
    }
    return this;
  }

  /** Returns the double that is nearest to the sum, and the even one of two. */
  public double roundSum() {
    double sum = 0;
    for (int i = partCount - 1; i >= 0; i--) {
      double error = computeRoundingError(sum, parts[i]);
      sum += parts[i];
      if (error != 0) {
        // If error is half of a last digit, the sign of the next part decides the tie.
        boolean isPastTie =
            i > 0 && (error < 0) == (parts[i - 1] < 0) && (sum + 2 * error) - sum == 2 * error;
        return isPastTie ? sum + 2 * error : sum;
      }
    }
    return sum;
  }

  /**
   * Returns the terms that {@link #roundSum} omits, in descending magnitude. Equal sums have equal
   * lists.
   */
  public List<Double> computeResiduals() {
    if (partCount <= 1) {
      return List.of();
    }
    List<Double> residuals = new ArrayList<>(partCount);
    ExactSum rest = new ExactSum().addSum(this).addValue(-roundSum());
    for (double term = rest.roundSum();
        term != 0 && Double.isFinite(term);
        term = rest.addValue(-term).roundSum()) {
      residuals.add(term);
    }
    return residuals;
  }
}
