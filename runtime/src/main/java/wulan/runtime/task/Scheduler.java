package wulan.runtime.task;

import java.util.random.RandomGenerator;
import wulan.runtime.Cancellable;

/**
 * A single-threaded event loop with its clocks and random numbers. Components that share a
 * scheduler need no locks. Tasks must not block. A task that throws stops the node.
 */
public interface Scheduler {
  /** Queues {@code task} behind earlier tasks; never runs it inline. Callable from any thread. */
  void executeTask(Runnable task);

  /** Runs {@code task} once, no earlier than {@code delayNanos} from now. Loop thread only. */
  Cancellable scheduleTask(long delayNanos, Runnable task);

  /** Returns monotonic nanoseconds, always positive, with an origin that changes on restart. */
  long getNanos();

  /**
   * As {@link #getNanos} with another origin, on a clock that also advances while the machine is
   * suspended. The holder of a lease must use it, because the grantors' time runs on.
   */
  default long getLeaseNanos() {
    return getNanos();
  }

  /** Returns wall-clock epoch milliseconds, which can jump in either direction. */
  long getWallMillis();

  /** Returns this loop's random numbers. Loop thread only. */
  RandomGenerator getRandom();

  /** Returns how many tasks and message handlers the loop has started. Callable from any thread. */
  long getStartedTaskCount();

  /** Returns the CPU time of the loop's thread, or 0 if it is unknown. Loop thread only. */
  default long getCpuNanos() {
    return 0;
  }

  /** Runs {@code task} repeatedly, {@code intervalNanos} after each run. Loop thread only. */
  default void scheduleRepeating(long intervalNanos, Runnable task) {
    scheduleTask(
        intervalNanos,
        () -> {
          task.run();
          scheduleRepeating(intervalNanos, task);
        });
  }
}
