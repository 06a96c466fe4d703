package wulan.engine.index;

import static java.util.Objects.requireNonNull;

import com.sun.management.ThreadMXBean;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.locks.LockSupport;
import wulan.runtime.Nanos;

/**
 * Calls the {@link BlockKernels} until the optimizing compiler has compiled them. Before that, the
 * Vector API allocates every vector, and a kernel takes about a hundred times as long. Only the
 * segments of a real shard are large enough to get them compiled by searches.
 */
public final class KernelTrainer {
  private static final int BLOCK_COUNT = 512;
  private static final int MAX_LISTED_COUNT = 24;
  private static final int CALLS_PER_ROUND = 32;

  /** Leaves the processor to the compiler. */
  private static final long PAUSE_NANOS = Nanos.ofMillis(2);

  private final BlockKernels kernels = BlockKernels.INSTANCE;
  private final SplittableRandom random = new SplittableRandom(1);
  private final PlanarCircle circle = requireNonNull(PlanarCircle.projectCircle(40, 10, 20_000));
  private final long[] words = new long[BLOCK_COUNT];
  private final long[] edges = new long[BLOCK_COUNT];
  private final int[] blocks = new int[BLOCK_COUNT + BlockKernels.LIST_PADDING];

  /** Has zero words at the start, and random ones after it. */
  private final long[] sparseWords = new long[BLOCK_COUNT];

  private final MemorySegment memory;

  private KernelTrainer() {
    Arrays.setAll(sparseWords, block -> block < BLOCK_COUNT / 4 ? 0 : random.nextInt(2));
    long[] values = random.longs((long) BLOCK_COUNT * DocSet.BLOCK_SIZE).toArray();
    memory = Arena.ofAuto().allocateFrom(ValueLayout.JAVA_LONG, values).asReadOnly();
  }

  /** Blocks for at most {@code timeout}. Returns the number of kernels that still allocate. */
  public static int trainKernels(Duration timeout) {
    long deadlineNanos = System.nanoTime() + timeout.toNanos();
    ThreadMXBean threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
    List<Runnable> calls = new ArrayList<>(new KernelTrainer().listCalls());
    do {
      calls.removeIf(
          call -> {
            long startBytes = threads.getCurrentThreadAllocatedBytes();
            for (int i = 0; i < CALLS_PER_ROUND; i++) {
              call.run();
            }
            return threads.getCurrentThreadAllocatedBytes() == startBytes;
          });
      LockSupport.parkNanos(PAUSE_NANOS);
    } while (!calls.isEmpty() && System.nanoTime() - deadlineNanos < 0);
    return calls.size();
  }

  /** The compiler omits what it has not seen, so the lengths vary and include 0. */
  private List<Runnable> listCalls() {
    return List.of(
        () -> kernels.listBlocks(sparseWords, 0, random.nextInt(BLOCK_COUNT), blocks),
        () -> kernels.intersectWords(words, 0, selectEnd(), memory, 0),
        () -> kernels.intersectArray(words, 0, selectEnd(), sparseWords, 0, -random.nextInt(2)),
        () -> kernels.unionWords(words, 0, selectEnd(), memory, 0),
        () ->
            kernels.matchCodes(
                memory, 0, blocks, selectCount(), 5, 5 + random.nextInt(4), words, edges),
        () -> kernels.countLowerCodes(memory, 0, blocks, selectCount(), 5, words, edges),
        () -> kernels.matchCircle(memory, 0, blocks, selectCount(), circle, words, edges),
        () -> kernels.matchBytes(memory, 0, blocks, selectCount(), 5, 9, words));
  }

  private int selectEnd() {
    return random.nextInt(BLOCK_COUNT / 2);
  }

  private int selectCount() {
    return random.nextInt(MAX_LISTED_COUNT);
  }
}
