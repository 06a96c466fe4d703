package wulan.runtime.memory;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import wulan.runtime.Nanos;
import wulan.runtime.WulanException;

/**
 * Protects the heap from what no {@link MemoryBudget} has counted; see
 * journal/decisions/heap-guard.md. It does nothing until {@link #attachHeap}.
 *
 * <p>Once the old generation is nearly full, each task that has allocated much waits in {@link
 * #checkTask} while garbage is collected. Unless that is enough, or one task can have filled the
 * heap, the heap is also compacted. If the heap stays nearly full, the tasks that have allocated
 * most fail with a 429, and the root budget refuses reservations until it has room again.
 *
 * <p>One monitor thread calls {@link #checkHeap}. The other methods are thread-safe.
 */
public final class HeapGuard {
  /** The heap of a process. */
  public interface Heap {
    /** Returns the maximum size of the old generation. */
    long getCapacityBytes();

    /** Returns the size of the old generation, garbage included. */
    long getTenuredBytes();

    /** Frees what the collector can without a long pause, which can leave much garbage. */
    void collectGarbage();

    /** Frees all garbage, in a pause of all threads. */
    void compactHeap();

    /** Returns what {@code thread} has allocated since its start. */
    long getAllocatedBytes(Thread thread);

    /** Announces a task, so that an idle monitor checks the heap more often. It must be fast. */
    void recordTaskStart();
  }

  private static final Logger LOG = LoggerFactory.getLogger(HeapGuard.class);

  /** Above this share of the old generation, garbage is collected. */
  private static final double SUSPECT_SHARE = 0.9;

  /** Above this share after a collection, the heap is full. */
  private static final double FULL_SHARE = 0.85;

  /** A task that has allocated less than the capacity over this neither waits nor fails. */
  private static final int LARGE_TASK_DIVISOR = 256;

  /** A task can be what fills the heap once it has allocated the capacity over this. */
  private static final int DANGER_DIVISOR = 8;

  /** A task's listener is called again after it has allocated this much more. */
  private static final long REPORTED_BYTES = 128 << 10;

  private static final long MAX_WAIT_NANOS = Nanos.ofSeconds(10);

  /** Without a waiting task, a full heap is collected again after this long. */
  private static final long RECHECK_NANOS = Nanos.ofSeconds(1);

  /** A heap that stays full is compacted again after this long. */
  private static final long RECOMPACTION_NANOS = Nanos.ofSeconds(30);

  private static final ThreadLocal<TaskSlot> SLOT = ThreadLocal.withInitial(TaskSlot::new);

  /** The guarded task of one thread. */
  private static final class TaskSlot {
    final Thread thread = Thread.currentThread();
    volatile @Nullable Task task;

    /** The guard that lists this slot. Own thread only. */
    @Nullable HeapGuard guard;
  }

  private static final class Task {
    final long startAllocatedBytes;
    final Consumer<HeapUsage> listener;
    volatile boolean rejected;

    /** Whether an allocation has thrown an error, which a library can swallow. Own thread only. */
    boolean hasFailedAllocation;

    /** What the task had allocated at its last observed call of {@link #checkTask}. */
    volatile long checkedBytes;

    // Monitor thread only.
    long startTenuredBytes = -1;
    long reportedBytes;
    boolean reportedDanger;

    Task(long startAllocatedBytes, Consumer<HeapUsage> listener) {
      this.startAllocatedBytes = startAllocatedBytes;
      this.listener = listener;
    }
  }

  private record Sample(Task task, long allocatedBytes) {}

  private final MemoryBudget root;
  private final Set<TaskSlot> slots = ConcurrentHashMap.newKeySet();
  private volatile @Nullable Heap heap;

  /** Whether a task is large, or may have to wait or fail. */
  private volatile boolean alerted;

  /** Whether large tasks wait. Written under the lock of {@code this}. */
  private volatile boolean pausing;

  private volatile boolean full;

  // Monitor thread only.
  private long nextRecheckNanos;
  private long previousTenuredBytes;

  /** When the heap was last compacted, or null if it has had room since. */
  private @Nullable Long compactionNanos;

  HeapGuard(MemoryBudget root) {
    this.root = root;
  }

  /** Starts guarding the tasks that begin from now on. */
  public void attachHeap(Heap newHeap) {
    previousTenuredBytes = newHeap.getTenuredBytes();
    heap = newHeap;
  }

  /** Returns whether the heap was nearly full after the last collection. */
  public boolean isHeapFull() {
    return full;
  }

  /** Returns the 429 for work that a full heap stops. */
  public static WulanException createRejection() {
    return createRejection(
        "the heap of this node is over %d%% full after a garbage collection"
            .formatted(Math.round(100 * FULL_SHARE)));
  }

  private static WulanException createRejection(String problem) {
    return new WulanException(
        429, "circuit_breaking_exception", problem + "; retry later, or send a smaller request");
  }

  /**
   * Runs {@code work} as a task that {@link #checkTask} can stop, or as a part of the thread's
   * current one. While it keeps allocating, the monitor thread calls {@code listener}, which must
   * not block.
   */
  public <T, X extends Throwable> T runTask(
      Consumer<HeapUsage> listener, ScopedValue.CallableOp<T, X> work) throws X {
    Heap attached = heap;
    if (attached == null) {
      return work.call();
    }
    TaskSlot slot = SLOT.get();
    if (slot.task != null) {
      return work.call();
    }
    if (slot.guard != this) {
      slots.removeIf(other -> !other.thread.isAlive());
      slot.guard = this;
      slots.add(slot);
    }
    Task task = new Task(attached.getAllocatedBytes(slot.thread), listener);
    slot.task = task;
    try {
      attached.recordTaskStart();
      T result = work.call();
      if (!task.hasFailedAllocation) {
        return result;
      }
    } catch (Throwable failure) {
      if (!task.hasFailedAllocation) {
        throw failure;
      }
      LOG.warn("a task fails because one of its allocations does not fit in the heap", failure);
    } finally {
      slot.task = null;
    }
    throw createRejection("one allocation of the request does not fit in the heap of this node");
  }

  /**
   * Is called on a thread that is about to get an {@link OutOfMemoryError}. Returns true if that
   * only fails the thread's task, with a 429: the heap still has so much room that no other thread
   * lacks memory, and that the allocation is larger than any that tasks share. Allocates nothing
   * unless there is that room.
   */
  public static boolean tryRejectAllocation(long freeBytes, long capacityBytes) {
    Task task = freeBytes > capacityBytes / DANGER_DIVISOR ? SLOT.get().task : null;
    if (task != null) {
      task.hasFailedAllocation = true;
    }
    return task != null;
  }

  /**
   * Lets the calling thread's task wait or fail with a 429, which each later call repeats. While
   * the heap has room and no task is large, this reads one field.
   */
  public void checkTask() {
    if (alerted) {
      TaskSlot slot = SLOT.get();
      Task task = slot.task;
      if (task != null) {
        Sample sample = sampleTask(slot, task);
        task.checkedBytes = sample.allocatedBytes;
        if (task.rejected || (pausing && isLarge(sample))) {
          awaitDecision(task);
        }
      }
    }
  }

  /** Examines the heap and the tasks once, and returns whether any task runs. It can block. */
  public boolean checkHeap(long nowNanos) {
    Heap attached = requireNonNull(heap);
    long capacityBytes = attached.getCapacityBytes();
    long tenuredBytes = attached.getTenuredBytes();
    List<Sample> samples = sampleTasks();
    long totalTaskBytes = samples.stream().mapToLong(Sample::allocatedBytes).sum();
    samples.forEach(sample -> reportUsage(sample, totalTaskBytes, tenuredBytes, capacityBytes));
    previousTenuredBytes = tenuredBytes;
    boolean isCollectionDue =
        full
            ? nowNanos - nextRecheckNanos >= 0 || samples.stream().anyMatch(this::isUndecided)
            : tenuredBytes > SUSPECT_SHARE * capacityBytes;
    if (isCollectionDue) {
      setPausing(true);
      setFull(!tryFreeHeap(attached, nowNanos));
      nextRecheckNanos = nowNanos + RECHECK_NANOS;
      if (full) {
        rejectLargestTasks();
      }
      setPausing(full);
    } else {
      alerted =
          full || samples.stream().anyMatch(sample -> sample.task.rejected || isLarge(sample));
    }
    return !samples.isEmpty();
  }

  /** Returns whether the heap has room afterwards. */
  private boolean tryFreeHeap(Heap attached, long nowNanos) {
    long capacityBytes = attached.getCapacityBytes();
    attached.collectGarbage();
    if (attached.getTenuredBytes() > FULL_SHARE * capacityBytes
        && (compactionNanos == null || nowNanos - compactionNanos >= RECOMPACTION_NANOS)
        && sampleTasks().stream()
            .noneMatch(sample -> sample.allocatedBytes > capacityBytes / DANGER_DIVISOR)) {
      attached.compactHeap();
      compactionNanos = nowNanos;
    }
    boolean hasRoom = attached.getTenuredBytes() <= FULL_SHARE * capacityBytes;
    compactionNanos = hasRoom ? null : compactionNanos;
    return hasRoom;
  }

  private List<Sample> sampleTasks() {
    List<Sample> samples = new ArrayList<>(0);
    for (TaskSlot slot : slots) {
      Task task = slot.task;
      if (task != null) {
        samples.add(sampleTask(slot, task));
      }
    }
    return samples;
  }

  private Sample sampleTask(TaskSlot slot, Task task) {
    return new Sample(
        task, requireNonNull(heap).getAllocatedBytes(slot.thread) - task.startAllocatedBytes);
  }

  private boolean isLarge(Sample sample) {
    return sample.allocatedBytes > requireNonNull(heap).getCapacityBytes() / LARGE_TASK_DIVISOR;
  }

  private boolean isUndecided(Sample sample) {
    return !sample.task.rejected && isLarge(sample);
  }

  /**
   * A task that keeps calling {@link #checkTask} is stopped before it exhausts the heap, so only
   * what it has allocated since its last call can endanger the node. No task does if all of them
   * have allocated less than half of the heap's growth, because then other work is filling it.
   */
  private void reportUsage(
      Sample sample, long totalTaskBytes, long tenuredBytes, long capacityBytes) {
    Task task = sample.task;
    if (task.startTenuredBytes < 0) {
      task.startTenuredBytes = previousTenuredBytes;
    }
    task.startTenuredBytes = Math.min(task.startTenuredBytes, tenuredBytes);
    long heapGrowthBytes = tenuredBytes - task.startTenuredBytes;
    long growthBytes = Math.min(sample.allocatedBytes - task.checkedBytes, heapGrowthBytes);
    boolean endangersNode =
        growthBytes > capacityBytes / DANGER_DIVISOR
            && tenuredBytes > capacityBytes / 2
            && totalTaskBytes >= heapGrowthBytes / 2;
    if (sample.allocatedBytes - task.reportedBytes >= REPORTED_BYTES
        || endangersNode != task.reportedDanger) {
      task.reportedBytes = sample.allocatedBytes;
      task.reportedDanger = endangersNode;
      task.listener.accept(new HeapUsage(sample.allocatedBytes, endangersNode));
    }
  }

  /** Fails the tasks within a factor of two of the largest. The others wait for the next round. */
  private void rejectLargestTasks() {
    List<Sample> samples = sampleTasks().stream().filter(this::isUndecided).toList();
    long maxBytes = samples.stream().mapToLong(Sample::allocatedBytes).max().orElse(0);
    for (Sample sample : samples) {
      if (sample.allocatedBytes >= maxBytes / 2) {
        sample.task.rejected = true;
      }
    }
  }

  private void setFull(boolean newFull) {
    if (full != newFull) {
      full = newFull;
      root.setExhausted(newFull);
      if (newFull) {
        LOG.warn("the heap is nearly full after a collection, so large requests get a 429");
      } else {
        LOG.info("the heap has room again");
      }
    }
  }

  private synchronized void setPausing(boolean newPausing) {
    pausing = newPausing;
    alerted = true;
    notifyAll();
  }

  private synchronized void awaitDecision(Task task) {
    long deadlineNanos = System.nanoTime() + MAX_WAIT_NANOS;
    try {
      while (pausing && !task.rejected) {
        TimeUnit.NANOSECONDS.timedWait(this, deadlineNanos - System.nanoTime());
        if (pausing && System.nanoTime() - deadlineNanos >= 0) {
          task.rejected = true;
        }
      }
    } catch (InterruptedException exception) {
      throw new IllegalStateException("a guarded task must not be interrupted", exception);
    }
    if (task.rejected) {
      throw createRejection();
    }
  }
}
