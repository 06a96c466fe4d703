package wulan.coordinator.search;

import java.io.IOException;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import wulan.coordinator.search.NodeSearcher.Shard;
import wulan.runtime.BlockingExecutor;
import wulan.runtime.Callback;
import wulan.runtime.Failure;
import wulan.runtime.IndexUuid;
import wulan.runtime.ResponseBudget;
import wulan.runtime.Scheduler;
import wulan.runtime.WulanException;

/**
 * The pool tasks of one request to a data node: its deadline, its result size and its failed
 * shards. Thread-safe.
 */
final class ShardsWork {
  private static final Logger LOG = LoggerFactory.getLogger(ShardsWork.class);

  /** Work on a list of shards that includes all of them or throws. */
  @FunctionalInterface
  interface Task<T> {
    T runTask(List<Shard> shards) throws IOException;
  }

  private final Scheduler scheduler;
  private final SearchQueue queue;
  private final IndexUuid index;
  private final BooleanSupplier isAborted;
  private final long deadlineNanos;
  private final Map<Integer, Failure> failures = Collections.synchronizedMap(new TreeMap<>());
  private final ResponseBudget budget = new ResponseBudget();
  private final AtomicLong runNanos = new AtomicLong();

  /** The tasks count toward the queue of {@code index}. */
  ShardsWork(
      Scheduler scheduler,
      SearchQueue queue,
      IndexUuid index,
      BooleanSupplier isAborted,
      long deadlineNanos) {
    this.queue = queue;
    this.index = index;
    this.isAborted = isAborted;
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

  /** Returns the time for which tasks have run, summed over threads. */
  long getRunNanos() {
    return runNanos.get();
  }

  /** Runs {@code task} in the pool, and then {@code callback} on the search loop. */
  <T> void submitTask(BlockingExecutor.Task<T> task, Callback<T> callback) {
    queue.submitTask(
        index,
        () -> {
          long startNanos = scheduler.getNanos();
          try {
            return task.runTask();
          } finally {
            runNanos.addAndGet(scheduler.getNanos() - startNanos);
          }
        },
        callback);
  }

  /** Lets other tasks run if this one is long, and throws if the result is no longer needed. */
  void checkDeadline() {
    if (isAborted.getAsBoolean()) {
      throw SearchFailures.createAbandonment();
    } else if (scheduler.getNanos() > deadlineNanos) {
      throw SearchFailures.createTimeout().toException();
    }
    long waitNanos = queue.yieldThread();
    if (waitNanos > 0) {
      runNanos.addAndGet(-waitNanos);
    }
  }

  /** Runs {@code task} on all shards at once, or after a failure on each one by itself. */
  <T> List<T> runIsolatingFailures(List<Shard> shards, Task<T> task) {
    try {
      checkDeadline();
      return List.of(task.runTask(shards));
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
