package wulan.replication.write;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import wulan.engineapi.store.Operation;
import wulan.engineapi.store.ShardClock;
import wulan.replication.ReplicationContext;
import wulan.replication.group.ReplicaProgress;
import wulan.replication.group.ReplicationGroup;
import wulan.replication.log.LogEntry;
import wulan.replication.log.ShardLog;
import wulan.replication.log.TermHistory;
import wulan.replication.protocol.ShardFailures;
import wulan.replication.protocol.WriteResponse;
import wulan.replication.store.StoreDriver;
import wulan.runtime.Callback;
import wulan.runtime.Cancellable;
import wulan.runtime.Failure;
import wulan.runtime.Nanos;
import wulan.runtime.Unit;
import wulan.runtime.WulanException;
import wulan.runtime.memory.MemoryBudget;
import wulan.state.ClusterState;
import wulan.state.index.IndexMetadata;
import wulan.state.job.IndexSwap;
import wulan.state.shard.ShardRouting;

/**
 * Executes the writes of one primary. Each batch that the {@link WriteScheduler} starts is filtered
 * for retries and refusals, resolved off the loop, and appended to the log. Any number of resolved
 * requests then wait for the commit point. An import, or a request that reads more stored documents
 * than a batch can hold, is executed in parts, between which other requests run. Data loop only.
 */
public final class WritePipeline {
  /** The size of the items and the stored sources that a batch of small writes processes. */
  private static final long MAX_BATCH_BYTES = 4 << 20;

  private final ReplicationContext context;
  private final ReplicationGroup group;
  private final ShardLog log;
  private final StoreDriver store;
  private final ShardClock clock;
  private final WriteAdmission admission;
  private final RetryFilter retryFilter;
  private final MappingUpdater mappingUpdater;
  private final WriteAcknowledger acknowledger;
  private final UnappliedOperations unapplied = new UnappliedOperations();
  private final DocumentLocks locks = new DocumentLocks(this::holdUntilApplied);
  private final WriteGuard guard;
  private final Runnable onBatchAppended;
  private final WriteScheduler scheduler;
  private final Set<PendingWrite> unansweredWrites = new LinkedHashSet<>();

  // The last result of isLastActiveCopy, and the state version for which it holds.
  private boolean lastActiveCopy;
  private long lastCopyStateVersion = -1;

  /** {@code onBatchAppended} runs after each batch, and can pause the pipeline before the next. */
  public WritePipeline(
      ReplicationContext context,
      ReplicationGroup group,
      StoreDriver store,
      Runnable onBatchAppended) {
    this.onBatchAppended = onBatchAppended;
    this.context = context;
    this.group = group;
    this.log = group.log;
    this.store = store;
    this.clock = new ShardClock(context.scheduler.getNanos());
    this.guard = new WriteGuard(context.clusterView, group, store);
    this.scheduler =
        new WriteScheduler(context, group, store, unapplied, guard, this::resolveBatch);
    this.admission = new WriteAdmission(context);
    this.retryFilter = new RetryFilter(group.shardId, log);
    this.mappingUpdater = new MappingUpdater(context, group.shardId.index());
    this.acknowledger =
        new WriteAcknowledger(context, group, store, admission, this::completeWrite);
  }

  public void submitWrite(PendingWrite write) {
    Failure rejection = admission.admitWrite(write);
    if (rejection != null) {
      write.completeWrite(new WriteResponse.NotExecuted(rejection));
      return;
    }
    unansweredWrites.add(write);
    scheduler.addWrite(write);
  }

  /** Returns the latest operation on {@code id}, committed or not, unless the store has it. */
  public @Nullable Operation findUnapplied(String id) {
    return unapplied.findLatest(id);
  }

  /** Stops or resumes the execution of queued writes. */
  public void setPaused(boolean newPaused) {
    scheduler.setPaused(newPaused);
  }

  /**
   * Resumes the queued writes if the new state has ended {@link IndexSwap#holdsWrites}. A write
   * that the state refuses stops waiting for its script, so it is answered before its index is
   * deleted.
   */
  public void handleNewState() {
    scheduler.resumeWrites(write -> guard.findRefusal(write) != null);
    scheduler.startNextBatch();
  }

  /**
   * Returns whether an unanswered write satisfies {@code condition}, and a successor whose log was
   * matched at {@code matchedSeqNo} might not verify its retry. A job's retry needs only its
   * cursor.
   */
  public boolean hasUnverifiableWrite(Predicate<PendingWrite> condition) {
    return unansweredWrites.stream()
        .filter(
            write ->
                write.jobId == 0
                    && log.getRequests()
                        .isNearEviction(write.firstSeqNo, context.scheduler.getNanos()))
        .anyMatch(condition);
  }

  /** See {@link WriteScheduler#setCompletingRequests}. */
  public void setCompletingRequests(boolean newCompletingRequests) {
    scheduler.setCompletingRequests(newCompletingRequests);
  }

  public boolean isDrained() {
    return !scheduler.isBatchRunning() && log.getCommitPoint() == log.getLastSeqNo();
  }

  /**
   * Calls back once the whole current log is committed. If this node has applied a write block, no
   * operation follows on any primary until the block is lifted: a later term begins in a later
   * state, so its primary has applied the block too.
   */
  public void awaitDrain(long deadlineNanos, Callback<Unit> callback) {
    group.awaitVisibility(log.getLastSeqNo(), deadlineNanos, callback);
  }

  public void handleStoreProgress() {
    unapplied.removeThrough(store.getAppliedSeqNo());
  }

  /** Releases the memory of the batches up to {@code seqNo}. */
  public void releaseRewrittenBatches(long seqNo) {
    unapplied.releaseMemory(seqNo);
  }

  /** Refuses the queued writes whose deadline is at or before {@code nowNanos}. */
  public void refuseExpired(long nowNanos, String reason) {
    scheduler.removeExpired(nowNanos, write -> refuseAsNotPrimary(write, reason));
  }

  /** {@code part} is null for small writes. */
  private void resolveBatch(WriteQueue queue, ImportWindow.@Nullable Part part) {
    shedLoad(queue);
    List<PendingWrite> batch =
        takeBatch(queue, part == null ? ShardLog.BATCH_BYTES : part.maxBytes);
    long bytes = 0;
    boolean filtered = false;
    Map<String, Operation> latestOperations = new HashMap<>();
    for (PendingWrite write : batch) {
      bytes += write.bytes;
      filtered |= write.request.filter() != null;
      unapplied.copyLatest(write.listRemainingItems(), latestOperations);
    }
    IndexMetadata index = store.getIndex();
    ClusterState state = context.clusterView.getState();
    TermHistory terms = log.getTerms();
    long nextSeqNo = log.getLastSeqNo() + 1;
    long nowNanos = context.scheduler.getNanos();
    long wallMillis = context.scheduler.getWallMillis();
    boolean lastCopy = isLastActiveCopy(state);
    boolean logsWholeSources =
        group.inSync.getReplicas().stream().anyMatch(ReplicaProgress::needsWholeSources);
    Map<String, PendingWrite> lockOwners = locks.copyOwners();
    MemoryBudget.Reservation rewrittenBytes = context.memory.updates.createReservation();
    long maxBytes =
        Math.min(
            part == null ? MAX_BATCH_BYTES : part.maxBytes, context.options.maxInFlightBytes() / 4);
    if (part != null) {
      part.setBytes(Math.min(bytes, maxBytes));
    }
    AtomicLong taskStartNanos = new AtomicLong();
    store.runTask(
        part != null
            ? context.importExecutor
            : bytes <= WriteScheduler.MAX_SMALL_BATCH_BYTES && !filtered
                ? context.batchingExecutor
                : context.writeExecutor,
        shardStore -> {
          taskStartNanos.set(context.scheduler.getNanos());
          return new WriteResolver(
                  context.documents,
                  context.filters,
                  new WriteResolver.ShardView(
                      group.shardId,
                      index,
                      group.primaryTerm,
                      clock.readMillis(shardStore, nowNanos),
                      wallMillis,
                      shardStore,
                      latestOperations,
                      state,
                      terms,
                      lastCopy,
                      logsWholeSources,
                      lockOwners,
                      context.scheduler::getNanos),
                  nextSeqNo,
                  maxBytes,
                  rewrittenBytes)
              .resolveBatch(batch);
        },
        Callback.createCallback(
            result -> {
              batch.forEach(write -> write.recordBatchStart(taskStartNanos.get()));
              long appendedBytes = log.getAppendedBytes();
              finishBatch(batch, result, index.mapping().version(), part != null);
              if (part != null) {
                scheduler.holdPartUntilIndexed(part, log.getAppendedBytes() - appendedBytes);
              }
              if (result.indexingBytes() > 0 && store.getAppliedSeqNo() < log.getLastSeqNo()) {
                unapplied.addIndexingCost(log.getLastSeqNo(), result.indexingBytes());
              }
              group.addIndexingCost(result.indexingBytes());
              if (result.deferral() instanceof SlowScript script
                  && batch.get(result.resolutions().size() - 1).slowScript == script) {
                script.memory = rewrittenBytes;
              } else {
                holdUntilApplied(rewrittenBytes);
              }
              onBatchAppended.run();
              scheduler.completeBatch();
            },
            failure -> {
              rewrittenBytes.close();
              if (part != null) {
                part.releasePart();
              }
              refuseBatch(batch, failure.getFailure());
              scheduler.completeBatch();
            }));
  }

  private boolean isLastActiveCopy(ClusterState state) {
    if (state.version() != lastCopyStateVersion) {
      ShardRouting routing = state.getShard(group.shardId);
      lastActiveCopy = routing != null && routing.listActiveCopies(state).size() <= 1;
      lastCopyStateVersion = state.version();
    }
    return lastActiveCopy;
  }

  private void shedLoad(WriteQueue queue) {
    long nowNanos = context.scheduler.getNanos();
    for (PendingWrite write : queue.shedLoad(nowNanos, context.clusterView.getState())) {
      context.rejectedWriteCount++;
      refuseWrite(
          write,
          ShardFailures.createOverloaded(
              group.shardId, Nanos.toMillis(nowNanos - write.arrivalNanos)));
    }
  }

  private void holdUntilApplied(MemoryBudget.Reservation reservation) {
    if (reservation.isCounted()
        && !group.isClosed()
        && store.getAppliedSeqNo() < log.getLastSeqNo()) {
      unapplied.holdMemory(log.getLastSeqNo(), reservation);
      store.requestApply(log.getLastSeqNo());
    } else {
      reservation.close();
    }
  }

  /**
   * Removes about {@code maxBytes} of executable writes from {@code queue}, and answers the others
   * that it passes. Two attempts of one request are never in one batch, so the second finds the
   * first's entries in the log.
   */
  private List<PendingWrite> takeBatch(WriteQueue queue, long maxBytes) {
    List<PendingWrite> batch = new ArrayList<>();
    Set<Long> requestIds = new HashSet<>();
    long nowNanos = context.scheduler.getNanos();
    long bytes = 0;
    while (!queue.isEmpty()
        && bytes < maxBytes
        && requestIds.add(queue.getFirst().call.requestId)) {
      PendingWrite write = queue.removeFirst();
      if (!context.attempts.admitAttempt(write, context.clusterView.getState().version())) {
        refuseAsNotPrimary(write, "a later attempt of the request may have been executed");
        continue;
      }
      WriteResponse.Outcome outcome = retryFilter.filterAttempt(write);
      Failure refusal = guard.findRefusal(write);
      String lockedId = locks.findBlockingLock(write);
      if (outcome != null) {
        completeWrite(write, outcome);
      } else if (refusal != null) {
        failRemainingItems(write, refusal);
      } else if (write.call.deadlineNanos <= nowNanos) {
        refuseAsNotPrimary(write, "timed out in the write queue");
      } else if (!acknowledger.hasRequiredCopies(write)) {
        refuseAsNotPrimary(write, acknowledger.describeShortage(write));
      } else if (lockedId != null && nowNanos < write.call.lastPartNanos) {
        // The resolver would find the lock too, but with one batch for each waiting write.
        scheduler.suspendWrite(write, resume -> locks.awaitRelease(lockedId, resume));
      } else {
        batch.add(write);
        bytes += write.bytes;
      }
    }
    return batch;
  }

  /** The items that this attempt or an earlier one has executed keep their results. */
  private void failRemainingItems(PendingWrite write, Failure failure) {
    if (write.request.retry() || retryFilter.hasWritten(write)) {
      write.failRemainingItems(failure);
      locks.releaseLock(write);
      acknowledger.acknowledgeWrite(write, true);
    } else {
      refuseWrite(write, failure);
    }
  }

  private void refuseBatch(List<PendingWrite> batch, Failure failure) {
    for (PendingWrite write : batch) {
      if (group.isClosed()) {
        refuseAsNotPrimary(write, failure.reason());
      } else {
        refuseWrite(write, failure);
      }
    }
  }

  /**
   * Appends the entries of {@code batch}. If a block, a swap or an alias change has been applied
   * since {@link #takeBatch}, its writes return to the queue instead, so that none follows a drain.
   */
  private void finishBatch(
      List<PendingWrite> batch,
      WriteResolver.BatchResult result,
      long mappingVersion,
      boolean imported) {
    if (group.isClosed()) {
      batch.forEach(write -> refuseAsNotPrimary(write, "the term has ended on this node"));
      return;
    }
    List<WriteResolver.Resolution> resolutions =
        guard.permitsBatch(batch) ? result.resolutions() : List.of();
    batch.subList(resolutions.size(), batch.size()).reversed().forEach(scheduler::returnWrite);
    List<LogEntry> entries = new ArrayList<>();
    for (int i = 0; i < resolutions.size(); i++) {
      if (resolutions.get(i) instanceof WriteResolver.Resolved resolved) {
        retryFilter.recordResults(batch.get(i), resolved, entries);
      }
    }
    if (!entries.isEmpty()) {
      entries.forEach(entry -> unapplied.addOperation(entry.operation()));
      context.writtenOperationCount += entries.size();
      group.appendEntries(entries, imported);
    }
    for (int i = 0; i < resolutions.size(); i++) {
      PendingWrite write = batch.get(i);
      Deferral deferral = i == resolutions.size() - 1 ? result.deferral() : null;
      SlowScript script = write.slowScript;
      if (script != null && script.itemIndex < write.nextItemIndex) {
        locks.releaseLock(write);
      }
      if (resolutions.get(i) instanceof WriteResolver.MappingNeeded needed) {
        updateMapping(write, needed, mappingVersion);
      } else if (write.listRemainingItems().isEmpty()) {
        acknowledger.acknowledgeWrite(write, entries.isEmpty());
      } else if (context.scheduler.getNanos() >= write.call.lastPartNanos) {
        failRemainingItems(
            write,
            WulanException.createRejection(
                    "the request's [timeout] ended before this item was executed; send it again")
                .getFailure());
      } else if (deferral != null) {
        scheduler.suspendWrite(write, resume -> awaitDeferralEnd(write, deferral, resume));
      } else {
        scheduler.continueWrite(write);
      }
    }
  }

  private Cancellable awaitDeferralEnd(PendingWrite write, Deferral deferral, Runnable resume) {
    return switch (deferral) {
      case Deferral.MemoryExhausted(long byteCount) ->
          context.memory.updates.awaitFreeBytes(byteCount, resume);
      case Deferral.DocumentLocked(String id) -> locks.awaitRelease(id, resume);
      case SlowScript script -> startSlowScript(write, script, resume);
    };
  }

  private Cancellable startSlowScript(PendingWrite write, SlowScript script, Runnable resume) {
    locks.acquireLock(write, script);
    context.slowScripts.submitScript(
        group.shardId.index(),
        () -> {
          if (write.slowScript == script) { // Otherwise the write has ended in the pool's queue.
            script.computeResult();
          }
        },
        resume);
    return () -> {};
  }

  private void updateMapping(
      PendingWrite write, WriteResolver.MappingNeeded needed, long mappingVersion) {
    AtomicBoolean waiting = new AtomicBoolean(true);
    releaseLockWithoutMaster(write, waiting);
    Runnable resume =
        () -> {
          waiting.set(false);
          if (group.isClosed()) {
            refuseAsNotPrimary(write, "the term has ended on this node");
          } else {
            scheduler.returnWrite(write);
            scheduler.startNextBatch();
          }
        };
    mappingUpdater.updateMapping(
        write,
        needed,
        mappingVersion,
        Callback.createCallback(
            _ -> resume.run(),
            failure -> {
              if (write.canFailItemsAlone() && failure.getFailure().isRetryable()) {
                write.mappingFailure = failure.getFailure();
                resume.run();
              } else {
                refuseWrite(write, failure.getFailure());
              }
            }));
  }

  /**
   * Lets other writes of a script's document proceed if no master answers while the script is
   * {@code waiting} for a new field. The script runs again afterwards.
   */
  private void releaseLockWithoutMaster(PendingWrite write, AtomicBoolean waiting) {
    if (!waiting.get() || write.slowScript == null) {
      return;
    }
    if (context.masterClient.hasResponsiveMaster()) {
      context.scheduler.scheduleTask(
          ReplicationContext.TICK_NANOS, () -> releaseLockWithoutMaster(write, waiting));
    } else {
      locks.releaseLock(write);
    }
  }

  private void refuseAsNotPrimary(PendingWrite write, String reason) {
    refuseWrite(write, ShardFailures.createNotPrimary(group.shardId, reason));
  }

  /**
   * An attempt is not "not executed" if it has written a part, or if the log has it because the
   * network repeated it.
   */
  private void refuseWrite(PendingWrite write, Failure failure) {
    if (retryFilter.hasWritten(write)) {
      acknowledger.completeAsUnknown(write, failure.reason());
    } else {
      completeWrite(write, new WriteResponse.NotExecuted(failure));
    }
  }

  private void completeWrite(PendingWrite write, WriteResponse.Outcome outcome) {
    unansweredWrites.remove(write);
    locks.releaseLock(write);
    admission.releaseBytes(write, write.bytes);
    write.completeWrite(outcome);
  }
}
