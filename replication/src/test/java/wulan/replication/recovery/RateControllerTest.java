package wulan.replication.recovery;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** The feedback loop against a node whose noisy search latency depends on the recovery rate. */
final class RateControllerTest {
  private static final long MEGABYTE = 1 << 20;

  private final RateController controller = new RateController();
  private final SplittableRandom searchRandom = new SplittableRandom(1);
  private final SplittableRandom writeRandom = new SplittableRandom(2);

  @BeforeEach
  void learnBaseline() {
    for (int window = 0; window < 50; window++) {
      runWindow(1, 0);
    }
  }

  @Test
  void settlesNearTheRateThatSlowsSearchesByATenth() {
    List<Long> rates = new ArrayList<>();
    for (int window = 0; window < 300; window++) {
      long rate = controller.getBytesPerSecond();
      runWindow(1 + 0.1 * rate / (100 * MEGABYTE), rate);
      rates.add(rate / MEGABYTE);
    }
    assertThat(rates.subList(150, 300)).allMatch(rate -> rate >= 75 && rate <= 140);
  }

  /** The nominal rate of 128 MiB/s slows searches by 6.4%, which allows no higher rate. */
  @Test
  void settlesNearTheNominalRateIfOnlyAHigherOneSlowsSearchesByATenth() {
    List<Long> rates = new ArrayList<>();
    for (int window = 0; window < 300; window++) {
      long rate = controller.getBytesPerSecond();
      runWindow(1 + 0.1 * rate / (200 * MEGABYTE), rate);
      rates.add(rate / MEGABYTE);
    }
    assertThat(rates.subList(150, 300)).allMatch(rate -> rate >= 96 && rate <= 179);
  }

  @Test
  void yieldsToSearchesThatEvenALowRateSlows() {
    List<Long> rates = new ArrayList<>();
    for (int window = 0; window < 300; window++) {
      long rate = controller.getBytesPerSecond();
      runWindow(1 + 0.1 * rate / (15 * MEGABYTE), rate);
      rates.add(rate / MEGABYTE);
    }

    assertThat(rates.subList(20, 300)).allMatch(rate -> rate <= 25);
  }

  @Test
  void slowsNoSearchesAtTheStartOfARecoveryOrAfterAnIdlePeriod() {
    for (int window = 0; window < 300; window++) {
      long rate = window % 20 < 10 ? controller.getBytesPerSecond() : 0;
      assertThat(rate).as("the rate in window %d", window).isLessThanOrEqualTo(25 * MEGABYTE);
      runWindow(1 + 0.1 * rate / (15 * MEGABYTE), rate);
    }
  }

  @Test
  void fallsBelowTheRateThatASaturatedNodeAchievesWithinThreeWindows() {
    for (int window = 0; window < 150; window++) {
      runWindow(1, controller.getBytesPerSecond());
    }
    assertThat(controller.getBytesPerSecond()).isGreaterThan(100 * MEGABYTE);

    for (int window = 0; window < 3; window++) {
      runWindow(3, 20 * MEGABYTE);
    }

    assertThat(controller.getBytesPerSecond()).isLessThan(20 * MEGABYTE);
  }

  @Test
  @ExpectedToFail("a baseline from a busier period hides the slowdown")
  void yieldsToSearchesAfterTheirLoadHasFallen() {
    for (int window = 0; window < 7; window++) {
      runWindow(2, 0);
    }
    for (int window = 0; window < 10; window++) {
      long rate = controller.getBytesPerSecond();
      assertThat(rate).isLessThanOrEqualTo(25 * MEGABYTE);
      runWindow(1 + 0.1 * rate / (15 * MEGABYTE), rate);
    }
  }

  @Test
  void stallsThatAlsoHappenWithoutRecoveryDoNotLowerTheRate() {
    for (int window = 0; window < 200; window++) {
      runWindow(window % 4 == 0 ? 5 : 1, window < 50 ? 0 : controller.getBytesPerSecond());
    }
    assertThat(controller.getBytesPerSecond())
        .isGreaterThan(RateController.NOMINAL_BYTES_PER_SECOND);
  }

  @Test
  void earlierOverloadDoesNotRaiseTheBaseline() {
    for (int window = 0; window < 3; window++) {
      runWindow(500, 0);
    }
    long rate = controller.getBytesPerSecond();
    runWindow(2, rate);
    assertThat(controller.getBytesPerSecond()).isLessThan(rate);
  }

  @Test
  void neverFallsBelowTheFloorAndAdaptsToAHigherLoad() {
    long lowestRate = Long.MAX_VALUE;
    for (int window = 0; window < 200; window++) {
      if (window % 5 == 4) {
        closeWindow(2, 1);
        controller.addWindowToBaseline();
      }
      runWindow(2, controller.getBytesPerSecond());
      lowestRate = Math.min(lowestRate, controller.getBytesPerSecond());
    }
    assertThat(lowestRate).isEqualTo(RateController.MIN_BYTES_PER_SECOND);
    assertThat(controller.getBytesPerSecond()).isGreaterThan(100 * MEGABYTE);
  }

  @Test
  void withoutSearchesFollowsWhatTheDisksAchieve() {
    for (int window = 0; window < 20; window++) {
      controller.closeWindow();
      controller.updateRate(Math.min(500 * MEGABYTE, controller.getBytesPerSecond()));
    }
    assertThat(controller.getBytesPerSecond()).isEqualTo(1000 * MEGABYTE);
  }

  @Test
  void slowWritesLowerTheRateWhileSearchesAreUnaffected() {
    List<Long> rates = new ArrayList<>();
    for (int window = 0; window < 300; window++) {
      long rate = controller.getBytesPerSecond();
      closeWindow(1, 1 + 0.5 * rate / (80 * MEGABYTE));
      controller.updateRate(rate);
      rates.add(rate / MEGABYTE);
    }
    assertThat(rates.subList(150, 300)).allMatch(rate -> rate >= 60 && rate <= 110);
  }

  private void runWindow(double searchSlowdown, long usedBytesPerSecond) {
    closeWindow(searchSlowdown, 1);
    controller.updateRate(usedBytesPerSecond);
  }

  /** Records log-normal latencies, whose medians are multiples of 5 ms and of 15 ms. */
  private void closeWindow(double searchSlowdown, double writeSlowdown) {
    for (int i = 0; i < 500; i++) {
      controller.searches.recordLatency(drawLatency(searchRandom, 5e6 * searchSlowdown));
      controller.writes.recordLatency(drawLatency(writeRandom, 15e6 * writeSlowdown));
    }
    controller.closeWindow();
  }

  private static long drawLatency(SplittableRandom random, double medianNanos) {
    return (long) (medianNanos * Math.exp(random.nextGaussian() / 2));
  }
}
