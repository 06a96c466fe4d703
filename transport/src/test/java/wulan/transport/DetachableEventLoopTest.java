package wulan.transport;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Supplier;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import wulan.runtime.Nanos;

@Timeout(120)
class DetachableEventLoopTest {
  /** Frequent enough for the loop to detach tasks, and too rare to keep it busy. */
  private static final long OFFER_INTERVAL_NANOS = Nanos.ofMillis(1);

  private final List<Throwable> defects = new CopyOnWriteArrayList<>();
  private final LoopScheduler loop = new LoopScheduler("detachable", 1, defects::add);

  /** Only the loop's tasks use it, so a lost update shows two concurrent owners. */
  private long loopTaskCount;

  @AfterEach
  void stopLoop() throws Exception {
    loop.shutDown().get();
    assertThat(defects).isEmpty();
  }

  @Test
  void runsADetachedTaskOnTheLoopsThreadButOutsideTheLoop() {
    Thread loopThread = callOnLoop(Thread::currentThread);
    CompletableFuture<List<Object>> observed = new CompletableFuture<>();

    detachTask(
        () -> observed.complete(List.of(Thread.currentThread(), loop.getLoop().inEventLoop())));

    assertThat(observed.join()).containsExactly(loopThread, false);
    assertThat(loop.tryDetachTask(() -> {}, () -> {})).as("accepted off the loop").isFalse();
  }

  @Test
  void servesTasksAndTimersWhileADetachedTaskBlocks() {
    Thread loopThread = callOnLoop(Thread::currentThread);
    CompletableFuture<Void> started = new CompletableFuture<>();
    CompletableFuture<Void> released = new CompletableFuture<>();
    detachTask(
        () -> {
          started.complete(null);
          released.join();
        });
    started.join();

    try {
      CompletableFuture<Boolean> timerInLoop = new CompletableFuture<>();
      loop.executeTask(
          () ->
              loop.scheduleTask(
                  Nanos.ofMillis(5), () -> timerInLoop.complete(loop.getLoop().inEventLoop())));
      assertThat(timerInLoop.orTimeout(60, TimeUnit.SECONDS).join()).isTrue();
      assertThat(callOnLoop(() -> loop.tryDetachTask(() -> {}, () -> {}))).isFalse();
    } finally {
      released.complete(null);
    }

    CompletableFuture<Thread> nextThread = new CompletableFuture<>();
    detachTask(() -> nextThread.complete(Thread.currentThread()));
    assertThat(nextThread.join()).isSameAs(loopThread);
  }

  @Test
  void runsTheFallbackOfATaskThatWaitsBehindABlockedOne() {
    CompletableFuture<Void> released = new CompletableFuture<>();
    CompletableFuture<String> outcome = new CompletableFuture<>();
    Supplier<Boolean> offerTasks =
        () ->
            loop.tryDetachTask(released::join, () -> outcome.complete("first fallback"))
                && loop.tryDetachTask(
                    () -> outcome.complete("task"), () -> outcome.complete("fallback"));
    try {
      while (!callOnLoop(offerTasks)) {
        LockSupport.parkNanos(OFFER_INTERVAL_NANOS);
      }

      assertThat(outcome.orTimeout(60, TimeUnit.SECONDS).join()).isEqualTo("fallback");
    } finally {
      released.complete(null);
    }
  }

  @Test
  void runsEachAcceptedTaskOrItsFallbackOnce() {
    SplittableRandom random = new SplittableRandom(1);
    List<AtomicInteger> runCounts = new ArrayList<>();
    while (runCounts.size() < 300) {
      callOnLoop(
          () -> {
            for (int i = 0; i < 6; i++) {
              AtomicInteger runCount = new AtomicInteger();
              long durationNanos = random.nextInt(20) == 0 ? Nanos.ofMillis(25) : 1_000;
              Runnable task =
                  () -> {
                    LockSupport.parkNanos(durationNanos);
                    runCount.incrementAndGet();
                  };
              if (loop.tryDetachTask(task, runCount::incrementAndGet)) {
                runCounts.add(runCount);
              }
            }
            return true;
          });
      LockSupport.parkNanos(OFFER_INTERVAL_NANOS);
    }
    while (runCounts.stream().anyMatch(runCount -> runCount.get() == 0)) {
      LockSupport.parkNanos(OFFER_INTERVAL_NANOS);
    }

    assertThat(runCounts).allSatisfy(runCount -> assertThat(runCount).hasValue(1));
  }

  @Test
  void hasOneOwnerThroughManyTakeovers() {
    AtomicBoolean stopped = new AtomicBoolean();
    CompletableFuture<Long> submittedCount =
        CompletableFuture.supplyAsync(
            () -> {
              long count = 0;
              while (!stopped.get()) {
                count++;
                callOnLoop(this::incrementSlowly);
                LockSupport.parkNanos(OFFER_INTERVAL_NANOS);
              }
              return count;
            },
            task -> Thread.ofPlatform().start(task));
    SplittableRandom random = new SplittableRandom(1);
    Thread loopThread = callOnLoop(Thread::currentThread);

    // The random durations race with the standby thread, and the blocked tasks force a takeover.
    for (int i = 0; i < 60; i++) {
      long durationNanos = random.nextLong(Nanos.ofMillis(24));
      detachTask(() -> LockSupport.parkNanos(durationNanos));
      if (i % 3 == 0) {
        assertThat(forceTakeover(loopThread)).isNotSameAs(loopThread);
      }
    }
    stopped.set(true);

    assertThat(submittedCount.join()).isEqualTo(callOnLoop(() -> loopTaskCount));
  }

  @Test
  void reportsTheDefectOfADetachedTaskAndContinues() {
    detachTask(
        () -> {
          throw new IllegalStateException("defect");
        });
    CompletableFuture<Void> next = new CompletableFuture<>();
    detachTask(() -> next.complete(null));
    next.join();

    assertThat(defects).singleElement().hasToString("java.lang.IllegalStateException: defect");
    defects.clear();
  }

  /**
   * Blocks {@code loopThread} in a detached task until the loop has run an increment. Returns the
   * thread of that increment.
   */
  private Thread forceTakeover(Thread loopThread) {
    while (true) {
      CompletableFuture<Thread> taskThread = new CompletableFuture<>();
      CompletableFuture<Void> released = new CompletableFuture<>();
      detachTask(
          () -> {
            taskThread.complete(Thread.currentThread());
            released.join();
          });
      try {
        // The fallback runs the task on another thread, and then there is no takeover.
        if (taskThread.join() == loopThread) {
          long initialCount = callOnLoop(() -> loopTaskCount);
          while (callOnLoop(() -> loopTaskCount) == initialCount) {
            LockSupport.parkNanos(OFFER_INTERVAL_NANOS);
          }
          return callOnLoop(Thread::currentThread);
        }
      } finally {
        released.complete(null);
      }
    }
  }

  private long incrementSlowly() {
    long count = loopTaskCount;
    LockSupport.parkNanos(10_000);
    assertThat(loop.getLoop().inEventLoop()).isTrue();
    loopTaskCount = count + 1;
    return loopTaskCount;
  }

  /** Offers {@code task} until the loop accepts it, which it does once offers are frequent. */
  private void detachTask(Runnable task) {
    while (!callOnLoop(() -> loop.tryDetachTask(task, () -> Thread.ofPlatform().start(task)))) {
      LockSupport.parkNanos(OFFER_INTERVAL_NANOS);
    }
  }

  private <T> T callOnLoop(Supplier<T> task) {
    return CompletableFuture.supplyAsync(task, loop::executeTask)
        .orTimeout(60, TimeUnit.SECONDS)
        .join();
  }
}
