package wulan.server.runtime;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.api.Test;
import wulan.runtime.Nanos;
import wulan.runtime.WulanException;
import wulan.runtime.memory.HeapGuard;
import wulan.runtime.memory.MemoryBudgets;

/** Runs the guard on a real heap, in a process with the collector options of a node. */
class HeapMonitorTest {
  private static final int HEAP_BYTES = 128 << 20;
  private static final int ARRAY_BYTES = 4000;

  /** Prints the outcome of each task. */
  static final class Workload {
    private Workload() {}

    public static void main(String[] arguments) {
      HeapGuard guard = new MemoryBudgets().guard;
      HeapMonitor monitor = new HeapMonitor(guard);
      guard.attachHeap(monitor);
      System.out.println("churn: " + runTasks(guard, HEAP_BYTES / 10 * 6 / ARRAY_BYTES, 200, 1000));
      System.out.println("leak: " + runTasks(guard, Integer.MAX_VALUE, 1, 200_000));
      while (guard.isHeapFull()) {
        LockSupport.parkNanos(Nanos.ofMillis(50));
        guard.checkHeap(System.nanoTime());
      }
      System.out.println("later: " + runTasks(guard, 1000, 1, 200_000));
    }

    /**
     * Each task allocates {@code arrayCount} arrays. All tasks together keep {@code keptCount},
     * which they replace all over the old generation. They check the heap themselves, so that no
     * scheduler decides the outcome.
     */
    private static String runTasks(HeapGuard guard, int keptCount, int taskCount, int arrayCount) {
      List<byte[]> arrays = new ArrayList<>();
      Random random = new Random(1);
      try {
        for (int task = 0; task < taskCount; task++) {
          guard.runTask(
              _ -> {},
              () -> {
                for (int count = 0; count < arrayCount; count++) {
                  if (arrays.size() < keptCount) {
                    arrays.add(new byte[ARRAY_BYTES]);
                  } else {
                    arrays.set(random.nextInt(keptCount), new byte[ARRAY_BYTES]);
                  }
                  if (count % 256 == 0) {
                    guard.checkHeap(System.nanoTime());
                    guard.checkTask();
                  }
                }
                return arrays;
              });
        }
        return "completed";
      } catch (WulanException failure) {
        return failure.getKind().toString();
      }
    }
  }

  @Test
  void stopsATaskThatFillsTheHeapButNoneWhileItIsFullOfGarbage()
      throws IOException, InterruptedException {
    Process process =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-Xmx" + HEAP_BYTES,
                "-XX:+UseG1GC",
                "-XX:ActiveProcessorCount=2",
                "-XX:+ExitOnOutOfMemoryError",
                "-XX:+ExplicitGCInvokesConcurrent",
                "-XX:MaxTenuringThreshold=1",
                "-cp",
                System.getProperty("java.class.path"),
                Workload.class.getName())
            .redirectErrorStream(true)
            .start();

    assertThat(new String(process.getInputStream().readAllBytes(), UTF_8))
        .contains("churn: completed", "leak: REJECTED", "later: completed");
    assertThat(process.waitFor()).isZero();
  }
}
