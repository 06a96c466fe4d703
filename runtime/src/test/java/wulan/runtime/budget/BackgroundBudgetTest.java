package wulan.runtime.budget;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import java.util.EnumMap;
import java.util.Map;
import org.junit.jupiter.api.Test;
import wulan.runtime.Nanos;
import wulan.runtime.RunQueueClock;
import wulan.runtime.budget.BackgroundBudget.Traffic;

/** The shares of classes that always have work, in virtual time. */
class BackgroundBudgetTest {
  private static final int BYTES_PER_SECOND = 32_000_000;
  private static final int STEP_BYTES = 100_000;
  private static final int RUN_SECONDS = 100;
  private static final double MIN_SHARE = PriorityBucket.MIN_SHARE;

  private long nowNanos = 1;
  private final BackgroundBudget budget = new BackgroundBudget(() -> nowNanos);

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
    budget.chargeCpu(WorkClass.MERGE, Nanos.ofSeconds(1), RunQueueClock.UNKNOWN);
    nowNanos += Nanos.ofMillis(1900);
    assertThat(budget.computeDelayNanos(WorkClass.MERGE)).isPositive();
    nowNanos += Nanos.ofMillis(200);
    assertThat(budget.computeDelayNanos(WorkClass.MERGE)).isZero();

    budget.chargeCpu(WorkClass.MERGE, Nanos.ofSeconds(1), RunQueueClock.UNKNOWN);
    budget.setLimits(Traffic.WRITES, BYTES_PER_SECOND, 0.5);
    assertThat(budget.computeDelayNanos(WorkClass.MERGE)).isZero();
  }

  @Test
  void workOnIdleProcessorsGetsThreeTimesTheLimit() {
    assertThat(measureCpuShare(WorkClass.ROUTINE_MERGE, 0)).isCloseTo(3, within(0.05));
    assertThat(measureCpuShare(WorkClass.FLUSH, 0)).isCloseTo(3, within(0.05));
  }

  @Test
  void routineWorkYieldsToTheThreadsThatItWaitsFor() {
    assertThat(measureCpuShare(WorkClass.ROUTINE_MERGE, 0.5)).isCloseTo(3 / 7.0, within(0.01));
    assertThat(measureCpuShare(WorkClass.ROUTINE_MERGE, 50)).isCloseTo(1 / 6.0, within(0.01));
    assertThat(measureCpuShare(WorkClass.OPTIMIZATION, 50)).isCloseTo(1 / 6.0, within(0.01));
  }

  @Test
  void otherWorkKeepsTheLimitOnSaturatedProcessors() {
    assertThat(measureCpuShare(WorkClass.MERGE, 50)).isCloseTo(1, within(0.02));
    assertThat(measureCpuShare(WorkClass.FLUSH, 50)).isCloseTo(1, within(0.02));
  }

  @Test
  void flushWaitsForNoBytes() {
    budget.setLimits(Traffic.SEARCHES, 1, 1);
    budget.chargeBytes(WorkClass.FLUSH, STEP_BYTES);

    assertThat(budget.computeDelayNanos(WorkClass.FLUSH)).isZero();
  }

  /** Returns the CPU time of a class that waits {@code waitFactor} times that, over the limit. */
  private double measureCpuShare(WorkClass workClass, double waitFactor) {
    double processorCount = 0.1;
    long sliceNanos = Nanos.ofMillis(1);
    budget.setLimits(Traffic.SEARCHES, BYTES_PER_SECOND, processorCount);
    int sliceCount = 0;
    for (int millis = 0; millis < RUN_SECONDS * 1000; millis++) {
      nowNanos += sliceNanos;
      if (budget.computeDelayNanos(workClass) == 0) {
        budget.chargeCpu(workClass, sliceNanos, (long) (waitFactor * sliceNanos));
        sliceCount++;
      }
    }
    return sliceCount / (RUN_SECONDS * 1000 * processorCount);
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
