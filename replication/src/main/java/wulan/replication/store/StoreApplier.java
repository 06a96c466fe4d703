package wulan.replication.store;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import wulan.engineapi.store.Operation;
import wulan.engineapi.store.ShardStore;
import wulan.replication.ReadableCopies;
import wulan.replication.ReplicationContext;
import wulan.replication.log.LogEntry;
import wulan.replication.log.ShardLog;
import wulan.runtime.Callback;
import wulan.runtime.Cancellable;
import wulan.runtime.Invariants;
import wulan.runtime.Nanos;
import wulan.runtime.WulanException;
import wulan.runtime.task.BlockingExecutor;
import wulan.state.index.IndexMetadata;
import wulan.state.index.IndexSettings;

/**
 * Applies the committed operations of a log to its store, one batch at a time, and refreshes the
 * store. It has no timer while there is nothing to apply. Data loop only.
 *
 * <p>It also decides what a search must see. A write is acknowledged only after the {@linkplain
 * #getVisibleSeqNo visible sequence number} of every in-sync copy has passed it, and a search waits
 * until its own copy has refreshed the number that was visible when the search arrived.
 */
public final class StoreApplier implements ReadableCopies.Store {
  /** How long a copy counts as searched after a search. */
  private static final long SEARCH_IDLE_NANOS = Nanos.ofSeconds(30);

  /** How long a copy that is not searched collects operations, without a refresh interval. */
  private static final long IDLE_BATCH_DELAY_NANOS = Nanos.ofMillis(20);

  /** Shorter intervals fire together for all shards; longer ones are spread over time. */
  private static final long MAX_ALIGNED_INTERVAL_NANOS = Nanos.ofMillis(100);

  private static final long MAX_APPLY_DELAY_NANOS = Nanos.ofSeconds(1);

  /** The size of the operations that a store applies in about 10 ms. */
  private static final long SHORT_BACKLOG_BYTES = 128 << 10;

  private static final int MAX_SHARED_TASK_OPERATIONS = 32;
  private static final long NOT_SERVING = Long.MAX_VALUE;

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
  private volatile IndexMetadata index;

  /** 0 if searches see every acknowledged write, and -1 if only requests refresh the store. */
  private long refreshIntervalNanos;

  private long appliedSeqNo;
  private long refreshedSeqNo;
  private long visibleSeqNo = -1;

  /** The last commit point at which the backlog was short. */
  private long shortBacklogSeqNo = -1;

  /** What the reader must include before the copy answers any search, or {@link #NOT_SERVING}. */
  private long servingSeqNo = NOT_SERVING;

  private long searchedUntilNanos = Long.MIN_VALUE;
  private long importSeqNo = -1;
  private long applyTarget = -1;
  private long refreshTarget = -1;
  private long missingMappingVersion;
  private boolean applying;
  private boolean applyTimerSet;
  private @Nullable Cancellable refreshTimer;
  private volatile boolean closed;

  /** Until when the copy counts as searched without a {@link #registerSearch}. */
  private volatile long readableUntilNanos = Long.MIN_VALUE;

  /** {@link #getRequiredSeqNo} for other threads. */
  private volatile long publishedRequiredSeqNo = NOT_SERVING;

  /** A batch raises it in its pool, before the data loop learns of the batch's end. */
  private volatile long readerSeqNo;

  StoreApplier(ReplicationContext context, ShardLog log, IndexMetadata index, Owner owner) {
    this.context = context;
    this.log = log;
    this.owner = owner;
    this.index = index;
    this.refreshIntervalNanos = IndexSettings.REFRESH_INTERVAL.getValue(index.settings());
    this.appliedSeqNo = log.getFlushedSeqNo();
    this.refreshedSeqNo = appliedSeqNo;
    this.readerSeqNo = appliedSeqNo;
  }

  public long getAppliedSeqNo() {
    return appliedSeqNo;
  }

  public long getRefreshedSeqNo() {
    return refreshedSeqNo;
  }

  /** Returns what the store's reader includes, which can be ahead of {@link #getRefreshedSeqNo}. */
  public long getReaderSeqNo() {
    return readerSeqNo;
  }

  /**
   * Returns the last sequence number that a search sees if it arrives from now on, unless the index
   * has a refresh interval. It is the commit point, except that on a searched copy with a long
   * backlog it rises only as the store refreshes. So writes wait for the backlog, and searches do
   * not.
   */
  public long getVisibleSeqNo() {
    return visibleSeqNo;
  }

  /** Returns whether searches see writes only after a periodic or a requested refresh. */
  public boolean hasRefreshInterval() {
    return refreshIntervalNanos != 0;
  }

  /** Returns whether {@link #startServing} has been called since the store was opened. */
  public boolean isServing() {
    return servingSeqNo != NOT_SERVING;
  }

  /** Returns whether searches have recently waited for {@link #startServing}. */
  public boolean isSearchBlocked() {
    return !isServing() && isRecentlySearched();
  }

  /**
   * Refreshes up to {@code seqNo}, which includes every write that was acknowledged without this
   * store, and permits searches from then on. A store that already serves has missed no such write
   * while in sync, so its searches do not wait for the refresh.
   */
  public void startServing(long seqNo) {
    if (!isServing()) {
      servingSeqNo = seqNo;
    }
    requestRefresh(seqNo);
  }

  /** Permits no search until {@link #startServing}, because the store belongs to a new copy. */
  public void stopServing() {
    servingSeqNo = NOT_SERVING;
    publishReadability();
  }

  /**
   * Records the arrival of a search, and returns the sequence number that its reader must include.
   * The refresh of that number is then under way. Returns the maximum until the copy serves.
   */
  public long registerSearch() {
    searchedUntilNanos = context.scheduler.getNanos() + SEARCH_IDLE_NANOS;
    long requiredSeqNo = getRequiredSeqNo();
    if (!hasRefreshInterval() && visibleSeqNo > Math.max(refreshedSeqNo, refreshTarget)) {
      requestRefresh(visibleSeqNo);
    }
    publishReadability();
    return requiredSeqNo;
  }

  /**
   * Returns whether the store has refreshed what {@link #registerSearch} would return, and counts
   * as searched for some time yet. Callable from any thread.
   */
  @Override
  public boolean isReadableAt(long nowNanos) {
    return nowNanos < readableUntilNanos && publishedRequiredSeqNo <= readerSeqNo;
  }

  @Override
  public boolean isOpen() {
    return !closed;
  }

  private long getRequiredSeqNo() {
    return hasRefreshInterval() ? servingSeqNo : Math.max(visibleSeqNo, servingSeqNo);
  }

  /** Call it after every change of the numbers that it reads, before a write is acknowledged. */
  private void publishReadability() {
    publishedRequiredSeqNo = getRequiredSeqNo();
    readableUntilNanos =
        !closed && isRecentlySearched()
            ? searchedUntilNanos - SEARCH_IDLE_NANOS / 2
            : Long.MIN_VALUE;
  }

  IndexMetadata getIndex() {
    return index;
  }

  public void setIndex(IndexMetadata newIndex) {
    if (newIndex == index) {
      return;
    }
    index = newIndex;
    long intervalNanos = IndexSettings.REFRESH_INTERVAL.getValue(newIndex.settings());
    if (intervalNanos != refreshIntervalNanos && refreshTimer != null) {
      refreshTimer.cancelTask();
      refreshTimer = null;
    }
    refreshIntervalNanos = intervalNanos;
    advanceStore();
  }

  /**
   * Records that the operations up to {@code seqNo} include an import. They are indexed at a low
   * priority, so they count as a long backlog, for which no search waits.
   */
  public void recordImport(long seqNo) {
    importSeqNo = Math.max(importSeqNo, seqNo);
  }

  void requestApply(long seqNo) {
    applyTarget = Math.max(applyTarget, seqNo);
    advanceStore();
  }

  /** Refreshes as soon as {@code seqNo} is committed here. */
  public void requestRefresh(long seqNo) {
    refreshTarget = Math.max(refreshTarget, seqNo);
    advanceStore();
  }

  /** Starts or schedules the next batch. Call it when the commit point has risen. */
  void advanceStore() {
    if (closed) {
      return;
    }
    if (isAwaitedBySearches()) {
      refreshTarget = Math.max(refreshTarget, log.getCommitPoint());
    }
    if (isBacklogLong()) {
      applyTarget = Math.max(applyTarget, log.getCommitPoint());
    }
    advanceVisibleSeqNo();
    applyNextBatch();
    scheduleTimers();
  }

  /** Starts no further batch, and ignores the result of a running one. */
  void close() {
    closed = true;
    publishReadability();
  }

  public boolean isRecentlySearched() {
    return context.scheduler.getNanos() < searchedUntilNanos;
  }

  private boolean isAwaitedBySearches() {
    return !hasRefreshInterval() && isRecentlySearched();
  }

  private boolean isBacklogLong() {
    return importSeqNo > appliedSeqNo
        || log.getCachedBytes() > SHORT_BACKLOG_BYTES
        || !log.isCached(appliedSeqNo + 1);
  }

  private void advanceVisibleSeqNo() {
    if (!isBacklogLong()) {
      shortBacklogSeqNo = log.getCommitPoint();
    }
    visibleSeqNo =
        isAwaitedBySearches()
            ? Math.max(visibleSeqNo, Math.max(shortBacklogSeqNo, refreshedSeqNo))
            : log.getCommitPoint();
    publishReadability();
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
      long delayNanos = hasRefreshInterval() ? refreshIntervalNanos : IDLE_BATCH_DELAY_NANOS;
      if (delayNanos <= MAX_ALIGNED_INTERVAL_NANOS) {
        refreshTimer = () -> {};
        context.refreshTimer.scheduleWithin(delayNanos, refresh);
      } else {
        refreshTimer = context.scheduler.scheduleTask(delayNanos, refresh);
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
    long lastSeqNo = findBatchEnd(firstSeqNo);
    boolean applies = lastSeqNo >= firstSeqNo && Math.max(applyTarget, refreshTarget) >= firstSeqNo;
    // Each batch is refreshed on the way to a target, which can keep rising under a backlog.
    boolean refreshes = refreshTarget > refreshedSeqNo || !hasRefreshInterval();
    if (applying || !(applies || (refreshes && appliedSeqNo > refreshedSeqNo))) {
      return;
    }
    applying = true;
    BlockingExecutor.Task<List<LogEntry>> reader =
        applies ? log.prepareRead(firstSeqNo, lastSeqNo) : List::of;
    IndexMetadata batchIndex = index;
    owner.runTask(
        chooseExecutor(firstSeqNo, lastSeqNo),
        store -> applyEntries(store, batchIndex, firstSeqNo, reader.runTask(), refreshes),
        Callback.createCallback(this::finishBatch, owner::reportFailure));
  }

  /** Searches must not wait for the bulk requests of other shards, nor small writes for imports. */
  private BlockingExecutor chooseExecutor(long firstSeqNo, long lastSeqNo) {
    if (lastSeqNo <= shortBacklogSeqNo && isAwaitedBySearches()) {
      return context.refreshExecutor;
    }
    if (importSeqNo >= firstSeqNo && !(isAwaitedBySearches() && lastSeqNo <= visibleSeqNo)) {
      return context.importExecutor;
    }
    boolean shared =
        refreshIntervalNanos >= 0
            && refreshIntervalNanos <= MAX_ALIGNED_INTERVAL_NANOS
            && lastSeqNo - firstSeqNo < MAX_SHARED_TASK_OPERATIONS;
    return shared ? context.batchingExecutor : context.writeExecutor;
  }

  private long findBatchEnd(long firstSeqNo) {
    if (index.mapping().version() < missingMappingVersion) {
      return appliedSeqNo;
    }
    long lastSeqNo = owner.findApplicableEnd(firstSeqNo);
    // Searches wait for the visible operations, so a long backlog does not join their batch.
    return visibleSeqNo >= firstSeqNo ? Math.min(lastSeqNo, visibleSeqNo) : lastSeqNo;
  }

  /** Runs in a pool. */
  private Progress applyEntries(
      ShardStore store,
      IndexMetadata index,
      long firstSeqNo,
      List<LogEntry> entries,
      boolean refreshes)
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
    if (refreshes) {
      store.refreshReader();
      readerSeqNo = seqNo;
    }
    return new Progress(seqNo, bytes, missingMappingVersion, refreshes);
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
    advanceVisibleSeqNo();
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
}
