package wulan.api.aggregation;

import static org.assertj.core.api.Assertions.assertThat;

import java.math.BigDecimal;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import wulan.api.aggregation.AggregationResult.Stats;

class ExactSumTest {
  @Test
  void roundsMergedPartsLikeTheExactSum() {
    SplittableRandom random = new SplittableRandom(1);
    for (int trial = 0; trial < 20_000; trial++) {
      Stats[] parts = {
        Stats.createEmpty(ValueFormat.UNMAPPED), Stats.createEmpty(ValueFormat.UNMAPPED)
      };
      BigDecimal expected = BigDecimal.ZERO;
      for (int remaining = random.nextInt(1, 12); remaining > 0; remaining--) {
        // Short mantissas cause ties and cancellations.
        double mantissa = trial % 2 == 0 ? random.nextInt(-2, 3) : random.nextDouble(-1, 1);
        double value = Math.scalb(mantissa, 53 * random.nextInt(-2, 3) + random.nextInt(2));
        int part = random.nextInt(2);
        parts[part] = parts[part].addValue(value);
        expected = expected.add(new BigDecimal(value));
      }
      assertThat(parts[0].addStats(parts[1]).sum()).isEqualTo(expected.doubleValue());
    }
  }

  @Test
  void keepsAnOverflow() {
    ExactSum sum = new ExactSum().addValue(0.1).addValue(1e308).addValue(1e308).addValue(-1);
    assertThat(sum.roundSum()).isEqualTo(Double.POSITIVE_INFINITY);
    assertThat(sum.computeResiduals()).isEmpty();
  }
}
