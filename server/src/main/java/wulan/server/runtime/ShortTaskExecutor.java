package wulan.server.runtime;

import java.util.concurrent.Executor;
import wulan.engine.store.file.SectionReaderPool;
import wulan.transport.LoopScheduler;

/**
 * Runs tasks on the thread of an event loop while their mean run time is short, and otherwise in a
 * pool. A task never overtakes one that is queued in the pool. See
 * journal/decisions/detached-tasks.md.
 */
final class ShortTaskExecutor implements Executor {
  /** A longer task gains little from two saved wake-ups, and delays the loop's other work. */
  private static final long MAX_MEAN_NANOS = 500_000;

  /** Bounds the effect of one stalled task on the mean. */
  private static final long MAX_COUNTED_NANOS = 4 * MAX_MEAN_NANOS;

  private final LoopScheduler loop;
  private final SectionReaderPool pool;

  /** Concurrent tasks can lose an update, which only delays the adaptation. */
  private volatile long meanNanos;

  ShortTaskExecutor(LoopScheduler loop, SectionReaderPool pool) {
    this.loop = loop;
    this.pool = pool;
  }

  @Override
  public void execute(Runnable task) {
    Runnable timedTask = () -> runTimed(task);
    if (meanNanos > MAX_MEAN_NANOS
        || !pool.getQueue().isEmpty()
        || !loop.tryDetachTask(() -> pool.runOnCaller(timedTask), () -> pool.execute(timedTask))) {
      pool.execute(timedTask);
    }
  }

  private void runTimed(Runnable task) {
    long startNanos = System.nanoTime();
    task.run();
    long runNanos = Math.min(System.nanoTime() - startNanos, MAX_COUNTED_NANOS);
    long oldMeanNanos = meanNanos;
    meanNanos = oldMeanNanos + (runNanos - oldMeanNanos) / 8;
  }
}
