package wulan.runtime.task;

import java.io.IOException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import wulan.runtime.Callback;
import wulan.runtime.WulanException;

/** A task of a {@link BlockingExecutor} with its callback. */
public record BlockingJob<T>(BlockingExecutor.Task<T> task, Callback<T> callback) {
  private static final Logger LOG = LoggerFactory.getLogger(BlockingJob.class);

  /**
   * Runs the task, and returns the call of its callback, which belongs on the event loop. An {@link
   * InternalError} fails only the task, because the JVM reports an unreadable mapped file that way.
   */
  public Runnable runJob() {
    try {
      T result = task.runTask();
      return () -> callback.onSuccess(result);
    } catch (IOException | RuntimeException | StackOverflowError | InternalError exception) {
      if (!(exception instanceof WulanException || exception instanceof IOException)) {
        LOG.error("a task failed unexpectedly", exception);
      }
      return () -> callback.onFailure(WulanException.convertException(exception));
    }
  }
}
