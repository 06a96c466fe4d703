package wulan.bench.run;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.DoublePredicate;
import org.junit.jupiter.api.Test;

class MaxRateSearchTest {
  private final AtomicInteger stepCount = new AtomicInteger(1);

  @Test
  void convergesFromBelow() {
    assertThat(findMaxRate(500, rate -> rate <= 7000)).isBetween(7000 / 1.05, 7000.0);
  }

  @Test
  void convergesFromAbove() {
    assertThat(findMaxRate(500, rate -> rate <= 70)).isBetween(70 / 1.05, 70.0);
  }

  @Test
  void exceedsRatesThatFailedWhileTheServerWasCold() {
    assertThat(findMaxRate(500, rate -> rate <= (stepCount.get() < 6 ? 510 : 1000)))
        .isBetween(1000 / 1.05, 1000.0);
  }

  @Test
  void returnsZeroIfNoRatePasses() {
    assertThat(findMaxRate(500, _ -> false)).isZero();
  }

  @Test
  void limitsStepsToMaxFactor() {
    assertThat(
            MaxRateSearch.findMaxRate(64, 2.25, () -> stepCount.getAndIncrement() < 4, _ -> true))
        .isEqualTo(64 * 1.5 * 2.25 * 2.25);
  }

  private double findMaxRate(double startRate, DoublePredicate isWithinBounds) {
    return MaxRateSearch.findMaxRate(
        startRate, 2, () -> stepCount.getAndIncrement() < 16, isWithinBounds);
  }
}
