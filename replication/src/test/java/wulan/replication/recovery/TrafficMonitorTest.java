package wulan.replication.recovery;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;
import wulan.runtime.Nanos;
import wulan.runtime.budget.BackgroundBudget.Traffic;

class TrafficMonitorTest {
  private static final int TICKS_PER_SECOND = 10;

  private final TrafficMonitor monitor = new TrafficMonitor();
  private long nowNanos;

  /** Returns the traffic of each tick, in which {@code slowCount} of 10 searches are slow. */
  private List<Traffic> runSearches(int seconds, int slowCount) {
    List<Traffic> traffic = new ArrayList<>();
    for (int tick = 0; tick < seconds * TICKS_PER_SECOND; tick++) {
      for (int search = 0; search < 10; search++) {
        monitor.recordSearchLatency(Nanos.ofMillis(search < slowCount ? 200 : 5));
      }
      nowNanos += Nanos.ofSeconds(1) / TICKS_PER_SECOND;
      traffic.add(monitor.updateTraffic(nowNanos, 0));
    }
    return traffic;
  }

  @Test
  void defersBackgroundWorkOnlyWhileMostSearchesAreSlow() {
    assertThat(runSearches(10, 4)).containsOnly(Traffic.SEARCHES);
    assertThat(runSearches(10, 6)).containsOnly(Traffic.SLOW_SEARCHES);
    runSearches(1, 0);
    assertThat(runSearches(10, 0)).containsOnly(Traffic.SEARCHES);
  }

  @Test
  void defersAQuarterOfTheTimeOnceSearchesHaveBeenSlowFor30Seconds() {
    assertThat(runSearches(30, 10)).containsOnly(Traffic.SLOW_SEARCHES);

    assertThat(Collections.frequency(runSearches(100, 10), Traffic.SLOW_SEARCHES))
        .isBetween(24 * TICKS_PER_SECOND, 26 * TICKS_PER_SECOND);

    runSearches(92, 0);
    assertThat(runSearches(30, 10)).containsOnly(Traffic.SLOW_SEARCHES);
  }
}
