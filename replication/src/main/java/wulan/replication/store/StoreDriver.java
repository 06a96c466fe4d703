package wulan.replication.store;

import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import wulan.engineapi.store.ShardStore;
import wulan.replication.ReplicationContext;
import wulan.replication.log.ShardLog;
import wulan.replication.log.TermHistory;
import wulan.replication.protocol.ShardFailures;
import wulan.runtime.Callback;
import wulan.runtime.Nanos;
import wulan.runtime.ShardId;
import wulan.runtime.Unit;
import wulan.runtime.WulanException;
import wulan.runtime.task.BlockingExecutor;
import wulan.state.index.IndexMetadata;

/**
 * Runs the tasks of an open {@link ShardStore}, commits it, and reports its failures. Its {@link
 * StoreApplier} applies and refreshes the operations of the log. Data loop only.
 */
public final class StoreDriver implements StoreApplier.Owner {
  private static final long MIN_UNFLUSHED_NANOS = Nanos.ofSeconds(180);
  private static final long MAX_UNFLUSHED_NANOS = Nanos.ofSeconds(600);

  private static final long COMMIT_RETRY_NANOS = Nanos.ofSeconds(1);

  /** Observes the store. */
  interface Listener {
    /** The applied or the refreshed sequence number has risen. */
    void onStoreProgress();

    void onStoreFailure(WulanException failure);

    /** Returns whether another copy of the shard is active, from which this one can be rebuilt. */
    boolean hasActivePeer();

    /** See {@link ShardStore#setSoleCopy}. */
    boolean isSoleCopy();
  }

  private record FlushWaiter(long seqNo, Callback<Unit> callback) {}

  public final StoreApplier applier;
  public final LossMonitor losses;

  private final ReplicationContext context;
  private final ShardLog log;
  private final ShardStore store;
  private final Listener listener;

  /** Random, so that the copies of a cluster do not all flush at the same time. */
  private final long maxUnflushedNanos;

  private final List<FlushWaiter> flushWaiters = new ArrayList<>();
  private final Deque<Runnable> queuedMerges = new ArrayDeque<>();

  /** The force merges that have ended, and wait for the next commit that starts. */
  private final List<Callback<Unit>> uncommittedMerges = new ArrayList<>();

  private long flushTarget = -1;
  private long unflushedBytes;

  /**
   * The last operation that can be in a WAL group without parity: {@link Long#MAX_VALUE} until the
   * WAL writes parity, and -1 once their flush is requested.
   */
  private long unprotectedSeqNo;

  /** The size of the operations that the running or a refused commit was to store. */
  private long committingBytes;

  private long unflushedSinceNanos;
  private boolean committing;
  private boolean merging;
  private boolean commitDue;

  /** No commit starts before this time, after the store has refused one. */
  private long nextCommitNanos;

  /** While a commit runs, the terms of at least every operation that the store has applied. */
  private volatile TermHistory committedTerms = TermHistory.EMPTY;

  private int taskCount;

  /** A force merge reads it on its own thread, and stops. */
  private volatile boolean closing;

  private @Nullable Runnable onIdle;

  StoreDriver(
      ReplicationContext context,
      ShardId shardId,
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
    this.unprotectedSeqNo = context.nodeLog.mayHaveGroupsWithoutParity() ? Long.MAX_VALUE : -1;
    this.applier = new StoreApplier(context, log, index, this);
    this.losses = new LossMonitor(context, shardId, store, this);
  }

  public long getAppliedSeqNo() {
    return applier.getAppliedSeqNo();
  }

  /** Returns the size of the applied operations that no commit has stored yet. */
  public long getUncommittedBytes() {
    return unflushedBytes + committingBytes;
  }

  /** Returns metadata that has every field of the documents in the store. Thread-safe. */
  public IndexMetadata getIndex() {
    return applier.getIndex();
  }

  /** Applies the operations up to {@code seqNo} as soon as they are committed. */
  public void requestApply(long seqNo) {
    applier.requestApply(seqNo);
    advanceStore();
  }

  public ShardStore.RetentionLease acquireRetentionLease(long afterSeqNo) {
    return store.acquireRetentionLease(afterSeqNo);
  }

  boolean needsConversion() {
    return store.needsConversion();
  }

  void startConversion() {
    store.startConversion();
  }

  /** Commits the store with everything up to the current commit point. */
  void requestFlush() {
    flushTarget = Math.max(flushTarget, log.getCommitPoint());
    requestApply(flushTarget);
  }

  /** Returns whether a requested commit has not ended. */
  boolean isFlushPending() {
    return flushTarget > log.getFlushedSeqNo();
  }

  public void awaitFlush(Callback<Unit> callback) {
    if (closing) {
      callback.onFailure(createClosedFailure());
    } else if (log.getFlushedSeqNo() >= log.getCommitPoint()) {
      callback.onSuccess(Unit.INSTANCE);
    } else {
      flushWaiters.add(new FlushWaiter(log.getCommitPoint(), callback));
      requestFlush();
    }
  }

  public void forceMerge(int maxSegmentCount, Callback<Unit> callback) {
    awaitFlush(
        callback.onResult(
            _ -> {
              if (closing) {
                callback.onFailure(createClosedFailure());
                return;
              }
              queuedMerges.add(() -> mergeStore(maxSegmentCount, callback));
              advanceStore();
            }));
  }

  /** Starts the commits that are due by time or for the store's own reasons, and checks faults. */
  public void handleTick(long nowNanos) {
    // The age bounds the time that a restart spends applying the log. At the flood stage, a commit
    // frees the space that is set aside for these operations.
    if (unflushedBytes > 0
        && (nowNanos - unflushedSinceNanos > maxUnflushedNanos
            || context.diskMonitor.isAtFloodStage())) {
      requestFlush();
    }
    flushUnprotectedOperations();
    commitDue = !committing && store.isCommitDue();
    startMaintenance();
    losses.handleTick(nowNanos);
    checkFaults();
  }

  /** After the finalization, no acknowledged write may depend on a WAL group without parity. */
  private void flushUnprotectedOperations() {
    if (unprotectedSeqNo >= 0 && context.nodeLog.writesParity()) {
      unprotectedSeqNo = Math.min(unprotectedSeqNo, log.getLastSeqNo());
      if (unprotectedSeqNo >= 0 && log.getCommitPoint() >= unprotectedSeqNo) {
        unprotectedSeqNo = -1;
        requestFlush();
      }
    }
  }

  /** Starts or schedules whatever work is due. Call it when the commit point has risen. */
  public void advanceStore() {
    if (closing) {
      return;
    }
    applier.advanceStore();
    startMaintenance();
  }

  /** Runs a task on the store, which stays open until it ends. A fatal failure fails the copy. */
  @Override
  public <T> void runTask(BlockingExecutor executor, StoreTask<T> task, Callback<T> callback) {
    if (closing) {
      callback.onFailure(createClosedFailure());
      return;
    }
    taskCount++;
    store.setSoleCopy(listener.isSoleCopy());
    // Reads of large values mostly wait for the disk, so they do not share a thread.
    BlockingExecutor selected =
        executor == context.batchingExecutor && store.hasLargeValues()
            ? context.writeExecutor
            : executor;
    selected.submitTask(
        StoreFailures.classifyFailures(() -> task.runTask(store)),
        Callback.createCallback(
            result -> finishTask(() -> callback.onSuccess(result)),
            failure ->
                finishTask(
                    () -> {
                      checkFaults();
                      if (StoreFailures.isFatal(failure)
                          || (failure.hasType(StoreFailures.READ_FAILED)
                              && listener.hasActivePeer())) {
                        reportFailure(failure);
                      }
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
  private void checkFaults() {
    ShardStore.Fault fault = store.findFault();
    if (fault != null && (!fault.kind().isPartial() || listener.hasActivePeer())) {
      reportFailure(StoreFailures.convertFault(fault));
    }
  }

  /** Blocking work on a store. */
  @FunctionalInterface
  public interface StoreTask<T> {
    T runTask(ShardStore store) throws IOException;
  }

  /** Ends this driver, and passes on the store, still open, after the running tasks. */
  void detachStore(Consumer<ShardStore> onDetached) {
    closing = true;
    applier.close();
    failFlushWaiters(createClosedFailure());
    while (!queuedMerges.isEmpty()) {
      queuedMerges.remove().run();
    }
    takeUncommittedMerges().forEach(merge -> merge.onFailure(createClosedFailure()));
    onIdle = () -> onDetached.accept(store);
    runIfIdle();
  }

  /** Closes the store after the loop and the pools have stopped. Blocks. */
  public void closeNow() throws IOException {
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

  /** A running commit can include the batch, so its metadata gets the batch's terms first. */
  @Override
  public long findApplicableEnd(long firstSeqNo) {
    if (committing) {
      publishTerms();
    }
    return log.getCommitPoint();
  }

  private void publishTerms() {
    committedTerms = log.getTerms().truncateAfter(log.getCommitPoint());
  }

  @Override
  public void onBatchApplied(long bytes) {
    if (unflushedBytes == 0) {
      unflushedSinceNanos = context.scheduler.getNanos();
    }
    unflushedBytes += bytes;
    if (!committing && unflushedBytes > context.options.maxUncommittedBytes()) {
      flushTarget = Math.max(flushTarget, getAppliedSeqNo());
    }
    listener.onStoreProgress();
    advanceStore();
  }

  private void startMaintenance() {
    if (closing) {
      return;
    }
    if (!merging && !queuedMerges.isEmpty()) {
      queuedMerges.remove().run();
    }
    boolean flushDue = flushTarget > log.getFlushedSeqNo() && getAppliedSeqNo() >= flushTarget;
    if (!committing
        && (!uncommittedMerges.isEmpty()
            || ((flushDue || commitDue) && context.scheduler.getNanos() >= nextCommitNanos))) {
      commitStore();
    }
  }

  /** A merge that fails without a fatal failure leaves the store as it was. */
  private void mergeStore(int maxSegmentCount, Callback<Unit> callback) {
    merging = true;
    runTask(
        context.backgroundExecutor,
        store -> {
          store.forceMerge(maxSegmentCount, () -> closing);
          return Unit.INSTANCE;
        },
        Callback.createCallback(
            _ -> {
              merging = false;
              if (closing) {
                callback.onFailure(createClosedFailure());
              } else {
                uncommittedMerges.add(callback);
                advanceStore();
              }
            },
            failure -> {
              merging = false;
              callback.onFailure(failure);
              advanceStore();
            }));
  }

  private List<Callback<Unit>> takeUncommittedMerges() {
    List<Callback<Unit>> merges = List.copyOf(uncommittedMerges);
    uncommittedMerges.clear();
    return merges;
  }

  private void commitStore() {
    List<Callback<Unit>> merges = takeUncommittedMerges();
    committing = true;
    commitDue = false;
    publishTerms();
    committingBytes += unflushedBytes;
    unflushedBytes = 0;
    runTask(
        context.backgroundExecutor,
        store -> store.commitStore(() -> committedTerms.toMetadata()),
        Callback.createCallback(
            commit -> {
              log.recordFlush(commit.seqNo());
              committingBytes = 0;
              List<FlushWaiter> flushed =
                  flushWaiters.stream().filter(waiter -> waiter.seqNo <= commit.seqNo()).toList();
              flushWaiters.removeIf(waiter -> waiter.seqNo <= commit.seqNo());
              finishCommit();
              flushed.forEach(waiter -> waiter.callback.onSuccess(Unit.INSTANCE));
              merges.forEach(merge -> merge.onSuccess(Unit.INSTANCE));
            },
            failure -> {
              if (failure.hasType(StoreFailures.REFUSED)) {
                // The WAL keeps the operations, and the copy keeps serving.
                nextCommitNanos = context.scheduler.getNanos() + COMMIT_RETRY_NANOS;
                finishCommit();
                failFlushWaiters(failure);
              } else {
                reportFailure(failure);
              }
              merges.forEach(merge -> merge.onFailure(failure));
            }));
  }

  private void finishCommit() {
    committing = false;
    advanceStore();
  }

  private void failFlushWaiters(WulanException failure) {
    List<FlushWaiter> failed = List.copyOf(flushWaiters);
    flushWaiters.clear();
    failed.forEach(waiter -> waiter.callback.onFailure(failure));
  }

  @Override
  public void reportFailure(WulanException failure) {
    if (!closing) {
      listener.onStoreFailure(failure);
    }
  }

  private WulanException createClosedFailure() {
    return new WulanException(
        503,
        ShardFailures.NOT_PRIMARY,
        "the store of a shard of [" + getIndex().name() + "] is closed");
  }
}
