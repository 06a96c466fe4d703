package wulan.engine.vector;

import static jdk.incubator.vector.VectorOperators.ADD;
import static jdk.incubator.vector.VectorOperators.B2F;
import static jdk.incubator.vector.VectorOperators.BIT_COUNT;

import java.lang.foreign.MemorySegment;
import java.nio.ByteOrder;
import java.util.Arrays;
import jdk.incubator.vector.ByteVector;
import jdk.incubator.vector.FloatVector;
import jdk.incubator.vector.LongVector;
import jdk.incubator.vector.VectorSpecies;

/**
 * The kernels on the JDK's Vector API, for vectors of 256 or 512 bits. A helper method that takes
 * or returns a vector would allocate it, because the node's JIT options keep it from being inlined.
 */
final class SimdDistanceKernels extends DistanceKernels {
  private static final VectorSpecies<Long> LONGS = LongVector.SPECIES_PREFERRED;

  /** Four of these hold the {@link #SUM_COUNT} partial sums. */
  private static final VectorSpecies<Float> FLOATS = FloatVector.SPECIES_256;

  private static final ByteOrder ORDER = ByteOrder.LITTLE_ENDIAN;

  @Override
  public float computeProduct(float[] left, float[] right) {
    FloatVector sum0 = FloatVector.zero(FLOATS);
    FloatVector sum1 = FloatVector.zero(FLOATS);
    FloatVector sum2 = FloatVector.zero(FLOATS);
    FloatVector sum3 = FloatVector.zero(FLOATS);
    int i = 0;
    for (; i + SUM_COUNT <= left.length; i += SUM_COUNT) {
      sum0 =
          sum0.add(
              FloatVector.fromArray(FLOATS, left, i).mul(FloatVector.fromArray(FLOATS, right, i)));
      sum1 =
          sum1.add(
              FloatVector.fromArray(FLOATS, left, i + 8)
                  .mul(FloatVector.fromArray(FLOATS, right, i + 8)));
      sum2 =
          sum2.add(
              FloatVector.fromArray(FLOATS, left, i + 16)
                  .mul(FloatVector.fromArray(FLOATS, right, i + 16)));
      sum3 =
          sum3.add(
              FloatVector.fromArray(FLOATS, left, i + 24)
                  .mul(FloatVector.fromArray(FLOATS, right, i + 24)));
    }
    FloatVector sums = sum0.add(sum1).add(sum2.add(sum3));
    float low = (sums.lane(0) + sums.lane(1)) + (sums.lane(2) + sums.lane(3));
    float high = (sums.lane(4) + sums.lane(5)) + (sums.lane(6) + sums.lane(7));
    return finishProduct(left, right, i, low + high);
  }

  @Override
  public float computeSquaredDistance(float[] left, float[] right) {
    FloatVector sum0 = FloatVector.zero(FLOATS);
    FloatVector sum1 = FloatVector.zero(FLOATS);
    FloatVector sum2 = FloatVector.zero(FLOATS);
    FloatVector sum3 = FloatVector.zero(FLOATS);
    int i = 0;
    for (; i + SUM_COUNT <= left.length; i += SUM_COUNT) {
      FloatVector difference0 =
          FloatVector.fromArray(FLOATS, left, i).sub(FloatVector.fromArray(FLOATS, right, i));
      sum0 = sum0.add(difference0.mul(difference0));
      FloatVector difference1 =
          FloatVector.fromArray(FLOATS, left, i + 8)
              .sub(FloatVector.fromArray(FLOATS, right, i + 8));
      sum1 = sum1.add(difference1.mul(difference1));
      FloatVector difference2 =
          FloatVector.fromArray(FLOATS, left, i + 16)
              .sub(FloatVector.fromArray(FLOATS, right, i + 16));
      sum2 = sum2.add(difference2.mul(difference2));
      FloatVector difference3 =
          FloatVector.fromArray(FLOATS, left, i + 24)
              .sub(FloatVector.fromArray(FLOATS, right, i + 24));
      sum3 = sum3.add(difference3.mul(difference3));
    }
    FloatVector sums = sum0.add(sum1).add(sum2.add(sum3));
    float low = (sums.lane(0) + sums.lane(1)) + (sums.lane(2) + sums.lane(3));
    float high = (sums.lane(4) + sums.lane(5)) + (sums.lane(6) + sums.lane(7));
    return finishSquaredDistance(left, right, i, low + high);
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

  @Override
  void multiplyTransposed(long[][] words, long[] planes, long[] products) {
    int planeWords = planes.length / 4;
    Arrays.fill(products, 0);
    for (int word = 0; word < words.length; word++) {
      long[] codeWords = words[word];
      LongVector plane0 = LongVector.broadcast(LONGS, planes[word]);
      LongVector plane1 = LongVector.broadcast(LONGS, planes[planeWords + word]);
      LongVector plane2 = LongVector.broadcast(LONGS, planes[2 * planeWords + word]);
      LongVector plane3 = LongVector.broadcast(LONGS, planes[3 * planeWords + word]);
      for (int i = 0; i < products.length; i += LONGS.length()) {
        LongVector bits = LongVector.fromArray(LONGS, codeWords, i);
        LongVector sum = bits.and(plane3).lanewise(BIT_COUNT);
        sum = sum.add(sum).add(bits.and(plane2).lanewise(BIT_COUNT));
        sum = sum.add(sum).add(bits.and(plane1).lanewise(BIT_COUNT));
        sum = sum.add(sum).add(bits.and(plane0).lanewise(BIT_COUNT));
        sum.add(LongVector.fromArray(LONGS, products, i)).intoArray(products, i);
      }
    }
  }
}
