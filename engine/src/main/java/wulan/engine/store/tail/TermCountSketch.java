package wulan.engine.store.tail;

import org.apache.lucene.util.BytesRef;

/**
 * Estimates the number of distinct terms with a standard error of about 10%. It has the registers
 * of HyperLogLog, and counts each change of them with the inverse of its probability. One thread.
 */
final class TermCountSketch {
  private static final int REGISTER_BITS = 6;
  private static final int REGISTER_COUNT = 1 << REGISTER_BITS;

  /** The highest rank of each bucket's hashes; a rank above r has the probability 2^-r. */
  private final byte[] ranks = new byte[REGISTER_COUNT];

  /** The probability that a new term changes a register. */
  private double changeProbability = 1;

  private double termCount;

  void addTerm(BytesRef term) {
    int hash = TermDictionary.computeHash(term);
    int register = hash & (REGISTER_COUNT - 1);
    int rank = 1 + Integer.numberOfLeadingZeros(hash | (REGISTER_COUNT - 1));
    if (rank > ranks[register]) {
      termCount += 1 / changeProbability;
      changeProbability -=
          (Math.scalb(1.0, -ranks[register]) - Math.scalb(1.0, -rank)) / REGISTER_COUNT;
      ranks[register] = (byte) rank;
    }
  }

  /** Never decreases. */
  long getTermCount() {
    return (long) termCount;
  }
}
