package wulan.bench.run;

import java.util.function.BooleanSupplier;
import java.util.function.DoublePredicate;

/**
 * Finds the highest rate within the bounds with an adaptive staircase.
 *
 * <p>Each step tests the highest rate that has passed, times a factor. A failure reduces the factor
 * and two consecutive passes increase it. A failed rate never becomes an upper bound, so neither a
 * noisy step nor a server that is still compiling its code limits the result.
 */
public final class MaxRateSearch {
  private static final double MIN_FACTOR = 1.05;

  private MaxRateSearch() {}

  /**
   * Returns the highest rate that passed {@code isWithinBounds}, or 0 if none did. Tests {@code
   * startRate}, and then further rates while {@code hasNextStep} returns true.
   *
   * @param maxFactor the upper bound of the factor, which starts at its square root
   */
  public static double findMaxRate(
      double startRate,
      double maxFactor,
      BooleanSupplier hasNextStep,
      DoublePredicate isWithinBounds) {
    double highestPassedRate = 0;
    double factor = Math.sqrt(maxFactor);
    double rate = startRate;
    boolean previousStepPassed = false;
    do {
      boolean passed = isWithinBounds.test(rate);
      if (passed) {
        highestPassedRate = rate;
        factor = previousStepPassed ? Math.min(factor * factor, maxFactor) : factor;
      } else if (highestPassedRate > 0) {
        factor = Math.max(Math.sqrt(factor), MIN_FACTOR);
      }
      previousStepPassed = passed;
      rate = highestPassedRate > 0 ? highestPassedRate * factor : rate / factor;
    } while (hasNextStep.getAsBoolean());
    return highestPassedRate;
  }
}
