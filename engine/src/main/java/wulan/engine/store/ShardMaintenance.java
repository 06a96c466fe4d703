package wulan.engine.store;

import java.io.IOException;
import java.util.concurrent.atomic.AtomicBoolean;
import org.apache.lucene.util.IOBooleanSupplier;
import org.apache.lucene.util.IORunnable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import wulan.engine.index.format.FilterStatistics;
import wulan.engine.store.MergePlanner.Goal;
import wulan.engine.store.file.Pacer;
import wulan.engine.store.file.StoreDirectory;
import wulan.engine.store.segment.LossPolicy;
import wulan.engine.store.shared.ShardFeed;
import wulan.engineapi.store.StoreRefusedException;
import wulan.runtime.budget.WorkClass;

/**
 * The schedule of one store, on the threads of its node's {@link StoreMaintenance}. Thread-safe.
 */
final class ShardMaintenance {
  private static final Logger LOGGER = LoggerFactory.getLogger(ShardMaintenance.class);

  private static final long MAX_TAIL_BYTES = 32 << 20;
  private static final int WRITE_IDLE_TICK_COUNT = 4;
  private static final int MERGE_RETRY_TICK_COUNT = 120;
  private static final int FLUSH_RETRY_TICK_COUNT = 4;
  private static final int READ_RETRY_TICK_COUNT = 4;
  static final int SEARCH_IDLE_TICK_COUNT = 20;

  /**
   * Searches depend on flushes and the merges of new segments, which count as short for so long.
   */
  private static final int SHORT_TASK_TICK_COUNT = 2;

  /** Garbage is urgent once its part above the limit is more than the free space over this. */
  private static final int FREE_SPACE_DIVISOR = 4;

  private final StoreMaintenance node;
  private final StoreLimits limits;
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

  private volatile long lastWriteTick;
  private volatile boolean idleCheckPending = true;

  ShardMaintenance(
      StoreMaintenance node,
      StoreDirectory directory,
      StoreState state,
      SegmentCompactor compactor,
      ValueCollector collector,
      TailUsage usage,
      FilterStatistics filterStatistics,
      IORunnable mergeListener) {
    this.node = node;
    limits = node.getLimits();
    lastWriteTick = node.getTick();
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
    if (lastIndexSearchTick != node.getTick()) {
      boolean wasSearched = isIndexSearched();
      lastSearchTick = node.getTick();
      lastIndexSearchTick = node.getTick();
      if (!wasSearched) {
        schedulePreload();
        scheduleCompaction(limits.searchedDocCount());
      }
    }
  }

  /** Records a search that may need only the store's records, because a shared index serves it. */
  void recordFetch() {
    if (lastSearchTick != node.getTick()) {

      boolean wasSearched = isSearched();
      lastSearchTick = node.getTick();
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
    return node.getTick() - lastIndexSearchTick < SEARCH_IDLE_TICK_COUNT;
  }

  /**
   * Runs {@code write}, which applies operations, and blocks while the tails use too much memory.
   * Only a few threads of the node index and flush a document that {@code isLarge} at a time.
   */
  void runWrite(int operationCount, boolean isLarge, IORunnable write) throws IOException {
    traffic.recordWrites(operationCount);
    int permitCount = isLarge ? 1 : 0;
    node.largeWritePermits.acquireUninterruptibly(permitCount);
    try {
      write.run();
      recordWrite();
    } catch (StoreRefusedException refusal) {
      // The tail can be neither flushed nor allowed to grow.
      throw health.failStore(refusal);
    } finally {
      node.largeWritePermits.release(permitCount);
    }
  }

  private void recordWrite() throws IOException {
    lastWriteTick = node.getTick();
    idleCheckPending = true;
    if (isFlushOverdue()) {
      try {
        compactor.flushTail(getGoal(), this::isFlushOverdue, health::ensureOpen);
      } catch (StoreRefusedException _) {
        compactor.flushTailToHeap(node.overflow);
      }
      scheduleMerge();
    } else if (usage.getActiveBytes() > MAX_TAIL_BYTES
        || (usage.getActiveDocCount() > getMaxTailDocCount() && isSearched())) {
      scheduleFlush();
    } else if (node.getUsedBytes() > limits.tailBudgetBytes()) {
      node.scheduleLargestFlush();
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
    if (node.getTick() >= mergeRetryTick && mergeScheduled.compareAndSet(false, true)) {
      node.mergePool.execute(this::runMerge);
    }
    scheduleCollection();
  }

  /**
   * Returns the pacer of a task that rewrites segments, on its thread. The task becomes urgent
   * while the node's merges are behind, because it occupies a merge thread or a merge lock.
   */
  Pacer createPacer(WorkClass workClass, IORunnable abortCheck) {
    long shortUntilTick = workClass == WorkClass.MERGE ? node.getTick() + SHORT_TASK_TICK_COUNT : 0;
    return new Pacer(
        node.getBudget(),
        () ->
            node.hasMergeBacklog() || needsRepair()
                ? WorkClass.URGENT
                : node.getTick() < shortUntilTick ? WorkClass.FLUSH : escalateClass(workClass),
        abortCheck);
  }

  private WorkClass escalateClass(WorkClass workClass) {
    return workClass == WorkClass.MEMBER_MERGE && node.hasMergeLag() ? WorkClass.MERGE : workClass;
  }

  /**
   * Returns the pacer of a background flush or a commit, on its thread. It becomes urgent once it
   * is no longer short, another thread waits for it, or the tails exceed their budget.
   */
  Pacer createFlushPacer() {
    long shortUntilTick = node.getTick() + SHORT_TASK_TICK_COUNT;
    return new Pacer(
        node.getBudget(),
        () ->
            node.getTick() >= shortUntilTick
                    || compactor.isFlushAwaited()
                    || node.getUsedBytes() > limits.tailBudgetBytes()
                ? WorkClass.URGENT
                : WorkClass.FLUSH,
        health::ensureOpen);
  }

  /** Like {@link #createPacer}, for a garbage collection. It is urgent before the disk fills. */
  Pacer createCollectionPacer(IORunnable abortCheck) {
    return new Pacer(
        node.getBudget(),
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
    node.removeShard(this);
    usage.dropTail();
    usage.releaseSealed();
  }

  private boolean isFlushOverdue() {
    long bytes = usage.getUnflushedBytes();
    // The tails leave half of their heap to the files that the disk has refused.
    long nodeBytes =
        node.getUsedBytes() + Math.min(node.overflow.getHeapBytes(), limits.tailBudgetBytes());
    return bytes > 3 * MAX_TAIL_BYTES
        || (nodeBytes > 2 * limits.tailBudgetBytes()
            && bytes * node.getShardCount() > limits.tailBudgetBytes());
  }

  boolean isSearched() {
    return node.getTick() - lastSearchTick < SEARCH_IDLE_TICK_COUNT;
  }

  private boolean isIdle() {
    return node.getTick() - lastWriteTick >= WRITE_IDLE_TICK_COUNT;
  }

  private void scheduleReadRetry() {
    if (node.getTick() % READ_RETRY_TICK_COUNT == 0
        && directory.getUnreadableRanges().findDescription() != null
        && readRetryScheduled.compareAndSet(false, true)) {
      node.preloadPool.execute(
          () -> {
            directory.getUnreadableRanges().retryReads(directory);
            readRetryScheduled.set(false);
          });
    }
  }

  void handleTick() {
    scheduleReadRetry();
    garbageBacklog =
        node.getExcessGarbageBytes() > 0
            && node.getExcessGarbageBytes() > directory.getUsableBytes() / FREE_SPACE_DIVISOR;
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
      node.preloadPool.execute(this::runPreload);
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

  boolean isSearchedAndAwaitingMerge() {
    return mergeScheduled.get() && !compactor.isMerging() && isIndexSearched();
  }

  boolean isFlushScheduled() {
    return flushScheduled.get();
  }

  long getTailBytes() {
    return usage.getActiveBytes();
  }

  int getSegmentCount() {
    return compactor.getSegmentCount();
  }

  long computeExcessGarbageBytes() {
    return collector.computeExcessBytes();
  }

  void scheduleFlush() {
    if (node.getTick() >= flushRetryTick && flushScheduled.compareAndSet(false, true)) {
      long scheduledBytes = usage.getActiveBytes();
      node.flushPool.execute(() -> runFlush(scheduledBytes));
    }
  }

  private void runFlush(long scheduledBytes) {
    try {
      // A smaller tail means that a commit or a writer has flushed meanwhile.
      compactor.flushTail(
          getGoal(), () -> usage.getActiveBytes() >= scheduledBytes, createFlushPacer()::paceWork);
      scheduleMerge();
    } catch (IOException exception) {
      flushRetryTick = node.getTick() + FLUSH_RETRY_TICK_COUNT;
      LOGGER.debug("a flush has stopped: {}", exception.getMessage());
    } finally {
      flushScheduled.set(false);
    }
  }

  private void scheduleCollection() {
    if (node.getTick() >= collectionRetryTick
        && collector.isCollectionDue()
        && collectionScheduled.compareAndSet(false, true)) {
      node.collectionPool.execute(this::runCollection);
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
    return node.getTick() >= mergeRetryTick && !compactor.isMerging();
  }

  private boolean mergeSegments() throws IOException {
    boolean merged =
        compactor.mergeDueSegments(
                getGoal(),
                createPacer(
                    isServedBySharedIndex() ? WorkClass.MEMBER_MERGE : WorkClass.MERGE,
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
    return node.getTick() + MERGE_RETRY_TICK_COUNT;
  }

  /** Returns whether {@code rewrite} has replaced files. */
  private boolean tryRewrite(IOBooleanSupplier rewrite, Runnable failureListener) {
    try {
      return rewrite.get();
    } catch (IOException | RuntimeException exception) {
      failureListener.run();
      if (health.isOpen()) {
        LOGGER.warn("a rewrite of files has failed and will be retried: {}", exception.toString());
      }
      return false;
    }
  }
}
