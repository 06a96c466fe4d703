package wulan.replication;

import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import org.jspecify.annotations.Nullable;
import wulan.replication.log.LogEntry;
import wulan.replication.log.ShardLog;
import wulan.replication.log.TermHistory;
import wulan.replication.protocol.ShardFailures;
import wulan.runtime.BlockingExecutor;
import wulan.runtime.Callback;
import wulan.runtime.Cancellable;
import wulan.runtime.CorruptDataException;
import wulan.runtime.Nanos;
import wulan.runtime.Unit;
import wulan.runtime.WulanException;
import wulan.state.IndexMetadata;
import wulan.state.IndexSettings;

/**
 * Feeds an open {@link ShardStore} with the committed operations of its log, in batches, and
 * refreshes and flushes it. It has no timer while there is nothing to apply. Data loop only.
 */
final class StoreDriver {
  /** The failure type of an operation that the store needs but the WAL cannot supply. */
  static final String CORRUPT_LOG = "translog_corrupted_exception";

  /** The failure type of store files that fail their checksums. */
  static final String CORRUPT_STORE = "corrupt_index_exception";

  /** The delay until an operation is searchable, if the index does not set a refresh interval. */
  static final long DEFAULT_REFRESH_NANOS = Nanos.ofMillis(20);

  /** Shorter intervals fire together for all shards; longer ones are spread over time. */
  private static final long MAX_ALIGNED_INTERVAL_NANOS = Nanos.ofMillis(100);

  private static final long MAX_APPLY_DELAY_NANOS = Nanos.ofSeconds(1);
  private static final long MAX_DEFERRED_BYTES = 128 << 10;
  private static final int MAX_SHARED_TASK_OPERATIONS = 32;
  private static final long MIN_UNFLUSHED_NANOS = Nanos.ofSeconds(180);
  private static final long MAX_UNFLUSHED_NANOS = Nanos.ofSeconds(600);

  /** Observes the store. */
  interface Listener {
    /** The applied or the refreshed sequence number has risen. */
    void onStoreProgress();

    void onStoreFailure(WulanException failure);

    /** Returns whether another copy of the shard is active, from which this one can be rebuilt. */
    boolean hasActivePeer();
  }

  private record Progress(long seqNo, long bytes, long missingMappingVersion, boolean refreshed) {}

  private record FlushWaiter(long seqNo, Callback<Unit> callback) {}

  private final ReplicationContext context;
  private final ShardLog log;
  private final ShardStore store;
  private final Listener listener;

  /** Random, so that the copies of a cluster do not all flush at the same time. */
  private final long maxUnflushedNanos;

  private final List<FlushWaiter> flushWaiters = new ArrayList<>();
  private final Deque<Runnable> queuedMerges = new ArrayDeque<>();
  private IndexMetadata index;
  private long refreshIntervalNanos;
  private long appliedSeqNo;
  private long refreshedSeqNo;
  private long applyTarget = -1;
  private long refreshTarget = -1;
  private long flushTarget = -1;
  private long missingMappingVersion;
  private long unflushedBytes;
  private long unflushedSinceNanos;
  private boolean applying;
  private boolean applyTimerSet;
  private @Nullable Cancellable refreshTimer;
  private boolean maintaining;

  /** The last term in the metadata of the running commit, or -1. */
  private long committingTerm = -1;

  private int taskCount;
  private boolean closing;
  private @Nullable Runnable onIdle;

  StoreDriver(
      ReplicationContext context,
      ShardLog log,
      ShardStore store,
      IndexMetadata index,
      Listener listener) {
    this.context = context;
    this.log = log;
    this.store = store;
    this.listener = listener;
    this.maxUnflushedNanos =
        context.scheduler.getRandom().nextLong(MIN_UNFLUSHED_NANOS, MAX_UNFLUSHED_NANOS);
    this.index = index;
    this.refreshIntervalNanos = parseRefreshInterval(index);
    this.appliedSeqNo = log.getFlushedSeqNo();
    this.refreshedSeqNo = appliedSeqNo;
  }

  long getAppliedSeqNo() {
    return appliedSeqNo;
  }

  long getRefreshedSeqNo() {
    return refreshedSeqNo;
  }

  /** Returns the refresh interval, or -1 if only explicit refreshes happen. */
  long getRefreshIntervalNanos() {
    return refreshIntervalNanos;
  }

  IndexMetadata getIndex() {
    return index;
  }

  void setIndex(IndexMetadata newIndex) {
    if (newIndex == index) {
      return;
    }
    index = newIndex;
    long intervalNanos = parseRefreshInterval(newIndex);
    if (intervalNanos != refreshIntervalNanos && refreshTimer != null) {
      refreshTimer.cancelTask();
      refreshTimer = null;
    }
    refreshIntervalNanos = intervalNanos;
    advanceStore();
  }

  void requestApply(long seqNo) {
    applyTarget = Math.max(applyTarget, seqNo);
    advanceStore();
  }

  /** Refreshes as soon as {@code seqNo} is committed here. */
  void requestRefresh(long seqNo) {
    refreshTarget = Math.max(refreshTarget, seqNo);
    requestApply(seqNo);
  }

  /** Commits the store with everything up to the current commit point. */
  void requestFlush() {
    flushTarget = Math.max(flushTarget, log.getCommitPoint());
    requestApply(flushTarget);
  }

  void awaitFlush(Callback<Unit> callback) {
    if (closing) {
      callback.onFailure(createClosedFailure());
    } else if (log.getFlushedSeqNo() >= log.getCommitPoint()) {
      callback.onSuccess(Unit.INSTANCE);
    } else {
      flushWaiters.add(new FlushWaiter(log.getCommitPoint(), callback));
      requestFlush();
    }
  }

  void forceMerge(int maxSegmentCount, Callback<Unit> callback) {
    awaitFlush(
        callback.onResult(
            _ -> {
              queuedMerges.add(() -> commitStore(maxSegmentCount, callback));
              advanceStore();
            }));
  }

  /** Bounds the time that a restart spends applying the log. */
  void flushIfOld(long nowNanos) {
    if (unflushedBytes > 0 && nowNanos - unflushedSinceNanos > maxUnflushedNanos) {
      requestFlush();
    }
  }

  /** Starts or schedules whatever work is due. Call it when the commit point has risen. */
  void advanceStore() {
    if (closing) {
      return;
    }
    if (log.getCachedBytes() > MAX_DEFERRED_BYTES || !log.isCached(appliedSeqNo + 1)) {
      applyTarget = Math.max(applyTarget, log.getCommitPoint());
    }
    applyNextBatch();
    startMaintenance();
    scheduleTimers();
  }

  /** Runs a task on the store, which stays open until it ends. An I/O failure fails the copy. */
  <T> void runTask(BlockingExecutor executor, StoreTask<T> task, Callback<T> callback) {
    if (closing) {
      callback.onFailure(createClosedFailure());
      return;
    }
    taskCount++;
    executor.submitTask(
        () -> {
          try {
            return task.runTask(store);
          } catch (CorruptRecordException exception) {
            throw new WulanException(500, CORRUPT_STORE, String.valueOf(exception.getMessage()));
          }
        },
        Callback.createCallback(
            result -> finishTask(() -> callback.onSuccess(result)),
            failure ->
                finishTask(
                    () -> {
                      if (failure.hasType(WulanException.IO_FAILURE)) {
                        reportFailure(failure);
                      }
                      checkFaults();
                      // The coordinator retries a request to a closed store on the next primary.
                      callback.onFailure(
                          closing
                              ? createClosedFailure()
                                  .getFailure()
                                  .withCause(failure.getFailure())
                                  .toException()
                              : failure);
                    })));
  }

  /**
   * Fails the copy if the store has a fault. The last copy serves on with a fault that is not
   * fatal.
   */
  void checkFaults() {
    ShardStore.Fault fault = store.findFault();
    if (fault != null
        && (fault.kind() != ShardStore.Fault.Kind.CORRUPT_RECORDS || listener.hasActivePeer())) {
      reportFailure(new WulanException(500, WulanException.IO_FAILURE, fault.description()));
    }
  }

  /** Blocking work on a store. */
  @FunctionalInterface
  interface StoreTask<T> {
    T runTask(ShardStore store) throws IOException;
  }

  /** Closes the store after the running tasks. The result of closing is of no consequence. */
  void close(Runnable onClosed) {
    closing = true;
    List.copyOf(flushWaiters).forEach(waiter -> waiter.callback.onFailure(createClosedFailure()));
    flushWaiters.clear();
    while (!queuedMerges.isEmpty()) {
      queuedMerges.remove().run();
    }
    onIdle =
        () ->
            context.backgroundExecutor.submitTask(
                () -> {
                  store.close();
                  return Unit.INSTANCE;
                },
                Callback.createCallback(_ -> onClosed.run(), _ -> onClosed.run()));
    runIfIdle();
  }

  /** Closes the store after the loop and the pools have stopped. Blocks. */
  void closeNow() throws IOException {
    store.close();
  }

  private void finishTask(Runnable completion) {
    taskCount--;
    completion.run();
    runIfIdle();
  }

  private void runIfIdle() {
    Runnable action = onIdle;
    if (taskCount == 0 && action != null) {
      onIdle = null;
      action.run();
    }
  }

  private void scheduleTimers() {
    if (log.getCommitPoint() <= Math.max(refreshedSeqNo, refreshTarget)) {
      return;
    }
    if (refreshIntervalNanos >= 0 && refreshTimer == null) {
      Runnable refresh =
          () -> {
            refreshTimer = null;
            requestRefresh(log.getCommitPoint());
          };
      if (refreshIntervalNanos <= MAX_ALIGNED_INTERVAL_NANOS) {
        refreshTimer = () -> {};
        context.refreshTimer.scheduleWithin(refreshIntervalNanos, refresh);
      } else {
        refreshTimer = context.scheduler.scheduleTask(refreshIntervalNanos, refresh);
      }
    }
    boolean refreshApplies =
        refreshIntervalNanos >= 0 && refreshIntervalNanos <= MAX_APPLY_DELAY_NANOS;
    if (!refreshApplies
        && !applyTimerSet
        && log.getCommitPoint() > Math.max(appliedSeqNo, applyTarget)) {
      applyTimerSet = true;
      context.scheduler.scheduleTask(
          MAX_APPLY_DELAY_NANOS,
          () -> {
            applyTimerSet = false;
            requestApply(log.getCommitPoint());
          });
    }
  }

  private void applyNextBatch() {
    long firstSeqNo = appliedSeqNo + 1;
    long lastSeqNo = findApplicableEnd();
    boolean applies = lastSeqNo >= firstSeqNo && applyTarget >= firstSeqNo;
    long refreshSeqNo = refreshTarget > refreshedSeqNo ? refreshTarget : Long.MAX_VALUE;
    if (applying || !(applies || refreshSeqNo <= appliedSeqNo)) {
      return;
    }
    applying = true;
    BlockingExecutor.Task<List<LogEntry>> reader =
        applies ? log.prepareRead(firstSeqNo, lastSeqNo) : List::of;
    IndexMetadata batchIndex = index;
    boolean shared =
        refreshIntervalNanos >= 0
            && refreshIntervalNanos <= MAX_ALIGNED_INTERVAL_NANOS
            && lastSeqNo - firstSeqNo < MAX_SHARED_TASK_OPERATIONS;
    runTask(
        shared ? context.batchingExecutor : context.writeExecutor,
        store -> applyEntries(store, batchIndex, firstSeqNo, readEntries(reader), refreshSeqNo),
        Callback.createCallback(this::finishBatch, this::reportFailure));
  }

  private static List<LogEntry> readEntries(BlockingExecutor.Task<List<LogEntry>> reader)
      throws IOException {
    try {
      return reader.runTask();
    } catch (CorruptDataException exception) {
      throw new WulanException(500, CORRUPT_LOG, exception.toString());
    }
  }

  private long findApplicableEnd() {
    if (index.mapping().version() < missingMappingVersion) {
      return appliedSeqNo;
    }
    if (committingTerm < 0) {
      return log.getCommitPoint();
    }
    // A running commit can include this batch, so the batch stays within the terms of its metadata.
    TermHistory terms = log.getTerms();
    return terms.getTerm(appliedSeqNo + 1) > committingTerm
        ? appliedSeqNo
        : terms.findTermEnd(appliedSeqNo + 1, log.getCommitPoint());
  }

  private static Progress applyEntries(
      ShardStore store,
      IndexMetadata index,
      long firstSeqNo,
      List<LogEntry> entries,
      long refreshSeqNo)
      throws IOException {
    List<Operation> operations = new ArrayList<>(entries.size());
    long bytes = 0;
    long missingMappingVersion = 0;
    for (LogEntry entry : entries) {
      if (entry.operation().mappingVersion() > index.mapping().version()) {
        missingMappingVersion = entry.operation().mappingVersion();
        break;
      }
      operations.add(entry.operation());
      bytes += entry.estimateBytes();
    }
    if (!operations.isEmpty()) {
      store.applyOperations(index, operations);
    }
    long seqNo = firstSeqNo + operations.size() - 1;
    if (seqNo >= refreshSeqNo) {
      store.refreshReader();
    }
    return new Progress(seqNo, bytes, missingMappingVersion, seqNo >= refreshSeqNo);
  }

  private void finishBatch(Progress progress) {
    if (closing) {
      return;
    }
    applying = false;
    appliedSeqNo = progress.seqNo;
    refreshedSeqNo = progress.refreshed ? appliedSeqNo : refreshedSeqNo;
    missingMappingVersion = Math.max(missingMappingVersion, progress.missingMappingVersion);
    if (unflushedBytes == 0) {
      unflushedSinceNanos = context.scheduler.getNanos();
    }
    unflushedBytes += progress.bytes;
    log.evictThrough(appliedSeqNo);
    if (!maintaining && unflushedBytes > context.options.maxUncommittedBytes()) {
      flushTarget = Math.max(flushTarget, appliedSeqNo);
    }
    listener.onStoreProgress();
    advanceStore();
  }

  private void startMaintenance() {
    if (maintaining) {
      return;
    }
    if (!queuedMerges.isEmpty()) {
      queuedMerges.remove().run();
    } else if (flushTarget > log.getFlushedSeqNo() && appliedSeqNo >= flushTarget) {
      commitStore(0, Callback.createCallback(_ -> {}, _ -> {}));
    }
  }

  /** Commits the store, after merging it if {@code maxSegmentCount} is not 0. */
  private void commitStore(int maxSegmentCount, Callback<Unit> callback) {
    maintaining = true;
    Callback<Unit> failOnError =
        Callback.createCallback(
            callback::onSuccess,
            failure -> {
              reportFailure(failure);
              callback.onFailure(failure);
            });
    if (maxSegmentCount > 0) {
      runTask(
          context.backgroundExecutor,
          store -> {
            store.forceMerge(maxSegmentCount);
            return Unit.INSTANCE;
          },
          failOnError.onResult(_ -> commitStore(0, callback)));
      return;
    }
    TermHistory terms = log.getTerms().truncateAfter(log.getCommitPoint());
    committingTerm = terms.getTerm(log.getCommitPoint());
    unflushedBytes = 0;
    runTask(
        context.backgroundExecutor,
        store -> store.commitStore(terms.toMetadata()),
        failOnError.onResult(
            commit -> {
              maintaining = false;
              committingTerm = -1;
              log.recordFlush(commit.seqNo());
              List<FlushWaiter> flushed =
                  flushWaiters.stream().filter(waiter -> waiter.seqNo <= commit.seqNo()).toList();
              flushWaiters.removeIf(waiter -> waiter.seqNo <= commit.seqNo());
              flushed.forEach(waiter -> waiter.callback.onSuccess(Unit.INSTANCE));
              callback.onSuccess(Unit.INSTANCE);
              advanceStore();
            }));
  }

  private void reportFailure(WulanException failure) {
    if (!closing) {
      listener.onStoreFailure(failure);
    }
  }

  private WulanException createClosedFailure() {
    return new WulanException(
        503, ShardFailures.NOT_PRIMARY, "the store of a shard of [" + index.name() + "] is closed");
  }

  private static long parseRefreshInterval(IndexMetadata index) {
    return index.settings().getNanos(IndexSettings.REFRESH_INTERVAL.key(), DEFAULT_REFRESH_NANOS);
  }
}
