package wulan.replication.shard;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import wulan.runtime.task.Scheduler;

/** Runs delayed work of many shards at the same instants, so that it shares pool tasks. */
public final class AlignedTimer {
  private final Scheduler scheduler;
  private final Map<Long, List<Runnable>> tasksByPeriod = new TreeMap<>();

  public AlignedTimer(Scheduler scheduler) {
    this.scheduler = scheduler;
  }

  /** Runs {@code task} within {@code periodNanos}, with the other tasks of the same period. */
  public void scheduleWithin(long periodNanos, Runnable task) {
    tasksByPeriod
        .computeIfAbsent(
            periodNanos,
            _ -> {
              scheduler.scheduleTask(periodNanos, () -> runBatch(periodNanos));
              return new ArrayList<>();
            })
        .add(task);
  }

  private void runBatch(long periodNanos) {
    requireNonNull(tasksByPeriod.remove(periodNanos)).forEach(Runnable::run);
  }
}
