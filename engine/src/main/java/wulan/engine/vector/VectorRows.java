package wulan.engine.vector;

import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.nio.ByteOrder;
import wulan.runtime.WulanException;
import wulan.state.mapping.VectorFormat;
import wulan.state.mapping.VectorFormat.Encoding;

/**
 * Converts between vectors and their stored <em>rows</em>. A row has a little-endian float for each
 * component, or else a signed byte for each component and then the float that scales them.
 */
public final class VectorRows {
  private static final ValueLayout.OfFloat FLOAT =
      ValueLayout.JAVA_FLOAT_UNALIGNED.withOrder(ByteOrder.LITTLE_ENDIAN);

  /** Below this length, no distance or product of two vectors overflows a float. */
  private static final float MAX_LENGTH = 1e18f;

  /** Above this length, the squared length of a vector is a normal float. */
  private static final float MIN_COSINE_LENGTH = 1e-18f;

  private VectorRows() {}

  public static int getRowBytes(VectorFormat format) {
    return format.encoding() == Encoding.FLOAT
        ? Float.BYTES * format.dimension()
        : format.dimension() + Float.BYTES;
  }

  /** Throws a 400 unless {@code actual} is the dimension of {@code format}. */
  public static void checkDimension(VectorFormat format, int actual) {
    if (actual != format.dimension()) {
      throw WulanException.createIllegalArgument(
          "Vector dimension mismatch. Expected: " + format.dimension() + ", Given: " + actual);
    }
  }

  /**
   * Throws a 400 unless {@code vector} can be stored in, or searched in, a field of {@code format}.
   */
  public static void checkVector(VectorFormat format, float[] vector) {
    checkDimension(format, vector.length);
    for (int i = 0; i < vector.length; i++) {
      if (!Float.isFinite(vector[i])) {
        throw WulanException.createIllegalArgument(
            "vector element %d must be a finite float, but was [%s]".formatted(i, vector[i]));
      } else if (format.encoding() == Encoding.BYTE && vector[i] != (byte) vector[i]) {
        throw WulanException.createIllegalArgument(
            "with [data_type] [byte], vector element %d must be an integer from -128 to 127, but was [%s]"
                .formatted(i, vector[i]));
      }
    }
    double length = Math.sqrt(DistanceKernels.INSTANCE.computeProduct(vector, vector));
    if (length > MAX_LENGTH) {
      throw WulanException.createIllegalArgument(
          "the length of a vector must be at most " + MAX_LENGTH + ", but was [" + length + "]");
    } else if (format.space() == VectorFormat.Space.COSINESIMIL && length < MIN_COSINE_LENGTH) {
      throw WulanException.createIllegalArgument(
          "zero vector is not supported when space type is [cosinesimil]");
    }
  }

  /** Returns the row of {@code vector}, which has passed {@link #checkVector}. */
  public static byte[] encodeRow(VectorFormat format, float[] vector) {
    byte[] row = new byte[getRowBytes(format)];
    MemorySegment memory = MemorySegment.ofArray(row);
    if (format.encoding() == Encoding.FLOAT) {
      MemorySegment.copy(vector, 0, memory, FLOAT, 0, vector.length);
      return row;
    }
    float maxMagnitude = Float.MIN_NORMAL * Byte.MAX_VALUE;
    for (float value : vector) {
      maxMagnitude = Math.max(maxMagnitude, Math.abs(value));
    }
    float scale = format.encoding() == Encoding.BYTE ? 1 : maxMagnitude / Byte.MAX_VALUE;
    for (int i = 0; i < vector.length; i++) {
      row[i] = (byte) Math.round(vector[i] / scale);
    }
    memory.set(FLOAT, vector.length, scale);
    return row;
  }

  /** Sets {@code vector} to the values of {@code row}. */
  static void decodeRow(VectorFormat format, MemorySegment row, float[] vector) {
    if (format.encoding() == Encoding.FLOAT) {
      MemorySegment.copy(row, FLOAT, 0, vector, 0, vector.length);
    } else {
      DistanceKernels.INSTANCE.scaleBytes(row, row.get(FLOAT, vector.length), vector);
    }
  }
}
