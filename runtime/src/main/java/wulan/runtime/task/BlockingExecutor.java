package wulan.runtime.task;

import java.io.IOException;
import wulan.runtime.Callback;
import wulan.runtime.WulanException;

/**
 * Runs blocking or CPU-heavy work off an event loop. Tasks can run concurrently and complete in any
 * order, so a caller that needs order submits one at a time. Tasks are never interrupted or
 * rejected: the caller bounds how many it has in flight.
 */
public interface BlockingExecutor {
  /** Work that must not touch state owned by an event loop. */
  @FunctionalInterface
  interface Task<T> {
    T runTask() throws IOException;
  }

  /**
   * Runs {@code task}, then calls {@code callback} on the event loop that this executor is bound
   * to. A thrown exception is converted by {@link WulanException#convertException}.
   */
  <T> void submitTask(Task<T> task, Callback<T> callback);
}
