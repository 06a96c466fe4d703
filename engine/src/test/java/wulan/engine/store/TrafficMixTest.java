package wulan.engine.store;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import wulan.engine.store.MergePlanner.Goal;

class TrafficMixTest {
  private final TrafficMix mix = new TrafficMix();

  @Test
  void ownSearchesAreFrequentOnlyAfterABurstHasLasted() {
    TrafficMix ownMix = new TrafficMix();
    int periodCount = 0;
    for (boolean isFrequent = false; !isFrequent; periodCount++) {
      for (int search = 0; search < 500; search++) {
        isFrequent = ownMix.recordOwnSearch(170_000);
      }
      ownMix.endPeriod();
    }
    assertThat(periodCount).isBetween(60, 120);
  }

  @Test
  void followsTheSearchesForEachWrite() {
    assertThat(runPeriods(40, 10, 10)).isEqualTo(Goal.CHEAP_WRITES);
    assertThat(runPeriods(40, 40, 10)).isEqualTo(Goal.FEW_SEGMENTS);
    assertThat(runPeriods(40, 200, 10)).isEqualTo(Goal.CHEAP_SEARCHES);
    assertThat(runPeriods(40, 0, 0)).isEqualTo(Goal.CHEAP_SEARCHES);
  }

  @Test
  void forgetsABulkLoadRegardlessOfItsSize() {
    runPeriods(100, 0, 1_000_000);

    assertThat(runPeriods(30, 40, 2)).isEqualTo(Goal.CHEAP_SEARCHES);
  }

  private Goal runPeriods(int periodCount, int searchCount, int writeCount) {
    for (int period = 0; period < periodCount; period++) {
      for (int search = 0; search < searchCount; search++) {
        mix.recordSearch();
      }
      mix.recordWrites(writeCount);
      mix.endPeriod();
    }
    return mix.getGoal();
  }
}
