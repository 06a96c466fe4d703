package wulan.replication;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import wulan.runtime.BlockingExecutor;
import wulan.runtime.Callback;
import wulan.runtime.Scheduler;
import wulan.runtime.WulanException;

/** Runs the tasks of one loop iteration as one pool task, which saves thread hand-offs. */
final class BatchingExecutor implements BlockingExecutor {
  private static final Logger LOG = LoggerFactory.getLogger(BatchingExecutor.class);
  private static final int MAX_BATCH_SIZE = 32;

  private record Job<T>(Task<T> task, Callback<T> callback) {
    /** Runs the task, and returns the call of its callback. */
    Runnable run() {
      try {
        T result = task.run();
        return () -> callback.onSuccess(result);
      } catch (IOException | RuntimeException | StackOverflowError exception) {
        if (!(exception instanceof WulanException || exception instanceof IOException)) {
          LOG.error("a task failed unexpectedly", exception);
        }
        return () -> callback.onFailure(WulanException.from(exception));
      }
    }
  }

  private final Scheduler scheduler;
  private final BlockingExecutor pool;
  private List<Job<?>> jobs = new ArrayList<>();

  BatchingExecutor(Scheduler scheduler, BlockingExecutor pool) {
    this.scheduler = scheduler;
    this.pool = pool;
  }

  @Override
  public <T> void submit(Task<T> task, Callback<T> callback) {
    jobs.add(new Job<>(task, callback));
    if (jobs.size() == 1) {
      scheduler.execute(this::submitBatch);
    } else if (jobs.size() == MAX_BATCH_SIZE) {
      submitBatch();
    }
  }

  private void submitBatch() {
    List<Job<?>> batch = jobs;
    if (batch.isEmpty()) {
      return;
    }
    jobs = new ArrayList<>();
    pool.submit(
        () -> {
          List<Runnable> completions = new ArrayList<>(batch.size());
          for (Job<?> job : batch) {
            completions.add(job.run());
          }
          return completions;
        },
        Callback.of(
            completions -> completions.forEach(Runnable::run),
            failure -> batch.forEach(job -> job.callback.onFailure(failure))));
  }
}
