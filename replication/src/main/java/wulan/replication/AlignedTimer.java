package wulan.replication;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import wulan.runtime.Scheduler;

/** Runs delayed work of many shards at the same instants, so that it shares frames and tasks. */
final class AlignedTimer {
  private final Scheduler scheduler;
  private final Map<Long, List<Runnable>> tasksByPeriod = new TreeMap<>();

  AlignedTimer(Scheduler scheduler) {
    this.scheduler = scheduler;
  }

  /** Runs {@code task} within {@code periodNanos}, with the other tasks of the same period. */
  void scheduleWithin(long periodNanos, Runnable task) {
    List<Runnable> tasks = tasksByPeriod.get(periodNanos);
    if (tasks == null) {
      List<Runnable> newTasks = new ArrayList<>();
      tasksByPeriod.put(periodNanos, newTasks);
      scheduler.schedule(
          periodNanos,
          () -> {
            tasksByPeriod.remove(periodNanos);
            newTasks.forEach(Runnable::run);
          });
      tasks = newTasks;
    }
    tasks.add(task);
  }
}
