package wulan.bench.run;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.IntConsumer;

/** Runs blocking tasks with bounded concurrency. */
public final class ParallelTasks {
  private ParallelTasks() {}

  /**
   * Runs the tasks numbered 0 to {@code taskCount - 1}. A failure stops the rest and is rethrown.
   */
  public static void runAll(int taskCount, int concurrency, IntConsumer task) {
    AtomicInteger nextTask = new AtomicInteger();
    Runnable loop =
        () -> {
          try {
            for (int number; (number = nextTask.getAndIncrement()) < taskCount; ) {
              task.accept(number);
            }
          } finally {
            nextTask.set(taskCount);
          }
        };
    try (ExecutorService executor = Executors.newFixedThreadPool(concurrency)) {
      CompletableFuture<?>[] futures = new CompletableFuture<?>[concurrency];
      for (int thread = 0; thread < concurrency; thread++) {
        futures[thread] = CompletableFuture.runAsync(loop, executor);
      }
      CompletableFuture.allOf(futures).join();
    } catch (CompletionException e) {
      throw e.getCause() instanceof RuntimeException cause ? cause : e;
    }
  }
}
