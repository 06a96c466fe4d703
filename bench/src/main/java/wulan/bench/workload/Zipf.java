package wulan.bench.workload;

import java.util.random.RandomGenerator;

/**
 * Samples ranks in {@code [0, size)} with probability proportional to {@code (rank + 1)^-exponent},
 * in constant time by the alias method. Immutable.
 */
public final class Zipf {
  private static final long LOW_BITS = 0xFFFFFFFFL;

  /** Each column's threshold in the low 32 bits and its alias in the high 32 bits. */
  private final long[] columns;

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
    columns = new long[size];
    // Weights decrease with rank, so the highest-ranked unfinished column is always the one to
    // fill, and a donor that drops below 1 is filled from the next rank.
    int donor = 0;
    for (int column = size - 1; column >= donor; column--) {
      columns[column] = packColumn(weights[column], donor);
      weights[donor] -= 1 - weights[column];
      while (weights[donor] < 1 && donor + 1 < column) {
        columns[donor] = packColumn(weights[donor], donor + 1);
        weights[donor + 1] -= 1 - weights[donor];
        donor++;
      }
    }
  }

  public int sampleRank(RandomGenerator random) {
    long bits = random.nextLong();
    long column = ((bits >>> 32) * columns.length) >>> 32;
    long entry = columns[(int) column];
    // Selects by a mask, because the comparison is an unpredictable branch.
    long columnMask = ((bits & LOW_BITS) - (entry & LOW_BITS)) >> 63;
    return (int) ((column & columnMask) | ((entry >>> 32) & ~columnMask));
  }

  private static long packColumn(double probability, int alias) {
    return ((long) alias << 32) | Math.clamp((long) (probability * 0x1p32), 0, LOW_BITS);
  }
}
