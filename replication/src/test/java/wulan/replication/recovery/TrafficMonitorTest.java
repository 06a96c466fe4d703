package wulan.replication.recovery;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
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

  @ParameterizedTest
  @CsvSource({"0,0,0", "19,50,0", "20,50,50", "4,400,0", "5,400,400", "1,3000,3000"})
  void reportsAMedianOfManySearchesOrOfFewThatFillTheWindow(
      int searchCount, int latencyMillis, int expectedMillis) {
    for (int search = 0; search < searchCount; search++) {
      monitor.recordSearchLatency(Nanos.ofMillis(latencyMillis));
    }
    runTicks(2, 0, 0);

    assertThat(monitor.getMedianSearchNanos()).isEqualTo(Nanos.ofMillis(expectedMillis));
  }

  @Test
  void sentSearchesCountAsTrafficButNotInTheMedian() {
    for (int search = 0; search < 100; search++) {
      monitor.recordSentSearch();
    }

    assertThat(runTicks(2, 0, 0)).containsOnly(Traffic.SEARCHES);
    assertThat(monitor.getMedianSearchNanos()).isZero();
    assertThat(runTicks(4, 0, 0)).endsWith(Traffic.NONE);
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
