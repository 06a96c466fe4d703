package wulan.bench.run;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.atomic.AtomicInteger;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;
import org.junit.jupiter.api.Test;

class MaxRateSearchTest {
  @Property
  void findsTheLimitWithinTenPercent(@ForAll @IntRange(min = 20, max = 30_000) int limit) {
    assertThat(MaxRateSearch.findMaxRate(500, 12, rate -> rate <= limit))
        .isBetween(limit / 1.1, (double) limit);
  }

  @Test
  void continuesPastOneSpuriousFailure() {
    AtomicInteger stepCount = new AtomicInteger();
    double maxRate =
        MaxRateSearch.findMaxRate(
            500, 14, rate -> stepCount.incrementAndGet() != 2 && rate <= 1800);
    assertThat(maxRate).isBetween(1800 / 1.1, 1800.0);
  }

  @Test
  void returnsZeroIfNoRatePasses() {
    assertThat(MaxRateSearch.findMaxRate(500, 5, _ -> false)).isZero();
  }
}
