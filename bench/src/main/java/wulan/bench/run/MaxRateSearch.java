package wulan.bench.run;

import java.util.function.DoublePredicate;

/**
 * Finds the highest rate that passes a test: doubles or halves until the limit is bracketed, then
 * bisects. The lowest failed rate is tested a second time before it is accepted as the limit,
 * because a server that is still compiling, or one pause, fails a step that it can hold.
 */
public final class MaxRateSearch {
  private static final double PRECISION_FACTOR = 1.1;
  private static final double RESUME_FACTOR = 1.4;

  private MaxRateSearch() {}

  /** Returns the highest rate that passed within {@code maxStepCount} tests, or 0. */
  public static double findMaxRate(
      double startRate, int maxStepCount, DoublePredicate isSustainable) {
    double passedRate = 0;
    double failedRate = Double.POSITIVE_INFINITY;
    double growthFactor = 2;
    double rate = startRate;
    for (int step = 0; step < maxStepCount; step++) {
      boolean isRepetition = rate == failedRate;
      if (isSustainable.test(rate)) {
        passedRate = rate;
        if (isRepetition) {
          failedRate = Double.POSITIVE_INFINITY;
          growthFactor = RESUME_FACTOR;
        }
      } else if (isRepetition) {
        break;
      } else {
        failedRate = rate;
      }
      if (Double.isInfinite(failedRate)) {
        rate = passedRate * growthFactor;
      } else if (passedRate == 0) {
        rate = failedRate / 2;
      } else {
        rate =
            failedRate / passedRate <= PRECISION_FACTOR
                ? failedRate
                : Math.sqrt(passedRate * failedRate);
      }
    }
    return passedRate;
  }
}
