package wulan.engine.store.shared;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class BuildPolicyTest {
  private static final int DOC_COUNT = 1_000_000;

  private final SharedLimits limits = SharedLimits.createDefault(1 << 30, 64 << 20);
  private final BuildPolicy policy = new BuildPolicy(limits);

  /** The searches of each period save 1,000 units, and its writes cost {@code writeUnits}. */
  private void runPeriods(int periodCount, int writeUnits) {
    for (int period = 0; period < periodCount; period++) {
      for (int search = 0; search < 100; search++) {
        policy.recordSearch(11);
      }
      policy.recordWrite(writeUnits * limits.writeBytesPerSearch());
      policy.endPeriod();
    }
  }

  @Test
  void onlyTheFirstBuildStartsWhileWritesOutweighTheServedSearches() {
    runPeriods(1, 3000);
    assertThat(policy.shouldBuild(DOC_COUNT)).isTrue();
    runPeriods(300, 3000);
    assertThat(policy.shouldDrop(DOC_COUNT)).isTrue();

    policy.recordDrop();
    policy.resetBalance();

    runPeriods(100, 3000);
    assertThat(policy.shouldBuild(DOC_COUNT)).isFalse();
    runPeriods(3, 500);
    assertThat(policy.shouldBuild(DOC_COUNT)).isTrue();
  }

  @Test
  void bulkLoadWithFewSearchesStartsNoBuild() {
    runPeriods(100, 20_000);

    assertThat(policy.shouldBuild(DOC_COUNT)).isFalse();
  }
}
