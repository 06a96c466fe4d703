package wulan.server.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;
import wulan.runtime.disk.FileCalls;

class StallMonitorTest {
  private static final int STALL_CHECK_COUNT = 21;

  private final StallMonitor monitor = new StallMonitor();

  @Test
  void reportsAReadUntilItReturns() throws IOException {
    assertThat(FileCalls.runCall(FileCalls.Kind.READ, () -> runChecks(STALL_CHECK_COUNT)))
        .containsExactly("store reads");
    assertThat(runChecks(1)).isEmpty();
  }

  @Test
  void reportsNoSeriesOfSlowReadsAndNoShortSync() throws IOException {
    for (int i = 0; i < 10; i++) {
      assertThat(FileCalls.runCall(FileCalls.Kind.READ, () -> runChecks(STALL_CHECK_COUNT - 1)))
          .isEmpty();
    }
    assertThat(FileCalls.runCall(FileCalls.Kind.SYNC, () -> runChecks(STALL_CHECK_COUNT)))
        .isEmpty();
  }

  @Test
  void reportsALoopOnlyWhileItStartsNoTask() {
    List<Runnable> queuedTasks = new ArrayList<>();
    AtomicLong taskCount = new AtomicLong();
    monitor.watchLoop("watched", queuedTasks::add, taskCount::get, Duration.ofSeconds(5));

    for (int i = 0; i < 10; i++) {
      assertThat(runChecks(STALL_CHECK_COUNT - 1)).as("with a long queue").isEmpty();
      taskCount.incrementAndGet();
    }
    assertThat(runChecks(STALL_CHECK_COUNT)).containsExactly("watched");

    queuedTasks.removeFirst().run();
    assertThat(runChecks(1)).isEmpty();
  }

  private List<String> runChecks(int checkCount) {
    for (int i = 0; i < checkCount; i++) {
      monitor.checkComponents();
    }
    return monitor.listStalledComponents();
  }
}
