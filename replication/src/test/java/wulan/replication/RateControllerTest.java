package wulan.replication;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The feedback loop against a node whose searches slow down above a known recovery rate. */
final class RateControllerTest {
  private static final long MEGABYTE = 1 << 20;
  private static final double BASELINE_NANOS = 5e6;

  private final RateController controller = new RateController();

  @BeforeEach
  void learnBaseline() {
    for (int window = 0; window < 50; window++) {
      controller.updateRate(500, BASELINE_NANOS, 0);
    }
  }

  @Test
  void settlesNearTheRateAtWhichSearchesSlowDown() {
    List<Long> rates = new ArrayList<>();
    for (int window = 0; window < 300; window++) {
      long rate = controller.getBytesPerSecond();
      controller.updateRate(500, rate > 200 * MEGABYTE ? 3 * BASELINE_NANOS : BASELINE_NANOS, rate);
      rates.add(rate / MEGABYTE);
    }

    assertThat(rates.subList(100, 300)).allMatch(rate -> rate >= 95 && rate <= 225);
  }

  @Test
  void earlierOverloadDoesNotRaiseTheBaseline() {
    for (int window = 0; window < 5; window++) {
      controller.updateRate(500, 500 * BASELINE_NANOS, 0);
    }
    long rate = controller.getBytesPerSecond();

    controller.updateRate(500, 2 * BASELINE_NANOS, rate);

    assertThat(controller.getBytesPerSecond()).isLessThan(rate);
  }

  @Test
  void neverFallsBelowTheFloorAndAdaptsToAHigherLoad() {
    long lowestRate = Long.MAX_VALUE;
    for (int window = 0; window < 100; window++) {
      controller.updateRate(500, 2 * BASELINE_NANOS, controller.getBytesPerSecond());
      lowestRate = Math.min(lowestRate, controller.getBytesPerSecond());
    }

    assertThat(lowestRate).isEqualTo(RateController.MIN_BYTES_PER_SECOND);
    assertThat(controller.getBytesPerSecond()).isGreaterThan(100 * MEGABYTE);
  }

  @Test
  void withoutSearchesFollowsWhatTheDisksAchieve() {
    for (int window = 0; window < 20; window++) {
      controller.updateRate(0, 0, Math.min(500 * MEGABYTE, controller.getBytesPerSecond()));
    }

    assertThat(controller.getBytesPerSecond()).isEqualTo(1000 * MEGABYTE);
  }
}
