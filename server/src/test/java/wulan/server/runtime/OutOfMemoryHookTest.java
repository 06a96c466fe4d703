package wulan.server.runtime;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.LinkedList;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import wulan.runtime.WulanException;
import wulan.runtime.memory.HeapGuard;
import wulan.runtime.memory.MemoryBudgets;

/** Exhausts the heap of a process that has the options and the guard of a node. */
class OutOfMemoryHookTest {
  private static final int HEAP_BYTES = 128 << 20;

  /** The main thread, the heap monitor and the Java threads of the JVM. */
  private static final int MAX_THREAD_COUNT = 10;

  enum Allocation {
    LARGE_ARRAY,
    ARRAY_BEYOND_THE_LIMIT_OF_THE_JVM,
    DOUBLING_BUFFER,
    SWALLOWED_LARGE_ARRAY,
    SMALL_OBJECTS,
    LARGE_ARRAY_OUTSIDE_A_TASK
  }

  /** Prints the outcome of a task that makes the given {@link Allocation}. */
  static final class Workload {
    private Workload() {}

    public static void main(String[] arguments) {
      Allocation allocation = Allocation.valueOf(arguments[0]);
      HeapGuard guard = new MemoryBudgets().guard;
      HeapMonitor.startMonitor(guard);
      try {
        int length =
            allocation == Allocation.LARGE_ARRAY_OUTSIDE_A_TASK
                ? allocateMemory(allocation)
                : guard.runTask(_ -> {}, () -> allocateMemory(allocation));
        System.out.println("length " + length);
      } catch (WulanException failure) {
        System.out.println("status " + failure.getFailure().status());
      } catch (OutOfMemoryError _) {
        System.out.println("caught");
      }
      System.out.println("later: " + guard.runTask(_ -> {}, () -> new byte[1 << 20].length));
    }

    // The linked list only keeps its elements, and allocates no large array.
    @SuppressWarnings({"JdkObsolete", "ModifiedButNotUsed"})
    private static int allocateMemory(Allocation allocation) {
      switch (allocation) {
        case LARGE_ARRAY, LARGE_ARRAY_OUTSIDE_A_TASK -> {
          return new byte[HEAP_BYTES].length;
        }
        case ARRAY_BEYOND_THE_LIMIT_OF_THE_JVM -> {
          return new byte[Integer.MAX_VALUE].length;
        }
        case DOUBLING_BUFFER -> {
          for (StringBuilder text = new StringBuilder(); ; ) {
            text.append("0123456789");
          }
        }
        case SWALLOWED_LARGE_ARRAY -> {
          try {
            return new byte[HEAP_BYTES].length;
          } catch (OutOfMemoryError _) {
            return 0;
          }
        }
        case SMALL_OBJECTS -> {
          for (List<byte[]> arrays = new LinkedList<>(); ; ) {
            arrays.add(new byte[1000]);
          }
        }
      }
      throw new AssertionError(allocation);
    }
  }

  @ParameterizedTest
  @EnumSource(
      names = {
        "LARGE_ARRAY",
        "ARRAY_BEYOND_THE_LIMIT_OF_THE_JVM",
        "DOUBLING_BUFFER",
        "SWALLOWED_LARGE_ARRAY"
      })
  void failsOnlyTheTaskOfAnOversizedAllocation(Allocation allocation) throws Exception {
    Process process = startWorkload(allocation);

    assertThat(readOutput(process)).contains("status 429", "later: 1048576");
    assertThat(process.waitFor()).isZero();
  }

  @ParameterizedTest
  @EnumSource(names = {"SMALL_OBJECTS", "LARGE_ARRAY_OUTSIDE_A_TASK"})
  void exitsBeforeAnyOtherErrorIsCaught(Allocation allocation) throws Exception {
    Process process = startWorkload(allocation);

    String output = readOutput(process);
    assertThat(output)
        .contains("Terminating due to java.lang.OutOfMemoryError")
        .doesNotContain("caught", "later");
    assertThat(output.lines().filter(line -> line.contains("Posting Resource Exhausted event")))
        .as("the events, which recur if the hook allocates")
        .hasSizeBetween(1, MAX_THREAD_COUNT);
    assertThat(process.waitFor()).isEqualTo(3);
  }

  private static Process startWorkload(Allocation allocation) throws IOException {
    Path configDirectory = Path.of(System.getProperty("wulan.home"), "config");
    return new ProcessBuilder(
            Path.of(System.getProperty("java.home"), "bin", "java").toString(),
            "@" + configDirectory.resolve("jvm.options"),
            "@" + configDirectory.resolve("node.options"),
            "-Xmx" + HEAP_BYTES,
            "-XX:ActiveProcessorCount=2",
            "-cp",
            System.getProperty("java.class.path"),
            Workload.class.getName(),
            allocation.name())
        .redirectErrorStream(true)
        .start();
  }

  private static String readOutput(Process process) throws IOException {
    return new String(process.getInputStream().readAllBytes(), UTF_8);
  }
}
