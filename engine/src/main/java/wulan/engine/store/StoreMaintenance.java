package wulan.engine.store;

import com.github.benmanes.caffeine.cache.Caffeine;
import com.github.benmanes.caffeine.cache.LoadingCache;
import java.io.Closeable;
import java.io.IOException;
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
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.IntSupplier;
import org.apache.lucene.util.IOBooleanSupplier;
import org.apache.lucene.util.IORunnable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import wulan.engine.index.format.FilterStatistics;
import wulan.engine.store.MergePlanner.Goal;
import wulan.engine.store.file.OverflowBudget;
import wulan.engine.store.file.Pacer;
import wulan.engine.store.file.SectionReaderPool;
import wulan.engine.store.file.StoreDirectory;
import wulan.engine.store.segment.DictionarySelector;
import wulan.engine.store.segment.LossPolicy;
import wulan.engine.store.shared.ShardFeed;
import wulan.engineapi.store.StoreRefusedException;
import wulan.runtime.IndexUuid;
import wulan.runtime.budget.BackgroundBudget;
import wulan.runtime.budget.WorkClass;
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
  private static final Logger LOGGER = LoggerFactory.getLogger(StoreMaintenance.class);
  private static final long MAX_TAIL_BYTES = 32 << 20;

  /** About what indexing the most expensive document that a primary accepts can take. */
  private static final long LARGE_WRITE_BYTES = 64 << 20;

  private static final long TICK_MILLIS = 500;
  private static final int MAX_FLUSHES_PER_TICK = 128;
  private static final int WRITE_IDLE_TICK_COUNT = 4;
  private static final int MERGE_RETRY_TICK_COUNT = 120;
  private static final int FLUSH_RETRY_TICK_COUNT = 4;
  private static final int READ_RETRY_TICK_COUNT = 4;
  private static final int SEARCH_IDLE_TICK_COUNT = 20;

  /** Searches depend on the short merges of new segments, so a merge is urgent for this long. */
  private static final int URGENT_MERGE_TICK_COUNT = 2;

  /** A store with more segments shows that the node's merges have fallen behind its writes. */
  private static final int MAX_SEGMENT_COUNT = 32;

  /** Garbage is urgent once its part above the limit is more than the free space over this. */
  private static final int FREE_SPACE_DIVISOR = 4;

  private final MemoryBudgets memory = MemoryBudgets.getCurrent();
  private final StoreLimits limits;
  private final IntSupplier formatVersion;
  private final BackgroundBudget budget;
  private final AtomicLong usedBytes = new AtomicLong();
  private final AtomicLong pinnedBytes = new AtomicLong();
  private final OverflowBudget overflow;
  private final Semaphore largeWritePermits;
  private final Set<Shard> shards = ConcurrentHashMap.newKeySet();

  private final LoadingCache<IndexUuid, DictionarySelector> dictionarySelectors =
      Caffeine.newBuilder()
          .weakValues()
          .executor(Runnable::run)
          .build(_ -> new DictionarySelector());

  // A shard has at most one task in the queue of each pool.
  private final ExecutorService flushPool;
  private final ExecutorService mergePool;
  private final ExecutorService collectionPool = createPool("store-collect-", 1);
  private final ExecutorService preloadPool = createPool("store-preload-", 1);
  private final ScheduledExecutorService timer =
      Executors.newSingleThreadScheduledExecutor(createThreadFactory("store-timer"));
  private volatile long tick = SEARCH_IDLE_TICK_COUNT;
  private volatile boolean mergeBacklog;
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
    overflow = new OverflowBudget(memory.heap, limits.getOverflowBytes());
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
          mergeBacklog =
              shards.stream()
                  .anyMatch(shard -> shard.compactor.getSegmentCount() > MAX_SEGMENT_COUNT);
          excessGarbageBytes =
              shards.stream().mapToLong(shard -> shard.collector.computeExcessBytes()).sum();
          shards.forEach(Shard::handleTick);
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
  Shard registerShard(
      StoreDirectory directory,
      StoreState state,
      SegmentCompactor compactor,
      ValueCollector collector,
      TailUsage usage,
      FilterStatistics filterStatistics,
      IORunnable mergeListener) {
    Shard shard =
        new Shard(directory, state, compactor, collector, usage, filterStatistics, mergeListener);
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
  private boolean scheduleLargestFlush() {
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

  /** The schedule of one store. */
  final class Shard {
    private final StoreDirectory directory;
    private final StoreHealth health;
    private final ShardFeed feed;
    private final SegmentCompactor compactor;
    private final ValueCollector collector;
    private final TailUsage usage;
    private final FilterStatistics filterStatistics;
    private final IORunnable mergeListener;
    private final TrafficMix traffic = new TrafficMix();
    private final AtomicBoolean flushScheduled = new AtomicBoolean();
    private final AtomicBoolean mergeScheduled = new AtomicBoolean();
    private final AtomicBoolean collectionScheduled = new AtomicBoolean();
    private final AtomicBoolean preloadScheduled = new AtomicBoolean();
    private final AtomicBoolean readRetryScheduled = new AtomicBoolean();
    private volatile boolean mergeRequested;
    private volatile boolean garbageBacklog;
    private volatile long mergeRetryTick;
    private volatile long collectionRetryTick;
    private volatile long flushRetryTick;
    private volatile long lastSearchTick;

    /** As {@link #lastSearchTick}, without the searches that a shared index has served. */
    private volatile long lastIndexSearchTick;

    private volatile long lastWriteTick = tick;
    private volatile boolean idleCheckPending = true;

    private Shard(
        StoreDirectory directory,
        StoreState state,
        SegmentCompactor compactor,
        ValueCollector collector,
        TailUsage usage,
        FilterStatistics filterStatistics,
        IORunnable mergeListener) {
      this.directory = directory;
      health = state.getHealth();
      feed = state.getFeed();
      this.collector = collector;
      this.filterStatistics = filterStatistics;
      this.mergeListener = mergeListener;
      this.compactor = compactor;
      this.usage = usage;
    }

    void recordSearch() {
      traffic.recordSearch();
      if (lastIndexSearchTick != tick) {
        boolean wasSearched = isIndexSearched();
        lastSearchTick = tick;
        lastIndexSearchTick = tick;
        if (!wasSearched) {
          schedulePreload();
          scheduleCompaction(limits.searchedDocCount());
        }
      }
    }

    /**
     * Records a search that may need only the store's records, because a shared index serves it.
     */
    void recordFetch() {
      if (lastSearchTick != tick) {

        boolean wasSearched = isSearched();
        lastSearchTick = tick;
        if (!wasSearched) {
          schedulePreload();
        }
      }
    }

    /** See {@link ShardFeed#recordOwnSearch}. */
    boolean recordOwnSearch(int docCount) {
      boolean isFrequent = traffic.recordOwnSearch(docCount);
      if (isFrequent) {
        recordSearch();
      }
      return isFrequent;
    }

    /** Also holds before the first search after a restart, so that an idle member is not merged. */
    private boolean isServedBySharedIndex() {
      return feed.isCovered() && !isIndexSearched();
    }

    boolean isIndexSearched() {
      return tick - lastIndexSearchTick < SEARCH_IDLE_TICK_COUNT;
    }

    /**
     * Runs {@code write}, which applies operations, and blocks while the tails use too much memory.
     * Only a few threads of the node index and flush a document that {@code isLarge} at a time.
     */
    void runWrite(int operationCount, boolean isLarge, IORunnable write) throws IOException {
      traffic.recordWrites(operationCount);
      int permitCount = isLarge ? 1 : 0;
      largeWritePermits.acquireUninterruptibly(permitCount);
      try {
        write.run();
        recordWrite();
      } catch (StoreRefusedException refusal) {
        // The tail can be neither flushed nor allowed to grow.
        throw health.failStore(refusal);
      } finally {
        largeWritePermits.release(permitCount);
      }
    }

    private void recordWrite() throws IOException {
      lastWriteTick = tick;
      idleCheckPending = true;
      if (isFlushOverdue()) {
        try {
          compactor.flushTail(getGoal(), this::isFlushOverdue);
        } catch (StoreRefusedException _) {
          compactor.flushTailToHeap(overflow);
        }
        scheduleMerge();
      } else if (usage.getActiveBytes() > MAX_TAIL_BYTES
          || (usage.getActiveDocCount() > getMaxTailDocCount() && isSearched())) {
        scheduleFlush();
      } else if (usedBytes.get() > limits.tailBudgetBytes()) {
        scheduleLargestFlush();
      }
    }

    Goal getGoal() {
      if (isServedBySharedIndex() && (isSearched() || isIdle())) {
        // An import gains more from the node's background budget than the merges of its shards.
        return feed.isAwaitingImport() ? Goal.FEW_MERGES : Goal.CHEAP_WRITES;
      }
      return isIdle() ? Goal.FEW_SEGMENTS : isSearched() ? traffic.getGoal() : Goal.FEW_MERGES;
    }

    /** In a larger tail, more versions of a popular document are replaced before a flush. */
    private int getMaxTailDocCount() {
      return limits.searchedDocCount() * (traffic.getGoal() == Goal.CHEAP_WRITES ? 4 : 1);
    }

    void scheduleMerge() {
      mergeRequested = true;
      if (tick >= mergeRetryTick && mergeScheduled.compareAndSet(false, true)) {
        mergePool.execute(this::runMerge);
      }
      scheduleCollection();
    }

    /**
     * Returns the pacer of a task that rewrites segments, on its thread. The task becomes urgent
     * while the node's merges are behind, because it occupies a merge thread or a merge lock.
     */
    Pacer createPacer(WorkClass workClass, IORunnable abortCheck) {
      long urgentUntilTick = workClass == WorkClass.MERGE ? tick + URGENT_MERGE_TICK_COUNT : 0;
      return new Pacer(
          budget,
          () ->
              (tick < urgentUntilTick && !budget.isDeferringWork()) || mergeBacklog || needsRepair()
                  ? WorkClass.URGENT
                  : workClass,
          abortCheck);
    }

    /** Like {@link #createPacer}, for a garbage collection. It is urgent before the disk fills. */
    Pacer createCollectionPacer(IORunnable abortCheck) {
      return new Pacer(
          budget,
          () -> garbageBacklog || needsRepair() ? WorkClass.URGENT : WorkClass.MERGE,
          abortCheck);
    }

    /** A repair waits for the store's running rewrite, and a recovery waits for the repair. */
    private boolean needsRepair() {
      return compactor.hasDamage() || directory.getUnreadableRanges().findDescription() != null;
    }

    /** Called by a search when the segments' order may be outdated. It never flushes the tail. */
    void scheduleReordering() {
      scheduleCompaction(Integer.MAX_VALUE);
    }

    /** Called when the store applies no more operations. */
    void unregisterShard() {
      shards.remove(this);
      usage.dropTail();
      usage.releaseSealed();
    }

    private boolean isFlushOverdue() {
      long bytes = usage.getUnflushedBytes();
      // The tails leave half of their heap to the files that the disk has refused.
      long nodeBytes =
          usedBytes.get() + Math.min(overflow.getUsedBytes(), limits.tailBudgetBytes());
      return bytes > 3 * MAX_TAIL_BYTES
          || (nodeBytes > 2 * limits.tailBudgetBytes()
              && bytes * shards.size() > limits.tailBudgetBytes());
    }

    boolean isSearched() {
      return tick - lastSearchTick < SEARCH_IDLE_TICK_COUNT;
    }

    private boolean isIdle() {
      return tick - lastWriteTick >= WRITE_IDLE_TICK_COUNT;
    }

    private void scheduleReadRetry() {
      if (tick % READ_RETRY_TICK_COUNT == 0
          && directory.getUnreadableRanges().findDescription() != null
          && readRetryScheduled.compareAndSet(false, true)) {
        preloadPool.execute(
            () -> {
              directory.getUnreadableRanges().retryReads(directory);
              readRetryScheduled.set(false);
            });
      }
    }

    private void handleTick() {
      scheduleReadRetry();
      garbageBacklog =
          excessGarbageBytes > 0
              && excessGarbageBytes > directory.getUsableBytes() / FREE_SPACE_DIVISOR;
      scheduleCollection();
      if (traffic.endPeriod() && isSearched() && !isIdle()) {
        scheduleCompaction(getMaxTailDocCount());
      } else if (idleCheckPending && isIdle()) {
        idleCheckPending = false;
        scheduleCompaction(isServedBySharedIndex() ? Integer.MAX_VALUE : limits.idleDocCount());
      } else if (mergeRequested) {
        scheduleMerge();
      }
    }

    /** Starts the work that a search or the end of the writes has made due. */
    private void scheduleCompaction(int minTailDocCount) {
      if (usage.getActiveDocCount() >= minTailDocCount) {
        scheduleFlush();
      } else {
        scheduleMerge();
      }
    }

    private void schedulePreload() {
      if (preloadScheduled.compareAndSet(false, true)) {
        preloadPool.execute(this::runPreload);
      }
    }

    private void runPreload() {
      try {
        Pacer pacer = createPacer(WorkClass.OPTIMIZATION, health::ensureOpen);
        compactor.preloadSegments();
        // Without its records in the cache, a fetch only takes a system call more.
        if (!isIndexSearched() && !feed.isAwaitingImport()) {
          pacer.paceWork();
        }
      } catch (IOException exception) {
        // The store is closed or has failed, which it reports itself.
        LOGGER.debug("a preload has stopped: {}", exception.getMessage());
      } finally {
        preloadScheduled.set(false);
      }
    }

    private void scheduleFlush() {
      if (tick >= flushRetryTick && flushScheduled.compareAndSet(false, true)) {
        long scheduledBytes = usage.getActiveBytes();
        flushPool.execute(() -> runFlush(scheduledBytes));
      }
    }

    private void runFlush(long scheduledBytes) {
      try {
        // A smaller tail means that a commit or a writer has flushed meanwhile.
        compactor.flushTail(getGoal(), () -> usage.getActiveBytes() >= scheduledBytes);
        scheduleMerge();
      } catch (IOException exception) {
        flushRetryTick = tick + FLUSH_RETRY_TICK_COUNT;
        LOGGER.debug("a flush has stopped: {}", exception.getMessage());
      } finally {
        flushScheduled.set(false);
      }
    }

    private void scheduleCollection() {
      if (tick >= collectionRetryTick
          && collector.isCollectionDue()
          && collectionScheduled.compareAndSet(false, true)) {
        collectionPool.execute(this::runCollection);
      }
    }

    /** A collection can wait for the budget for minutes, so it does not use a merge thread. */
    private void runCollection() {
      boolean replacedFiles;
      try {
        replacedFiles =
            collector.isCollectionDue()
                && tryRewrite(
                    () -> collector.collectGarbage(createCollectionPacer(health::ensureOpen)),
                    () -> collectionRetryTick = computeRetryTick());
      } finally {
        collectionScheduled.set(false);
      }
      if (replacedFiles) {
        scheduleCollection();
      }
    }

    /** Never waits for another thread's merge, which could occupy every thread of the pool. */
    private void runMerge() {
      boolean replacedFiles = false;
      try {
        if (isMergePossible()) {
          mergeRequested = false;
          replacedFiles = tryRewrite(this::mergeSegments, this::postponeMerge);
        }
      } finally {
        mergeScheduled.set(false);
      }
      if (replacedFiles || (mergeRequested && isMergePossible())) {
        scheduleMerge();
      }
    }

    private boolean isMergePossible() {
      return tick >= mergeRetryTick && !compactor.isMerging();
    }

    private boolean mergeSegments() throws IOException {
      boolean merged =
          compactor.mergeDueSegments(
                  getGoal(),
                  createPacer(
                      isServedBySharedIndex() ? WorkClass.ROUTINE_MERGE : WorkClass.MERGE,
                      health::ensureOpen))
              || compactor.mergeSegments(
                  createPacer(WorkClass.OPTIMIZATION, health::ensureOpen),
                  LossPolicy.NONE,
                  views ->
                      isServedBySharedIndex()
                          ? null
                          : MergePlanner.selectReordering(views, filterStatistics));
      if (merged) {
        mergeListener.run();
      }
      return merged;
    }

    private void postponeMerge() {
      mergeRetryTick = computeRetryTick();
      mergeRequested = true;
    }

    private long computeRetryTick() {
      return tick + MERGE_RETRY_TICK_COUNT;
    }

    /** Returns whether {@code rewrite} has replaced files. */
    private boolean tryRewrite(IOBooleanSupplier rewrite, Runnable failureListener) {
      try {
        return rewrite.get();
      } catch (IOException | RuntimeException exception) {
        failureListener.run();
        if (health.isOpen()) {
          LOGGER.warn(
              "a rewrite of files has failed and will be retried: {}", exception.toString());
        }
        return false;
      }
    }
  }
}
