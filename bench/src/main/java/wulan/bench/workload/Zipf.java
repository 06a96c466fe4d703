package wulan.bench.workload;

import java.util.random.RandomGenerator;

/**
 * Samples ranks in {@code [0, size)} with probability proportional to {@code (rank + 1)^-exponent},
 * in constant time by the alias method. Immutable.
 */
public final class Zipf {
  private final float[] thresholds;
  private final int[] aliases;

  public Zipf(int size, double exponent) {
    double[] weights = new double[size];
    double totalWeight = 0;
    for (int rank = 0; rank < size; rank++) {
      weights[rank] = StrictMath.pow(rank + 1, -exponent);
      totalWeight += weights[rank];
    }
    for (int rank = 0; rank < size; rank++) {
      weights[rank] *= size / totalWeight;
    }
    thresholds = new float[size];
    aliases = new int[size];
    // Weights decrease with rank, so the highest-ranked unfinished column is always the one to
    // fill, and a donor that drops below 1 is filled from the next rank.
    int donor = 0;
    for (int column = size - 1; column >= donor; column--) {
      thresholds[column] = (float) weights[column];
      aliases[column] = donor;
      weights[donor] -= 1 - weights[column];
      while (weights[donor] < 1 && donor + 1 < column) {
        thresholds[donor] = (float) weights[donor];
        aliases[donor] = donor + 1;
        weights[donor + 1] -= 1 - weights[donor];
        donor++;
      }
    }
  }

  public int sampleRank(RandomGenerator random) {
    long bits = random.nextLong();
    int column = (int) (((bits >>> 32) * thresholds.length) >>> 32);
    return (bits & 0xFFFFFF) * 0x1p-24f < thresholds[column] ? column : aliases[column];
  }
}
