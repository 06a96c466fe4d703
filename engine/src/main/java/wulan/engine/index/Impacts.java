package wulan.engine.index;

import java.util.Arrays;

/**
 * Collects the best impacts of a term. An <em>impact</em> is what a posting's score depends on: its
 * frequency shifted left by 8 bits, plus its document's norm. Reusable; used by one thread.
 */
public final class Impacts {
  /** Lucene scores a document without a norm as one of length 1. */
  public static final int DEFAULT_NORM = 1;

  /** An impact with this frequency stands for any higher one too. */
  public static final int MAX_FREQUENCY = (1 << 23) - 1;

  private static final int NORM_COUNT = 256;

  /** A term with more is given impacts that bound several of them. */
  private static final int MAX_BEST_COUNT = 6;

  private final int[] maxFrequencyByNorm = new int[NORM_COUNT];
  private final int[] best = new int[MAX_BEST_COUNT];
  private int minNorm = NORM_COUNT;
  private int maxNorm = -1;

  public static int toImpact(int frequency, int norm) {
    return Math.min(frequency, MAX_FREQUENCY) << Byte.SIZE | (norm & 0xFF);
  }

  public static int getFrequency(int impact) {
    return impact >>> Byte.SIZE;
  }

  public static int getNorm(int impact) {
    return impact & 0xFF;
  }

  public void addPosting(int frequency, int norm) {
    maxFrequencyByNorm[norm] = Math.max(maxFrequencyByNorm[norm], frequency);
    minNorm = Math.min(minNorm, norm);
    maxNorm = Math.max(maxNorm, norm);
  }

  /**
   * Returns impacts such that each added posting has one with at least its frequency and at most
   * its norm, and forgets the postings.
   */
  public int[] removeBestImpacts() {
    int count = 0;
    int bestFrequency = 0;
    for (int norm = minNorm; norm <= maxNorm; norm++) {
      if (maxFrequencyByNorm[norm] > bestFrequency) {
        bestFrequency = maxFrequencyByNorm[norm];
        int bestNorm = count < best.length ? norm : getNorm(best[--count]);
        best[count++] = toImpact(bestFrequency, bestNorm);
      }
      maxFrequencyByNorm[norm] = 0;
    }
    minNorm = NORM_COUNT;
    maxNorm = -1;
    return Arrays.copyOf(best, count);
  }
}
