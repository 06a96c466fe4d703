package wulan.runtime.budget;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import java.util.EnumMap;
import java.util.Map;
import java.util.function.DoubleSupplier;
import org.junit.jupiter.api.Test;
import wulan.runtime.Nanos;
import wulan.runtime.budget.BackgroundBudget.Traffic;

/** The shares of classes that always have work, in virtual time. */
class BackgroundBudgetTest {
  private static final int BYTES_PER_SECOND = 32_000_000;
  private static final int STEP_BYTES = 100_000;
  private static final int RUN_SECONDS = 100;
  private static final double MIN_SHARE = PriorityBucket.MIN_SHARE;

  private long nowNanos = 1;
  private DoubleSupplier idleMeter = () -> Double.NaN;
  private final BackgroundBudget budget =
      new BackgroundBudget(() -> nowNanos, () -> idleMeter.getAsDouble());

  @Test
  void highestClassGetsAllButTheMinimumSharesOfTheOthers() {
    budget.setLimits(Traffic.WRITES, BYTES_PER_SECOND, 1);

    Map<WorkClass, Double> shares =
        measureShares(
            WorkClass.OPTIMIZATION,
            WorkClass.MERGE,
            WorkClass.REBUILD,
            WorkClass.SOLE_COPY_REBUILD);

    assertThat(shares.remove(WorkClass.SOLE_COPY_REBUILD))
        .isCloseTo(1 - 3 * MIN_SHARE, within(0.005));
    assertThat(shares.values())
        .hasSize(3)
        .allSatisfy(share -> assertThat(share).isCloseTo(MIN_SHARE, within(0.002)));
  }

  @Test
  void lowClassAloneGetsTheWholeRate() {
    budget.setLimits(Traffic.WRITES, BYTES_PER_SECOND, 1);

    assertThat(measureShares(WorkClass.OPTIMIZATION).get(WorkClass.OPTIMIZATION))
        .isCloseTo(1, within(0.005));
  }

  @Test
  void nodeWithoutTrafficLimitsOnlyTheScrubber() {
    budget.setLimits(Traffic.NONE, BYTES_PER_SECOND, 1);

    Map<WorkClass, Double> shares = measureShares(WorkClass.MERGE, WorkClass.SCRUB);

    assertThat(shares.get(WorkClass.MERGE)).isEqualTo(1000.0 * STEP_BYTES / BYTES_PER_SECOND);
    assertThat(shares.get(WorkClass.SCRUB)).isCloseTo(MIN_SHARE, within(0.002));
  }

  @Test
  void urgentWorkNeverWaitsAndDelaysOnlyLowerClassesForALimitedTime() {
    budget.setLimits(Traffic.WRITES, BYTES_PER_SECOND, 1);

    Map<WorkClass, Double> shares = measureShares(WorkClass.URGENT, WorkClass.MERGE);
    assertThat(shares.get(WorkClass.URGENT)).isEqualTo(1000.0 * STEP_BYTES / BYTES_PER_SECOND);
    assertThat(shares.get(WorkClass.MERGE)).isCloseTo(MIN_SHARE, within(0.002));

    assertThat(measureShares(WorkClass.MERGE).get(WorkClass.MERGE)).isCloseTo(0.99, within(0.005));
    assertThat(measureShares(WorkClass.URGENT, WorkClass.REBUILD).get(WorkClass.REBUILD))
        .isCloseTo(1 - MIN_SHARE, within(0.005));
  }

  @Test
  void cpuTimeIsLimitedOnlyBesideSearches() {
    budget.setLimits(Traffic.SEARCHES, BYTES_PER_SECOND, 0.5);
    nowNanos += Nanos.ofSeconds(1); // Each class collects its burst.
    budget.chargeCpu(WorkClass.MERGE, Nanos.ofSeconds(1));
    nowNanos += Nanos.ofMillis(1900);
    assertThat(budget.computeDelayNanos(WorkClass.MERGE)).isPositive();
    nowNanos += Nanos.ofMillis(200);
    assertThat(budget.computeDelayNanos(WorkClass.MERGE)).isZero();

    budget.chargeCpu(WorkClass.MERGE, Nanos.ofSeconds(1));
    budget.setLimits(Traffic.WRITES, BYTES_PER_SECOND, 0.5);
    assertThat(budget.computeDelayNanos(WorkClass.MERGE)).isZero();
  }

  @Test
  void workOnIdleProcessorsGetsThreeTimesTheLimit() {
    assertThat(measureCpuShare(WorkClass.ROUTINE_MERGE, 0, RUN_SECONDS * 1000))
        .isCloseTo(0.75, within(0.01));
  }

  @Test
  void workLeavesASixthOfTheProcessorsIdle() {
    for (double requestShare : new double[] {0.3, 0.5, 0.7}) {
      assertThat(measureCpuShare(WorkClass.ROUTINE_MERGE, requestShare, RUN_SECONDS * 1000))
          .isCloseTo(0.83 - requestShare, within(0.02));
    }
  }

  @Test
  void workKeepsAMinimumShareOfSaturatedProcessors() {
    Map.of(WorkClass.ROUTINE_MERGE, 0.25 / 6, WorkClass.MERGE, 0.25 / 2, WorkClass.FLUSH, 0.25)
        .forEach(
            (workClass, share) ->
                assertThat(measureCpuShare(workClass, 1, RUN_SECONDS * 1000))
                    .isCloseTo(share, within(0.005)));
  }

  @Test
  void workAfterALongPauseDoesNotSaturateTheProcessors() {
    measureCpuShare(WorkClass.ROUTINE_MERGE, 0, 5000);
    nowNanos += Nanos.ofSeconds(60);

    assertThat(measureCpuShare(WorkClass.ROUTINE_MERGE, 0.7, 500)).isLessThan(0.15);
  }

  @Test
  void flushWaitsForNoBytes() {
    budget.setLimits(Traffic.SEARCHES, 1, 1);
    budget.chargeBytes(WorkClass.FLUSH, STEP_BYTES);

    assertThat(budget.computeDelayNanos(WorkClass.FLUSH)).isZero();
  }

  /** Returns the class's share of one processor, of which requests take {@code requestShare}. */
  private double measureCpuShare(WorkClass workClass, double requestShare, int durationMillis) {
    long sliceNanos = Nanos.ofMillis(1);
    budget.setLimits(Traffic.SEARCHES, BYTES_PER_SECOND, 0.25);
    int[] sliceCount = {0};
    long[] sample = {0, 0};
    idleMeter =
        () -> {
          double usedShare =
              (double) (sliceCount[0] - sample[0]) * sliceNanos / (nowNanos - sample[1]);
          sample[0] = sliceCount[0];
          sample[1] = nowNanos;
          return Math.max(0, 1 - requestShare - usedShare);
        };
    for (int millis = 0; millis < durationMillis; millis++) {
      nowNanos += sliceNanos;
      if (budget.computeDelayNanos(workClass) == 0) {
        sliceCount[0]++;
        budget.chargeCpu(workClass, sliceNanos);
      }
    }
    return (double) sliceCount[0] / durationMillis;
  }

  @Test
  void raisedRateAppliesToAnExistingDebt() {
    budget.setLimits(Traffic.WRITES, 1, 1);
    budget.chargeBytes(WorkClass.TRANSFER, STEP_BYTES);

    budget.setLimits(Traffic.WRITES, BYTES_PER_SECOND, 1);
    nowNanos += Nanos.ofMillis(100); // The higher classes first collect their bursts.

    assertThat(budget.computeDelayNanos(WorkClass.TRANSFER)).isZero();
  }

  /** Each class takes a step in every millisecond in which it may. Returns shares of the rate. */
  private Map<WorkClass, Double> measureShares(WorkClass... workClasses) {
    Map<WorkClass, Double> shares = new EnumMap<>(WorkClass.class);
    for (int millis = 0; millis < RUN_SECONDS * 1000; millis++) {
      nowNanos += Nanos.ofMillis(1);
      for (WorkClass workClass : workClasses) {
        if (budget.computeDelayNanos(workClass) == 0) {
          budget.chargeBytes(workClass, STEP_BYTES);
          shares.merge(workClass, (double) STEP_BYTES, Double::sum);
        }
      }
    }
    shares.replaceAll((_, byteCount) -> byteCount / RUN_SECONDS / BYTES_PER_SECOND);
    return shares;
  }
}
