package wulan.runtime.task;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class PeriodicTasksTest {
  @Test
  void runsATaskAgainAfterAnExceptionAndAfterAnError() throws InterruptedException {
    CountDownLatch remainingRuns = new CountDownLatch(3);
    try (ScheduledExecutorService executor = Executors.newSingleThreadScheduledExecutor()) {
      PeriodicTasks.scheduleTask(
          executor,
          Duration.ofMillis(1),
          () -> {
            remainingRuns.countDown();
            if (remainingRuns.getCount() == 2) {
              throw new IllegalStateException("the first run fails");
            } else if (remainingRuns.getCount() == 1) {
              throw new StackOverflowError("the second run fails");
            }
          });
      assertThat(remainingRuns.await(30, TimeUnit.SECONDS)).isTrue();
    }
  }
}
