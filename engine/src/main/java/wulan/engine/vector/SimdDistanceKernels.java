package wulan.engine.vector;

import static jdk.incubator.vector.VectorOperators.ADD;
import static jdk.incubator.vector.VectorOperators.B2F;
import static jdk.incubator.vector.VectorOperators.BIT_COUNT;

import java.lang.foreign.MemorySegment;
import java.nio.ByteOrder;
import jdk.incubator.vector.ByteVector;
import jdk.incubator.vector.FloatVector;
import jdk.incubator.vector.LongVector;
import jdk.incubator.vector.VectorSpecies;

/** The kernels on the JDK's Vector API, for vectors of 256 or 512 bits. */
final class SimdDistanceKernels extends DistanceKernels {
  private static final VectorSpecies<Long> LONGS = LongVector.SPECIES_PREFERRED;

  /** Two of these hold the {@link #SUM_COUNT} partial sums. */
  private static final VectorSpecies<Float> FLOATS = FloatVector.SPECIES_256;

  private static final ByteOrder ORDER = ByteOrder.LITTLE_ENDIAN;

  @Override
  public float computeProduct(float[] left, float[] right) {
    FloatVector low = FloatVector.zero(FLOATS);
    FloatVector high = FloatVector.zero(FLOATS);
    int i = 0;
    for (; i + SUM_COUNT <= left.length; i += SUM_COUNT) {
      low = low.add(loadFloats(left, i).mul(loadFloats(right, i)));
      high = high.add(loadFloats(left, i + 8).mul(loadFloats(right, i + 8)));
    }
    float[] sums = new float[SUM_COUNT];
    low.intoArray(sums, 0);
    high.intoArray(sums, 8);
    return finishProduct(left, right, i, sums);
  }

  @Override
  public float computeSquaredDistance(float[] left, float[] right) {
    FloatVector low = FloatVector.zero(FLOATS);
    FloatVector high = FloatVector.zero(FLOATS);
    int i = 0;
    for (; i + SUM_COUNT <= left.length; i += SUM_COUNT) {
      FloatVector lowDifference = loadFloats(left, i).sub(loadFloats(right, i));
      FloatVector highDifference = loadFloats(left, i + 8).sub(loadFloats(right, i + 8));
      low = low.add(lowDifference.mul(lowDifference));
      high = high.add(highDifference.mul(highDifference));
    }
    float[] sums = new float[SUM_COUNT];
    low.intoArray(sums, 0);
    high.intoArray(sums, 8);
    return finishSquaredDistance(left, right, i, sums);
  }

  private static FloatVector loadFloats(float[] values, int index) {
    return FloatVector.fromArray(FLOATS, values, index);
  }

  @Override
  void scaleBytes(MemorySegment bytes, float scale, float[] vector) {
    int i = 0;
    for (; i + FLOATS.length() <= vector.length; i += FLOATS.length()) {
      ByteVector values = ByteVector.fromMemorySegment(ByteVector.SPECIES_64, bytes, i, ORDER);
      ((FloatVector) values.convertShape(B2F, FLOATS, 0)).mul(scale).intoArray(vector, i);
    }
    scaleBytes(bytes, scale, vector, i);
  }

  /** No load depends on another, so the processor overlaps their cache misses. */
  @Override
  public void gatherCodes(
      MemorySegment memory, long offset, int codeWords, int[] rows, int count, long[] target) {
    // The last part of a code overruns into the next one's words, so it is copied first.
    for (int word = LONGS.loopBound(codeWords - 1); word >= 0; word -= LONGS.length()) {
      for (int i = 0; i < count; i++) {
        long start = offset + Long.BYTES * ((long) codeWords * rows[i] + word);
        LongVector.fromMemorySegment(LONGS, memory, start, ORDER)
            .intoArray(target, i * codeWords + word);
      }
    }
  }

  @Override
  void multiplyCodes(long[] codes, int codeWords, int count, long[] planes, int[] products) {
    int planeWords = planes.length / 4;
    for (int word = 0; word < codeWords - CodeEncoder.TERM_WORDS; word += LONGS.length()) {
      LongVector plane0 = LongVector.fromArray(LONGS, planes, word);
      LongVector plane1 = LongVector.fromArray(LONGS, planes, planeWords + word);
      LongVector plane2 = LongVector.fromArray(LONGS, planes, 2 * planeWords + word);
      LongVector plane3 = LongVector.fromArray(LONGS, planes, 3 * planeWords + word);
      int mask = word == 0 ? 0 : -1;
      for (int i = 0; i < count; i++) {
        LongVector bits = LongVector.fromArray(LONGS, codes, i * codeWords + word);
        LongVector sum = bits.and(plane3).lanewise(BIT_COUNT);
        sum = sum.add(sum).add(bits.and(plane2).lanewise(BIT_COUNT));
        sum = sum.add(sum).add(bits.and(plane1).lanewise(BIT_COUNT));
        sum = sum.add(sum).add(bits.and(plane0).lanewise(BIT_COUNT));
        products[i] = (products[i] & mask) + (int) sum.reduceLanes(ADD);
      }
    }
  }
}
