package wulan.bench.report;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Base64;
import java.util.zip.DataFormatException;
import org.HdrHistogram.Histogram;

/** Operations on histograms of microseconds. */
final class Histograms {
  private static final int SIGNIFICANT_DIGITS = 2;

  private Histograms() {}

  static Histogram createHistogram() {
    return new Histogram(SIGNIFICANT_DIGITS);
  }

  static void recordNanos(Histogram histogram, long nanos) {
    histogram.recordValue(Math.max(0, nanos / 1000));
  }

  static double getPercentileMillis(Histogram histogram, double percentile) {
    return histogram.getValueAtPercentile(percentile) / 1000.0;
  }

  /** Returns HdrHistogram's compressed encoding in Base64. */
  static String encodeHistogram(Histogram histogram) {
    ByteBuffer buffer = ByteBuffer.allocate(histogram.getNeededByteBufferCapacity());
    int length = histogram.encodeIntoCompressedByteBuffer(buffer);
    return Base64.getEncoder().encodeToString(Arrays.copyOf(buffer.array(), length));
  }

  static Histogram decodeHistogram(String encoded) {
    try {
      return Histogram.decodeFromCompressedByteBuffer(
          ByteBuffer.wrap(Base64.getDecoder().decode(encoded)), 0);
    } catch (DataFormatException e) {
      throw new IllegalArgumentException(
          "encoded must be a compressed histogram, but was " + encoded, e);
    }
  }
}
