package wulan.replication;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The feedback loop against a node whose noisy search latency depends on the recovery rate. */
final class RateControllerTest {
  private static final long MEGABYTE = 1 << 20;

  private final RateController controller = new RateController();
  private final SplittableRandom random = new SplittableRandom(1);

  @BeforeEach
  void learnBaseline() {
    for (int window = 0; window < 50; window++) {
      controller.updateRate(createWindow(1), 0);
    }
  }

  @Test
  void settlesNearTheRateThatSlowsSearchesByATenth() {
    List<Long> rates = new ArrayList<>();
    for (int window = 0; window < 300; window++) {
      long rate = controller.getBytesPerSecond();
      controller.updateRate(createWindow(1 + 0.1 * rate / (200 * MEGABYTE)), rate);
      rates.add(rate / MEGABYTE);
    }
    assertThat(rates.subList(150, 300)).allMatch(rate -> rate >= 150 && rate <= 280);
  }

  @Test
  void stallsThatAlsoHappenWithoutRecoveryDoNotLowerTheRate() {
    for (int window = 0; window < 200; window++) {
      controller.updateRate(
          createWindow(window % 4 == 0 ? 5 : 1), window < 50 ? 0 : controller.getBytesPerSecond());
    }
    assertThat(controller.getBytesPerSecond())
        .isGreaterThan(RateController.INITIAL_BYTES_PER_SECOND);
  }

  @Test
  void earlierOverloadDoesNotRaiseTheBaseline() {
    for (int window = 0; window < 3; window++) {
      controller.updateRate(createWindow(500), 0);
    }
    long rate = controller.getBytesPerSecond();
    controller.updateRate(createWindow(2), rate);
    assertThat(controller.getBytesPerSecond()).isLessThan(rate);
  }

  @Test
  void neverFallsBelowTheFloorAndAdaptsToAHigherLoad() {
    long lowestRate = Long.MAX_VALUE;
    for (int window = 0; window < 200; window++) {
      if (window % 5 == 4) {
        controller.addToBaseline(createWindow(2));
      }
      controller.updateRate(createWindow(2), controller.getBytesPerSecond());
      lowestRate = Math.min(lowestRate, controller.getBytesPerSecond());
    }
    assertThat(lowestRate).isEqualTo(RateController.MIN_BYTES_PER_SECOND);
    assertThat(controller.getBytesPerSecond()).isGreaterThan(100 * MEGABYTE);
  }

  @Test
  void withoutSearchesFollowsWhatTheDisksAchieve() {
    for (int window = 0; window < 20; window++) {
      controller.updateRate(new long[0], Math.min(500 * MEGABYTE, controller.getBytesPerSecond()));
    }
    assertThat(controller.getBytesPerSecond()).isEqualTo(1000 * MEGABYTE);
  }

  /** Returns log-normal latencies whose median is {@code slowdown} times 5 ms. */
  private long[] createWindow(double slowdown) {
    return LongStream.generate(() -> (long) (5e6 * slowdown * Math.exp(random.nextGaussian() / 2)))
        .limit(500)
        .sorted()
        .toArray();
  }
}
