package wulan.replication;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import wulan.runtime.Cancellable;
import wulan.runtime.Scheduler;

/** Runs delayed work of many shards at the same instants, so that it shares frames and tasks. */
final class AlignedTimer {
  private record Batch(List<Runnable> tasks, Cancellable timer) {}

  private final Scheduler scheduler;
  private final Map<Long, Batch> batchesByPeriod = new TreeMap<>();

  AlignedTimer(Scheduler scheduler) {
    this.scheduler = scheduler;
  }

  /** Runs {@code task} within {@code periodNanos}, with the other tasks of the same period. */
  void scheduleWithin(long periodNanos, Runnable task) {
    batchesByPeriod
        .computeIfAbsent(
            periodNanos,
            _ ->
                new Batch(
                    new ArrayList<>(),
                    scheduler.scheduleTask(periodNanos, () -> runBatch(periodNanos))))
        .tasks
        .add(task);
  }

  /** Runs the waiting tasks of one period now. */
  void runBatch(long periodNanos) {
    Batch batch = batchesByPeriod.remove(periodNanos);
    if (batch != null) {
      batch.timer.cancelTask();
      batch.tasks.forEach(Runnable::run);
    }
  }
}
