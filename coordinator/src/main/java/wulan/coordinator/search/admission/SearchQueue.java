package wulan.coordinator.search.admission;

import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.Map;
import wulan.coordinator.admission.SurgeDetector;
import wulan.runtime.Callback;
import wulan.runtime.IndexUuid;
import wulan.runtime.Nanos;
import wulan.runtime.WulanException;
import wulan.runtime.task.BlockingExecutor;
import wulan.runtime.task.PriorityExecutor;
import wulan.runtime.task.Scheduler;
import wulan.state.ClusterState;

/**
 * Orders and bounds the work that waits for the search pool. An index's tasks are ranked behind the
 * work that it has already queued, so a backlog delays and refuses only that index. Thread-safe.
 */
public final class SearchQueue {
  /** The most queued and running tasks of all indices; a further search is rejected. */
  static final int CAPACITY = 2_000;

  /** Up to this many tasks of an index are accepted however long they wait. */
  private static final int GUARANTEED_CAPACITY = 4;

  /** Up to this many are accepted unless the wait stays above {@link #MAX_WAIT_NANOS}. */
  private static final int BURST_CAPACITY = 40;

  /** Bounds the wait on a slow node even if many indices each have only a short queue. */
  private static final long MAX_WAIT_NANOS = Nanos.ofSeconds(1);

  /** Beyond {@link #BURST_CAPACITY}, the wait that a burst or a pause may cause. */
  private static final long MAX_BURST_WAIT_NANOS = Nanos.ofMillis(500);

  /** The wait that is accepted once it has been exceeded for longer than a burst. */
  private static final long MAX_LASTING_WAIT_NANOS = Nanos.ofMillis(100);

  /** Without a {@linkplain SurgeDetector surge}, a backlog is accepted for this long. */
  private static final long MAX_SLOWDOWN_NANOS = Nanos.ofSeconds(3);

  /** A long task leaves the pool's fixed threads, so it counts as no more than this. */
  private static final long MAX_COUNTED_RUN_NANOS = Nanos.ofMillis(20);

  /**
   * Searches of a shape with up to this mean run time are short. A longer one is split if it finds
   * the pool idle.
   */
  private static final long MAX_SHORT_NANOS = Nanos.ofMillis(2);

  /** A search is split only if no two others have overlapped for this long, unless it is slow. */
  private static final long MIN_UNCONTENDED_NANOS = Nanos.ofMillis(100);

  /** From this mean run time on, a split saves more latency than its repeated work costs others. */
  private static final long MIN_SLOW_NANOS = Nanos.ofMillis(10);

  /** Shapes with the same slot share a mean, which can only make a decision to split worse. */
  private static final int SHAPE_SLOT_BITS = 10;

  private static final int MAX_SPLIT_COUNT = 8;

  private static final class Entry {
    final long enqueueNanos;
    volatile boolean started;

    Entry(long enqueueNanos) {
      this.enqueueNanos = enqueueNanos;
    }
  }

  private static final class IndexQueue {
    final ArrayDeque<Entry> waitingEntries = new ArrayDeque<>();
    long meanRunNanos;
    long lastRank;

    /** When the wait was last seen below half of {@link #MAX_LASTING_WAIT_NANOS}. */
    long shortWaitSeenNanos;

    /** Since when each search has found a wait above {@link #MAX_WAIT_NANOS}, or -1. */
    long longWaitSeenNanos = -1;

    void dropStartedEntries() {
      while (!waitingEntries.isEmpty() && waitingEntries.peek().started) {
        waitingEntries.remove();
      }
    }
  }

  private final Scheduler scheduler;
  private final PriorityExecutor executor;
  private final Map<IndexUuid, IndexQueue> queuesByIndex = new HashMap<>();
  private final long[] meanRunNanosByShape = new long[1 << SHAPE_SLOT_BITS];
  private final SurgeDetector surgeDetector;
  private int length;

  /** Until when the node counts as busy, because a search has arrived while another one ran. */
  private long contendedUntilNanos = Long.MIN_VALUE;

  public SearchQueue(Scheduler scheduler, PriorityExecutor executor) {
    this.scheduler = scheduler;
    this.executor = executor;
    surgeDetector = new SurgeDetector(scheduler.getNanos());
  }

  /** Returns the number of queued and running tasks. */
  public synchronized int getLength() {
    return length;
  }

  /**
   * Returns the longest wait that the queued and running tasks can cause for a new one. Beyond it,
   * the task waits for a core, and fewer searches would only leave the pool without work.
   */
  public long computeMaxBacklogNanos() {
    return getLength() * MAX_COUNTED_RUN_NANOS / 2;
  }

  /** Throws a 429 if no further search of {@code index} should be queued. */
  public synchronized void checkCapacity(IndexUuid index) {
    IndexQueue queue = getQueue(index);
    queue.dropStartedEntries();
    long nowNanos = scheduler.getNanos();
    surgeDetector.recordArrivals(1, nowNanos);
    Entry oldest = queue.waitingEntries.peek();
    long waitNanos = oldest == null ? 0 : nowNanos - oldest.enqueueNanos;
    if (waitNanos <= MAX_LASTING_WAIT_NANOS / 2) {
      queue.shortWaitSeenNanos = nowNanos;
    }
    long maxWaitNanos =
        nowNanos - queue.shortWaitSeenNanos > MAX_BURST_WAIT_NANOS
            ? MAX_LASTING_WAIT_NANOS
            : MAX_BURST_WAIT_NANOS;
    if (waitNanos <= MAX_WAIT_NANOS) {
      queue.longWaitSeenNanos = -1;
    } else if (queue.longWaitSeenNanos < 0) {
      queue.longWaitSeenNanos = nowNanos;
    }
    // The wait that a pause of the process has caused ends as soon as the pool runs again.
    boolean isLongWaitLasting =
        queue.longWaitSeenNanos >= 0 && nowNanos - queue.longWaitSeenNanos > MAX_BURST_WAIT_NANOS;
    int waitingCount = queue.waitingEntries.size();
    boolean isBacklogged =
        (waitingCount >= BURST_CAPACITY && waitNanos > maxWaitNanos)
            || (waitingCount >= GUARANTEED_CAPACITY && isLongWaitLasting);
    if (length >= CAPACITY
        || waitingCount >= CAPACITY / 2
        || (isBacklogged
            && (surgeDetector.isSurge(nowNanos)
                || nowNanos - queue.shortWaitSeenNanos > MAX_SLOWDOWN_NANOS))) {
      throw WulanException.createRejection(
          "the search queue is full: it holds "
              + length
              + " searches, of which "
              + waitingCount
              + " wait for this index, the oldest for "
              + Nanos.toMillis(waitNanos)
              + " ms");
    }
  }

  /** Returns whether searches with {@code shapeHash} have recently been short on this node. */
  public synchronized boolean isShort(IndexUuid index, int shapeHash) {
    return meanRunNanosByShape[findShapeSlot(index, shapeHash)] <= MAX_SHORT_NANOS;
  }

  /** Returns the number of tasks among which a search of {@code shardCount} shards is split. */
  public synchronized int chooseTaskCount(IndexUuid index, int shapeHash, int shardCount) {
    long nowNanos = scheduler.getNanos();
    if (length > 0) {
      contendedUntilNanos = nowNanos + MIN_UNCONTENDED_NANOS;
    }
    long minNanos = nowNanos < contendedUntilNanos ? MIN_SLOW_NANOS : MAX_SHORT_NANOS;
    return length == 0 && meanRunNanosByShape[findShapeSlot(index, shapeHash)] > minNanos
        ? Math.min(shardCount, Math.min(MAX_SPLIT_COUNT, executor.getThreadCount()))
        : 1;
  }

  /** Records the time that a search of {@code index} has run, summed over its tasks. */
  public synchronized void recordRunTime(IndexUuid index, int shapeHash, long runNanos) {
    IndexQueue queue = getQueue(index);
    surgeDetector.recordCompletion(
        queue.waitingEntries.size() >= BURST_CAPACITY, scheduler.getNanos());
    long countedNanos = Math.min(runNanos, MAX_COUNTED_RUN_NANOS);
    queue.meanRunNanos += (countedNanos - queue.meanRunNanos) / 8;
    int slot = findShapeSlot(index, shapeHash);
    meanRunNanosByShape[slot] += (countedNanos - meanRunNanosByShape[slot]) / 8;
  }

  private static int findShapeSlot(IndexUuid index, int shapeHash) {
    return ((31 * index.hashCode() + shapeHash) * 0x9E3779B1) >>> (Integer.SIZE - SHAPE_SLOT_BITS);
  }

  public synchronized void removeDeletedIndices(ClusterState state) {
    queuesByIndex.keySet().removeIf(index -> state.getIndex(index) == null);
  }

  /** As {@link PriorityExecutor#yieldThread}. */
  public long yieldThread() {
    return executor.yieldThread();
  }

  /**
   * Runs {@code task} in the pool, and then {@code callback} on the search loop.
   *
   * @param isShort selects {@link PriorityExecutor#submitShortTask}
   */
  public <T> void submitTask(
      IndexUuid index, boolean isShort, BlockingExecutor.Task<T> task, Callback<T> callback) {
    Entry entry = new Entry(scheduler.getNanos());
    long rank = addEntry(index, entry);
    BlockingExecutor.Task<T> markedTask =
        () -> {
          entry.started = true;
          return task.runTask();
        };
    if (isShort) {
      executor.submitShortTask(rank, markedTask, callback.runBefore(this::completeTask));
    } else {
      executor.submitTask(rank, markedTask, callback.runBefore(this::completeTask));
    }
  }

  /** Returns the rank: the time by which one thread would have run the index's waiting tasks. */
  private synchronized long addEntry(IndexUuid index, Entry entry) {
    IndexQueue queue = getQueue(index);
    queue.dropStartedEntries();
    long backlogNanos = queue.waitingEntries.size() * queue.meanRunNanos;
    queue.lastRank =
        queue.waitingEntries.isEmpty()
            ? entry.enqueueNanos
            : Math.max(queue.lastRank + 1, entry.enqueueNanos + backlogNanos);
    queue.waitingEntries.add(entry);
    length++;
    return queue.lastRank;
  }

  private synchronized void completeTask() {
    length--;
  }

  private IndexQueue getQueue(IndexUuid index) {
    return queuesByIndex.computeIfAbsent(index, _ -> new IndexQueue());
  }
}
