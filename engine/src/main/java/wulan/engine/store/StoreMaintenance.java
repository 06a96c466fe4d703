package wulan.engine.store;

import com.github.benmanes.caffeine.cache.Caffeine;
import com.github.benmanes.caffeine.cache.LoadingCache;
import java.io.Closeable;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.Semaphore;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.IntSupplier;
import org.apache.lucene.util.IORunnable;
import wulan.engine.index.format.FilterStatistics;
import wulan.engine.store.file.BlockCache;
import wulan.engine.store.file.OverflowBudget;
import wulan.engine.store.file.SectionReaderPool;
import wulan.engine.store.file.StoreDirectory;
import wulan.engine.store.segment.DictionarySelector;
import wulan.runtime.IndexUuid;
import wulan.runtime.budget.BackgroundBudget;
import wulan.runtime.codec.FormatVersions;
import wulan.runtime.memory.MemoryBudgets;
import wulan.runtime.task.PeriodicTasks;

/**
 * Schedules the flushes, merges and garbage collections of a node's stores, and bounds the heap of
 * their tail segments. Over the budget, the largest tails are flushed in the background; over twice
 * the budget, a writer flushes its own tail before it continues. Thread-safe. Its threads are never
 * interrupted.
 */
final class StoreMaintenance implements Closeable {

  /** About what indexing the most expensive document that a primary accepts can take. */
  private static final long LARGE_WRITE_BYTES = 64 << 20;

  private static final long TICK_MILLIS = 500;
  private static final int MAX_FLUSHES_PER_TICK = 128;

  /** A store with more segments shows that the node's merges have fallen behind its writes. */
  private static final int MAX_SEGMENT_COUNT = 32;

  private final MemoryBudgets memory = MemoryBudgets.getCurrent();
  private final StoreLimits limits;
  private final IntSupplier formatVersion;
  private final BackgroundBudget budget;
  private final AtomicLong usedBytes = new AtomicLong();
  private final AtomicLong pinnedBytes = new AtomicLong();
  final BlockCache blockCache;
  final OverflowBudget overflow;
  final Semaphore largeWritePermits;
  private final Set<ShardMaintenance> shards = ConcurrentHashMap.newKeySet();

  private final LoadingCache<IndexUuid, DictionarySelector> dictionarySelectors =
      Caffeine.newBuilder()
          .weakValues()
          .executor(Runnable::run)
          .build(_ -> new DictionarySelector());

  // A shard has at most one task in the queue of each pool.
  final ExecutorService flushPool;
  final ExecutorService mergePool;
  final ExecutorService collectionPool = createPool("store-collect-", 1);
  final ExecutorService preloadPool = createPool("store-preload-", 1);
  private final ScheduledExecutorService timer =
      Executors.newSingleThreadScheduledExecutor(createThreadFactory("store-timer"));
  private volatile long tick = ShardMaintenance.SEARCH_IDLE_TICK_COUNT;
  private volatile int maxSegmentCount;
  private volatile boolean hasWaitingSearchedShard;
  private volatile long excessGarbageBytes;

  StoreMaintenance(StoreLimits limits) {
    this(limits, FormatVersions::getLatest, new BackgroundBudget(System::nanoTime));
  }

  /** {@code formatVersion} returns the version in which new segments are written. */
  @SuppressWarnings("NonAtomicVolatileUpdate") // Only the timer thread writes the tick.
  StoreMaintenance(StoreLimits limits, IntSupplier formatVersion, BackgroundBudget budget) {
    this.budget = budget;
    this.formatVersion = formatVersion;
    this.limits = limits;
    blockCache = new BlockCache(limits.blockCacheBytes());
    overflow = new OverflowBudget(memory.heap, limits.getOverflowBytes(), blockCache);
    largeWritePermits =
        new Semaphore(Math.clamp(limits.tailBudgetBytes() / LARGE_WRITE_BYTES, 1, 64));
    int threadCount = Math.clamp(Runtime.getRuntime().availableProcessors() / 2, 1, 4);
    flushPool = createPool("store-flush-", threadCount);
    mergePool = createPool("store-merge-", threadCount);
    PeriodicTasks.scheduleTask(
        timer,
        Duration.ofMillis(TICK_MILLIS),
        () -> {
          tick++;
          hasWaitingSearchedShard =
              shards.stream().anyMatch(ShardMaintenance::isSearchedAndAwaitingMerge);
          maxSegmentCount =
              shards.stream().mapToInt(ShardMaintenance::getSegmentCount).max().orElse(0);
          excessGarbageBytes =
              shards.stream().mapToLong(shard -> shard.computeExcessGarbageBytes()).sum();
          shards.forEach(ShardMaintenance::handleTick);
          scheduleExcessFlushes();
        });
  }

  IntSupplier getFormatVersion() {
    return formatVersion;
  }

  BackgroundBudget getBudget() {
    return budget;
  }

  StoreLimits getLimits() {
    return limits;
  }

  /** Returns the instance that the open stores of {@code index} share. */
  DictionarySelector getDictionarySelector(IndexUuid index) {
    return dictionarySelectors.get(index);
  }

  TailUsage createUsage() {
    return new TailUsage(memory.heap, usedBytes, pinnedBytes);
  }

  /** {@code mergeListener} runs on the merge thread after each merge. */
  ShardMaintenance registerShard(
      StoreDirectory directory,
      StoreState state,
      SegmentCompactor compactor,
      ValueCollector collector,
      TailUsage usage,
      FilterStatistics filterStatistics,
      IORunnable mergeListener) {
    ShardMaintenance shard =
        new ShardMaintenance(
            this, directory, state, compactor, collector, usage, filterStatistics, mergeListener);
    shards.add(shard);
    return shard;
  }

  void removeShard(ShardMaintenance shard) {
    shards.remove(shard);
  }

  int getShardCount() {
    return shards.size();
  }

  long getTick() {
    return tick;
  }

  /** Returns whether the node's merges have fallen behind its writes. */
  boolean hasMergeBacklog() {
    return maxSegmentCount > MAX_SEGMENT_COUNT;
  }

  /** Returns whether they are near that, or a searched shard waits for a merge thread. */
  boolean hasMergeLag() {
    return maxSegmentCount > MAX_SEGMENT_COUNT * 3 / 4 || hasWaitingSearchedShard;
  }

  long getExcessGarbageBytes() {
    return excessGarbageBytes;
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
    return pinnedBytes.get() > limits.tailBudgetBytes() / 2;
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
    List.of(timer, flushPool, mergePool, collectionPool, preloadPool)
        .forEach(ExecutorService::shutdown);
  }

  /** Searches enlarge tails too, and no write may follow them. */
  private void scheduleExcessFlushes() {
    for (int count = 0;
        count < MAX_FLUSHES_PER_TICK && usedBytes.get() > limits.tailBudgetBytes();
        count++) {
      if (!scheduleLargestFlush()) {
        return;
      }
    }
  }

  /** Returns whether the tails without a scheduled flush have exceeded the budget. */
  boolean scheduleLargestFlush() {
    long unscheduledBytes = 0;
    ShardMaintenance largest = null;
    for (ShardMaintenance shard : shards) {
      if (!shard.isFlushScheduled()) {
        unscheduledBytes += shard.getTailBytes();
        if (largest == null || shard.getTailBytes() > largest.getTailBytes()) {
          largest = shard;
        }
      }
    }
    if (largest != null && unscheduledBytes > limits.tailBudgetBytes()) {
      largest.scheduleFlush();
      return true;
    }
    return false;
  }

  private ExecutorService createPool(String namePrefix, int threadCount) {
    return SectionReaderPool.createFixed(threadCount, createThreadFactory(namePrefix));
  }

  ThreadFactory createThreadFactory(String namePrefix) {
    ThreadFactory threads = Thread.ofPlatform().name(namePrefix, 0).daemon().factory();
    return task -> threads.newThread(memory.bindTask(task));
  }
}
