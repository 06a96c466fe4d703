package wulan.runtime.task;

import wulan.runtime.Callback;

/**
 * A {@link BlockingExecutor} whose queue is ordered, and whose long tasks do not keep short ones
 * from a thread. Callable from any thread.
 */
public interface PriorityExecutor {
  /** Returns how many tasks start at once. */
  int getThreadCount();

  /**
   * As {@link BlockingExecutor#submitTask}. The lowest {@code rank} starts first. It is a time of
   * {@link Scheduler#getNanos}, and an unranked task has that of its submission.
   */
  <T> void submitTask(long rank, BlockingExecutor.Task<T> task, Callback<T> callback);

  /**
   * As {@link #submitTask}, for a task that is expected to take a few milliseconds at most. The
   * thread of the callback's loop may run it between two iterations of that loop.
   */
  default <T> void submitShortTask(long rank, BlockingExecutor.Task<T> task, Callback<T> callback) {
    submitTask(rank, task, callback);
  }

  /**
   * Called by a running task every few milliseconds. Once the task has run long, the call can block
   * while other long tasks run, or throw a 429 if there are too many of them.
   *
   * @return the nanoseconds for which the call has blocked
   */
  long yieldThread();
}
