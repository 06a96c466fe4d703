package wulan.replication.shard;

import java.util.ArrayList;
import java.util.List;
import wulan.runtime.Callback;
import wulan.runtime.task.BlockingExecutor;
import wulan.runtime.task.BlockingJob;
import wulan.runtime.task.Scheduler;

/** Runs the tasks of one loop iteration as one pool task, which saves thread hand-offs. */
public final class BatchingExecutor implements BlockingExecutor {
  private static final int MAX_BATCH_SIZE = 32;

  private final Scheduler scheduler;
  private final BlockingExecutor pool;
  private List<BlockingJob<?>> jobs = new ArrayList<>();

  public BatchingExecutor(Scheduler scheduler, BlockingExecutor pool) {
    this.scheduler = scheduler;
    this.pool = pool;
  }

  @Override
  public <T> void submitTask(Task<T> task, Callback<T> callback) {
    jobs.add(new BlockingJob<>(task, callback));
    if (jobs.size() == 1) {
      scheduler.executeTask(this::submitBatch);
    } else if (jobs.size() == MAX_BATCH_SIZE) {
      submitBatch();
    }
  }

  private void submitBatch() {
    List<BlockingJob<?>> batch = jobs;
    if (batch.isEmpty()) {
      return;
    }
    jobs = new ArrayList<>();
    pool.submitTask(
        () -> runBatch(batch),
        Callback.createCallback(
            completions -> completions.forEach(Runnable::run),
            failure -> batch.forEach(job -> job.callback().onFailure(failure))));
  }

  private static List<Runnable> runBatch(List<BlockingJob<?>> batch) {
    List<Runnable> completions = new ArrayList<>(batch.size());
    for (BlockingJob<?> job : batch) {
      completions.add(job.runJob());
    }
    return completions;
  }
}
