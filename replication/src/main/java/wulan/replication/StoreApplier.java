package wulan.replication;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import wulan.replication.log.LogEntry;
import wulan.replication.log.ShardLog;
import wulan.runtime.BlockingExecutor;
import wulan.runtime.Callback;
import wulan.runtime.Cancellable;
import wulan.runtime.CorruptDataException;
import wulan.runtime.Invariants;
import wulan.runtime.Nanos;
import wulan.runtime.WulanException;
import wulan.state.IndexMetadata;
import wulan.state.IndexSettings;

/**
 * Applies the committed operations of a log to its store, one batch at a time, and refreshes the
 * store. It has no timer while there is nothing to apply. Data loop only.
 */
final class StoreApplier {
  /** The delay until an operation is searchable, if the index does not set a refresh interval. */
  static final long DEFAULT_REFRESH_NANOS = Nanos.ofMillis(20);

  /** Shorter intervals fire together for all shards; longer ones are spread over time. */
  private static final long MAX_ALIGNED_INTERVAL_NANOS = Nanos.ofMillis(100);

  private static final long MAX_APPLY_DELAY_NANOS = Nanos.ofSeconds(1);
  private static final long MAX_DEFERRED_BYTES = 128 << 10;
  private static final int MAX_SHARED_TASK_OPERATIONS = 32;

  /** What an applier needs of the open store. */
  interface Owner {
    /** Runs a task on the store, which stays open until the task ends. */
    <T> void runTask(
        BlockingExecutor executor, StoreDriver.StoreTask<T> task, Callback<T> callback);

    /** Returns the last sequence number of a batch that starts at {@code firstSeqNo}. */
    long findApplicableEnd(long firstSeqNo);

    /** A batch of {@code bytes} was applied, or the store was refreshed. */
    void onBatchApplied(long bytes);

    /** A batch has failed, and no further one follows. */
    void reportFailure(WulanException failure);
  }

  private record Progress(long seqNo, long bytes, long missingMappingVersion, boolean refreshed) {}

  private final ReplicationContext context;
  private final ShardLog log;
  private final Owner owner;
  private IndexMetadata index;
  private long refreshIntervalNanos;
  private long appliedSeqNo;
  private long refreshedSeqNo;
  private long applyTarget = -1;
  private long refreshTarget = -1;
  private long missingMappingVersion;
  private boolean applying;
  private boolean applyTimerSet;
  private @Nullable Cancellable refreshTimer;
  private boolean closed;

  StoreApplier(ReplicationContext context, ShardLog log, IndexMetadata index, Owner owner) {
    this.context = context;
    this.log = log;
    this.owner = owner;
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

  /** Starts or schedules the next batch. Call it when the commit point has risen. */
  void advanceStore() {
    if (closed) {
      return;
    }
    if (log.getCachedBytes() > MAX_DEFERRED_BYTES || !log.isCached(appliedSeqNo + 1)) {
      applyTarget = Math.max(applyTarget, log.getCommitPoint());
    }
    applyNextBatch();
    scheduleTimers();
  }

  /** Starts no further batch, and ignores the result of a running one. */
  void close() {
    closed = true;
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
    long lastSeqNo =
        index.mapping().version() < missingMappingVersion
            ? appliedSeqNo
            : owner.findApplicableEnd(firstSeqNo);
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
    owner.runTask(
        shared ? context.batchingExecutor : context.writeExecutor,
        store -> applyEntries(store, batchIndex, firstSeqNo, readEntries(reader), refreshSeqNo),
        Callback.createCallback(this::finishBatch, owner::reportFailure));
  }

  private static List<LogEntry> readEntries(BlockingExecutor.Task<List<LogEntry>> reader)
      throws IOException {
    try {
      return reader.runTask();
    } catch (CorruptDataException exception) {
      throw new WulanException(500, StoreDriver.CORRUPT_LOG, exception.toString());
    }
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
    if (closed) {
      return;
    }
    applying = false;
    appliedSeqNo = progress.seqNo;
    refreshedSeqNo = progress.refreshed ? appliedSeqNo : refreshedSeqNo;
    missingMappingVersion = Math.max(missingMappingVersion, progress.missingMappingVersion);
    checkInvariants();
    log.evictThrough(appliedSeqNo);
    owner.onBatchApplied(progress.bytes);
  }

  /** The store receives only operations that are committed, and durable in the local log. */
  private void checkInvariants() {
    Invariants.checkInvariant(
        refreshedSeqNo <= appliedSeqNo
            && appliedSeqNo <= log.getCommitPoint()
            && log.getCommitPoint() <= log.getDurableSeqNo()
            && log.getDurableSeqNo() <= log.getLastSeqNo(),
        "a copy of [%s] has refreshed seqNo %s, applied %s, committed %s, synced %s and logged %s",
        index.name(),
        refreshedSeqNo,
        appliedSeqNo,
        log.getCommitPoint(),
        log.getDurableSeqNo(),
        log.getLastSeqNo());
  }

  private static long parseRefreshInterval(IndexMetadata index) {
    return index.settings().getNanos(IndexSettings.REFRESH_INTERVAL.key(), DEFAULT_REFRESH_NANOS);
  }
}
