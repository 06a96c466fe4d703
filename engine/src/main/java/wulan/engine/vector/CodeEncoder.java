package wulan.engine.vector;

import java.lang.foreign.MemorySegment;
import java.util.function.IntFunction;
import wulan.state.mapping.VectorFormat;
import wulan.state.mapping.VectorFormat.Space;

/**
 * Computes the one-bit <em>codes</em> from which {@link CodeQuery} bounds similarities, by the
 * method of RaBitQ (Gao and Long, 2024). Used by one thread.
 *
 * <p>A vector's <em>residual</em> is its difference from a center, after the {@link Rotation}. A
 * code has the sign bits of the residual, a word with the floats <em>scale</em> (low half) and
 * <em>offset</em>, and a word with the number of set bits (low half) and the float <em>error</em>.
 * The residual's product with a unit vector {@code u} is estimated as scale times the product of
 * the signs and {@code u}, with a standard deviation of error. Offset is the part of a similarity
 * that does not depend on the query.
 */
public final class CodeEncoder {
  /** The words of a code after its bits. */
  static final int TERM_WORDS = 2;

  /** Fewer vectors give no good center, and are cheap to score exactly. */
  private static final int MIN_VECTOR_COUNT = 64;

  /** A shorter vector is scored as fast as its code. */
  private static final int MIN_DIMENSION = 32;

  private static final int MAX_CENTER_SAMPLE_COUNT = 1024;

  private final VectorFormat format;
  private final Rotation rotation;
  private final float[] center;
  private final float[] vector;
  private final float[] rotated;
  private final float[] scratch;

  /** {@code center} is rotated, and is not modified afterwards. */
  CodeEncoder(VectorFormat format, float[] center) {
    this.format = format;
    this.center = center;
    rotation = Rotation.getRotation(format.dimension());
    vector = new float[format.dimension()];
    rotated = new float[center.length];
    scratch = new float[center.length];
  }

  /** Returns whether a column of {@code vectorCount} vectors has codes. */
  public static boolean needsCodes(VectorFormat format, int vectorCount) {
    return vectorCount >= MIN_VECTOR_COUNT && format.dimension() >= MIN_DIMENSION;
  }

  static CodeEncoder createUncentered(VectorFormat format) {
    return new CodeEncoder(format, new float[Rotation.getLength(format.dimension())]);
  }

  /** Returns an encoder whose center is the mean of a sample of {@code rowCount} rows. */
  public static CodeEncoder createEncoder(
      VectorFormat format, int rowCount, IntFunction<MemorySegment> rowLoader) {
    CodeEncoder encoder = createUncentered(format);
    float[] center = encoder.center;
    int sampleCount = Math.min(rowCount, MAX_CENTER_SAMPLE_COUNT);
    for (int sample = 0; sample < sampleCount; sample++) {
      float[] rotated =
          encoder.rotateRow(rowLoader.apply((int) ((long) sample * rowCount / sampleCount)));
      for (int i = 0; i < center.length; i++) {
        center[i] += rotated[i] / sampleCount;
      }
    }
    return encoder;
  }

  public static int getCodeWords(VectorFormat format) {
    return Rotation.getLength(format.dimension()) / Long.SIZE + TERM_WORDS;
  }

  /** Do not modify. */
  public float[] getCenter() {
    return center;
  }

  /** Writes the code of {@code row} to {@code codes}, from index {@code start} on. */
  public void encodeRow(MemorySegment row, long[] codes, int start) {
    encodeRotated(rotateRow(row), codes, start);
  }

  /** As {@link #encodeRow} for a result of {@link #rotateRow}. */
  void encodeRotated(float[] values, long[] codes, int start) {
    float[] residual = scratch;
    for (int i = 0; i < residual.length; i++) {
      residual[i] = values[i] - center[i];
    }
    int bitWords = residual.length / Long.SIZE;
    int bitCount = 0;
    float magnitudeSum = 0;
    for (int word = 0; word < bitWords; word++) {
      long negativeBits = 0;
      for (int bit = 0; bit < Long.SIZE; bit++) {
        float value = residual[word * Long.SIZE + bit];
        negativeBits |= (long) (Float.floatToRawIntBits(value) >>> 31) << bit;
        magnitudeSum += Math.abs(value);
      }
      codes[start + word] = ~negativeBits;
      bitCount += Long.bitCount(~negativeBits);
    }
    float squaredLength = DistanceKernels.INSTANCE.computeProduct(residual, residual);
    double scale = magnitudeSum == 0 ? 0 : squaredLength / magnitudeSum;
    double variance = (scale * scale * residual.length - squaredLength) / (residual.length - 1);
    float offset =
        format.space() == Space.INNERPRODUCT
            ? DistanceKernels.INSTANCE.computeProduct(residual, center)
            : -squaredLength / 2;
    codes[start + bitWords] = packHalves(Float.floatToRawIntBits((float) scale), offset);
    codes[start + bitWords + 1] = packHalves(bitCount, (float) Math.sqrt(Math.max(0, variance)));
  }

  /** Returns the rotated vector of {@code row}, in a buffer that the next call overwrites. */
  float[] rotateRow(MemorySegment row) {
    VectorRows.decodeRow(format, row, vector);
    return rotateVector(vector);
  }

  /** As {@link #rotateRow}. In the space {@code cosinesimil}, the result has the length 1. */
  float[] rotateVector(float[] values) {
    rotation.rotateVector(values, rotated, scratch);
    if (format.space() == Space.COSINESIMIL) {
      float factor =
          (float) (1 / Math.sqrt(DistanceKernels.INSTANCE.computeProduct(values, values)));
      for (int i = 0; i < rotated.length; i++) {
        rotated[i] *= factor;
      }
    }
    return rotated;
  }

  private static long packHalves(int low, float high) {
    return Integer.toUnsignedLong(low) | (long) Float.floatToRawIntBits(high) << Integer.SIZE;
  }
}
