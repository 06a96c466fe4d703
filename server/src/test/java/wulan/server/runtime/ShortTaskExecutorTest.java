package wulan.server.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import wulan.engine.store.file.SectionReaderPool;
import wulan.runtime.Nanos;
import wulan.transport.LoopScheduler;

@Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class ShortTaskExecutorTest {
  private static final String POOL_THREAD_NAME = "pool";

  private final LoopScheduler loop = new LoopScheduler("loop", 1, _ -> {});
  private final SectionReaderPool pool =
      SectionReaderPool.createFixed(1, task -> new Thread(task, POOL_THREAD_NAME));
  private final ShortTaskExecutor executor = new ShortTaskExecutor(loop, pool);

  @AfterEach
  void stopThreads() {
    pool.close();
    loop.shutDown();
  }

  @Test
  void runsShortTasksOnTheLoopsThreadAndLongOnesInThePool() {
    runShortTasksUntilDetached();

    for (int i = 0; i < 8; i++) {
      runTask(Nanos.ofMillis(2));
    }
    for (int i = 0; i < 50; i++) {
      assertThat(runTask(Nanos.ofMillis(1))).isEqualTo(POOL_THREAD_NAME);
    }

    runShortTasksUntilDetached();
  }

  private void runShortTasksUntilDetached() {
    while (runTask(0).equals(POOL_THREAD_NAME)) {
      LockSupport.parkNanos(Nanos.ofMillis(1));
    }
  }

  /** Returns the name of the thread that has run a task of at least {@code durationNanos}. */
  private String runTask(long durationNanos) {
    CompletableFuture<String> threadName = new CompletableFuture<>();
    Runnable task =
        () -> {
          long endNanos = System.nanoTime() + durationNanos;
          while (System.nanoTime() - endNanos < 0) {
            LockSupport.parkNanos(durationNanos);
          }
          threadName.complete(Thread.currentThread().getName());
        };
    loop.executeTask(() -> executor.execute(task));
    return threadName.join();
  }
}
