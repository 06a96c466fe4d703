package wulan.bench.vector;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.nio.ByteOrder;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** The rows of a matrix of 16-bit or 32-bit floats in NumPy's file format. Thread-safe. */
public final class Embeddings {
  private static final Pattern HEADER =
      Pattern.compile(
          "(?s).NUMPY.{4}\\{'descr': '<f([24])', 'fortran_order': False, 'shape': \\((\\d+), (\\d+)\\), }\\s*\n");
  private static final int MAX_HEADER_BYTES = 256;
  private static final ValueLayout.OfShort SHORT =
      ValueLayout.JAVA_SHORT_UNALIGNED.withOrder(ByteOrder.LITTLE_ENDIAN);
  private static final ValueLayout.OfFloat FLOAT =
      ValueLayout.JAVA_FLOAT_UNALIGNED.withOrder(ByteOrder.LITTLE_ENDIAN);

  /** A request has this many digits after the decimal point of each component. */
  private static final float PRECISION = 10_000;

  private final MemorySegment values;
  private final int valueBytes;
  private final int rowCount;
  private final int dimension;

  public Embeddings(Path file) throws IOException {
    MemorySegment memory;
    try (FileChannel channel = FileChannel.open(file)) {
      memory = channel.map(FileChannel.MapMode.READ_ONLY, 0, channel.size(), Arena.ofAuto());
    }
    MemorySegment start = memory.asSlice(0, Math.min(memory.byteSize(), MAX_HEADER_BYTES));
    Matcher header = HEADER.matcher(new String(start.toArray(ValueLayout.JAVA_BYTE), ISO_8859_1));
    if (!header.lookingAt()) {
      throw new IllegalArgumentException(
          file + " must be a two-dimensional .npy file of float16 or float32 values in row order");
    }
    valueBytes = Integer.parseInt(header.group(1));
    rowCount = Integer.parseInt(header.group(2));
    dimension = Integer.parseInt(header.group(3));
    long dataBytes = (long) valueBytes * rowCount * dimension;
    if (memory.byteSize() < 10 + dataBytes) {
      throw new IllegalArgumentException(
          file + " is truncated: it has under " + rowCount + " rows");
    }
    values = memory.asSlice(memory.byteSize() - dataBytes);
  }

  int getRowCount() {
    return rowCount;
  }

  int getDimension() {
    return dimension;
  }

  /** Returns a row, normalized and then rounded as {@link #appendVector} writes it. */
  float[] readVector(int row) {
    float[] vector = new float[dimension];
    for (int i = 0; i < dimension; i++) {
      long index = (long) row * dimension + i;
      vector[i] =
          valueBytes == Float.BYTES
              ? values.getAtIndex(FLOAT, index)
              : Float.float16ToFloat(values.getAtIndex(SHORT, index));
    }
    float factor = (float) (PRECISION / Math.sqrt(computeProduct(vector, vector)));
    for (int i = 0; i < dimension; i++) {
      vector[i] = Math.round(vector[i] * factor) / PRECISION;
    }
    return vector;
  }

  /** Appends a row as a JSON array. */
  void appendVector(int row, StringBuilder json) {
    char separator = '[';
    for (float value : readVector(row)) {
      int units = Math.round(Math.abs(value) * PRECISION);
      json.append(separator).append(value < 0 ? "-" : "").append(units / (int) PRECISION);
      // The leading 1 keeps the zeros of the fraction, and becomes the decimal point.
      int pointIndex = json.length();
      json.append((int) PRECISION + units % (int) PRECISION).setCharAt(pointIndex, '.');
      separator = ',';
    }
    json.append(']');
  }

  static double computeProduct(float[] left, float[] right) {
    double sum = 0;
    for (int i = 0; i < left.length; i++) {
      sum += left[i] * right[i];
    }
    return sum;
  }

  static double computeCosine(float[] left, float[] right) {
    return computeProduct(left, right)
        / Math.sqrt(computeProduct(left, left) * computeProduct(right, right));
  }
}
