package wulan.snapshot.service;

import java.util.LinkedHashSet;
import java.util.SequencedSet;
import java.util.concurrent.atomic.AtomicLong;
import wulan.runtime.Callback;
import wulan.runtime.Cancellable;
import wulan.runtime.Nanos;
import wulan.runtime.task.BlockingExecutor;
import wulan.runtime.task.Scheduler;

/**
 * Bounds the threads that one repository blocks, and the time for which a caller waits for one that
 * has stalled. A blocked call cannot be interrupted, so its task is abandoned. Data loop only.
 */
final class RepositoryQueue {
  static final int STALL_SECONDS = 30;

  /** Two transfers, a sweep, and the requests of clients. */
  private static final int MAX_RUNNING_COUNT = 8;

  private static final int MAX_ABANDONED_COUNT = 32;

  private final String repositoryName;
  private final Scheduler scheduler;
  private final BlockingExecutor executor;
  private final Runnable onIdle;
  private final SequencedSet<Entry<?>> waiting = new LinkedHashSet<>();
  private int runningCount;
  private int abandonedCount;
  private long endedCount;

  RepositoryQueue(
      String repositoryName, Scheduler scheduler, BlockingExecutor executor, Runnable onIdle) {
    this.repositoryName = repositoryName;
    this.scheduler = scheduler;
    this.executor = executor;
    this.onIdle = onIdle;
  }

  /**
   * Runs {@code task}, which counts its progress in {@code callCount}. With {@code timesOut}, it
   * fails after {@link #STALL_SECONDS} without progress, although it can still take effect.
   */
  <T> void submitTask(
      BlockingExecutor.Task<T> task, AtomicLong callCount, boolean timesOut, Callback<T> callback) {
    Entry<T> entry = new Entry<>(task, callCount, callback);
    waiting.add(entry);
    startTasks();
    if (timesOut) {
      entry.startTimer();
    }
  }

  private void startTasks() {
    while (!waiting.isEmpty()
        && runningCount < MAX_RUNNING_COUNT
        && abandonedCount < MAX_ABANDONED_COUNT) {
      waiting.removeFirst().startTask();
    }
    if (waiting.isEmpty() && runningCount + abandonedCount == 0) {
      onIdle.run();
    }
  }

  private final class Entry<T> {
    private final BlockingExecutor.Task<T> task;
    private final AtomicLong callCount;
    private final Callback<T> callback;
    private Cancellable timer = () -> {};
    private boolean started;
    private boolean abandoned;

    Entry(BlockingExecutor.Task<T> task, AtomicLong callCount, Callback<T> callback) {
      this.task = task;
      this.callCount = callCount;
      this.callback = callback;
    }

    void startTask() {
      started = true;
      runningCount++;
      executor.submitTask(
          task,
          Callback.createCallback(
              result -> endTask(() -> callback.onSuccess(result)),
              failure -> endTask(() -> callback.onFailure(failure))));
    }

    void startTimer() {
      boolean wasStarted = started;
      long progress = readProgress();
      timer =
          scheduler.scheduleTask(
              Nanos.ofSeconds(STALL_SECONDS),
              () -> {
                if (started == wasStarted && readProgress() == progress) {
                  abandonTask();
                } else {
                  startTimer();
                }
              });
    }

    private long readProgress() {
      return started ? callCount.get() : endedCount;
    }

    private void endTask(Runnable respond) {
      timer.cancelTask();
      endedCount++;
      if (abandoned) {
        abandonedCount--;
        startTasks();
      } else {
        runningCount--;
        startTasks();
        respond.run();
      }
    }

    private void abandonTask() {
      abandoned = true;
      if (!waiting.remove(this)) {
        runningCount--;
        abandonedCount++;
      }
      startTasks();
      callback.onFailure(
          RepositoryClient.createTransientFailure(
              "[%s] has not responded for %d s".formatted(repositoryName, STALL_SECONDS)));
    }
  }
}
