package wulan.runtime.task;

import java.time.Duration;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Schedules the periodic tasks of a process. {@link
 * ScheduledExecutorService#scheduleWithFixedDelay} alone cancels a task after its first exception,
 * and reports nothing.
 */
public final class PeriodicTasks {
  private static final Logger LOGGER = LoggerFactory.getLogger(PeriodicTasks.class);

  private PeriodicTasks() {}

  /**
   * Runs {@code task} with {@code interval} between its runs, until {@code executor} is shut down.
   * A run that throws is logged, and the next run follows as usual.
   */
  public static void scheduleTask(
      ScheduledExecutorService executor, Duration interval, Runnable task) {
    var _ =
        executor.scheduleWithFixedDelay(
            () -> {
              try {
                task.run();
              } catch (Throwable defect) {
                // During a shutdown, the pools that the task uses reject their tasks.
                if (!executor.isShutdown()) {
                  LOGGER.error("a periodic task has failed, and will run again", defect);
                }
              }
            },
            interval.toNanos(),
            interval.toNanos(),
            TimeUnit.NANOSECONDS);
  }
}
