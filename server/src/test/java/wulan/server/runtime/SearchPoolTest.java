package wulan.server.runtime;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import wulan.runtime.Callback;
import wulan.runtime.Unit;
import wulan.runtime.task.BlockingExecutor;
import wulan.transport.LoopScheduler;

@Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class SearchPoolTest {
  private static final int MAX_LONG_TASK_COUNT = 4;

  private final LoopScheduler loop = new LoopScheduler("callbacks", 1, _ -> {});
  private final AtomicInteger createdThreadCount = new AtomicInteger();
  private final SearchPool pool =
      new SearchPool(
          1,
          MAX_LONG_TASK_COUNT,
          task -> new Thread(task, "search-" + createdThreadCount.incrementAndGet()),
          loop);
  private final AtomicBoolean stopped = new AtomicBoolean();

  @AfterEach
  void stopThreads() {
    stopped.set(true);
    pool.getThreads().close();
    loop.shutDown();
  }

  private <T> CompletableFuture<T> submitTask(long rank, BlockingExecutor.Task<T> task) {
    CompletableFuture<T> future = new CompletableFuture<>();
    pool.submitTask(
        rank, task, Callback.createCallback(future::complete, future::completeExceptionally));
    return future;
  }

  private Unit runUntilStopped() {
    while (!stopped.get()) {
      pool.yieldThread();
      Thread.onSpinWait();
    }
    return Unit.INSTANCE;
  }

  @Test
  void runsShortTasksBesideLongOnesAndRefusesTooManyLongOnes() {
    List<CompletableFuture<Unit>> longTasks = new ArrayList<>();
    for (int rank = 0; rank < MAX_LONG_TASK_COUNT; rank++) {
      longTasks.add(submitTask(rank, this::runUntilStopped));
    }
    CompletableFuture<Unit> excessTask = submitTask(MAX_LONG_TASK_COUNT, this::runUntilStopped);

    assertThat(submitTask(MAX_LONG_TASK_COUNT + 1, () -> "short").join()).isEqualTo("short");
    assertThatThrownBy(excessTask::join).hasMessageContaining("already runs 4 long searches");
    assertThat(longTasks).noneMatch(CompletableFuture::isDone);

    stopped.set(true);
    longTasks.forEach(CompletableFuture::join);
    stopped.set(false);
    longTasks.add(submitTask(0, this::runUntilStopped));
    submitTask(1, () -> "short").join();
    assertThat(pool.getThreads().getLargestPoolSize()).isEqualTo(1 + MAX_LONG_TASK_COUNT);
    assertThat(createdThreadCount).hasValue(1 + MAX_LONG_TASK_COUNT);
  }

  @Test
  void startsAQueuedTaskAfterATaskOnTheLoopsThreadAndCountsBoth() {
    Thread loopThread =
        CompletableFuture.supplyAsync(Thread::currentThread, loop::executeTask).join();
    CompletableFuture<CompletableFuture<String>> queuedTask = new CompletableFuture<>();
    int taskCount = 1;
    // The loop runs tasks on its thread once they are frequent. The pool has one permit.
    for (; !queuedTask.isDone(); taskCount++) {
      CompletableFuture<Boolean> result = new CompletableFuture<>();
      loop.executeTask(
          () ->
              pool.submitShortTask(
                  0,
                  () ->
                      Thread.currentThread() == loopThread
                          && queuedTask.complete(submitTask(1, () -> "queued")),
                  Callback.createCallback(result::complete, result::completeExceptionally)));
      result.join();
      LockSupport.parkNanos(1_000_000);
    }

    assertThat(queuedTask.join().join()).isEqualTo("queued");
    while (pool.getThreads().getCompletedTaskCount() < taskCount) {
      LockSupport.parkNanos(1_000_000);
    }
    assertThat(pool.getThreads().getCompletedTaskCount()).isEqualTo(taskCount);
  }

  @Test
  void losesNoWakeUp() {
    for (int round = 0; round < 5_000; round++) {
      List.of(submitTask(0, () -> 1), submitTask(0, () -> 2)).forEach(CompletableFuture::join);
    }

    assertThat(pool.getThreads().getQueue()).isEmpty();
  }

  @Test
  void startsTheLowestRankFirst() {
    CompletableFuture<Unit> released = new CompletableFuture<>();
    List<CompletableFuture<?>> tasks = new ArrayList<>(List.of(submitTask(0, released::join)));
    List<Integer> startedRanks = new ArrayList<>();
    for (int rank : List.of(3, 1, 2)) {
      tasks.add(submitTask(rank, () -> startedRanks.add(rank)));
    }
    released.complete(Unit.INSTANCE);
    tasks.forEach(CompletableFuture::join);

    assertThat(startedRanks).containsExactly(1, 2, 3);
  }
}
