package wulan.coordinator.search;

import java.util.ArrayDeque;
import wulan.runtime.BlockingExecutor;
import wulan.runtime.Callback;
import wulan.runtime.Nanos;
import wulan.runtime.Scheduler;
import wulan.runtime.WulanException;

/** Bounds the work that waits for the search pool. Data loop only. */
final class SearchQueue {
  /** The most queued and running tasks; a further search is rejected. */
  static final int CAPACITY = 2_000;

  /** Up to this many tasks are accepted however slow they are. */
  private static final int GUARANTEED_CAPACITY = 64;

  /**
   * Beyond {@link #GUARANTEED_CAPACITY}, searches are rejected while a task has waited this long.
   */
  private static final long MAX_WAIT_NANOS = Nanos.ofMillis(500);

  private static final class Entry {
    final long enqueueNanos;
    volatile boolean started;

    Entry(long enqueueNanos) {
      this.enqueueNanos = enqueueNanos;
    }
  }

  private final Scheduler scheduler;
  private final BlockingExecutor executor;
  private final ArrayDeque<Entry> waitingEntries = new ArrayDeque<>();
  private int length;

  SearchQueue(Scheduler scheduler, BlockingExecutor executor) {
    this.scheduler = scheduler;
    this.executor = executor;
  }

  int getLength() {
    return length;
  }

  /** Throws a 429 if no further search should be queued. */
  void checkCapacity() {
    dropStartedEntries();
    Entry oldest = waitingEntries.peek();
    long waitNanos = oldest == null ? 0 : scheduler.getNanos() - oldest.enqueueNanos;
    if (length >= CAPACITY || (length >= GUARANTEED_CAPACITY && waitNanos > MAX_WAIT_NANOS)) {
      throw WulanException.createRejection(
          "the search queue is full: it holds "
              + length
              + " searches, and the oldest has waited "
              + Nanos.toMillis(waitNanos)
              + " ms");
    }
  }

  <T> void submitTask(BlockingExecutor.Task<T> task, Callback<T> callback) {
    Entry entry = new Entry(scheduler.getNanos());
    waitingEntries.add(entry);
    length++;
    executor.submitTask(
        () -> {
          entry.started = true;
          return task.runTask();
        },
        Callback.createCallback(
            result -> {
              completeTask();
              callback.onSuccess(result);
            },
            failure -> {
              completeTask();
              callback.onFailure(failure);
            }));
  }

  private void completeTask() {
    length--;
    dropStartedEntries();
  }

  private void dropStartedEntries() {
    while (!waitingEntries.isEmpty() && waitingEntries.peek().started) {
      waitingEntries.remove();
    }
  }
}
