package wulan.coordinator.search.shard;

import java.io.IOException;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import wulan.coordinator.search.SearchFailures;
import wulan.coordinator.search.admission.SearchQueue;
import wulan.engineapi.search.AlignedShards;
import wulan.engineapi.search.NodeSearcher.Shard;
import wulan.engineapi.search.NodeSearcher.ShardReader;
import wulan.runtime.Callback;
import wulan.runtime.Failure;
import wulan.runtime.FailureKind;
import wulan.runtime.IndexUuid;
import wulan.runtime.Limit;
import wulan.runtime.Nanos;
import wulan.runtime.WulanException;
import wulan.runtime.memory.HeapGuard;
import wulan.runtime.memory.HeapUsage;
import wulan.runtime.memory.MemoryBudgets;
import wulan.runtime.memory.ResponseBudget;
import wulan.runtime.task.BlockingExecutor;
import wulan.runtime.task.Scheduler;

/**
 * The pool tasks of one request to a data node: its deadline, its result size and its failed
 * shards. Thread-safe.
 */
public final class ShardsWork {
  private static final Logger LOG = LoggerFactory.getLogger(ShardsWork.class);

  /** How long a request may keep outdated segments while the node is over its memory limit. */
  private static final long MAX_PINNING_NANOS = Nanos.ofMillis(100);

  /** Work on a list of shards that includes all of them or throws. */
  @FunctionalInterface
  interface Task<T> {
    T runTask(List<Shard> shards) throws IOException;
  }

  private final Scheduler scheduler;
  private final MemoryBudgets memory;
  private final SearchQueue queue;
  private final IndexUuid index;
  private final BooleanSupplier isAborted;
  private final long deadlineNanos;
  private final Map<Integer, Failure> failures = Collections.synchronizedMap(new TreeMap<>());
  private final ResponseBudget budget;
  private final AtomicLong runNanos = new AtomicLong();
  private final AtomicLong queueNanos = new AtomicLong();
  private final AtomicLong yieldNanos = new AtomicLong();
  private final long pinningEndNanos;
  private volatile boolean isShort;
  private volatile boolean rejected;
  private volatile Consumer<HeapUsage> usageListener = _ -> {};
  private volatile List<Shard> latestShards = List.of();

  /** The tasks count toward the queue of {@code index}. */
  public ShardsWork(
      Scheduler scheduler,
      MemoryBudgets memory,
      SearchQueue queue,
      IndexUuid index,
      BooleanSupplier isAborted,
      long deadlineNanos) {
    this.memory = memory;
    this.budget = memory.createResponseBudget();
    this.queue = queue;
    this.index = index;
    this.isAborted = isAborted;
    this.scheduler = scheduler;
    this.deadlineNanos = deadlineNanos;
    this.pinningEndNanos = scheduler.getNanos() + MAX_PINNING_NANOS;
  }

  /** Returns whether the node is short of heap that releasing {@code shards} can free. */
  static boolean isPinningScarceMemory(MemoryBudgets memory, List<Shard> shards) {
    return memory.heap.isExceeded()
        && AlignedShards.listReferences(shards).stream().anyMatch(ShardReader::pinsMemory);
  }

  /** Sets the shards whose readers only this request keeps. */
  void setLatestShards(List<Shard> shards) {
    latestShards = shards;
  }

  /** Sets whether the tasks are expected to be short; see {@link SearchQueue#submitTask}. */
  void setShort(boolean newIsShort) {
    isShort = newIsShort;
  }

  /** Sets what receives the allocations of the tasks; see {@link HeapGuard#runTask}. */
  void setUsageListener(Consumer<HeapUsage> listener) {
    usageListener = listener;
  }

  MemoryBudgets getMemory() {
    return memory;
  }

  /** Returns the budget that holds the result until it is sent. */
  ResponseBudget getBudget() {
    return budget;
  }

  /** Returns the failures by shard ordinal. */
  public Map<Integer, Failure> getFailures() {
    return failures;
  }

  /** Returns the time for which tasks have run, summed over threads. */
  long getRunNanos() {
    return runNanos.get();
  }

  /**
   * Returns the longest time that a task has waited behind others for a thread, plus the waits for
   * other long tasks.
   */
  long getQueueNanos() {
    return queueNanos.get() + yieldNanos.get();
  }

  /** Runs {@code task} in the pool, and then {@code callback} on the search loop. */
  <T> void submitTask(BlockingExecutor.Task<T> task, Callback<T> callback) {
    long submitNanos = scheduler.getNanos();
    long maxBacklogNanos = queue.computeMaxBacklogNanos();
    queue.submitTask(
        index,
        isShort,
        () -> {
          long startNanos = scheduler.getNanos();
          queueNanos.accumulateAndGet(
              Math.min(startNanos - submitNanos, maxBacklogNanos), Math::max);
          try {
            return memory.guard.runTask(usageListener, task::runTask);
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
    } else if (rejected
        || (scheduler.getNanos() > pinningEndNanos
            && isPinningScarceMemory(memory, latestShards))) {
      rejected = true; // A caller that catches the failure checks again, and must get it again.
      throw new WulanException(
          429,
          "circuit_breaking_exception",
          "the search keeps outdated segments on the heap while this node exceeds "
              + Limit.RESERVED_MEMORY);
    }
    memory.guard.checkTask();
    long waitNanos = queue.yieldThread();
    if (waitNanos > 0) {
      runNanos.addAndGet(-waitNanos);
      yieldNanos.addAndGet(waitNanos);
    }
  }

  /**
   * Runs {@code task} on all shards at once, or after a failure on each one by itself.
   *
   * @param isSmallerByShard whether one shard needs less memory, so that a 429 is worth that too
   */
  <T> List<T> runIsolatingFailures(List<Shard> shards, boolean isSmallerByShard, Task<T> task) {
    try {
      checkDeadline();
      return List.of(task.runTask(shards));
    } catch (IOException | RuntimeException exception) {
      Failure failure =
          SearchFailures.truncateReasons(WulanException.convertException(exception).getFailure());
      if (shards.size() == 1 || (failure.getKind() == FailureKind.REJECTED && !isSmallerByShard)) {
        if (!(exception instanceof WulanException)) {
          LOG.warn("searching shard {} failed", shards.getFirst().id(), exception);
        }
        shards.forEach(shard -> failures.put(shard.ordinal(), failure));
        return List.of();
      }
    }
    return shards.stream()
        .flatMap(shard -> runIsolatingFailures(List.of(shard), false, task).stream())
        .toList();
  }
}
