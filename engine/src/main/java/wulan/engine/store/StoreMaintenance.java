package wulan.engine.store;

import java.io.Closeable;
import java.io.IOException;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import org.apache.lucene.util.IORunnable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import wulan.engine.store.MergePlanner.Goal;

/**
 * Schedules the flushes and merges of a node's stores, and bounds the heap of their tail segments.
 * Over the budget, the largest tails are flushed in the background; over twice the budget, a writer
 * flushes its own tail before it continues. Thread-safe. Its threads are never interrupted.
 */
final class StoreMaintenance implements Closeable {
  /**
   * When tails are flushed.
   *
   * @param budgetBytes the heap for all tails of the node
   * @param searchedDocCount the largest tail of a shard that is searched
   * @param idleDocCount the smallest tail that is flushed because writes have stopped
   */
  record Limits(long budgetBytes, int searchedDocCount, int idleDocCount) {
    static Limits createDefault() {
      return new Limits(Runtime.getRuntime().maxMemory() / 8, 2048, 256);
    }
  }

  private static final Logger LOGGER = LoggerFactory.getLogger(StoreMaintenance.class);
  private static final long MAX_TAIL_BYTES = 32 << 20;
  private static final long TICK_MILLIS = 500;
  private static final int WRITE_IDLE_TICK_COUNT = 4;
  private static final int MERGE_RETRY_TICK_COUNT = 120;
  private static final int SEARCH_IDLE_TICK_COUNT = 20;

  private final Limits limits;
  private final AtomicLong usedBytes = new AtomicLong();
  private final AtomicLong pinnedBytes = new AtomicLong();
  private final Set<Shard> shards = ConcurrentHashMap.newKeySet();

  // A shard has at most one task in the queue of each pool.
  private final ExecutorService flushPool;
  private final ExecutorService mergePool;
  private final ScheduledExecutorService timer =
      Executors.newSingleThreadScheduledExecutor(createThreadFactory("store-timer"));
  private volatile long tick = SEARCH_IDLE_TICK_COUNT;

  @SuppressWarnings("NonAtomicVolatileUpdate") // Only the timer thread writes the tick.
  StoreMaintenance(Limits limits) {
    this.limits = limits;
    int threadCount = Math.clamp(Runtime.getRuntime().availableProcessors() / 2, 1, 4);
    flushPool = createPool("store-flush-", threadCount);
    mergePool = createPool("store-merge-", threadCount);
    timer.scheduleWithFixedDelay(
        () -> {
          tick++;
          shards.forEach(Shard::checkIdle);
        },
        TICK_MILLIS,
        TICK_MILLIS,
        TimeUnit.MILLISECONDS);
  }

  TailUsage createUsage() {
    return new TailUsage(usedBytes, pinnedBytes);
  }

  /** {@code mergeListener} runs on the merge thread after each background merge. */
  Shard registerShard(SegmentCompactor compactor, TailUsage usage, IORunnable mergeListener) {
    Shard shard = new Shard(compactor, usage, mergeListener);
    shards.add(shard);
    return shard;
  }

  long getUsedBytes() {
    return usedBytes.get();
  }

  long getPinnedBytes() {
    return pinnedBytes.get();
  }

  /**
   * Returns whether sealed tails, which only flushes and old snapshots use, fill half the budget.
   */
  boolean isPinningTooMuch() {
    return pinnedBytes.get() > limits.budgetBytes() / 2;
  }

  /** Runs a short task in the background, or on the calling thread after {@link #close}. */
  void executeCleanup(Runnable task) {
    try {
      timer.execute(task);
    } catch (RejectedExecutionException _) {
      task.run();
    }
  }

  @Override
  public void close() {
    List.of(timer, flushPool, mergePool).forEach(ExecutorService::shutdown);
  }

  private void scheduleLargestFlush() {
    long unscheduledBytes = 0;
    Shard largest = null;
    for (Shard shard : shards) {
      if (!shard.flushScheduled.get()) {
        unscheduledBytes += shard.usage.getActiveBytes();
        if (largest == null || shard.usage.getActiveBytes() > largest.usage.getActiveBytes()) {
          largest = shard;
        }
      }
    }
    if (largest != null && unscheduledBytes > limits.budgetBytes()) {
      largest.scheduleFlush();
    }
  }

  private static ExecutorService createPool(String namePrefix, int threadCount) {
    ThreadPoolExecutor pool =
        new ThreadPoolExecutor(
            threadCount,
            threadCount,
            1,
            TimeUnit.MINUTES,
            new LinkedBlockingQueue<>(),
            createThreadFactory(namePrefix),
            new ThreadPoolExecutor.DiscardPolicy());
    pool.allowCoreThreadTimeOut(true);
    return pool;
  }

  private static ThreadFactory createThreadFactory(String namePrefix) {
    return Thread.ofPlatform().name(namePrefix, 0).daemon().factory();
  }

  /** The schedule of one store. */
  final class Shard {
    private final SegmentCompactor compactor;
    private final TailUsage usage;
    private final IORunnable mergeListener;
    private final AtomicBoolean flushScheduled = new AtomicBoolean();
    private final AtomicBoolean mergeScheduled = new AtomicBoolean();
    private volatile long mergeRetryTick;
    private volatile long lastSearchTick;
    private volatile long lastWriteTick = tick;
    private volatile boolean idleCheckPending = true;

    private Shard(SegmentCompactor compactor, TailUsage usage, IORunnable mergeListener) {
      this.mergeListener = mergeListener;
      this.compactor = compactor;
      this.usage = usage;
    }

    void recordSearch() {
      if (lastSearchTick != tick) {
        boolean wasSearched = isSearched();
        lastSearchTick = tick;
        if (!wasSearched) {
          scheduleCompaction(limits.searchedDocCount());
        }
      }
    }

    /** Called after operations were applied. Blocks while the tails use too much memory. */
    void recordWrite() throws IOException {
      lastWriteTick = tick;
      idleCheckPending = true;
      if (isFlushOverdue()) {
        compactor.flushTail(getGoal(), this::isFlushOverdue);
        scheduleMerge();
      } else if (usage.getActiveBytes() > MAX_TAIL_BYTES
          || (usage.getActiveDocCount() > limits.searchedDocCount() && isSearched())) {
        scheduleFlush();
      } else if (usedBytes.get() > limits.budgetBytes()) {
        scheduleLargestFlush();
      }
    }

    Goal getGoal() {
      return isSearched() || isIdle() ? Goal.FEW_SEGMENTS : Goal.FEW_MERGES;
    }

    void scheduleMerge() {
      if (tick >= mergeRetryTick && mergeScheduled.compareAndSet(false, true)) {
        mergePool.execute(this::runMerge);
      }
    }

    /** Called when the store applies no more operations. */
    void unregisterShard() {
      shards.remove(this);
      usage.updateTail(0, 0);
    }

    private boolean isFlushOverdue() {
      long bytes = usage.getActiveBytes();
      return bytes > 2 * MAX_TAIL_BYTES
          || (usedBytes.get() > 2 * limits.budgetBytes()
              && bytes * shards.size() > limits.budgetBytes());
    }

    private boolean isSearched() {
      return tick - lastSearchTick < SEARCH_IDLE_TICK_COUNT;
    }

    private boolean isIdle() {
      return tick - lastWriteTick >= WRITE_IDLE_TICK_COUNT;
    }

    private void checkIdle() {
      if (idleCheckPending && isIdle()) {
        idleCheckPending = false;
        scheduleCompaction(limits.idleDocCount());
      } else if (tick == mergeRetryTick) {
        scheduleMerge();
      }
    }

    private void scheduleCompaction(int minTailDocCount) {
      if (usage.getActiveDocCount() >= minTailDocCount) {
        scheduleFlush();
      } else {
        scheduleMerge();
      }
    }

    private void scheduleFlush() {
      if (flushScheduled.compareAndSet(false, true)) {
        long scheduledBytes = usage.getActiveBytes();
        flushPool.execute(() -> runFlush(scheduledBytes));
      }
    }

    private void runFlush(long scheduledBytes) {
      try {
        // A smaller tail means that a commit or a writer has flushed meanwhile.
        compactor.flushTail(getGoal(), () -> usage.getActiveBytes() >= scheduledBytes);
        flushScheduled.set(false);
        scheduleMerge();
      } catch (IOException exception) {
        // The store is closed or has failed, and its next caller receives the exception.
        LOGGER.debug("a flush has stopped: {}", exception.getMessage());
      }
    }

    private void runMerge() {
      mergeScheduled.set(false);
      try {
        if (compactor.mergeSegments(views -> MergePlanner.selectMerge(views, getGoal()))) {
          mergeListener.run();
          scheduleMerge();
        }
      } catch (IOException exception) {
        mergeRetryTick = tick + MERGE_RETRY_TICK_COUNT;
        if (!compactor.isClosed()) {
          LOGGER.warn("a merge has failed and will be retried: {}", exception.toString());
        }
      }
    }
  }
}
