package wulan.engine.store.shared;

import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Files;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Function;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import wulan.engine.store.file.SectionReaderPool;
import wulan.engine.store.file.StoreFiles;
import wulan.runtime.IndexUuid;
import wulan.runtime.ShardId;
import wulan.runtime.budget.BackgroundBudget;
import wulan.runtime.memory.MemoryBudget;
import wulan.runtime.memory.MemoryBudgets;
import wulan.runtime.task.PeriodicTasks;

/**
 * The shared indexes of a node, with their threads, their directory and their bounds on heap and
 * disk space. Thread-safe. Its threads are never interrupted.
 */
public final class SharedIndexes implements Closeable {
  private static final Logger LOGGER = LoggerFactory.getLogger(SharedIndexes.class);

  /** A file is written only if this many times the size of all files stays free. */
  private static final int FREE_SPACE_FACTOR_TO_WRITE = 3;

  /** An index is dropped once less than this many times their size is free. */
  private static final int FREE_SPACE_FACTOR_TO_KEEP = 2;

  /** Bounds the heap of the restores and small imports that run at a time. */
  private static final int MAX_SMALL_IMPORT_COUNT = 4;

  private static final int TERM_COUNT_HEAP_DIVISOR = 4;

  /** Derived data never takes the last so many bytes below a watermark. */
  private static final long MIN_FREE_BYTES = 64 << 20;

  /**
   * The current sizes, and the searches since the node's start.
   *
   * @param shardCount the shard copies that shared indexes serve
   * @param termCountBytes the heap that the {@link LiveTermCounts} have reserved
   * @param unsupportedSearchCount the searches of such copies that needed their own indexes
   * @param failedSearchCount the searches that were repeated on the shards after an exception
   * @param importedDocCount the documents that imports have copied from the shards
   * @param dropCount the builds that were dropped
   * @param lastFailure the last exception that has caused such a search or a drop
   */
  public record Stats(
      int shardCount,
      int segmentCount,
      long fileBytes,
      long termCountBytes,
      long servedSearchCount,
      long unsupportedSearchCount,
      long failedSearchCount,
      long importedDocCount,
      long dropCount,
      @Nullable Exception lastFailure) {}

  final LongAdder servedSearchCount = new LongAdder();
  final LongAdder unsupportedSearchCount = new LongAdder();
  final LongAdder failedSearchCount = new LongAdder();
  final LongAdder importedDocCount = new LongAdder();
  final LongAdder dropCount = new LongAdder();

  // An index has at most one task in the queue of each pool.
  final ExecutorService flushPool;
  final ExecutorService smallMergePool;
  final ExecutorService smallImportPool;
  final ExecutorService largeTaskPool;

  final boolean hasSeveralProcessors = Runtime.getRuntime().availableProcessors() > 1;

  /** Whether a large import runs beside that of {@link #largeTaskPool}. The heap allows one. */
  final AtomicBoolean secondImportScheduled = new AtomicBoolean();

  volatile @Nullable Exception lastFailure;

  /** Written by the thread of {@link #largeTaskPool}. */
  volatile boolean runsLargeMerge;

  private final SharedLimits limits;
  private final StoreFiles files;
  private final BackgroundBudget budget;

  private final MemoryBudget heap = MemoryBudgets.getCurrent().heap;

  /** Bounds the {@link LiveTermCounts} of all files. */
  final MemoryBudget termCountBudget = heap.createShare(TERM_COUNT_HEAP_DIVISOR);

  private final AtomicLong heapBytes = new AtomicLong();
  private final ScheduledExecutorService timer;

  /** Written under {@code this}. */
  private final Map<IndexUuid, SharedIndex> indexesByUuid = new ConcurrentHashMap<>();

  private volatile LongSupplier floodStageReserve = () -> 0;
  private volatile LongSupplier highWatermarkReserve = () -> 0;
  private volatile LongSupplier lowWatermarkReserve = () -> 0;
  private volatile boolean enabled = true;
  private volatile long tick;
  private volatile long awaitedImportTick = Long.MIN_VALUE;
  private volatile long unimportedCopyTick = Long.MIN_VALUE;
  private volatile int builtIndexCount;

  /** Starts to restore the indexes that an earlier process has left in {@code files}. */
  public SharedIndexes(
      StoreFiles files,
      SharedLimits limits,
      BackgroundBudget budget,
      Function<String, ThreadFactory> threadFactories)
      throws IOException {

    this.files = files;
    this.limits = limits;
    this.budget = budget;
    flushPool = SectionReaderPool.createFixed(1, threadFactories.apply("shared-flush-"));
    smallMergePool = SectionReaderPool.createFixed(1, threadFactories.apply("shared-merge-"));
    largeTaskPool = SectionReaderPool.createFixed(1, threadFactories.apply("shared-build-"));
    smallImportPool =
        SectionReaderPool.createFixed(
            Math.min(MAX_SMALL_IMPORT_COUNT, Runtime.getRuntime().availableProcessors()),
            threadFactories.apply("shared-join-"));
    try {
      SharedFileNames.scanDirectory(files.getDirectory())
          .forEach((uuid, names) -> indexesByUuid.put(uuid, new SharedIndex(this, uuid, names)));
    } catch (IOException exception) {
      LOGGER.warn("the shared indexes cannot be listed, and are built again", exception);
    }
    indexesByUuid.values().forEach(SharedIndex::startRestore);
    timer = Executors.newSingleThreadScheduledExecutor(threadFactories.apply("shared-timer"));
    PeriodicTasks.scheduleTask(timer, Duration.ofMillis(limits.tickMillis()), this::handleTick);
  }

  /** Makes an open store a candidate for its shared index, until {@code feed} is closed. */
  public synchronized void addShard(ShardId shardId, ShardFeed feed, MemberStore store) {
    indexesByUuid
        .computeIfAbsent(shardId.index(), uuid -> new SharedIndex(this, uuid, List.of()))
        .addShard(shardId.number(), feed, store);
  }

  /** Discards the documents of a closed store whose files are deleted. */
  public void deleteShard(ShardId shardId) {
    SharedIndex index = indexesByUuid.get(shardId.index());
    if (index != null) {
      index.deleteShard(shardId.number());
    }
  }

  /** With false, all indexes are dropped at the next tick, and none is built. */
  public void setEnabled(boolean newEnabled) {
    enabled = newEnabled;
  }

  /**
   * Sets the suppliers of the free bytes at which the disk reaches each watermark. No index uses
   * the flood stage or takes the disk past the high watermark, and a speculative one also stays
   * below the low one. Any thread calls them.
   */
  public void setDiskReserves(
      LongSupplier floodStageBytes,
      LongSupplier highWatermarkBytes,
      LongSupplier lowWatermarkBytes) {
    highWatermarkReserve = highWatermarkBytes;
    floodStageReserve = floodStageBytes;
    lowWatermarkReserve = lowWatermarkBytes;
  }

  /** Returns null if {@code index} has neither an open store nor a shared file. Never blocks. */
  public @Nullable SharedIndex findIndex(IndexUuid index) {
    return indexesByUuid.get(index);
  }

  public Stats computeStats() {
    List<SharedState> states = listStates();
    return new Stats(
        states.stream().mapToInt(SharedState::getServedCount).sum(),
        states.stream().mapToInt(SharedState::getSegmentCount).sum(),
        computeFileBytes(),
        termCountBudget.getUsedBytes(),
        servedSearchCount.sum(),
        unsupportedSearchCount.sum(),
        failedSearchCount.sum(),
        importedDocCount.sum(),
        dropCount.sum(),
        lastFailure);
  }

  /**
   * Closes all indexes and waits for their tasks. Their files stay for the next process, unless the
   * node can still be rolled back to a release that would never delete them.
   */
  @Override
  public void close() throws IOException {
    timer.close();
    files.close();
    indexesByUuid.values().forEach(SharedIndex::close);
    List.of(flushPool, smallMergePool, smallImportPool, largeTaskPool)
        .forEach(ExecutorService::close);
  }

  /** Returns whether an open store waits for its return to a shared index. Never blocks. */
  public boolean hasReturningShard() {
    return indexesByUuid.values().stream().anyMatch(SharedIndex::hasReturningShard);
  }

  /** Returns whether an open store has waited for its import at the last tick, or since then. */
  public boolean isImportingCopies() {
    return unimportedCopyTick >= tick - 1;
  }

  /** Records that a store waits for its import, or is being imported, at this tick. */
  void recordUnimportedCopy() {
    unimportedCopyTick = tick;
  }

  /** Records that a search has needed a shard before the end of its import. */
  void recordAwaitedImport() {
    if (awaitedImportTick != tick) {
      awaitedImportTick = tick;
    }
  }

  boolean hasAwaitedImport() {
    return awaitedImportTick >= tick - 1;
  }

  boolean isRestoring() {
    return indexesByUuid.values().stream().anyMatch(SharedIndex::isRestoring);
  }

  StoreFiles getFiles() {
    return files;
  }

  SharedLimits getLimits() {
    return limits;
  }

  BackgroundBudget getBudget() {
    return budget;
  }

  long getTick() {
    return tick;
  }

  /** A committed operation cannot be refused, so tails leave less to requests instead. */
  void addHeapBytes(long byteCount) {
    heapBytes.addAndGet(byteCount);
    heap.addBytes(byteCount);
  }

  /**
   * Returns whether the budget is exceeded, and a tail of {@code byteCount} is a large part of it.
   */
  boolean isOverTailShare(long byteCount) {
    return isOverHalfTailLimit() && 4 * byteCount * builtIndexCount > limits.tailBudgetBytes();
  }

  boolean isOverHalfTailLimit() {
    return heapBytes.get() > limits.tailBudgetBytes() / 2;
  }

  /** Writes never wait for a shared index, so one that exceeds this limit is dropped. */
  boolean isOverTailLimit() {
    return heapBytes.get() > limits.tailBudgetBytes();
  }

  /** Precedes the write of a file of {@code byteCount}, and refuses if the disk has little room. */
  void prepareDirectory(long byteCount, boolean isSpeculative) throws IOException {
    Files.createDirectories(files.getDirectory().getPath());
    files.checkFreeSpace(
        byteCount
            + Math.max(
                computeReservedBytes(isSpeculative)
                    + FREE_SPACE_FACTOR_TO_WRITE * (computeFileBytes() + byteCount),
                computeHighWatermarkBytes(MIN_FREE_BYTES)),
        isSpeculative ? "a speculative shared index" : "a shared index");
  }

  private long computeReservedBytes(boolean isSpeculative) {
    return MIN_FREE_BYTES
        + Math.max(
            floodStageReserve.getAsLong(), isSpeculative ? lowWatermarkReserve.getAsLong() : 0);
  }

  /**
   * Returns the free bytes that keep the disk {@code marginBytes} below the high watermark. Returns
   * 0 if it is past that without the shared files too, so that dropping them prevents no move.
   */
  private long computeHighWatermarkBytes(long marginBytes) {
    long reservedBytes = highWatermarkReserve.getAsLong();
    return files.getDirectory().getUsableBytes() + computeFileBytes() < reservedBytes
        ? 0
        : reservedBytes + marginBytes;
  }

  /**
   * Fails the largest index whose {@link SharedIndex#isSpeculative} is {@code isSpeculative}, if
   * the disk has too few free bytes for that kind. Returns whether it has failed one.
   */
  private boolean reclaimDiskSpace(boolean isSpeculative) {
    SharedState largest =
        indexesByUuid.values().stream()
            .filter(index -> index.isSpeculative() == isSpeculative)
            .map(SharedIndex::findState)
            .filter(Objects::nonNull)
            .max(Comparator.comparingLong(SharedState::getFileBytes))
            .orElse(null);
    if (largest == null || largest.getFileBytes() == 0) {
      return false;
    }
    long usableBytes = files.getDirectory().getUsableBytes();
    long requiredBytes =
        Math.max(
            computeReservedBytes(isSpeculative) + FREE_SPACE_FACTOR_TO_KEEP * computeFileBytes(),
            computeHighWatermarkBytes(MIN_FREE_BYTES / 2));
    if (usableBytes >= requiredBytes) {
      return false;
    }
    largest.reportFailure(
        new IOException(
            "shared indexes need %d free bytes of disk space, but %d are free"
                .formatted(requiredBytes, usableBytes)));
    return true;
  }

  @SuppressWarnings("NonAtomicVolatileUpdate") // Only the timer thread writes the tick.
  private void handleTick() {
    tick++;
    if (!reclaimDiskSpace(true)) {
      reclaimDiskSpace(false);
    }
    for (SharedIndex index : indexesByUuid.values()) {
      if (enabled) {
        index.handleTick();
      } else {
        index.dropState("shared indexes are disabled");
      }
    }
    synchronized (this) {
      indexesByUuid.values().removeIf(SharedIndex::isEmpty);
    }
    builtIndexCount = listStates().size();
  }

  private List<SharedState> listStates() {
    return indexesByUuid.values().stream()
        .map(SharedIndex::findState)
        .filter(Objects::nonNull)
        .toList();
  }

  private long computeFileBytes() {
    return listStates().stream().mapToLong(SharedState::getFileBytes).sum();
  }
}
