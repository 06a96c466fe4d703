package wulan.coordinator.search;

import java.io.IOException;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicLong;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import wulan.coordinator.search.NodeSearcher.Shard;
import wulan.runtime.Failure;
import wulan.runtime.ResponseBudget;
import wulan.runtime.Scheduler;
import wulan.runtime.WulanException;

/**
 * The pool tasks of one request to a data node: its deadline and its failed shards. Thread-safe.
 */
final class ShardsWork {
  private static final Logger LOG = LoggerFactory.getLogger(ShardsWork.class);

  /** Work on a list of shards that includes all of them or throws. */
  @FunctionalInterface
  interface Task<T> {
    T runTask(List<Shard> shards) throws IOException;
  }

  private final Scheduler scheduler;
  private final long deadlineNanos;
  private final Map<Integer, Failure> failures = Collections.synchronizedMap(new TreeMap<>());
  private final ResponseBudget budget = new ResponseBudget();
  private final AtomicLong runNanos = new AtomicLong();

  ShardsWork(Scheduler scheduler, long deadlineNanos) {
    this.scheduler = scheduler;
    this.deadlineNanos = deadlineNanos;
  }

  /** Returns the budget that holds the result until it is sent. */
  ResponseBudget getBudget() {
    return budget;
  }

  /** Returns the failures by shard ordinal. */
  Map<Integer, Failure> getFailures() {
    return failures;
  }

  /** Returns the time spent in tasks, summed over threads. */
  long getRunNanos() {
    return runNanos.get();
  }

  void checkDeadline() {
    if (scheduler.getNanos() > deadlineNanos) {
      throw SearchFailures.createTimeout().toException();
    }
  }

  /** Runs {@code task} on all shards at once, or after a failure on each one by itself. */
  <T> List<T> runIsolatingFailures(List<Shard> shards, Task<T> task) {
    long startNanos = scheduler.getNanos();
    try {
      checkDeadline();
      T result = task.runTask(shards);
      runNanos.addAndGet(scheduler.getNanos() - startNanos);
      return List.of(result);
    } catch (IOException | RuntimeException exception) {
      if (shards.size() == 1) {
        if (!(exception instanceof WulanException)) {
          LOG.warn("searching shard {} failed", shards.getFirst().id(), exception);
        }
        failures.put(
            shards.getFirst().ordinal(), WulanException.convertException(exception).getFailure());
        return List.of();
      }
    }
    return shards.stream()
        .flatMap(shard -> runIsolatingFailures(List.of(shard), task).stream())
        .toList();
  }
}
