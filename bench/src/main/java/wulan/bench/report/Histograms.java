package wulan.bench.report;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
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

  static void describeHistogram(ObjectNode json, Histogram histogram) {
    json.put("count", histogram.getTotalCount());
    json.put("p50_ms", getPercentileMillis(histogram, 50));
    json.put("p90_ms", getPercentileMillis(histogram, 90));
    json.put("p99_ms", getPercentileMillis(histogram, 99));
    json.put("p999_ms", getPercentileMillis(histogram, 99.9));
    json.put("max_ms", getPercentileMillis(histogram, 100));
    json.put("histogram", encodeHistogram(histogram));
  }

  static void addDescription(Histogram target, JsonNode description) {
    // The result of an older generator lacks the kinds of operation that it does not send.
    if (!description.isMissingNode()) {
      target.add(decodeHistogram(description.path("histogram").asText()));
    }
  }

  /** Returns HdrHistogram's compressed encoding in Base64. */
  private static String encodeHistogram(Histogram histogram) {
    ByteBuffer buffer = ByteBuffer.allocate(histogram.getNeededByteBufferCapacity());
    int length = histogram.encodeIntoCompressedByteBuffer(buffer);
    return Base64.getEncoder().encodeToString(Arrays.copyOf(buffer.array(), length));
  }

  private static Histogram decodeHistogram(String encoded) {
    try {
      return Histogram.decodeFromCompressedByteBuffer(
          ByteBuffer.wrap(Base64.getDecoder().decode(encoded)), 0);
    } catch (DataFormatException e) {
      throw new IllegalArgumentException(
          "encoded must be a compressed histogram, but was " + encoded, e);
    }
  }
}
