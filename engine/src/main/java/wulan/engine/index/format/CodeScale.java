package wulan.engine.index.format;

import java.util.Arrays;

/**
 * Maps values to codes from 0 to {@link #MAX_CODE} such that a higher value never has a lower code.
 * The code is a floating-point form of the value's distance from {@code base}, without its lowest
 * {@code shift} bits. With {@link #CODE_BITS} bits of mantissa, the scale is linear.
 */
record CodeScale(long base, int shift, int mantissaBits) {
  /** A code is stored in 16 bits. The highest stays 0, so that one word compares four codes. */
  static final int CODE_BITS = 15;

  static final int MAX_CODE = (1 << CODE_BITS) - 1;

  private static final int MAX_SAMPLE_COUNT = 1024;

  /** One value in this many, at each end, shares an extreme code, so outliers cost no precision. */
  private static final int OUTLIER_DIVISOR = 128;

  /** Returns a scale that gives few of {@code values[0..count)} the same code. */
  static CodeScale selectScale(long[] values, int count) {
    long[] sample = new long[Math.min(count, MAX_SAMPLE_COUNT)];
    Arrays.setAll(sample, i -> values[(int) ((long) i * count / sample.length)]);
    Arrays.sort(sample);
    int outlierCount = sample.length / OUTLIER_DIVISOR;
    long base = sample[outlierCount];
    int width =
        Long.SIZE - Long.numberOfLeadingZeros(sample[sample.length - 1 - outlierCount] - base);
    int mantissaBits = CODE_BITS;
    while ((Math.max(0, width - mantissaBits) + 1) << mantissaBits > MAX_CODE + 1) {
      mantissaBits--;
    }
    CodeScale linear = new CodeScale(base, Math.max(0, width - CODE_BITS), CODE_BITS);
    CodeScale logarithmic = new CodeScale(base, 0, mantissaBits);
    return logarithmic.countCodes(sample) > linear.countCodes(sample) ? logarithmic : linear;
  }

  int computeCode(long value) {
    long distance = value <= base ? 0 : (value - base) >>> shift;
    int exponent = Math.max(0, Long.SIZE - 1 - Long.numberOfLeadingZeros(distance) - mantissaBits);
    return (int) Math.min(MAX_CODE, ((long) exponent << mantissaBits) + (distance >>> exponent));
  }

  private int countCodes(long[] sortedValues) {
    int codeCount = 1;
    for (int i = 1; i < sortedValues.length; i++) {
      codeCount += computeCode(sortedValues[i]) != computeCode(sortedValues[i - 1]) ? 1 : 0;
    }
    return codeCount;
  }
}
