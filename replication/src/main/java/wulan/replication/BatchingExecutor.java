package wulan.replication;

import java.util.ArrayList;
import java.util.List;
import wulan.runtime.BlockingExecutor;
import wulan.runtime.BlockingJob;
import wulan.runtime.Callback;
import wulan.runtime.Scheduler;

/**
 * Runs the tasks of one loop iteration as one pool task, which saves thread hand-offs. The hand-off
 * to the pool and back costs more than a lookup in memory, so a small batch can run on the loop
 * itself, for as long as tasks turn out to be quick.
 */
final class BatchingExecutor implements BlockingExecutor {
  private static final int MAX_BATCH_SIZE = 32;

  /** A task this slow has read from the disk or handled a large document. */
  private static final long SLOW_TASK_NANOS = 500_000;

  /** Each slow task sends this many later ones to the pool, up to the maximum. */
  private static final int SLOW_TASK_PENALTY = 16;

  private static final int MAX_PENALTY = 256;

  private record Outcome(List<Runnable> completions, long elapsedNanos) {}

  private final Scheduler scheduler;
  private final BlockingExecutor pool;
  private final int maxInlineBatchSize;
  private List<BlockingJob<?>> jobs = new ArrayList<>();
  private int penalty;

  /** With a {@code maxInlineBatchSize} of 0, every batch runs in {@code pool}. */
  BatchingExecutor(Scheduler scheduler, BlockingExecutor pool, int maxInlineBatchSize) {
    this.scheduler = scheduler;
    this.pool = pool;
    this.maxInlineBatchSize = maxInlineBatchSize;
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
    if (batch.size() <= maxInlineBatchSize && penalty == 0) {
      completeBatch(runBatch(batch));
    } else {
      pool.submitTask(
          () -> runBatch(batch),
          Callback.createCallback(
              this::completeBatch,
              failure -> batch.forEach(job -> job.callback().onFailure(failure))));
    }
  }

  private Outcome runBatch(List<BlockingJob<?>> batch) {
    long startNanos = scheduler.getNanos();
    List<Runnable> completions = new ArrayList<>(batch.size());
    for (BlockingJob<?> job : batch) {
      completions.add(job.runJob());
    }
    return new Outcome(completions, scheduler.getNanos() - startNanos);
  }

  private void completeBatch(Outcome outcome) {
    int taskCount = outcome.completions.size();
    boolean slow = outcome.elapsedNanos > SLOW_TASK_NANOS * taskCount;
    penalty = Math.clamp(penalty + (slow ? SLOW_TASK_PENALTY : -1L) * taskCount, 0, MAX_PENALTY);
    outcome.completions.forEach(Runnable::run);
  }
}
