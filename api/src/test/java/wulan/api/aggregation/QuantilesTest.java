package wulan.api.aggregation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import java.util.Arrays;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import wulan.api.aggregation.AggregationResult.Centroids;

class QuantilesTest {
  private static final int COMPRESSION = 100;
  private static final int PART_SIZE = 4_000;

  @Test
  void estimatesSkewedPricesWithinQuarterPercentOfRank() {
    Random random = new Random(1);
    double[] prices = new double[50 * PART_SIZE];
    Arrays.setAll(prices, _ -> Math.exp(12 + 2 * random.nextGaussian()));
    Centroids centroids = new Centroids(ValueFormat.UNMAPPED, new double[0], new long[0]);
    long[] weights = new long[PART_SIZE];
    Arrays.fill(weights, 1);
    for (int start = 0; start < prices.length; start += PART_SIZE) {
      double[] part = Arrays.stream(prices, start, start + PART_SIZE).sorted().toArray();
      centroids =
          Quantiles.mergeCentroids(
              centroids, new Centroids(ValueFormat.UNMAPPED, part, weights), COMPRESSION);
    }
    Arrays.sort(prices);

    assertThat(centroids.means())
        .hasSizeLessThan(10 * COMPRESSION)
        .startsWith(prices[0])
        .endsWith(prices[prices.length - 1]);
    for (double percent : new double[] {0.1, 1, 25, 50, 75, 99, 99.9}) {
      double estimate = Quantiles.computeValue(createType(false), centroids, percent);
      double actualPercent =
          100.0 * Math.abs(Arrays.binarySearch(prices, estimate)) / prices.length;
      assertThat(actualPercent).isCloseTo(percent, within(0.25));
      assertThat(
              Quantiles.computeValue(
                  createType(true), centroids, prices[(int) (percent / 100 * prices.length)]))
          .isCloseTo(percent, within(0.25));
    }
  }

  private static AggregationType.Percentiles createType(boolean ranks) {
    return new AggregationType.Percentiles(
        new ValueSource("price"), ranks, List.of(), COMPRESSION, true);
  }
}
