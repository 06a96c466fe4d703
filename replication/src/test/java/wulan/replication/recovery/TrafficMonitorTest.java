package wulan.replication.recovery;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import wulan.runtime.Nanos;
import wulan.runtime.budget.BackgroundBudget.Traffic;

class TrafficMonitorTest {
  private static final int TICKS_PER_SECOND = 10;

  private final TrafficMonitor monitor = new TrafficMonitor();
  private long nowNanos;
  private long walPosition;

  /** Returns the traffic of each tick. */
  private List<Traffic> runTicks(int seconds, int searchCount, int writeCount) {
    List<Traffic> traffic = new ArrayList<>();
    for (int tick = 0; tick < seconds * TICKS_PER_SECOND; tick++) {
      for (int search = 0; search < searchCount; search++) {
        monitor.recordSearchLatency(Nanos.ofMillis(200));
      }
      nowNanos += Nanos.ofSeconds(1) / TICKS_PER_SECOND;
      walPosition += writeCount;
      traffic.add(monitor.updateTraffic(nowNanos, walPosition));
    }
    return traffic;
  }

  @Test
  void requestsCountAsTrafficForFiveSeconds() {
    assertThat(runTicks(10, 0, 0)).containsOnly(Traffic.NONE);
    assertThat(runTicks(10, 0, 1)).containsOnly(Traffic.WRITES);
    assertThat(runTicks(10, 10, 1)).containsOnly(Traffic.SEARCHES);
    assertThat(runTicks(4, 0, 1)).containsOnly(Traffic.SEARCHES);
    assertThat(runTicks(2, 0, 1)).endsWith(Traffic.WRITES);
    assertThat(runTicks(4, 0, 0)).containsOnly(Traffic.WRITES);
    assertThat(runTicks(2, 0, 0)).endsWith(Traffic.NONE);
  }
}
