package wulan.replication;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import wulan.api.write.RefreshPolicy;
import wulan.api.write.WriteItem;
import wulan.api.write.WriteResult;
import wulan.replication.log.LogEntry;
import wulan.replication.log.ShardLog;
import wulan.replication.protocol.ShardFailures;
import wulan.replication.protocol.WriteResponse;
import wulan.runtime.Callback;
import wulan.runtime.Failure;
import wulan.runtime.MemoryPool;
import wulan.runtime.WulanException;
import wulan.state.IndexMetadata;

/**
 * Executes the writes of one primary. One batch of requests is resolved at a time, off the loop;
 * any number of resolved requests wait for the commit point. Data loop only.
 */
final class WritePipeline {
  private static final long MAX_SHARED_TASK_BYTES = 16 << 10;

  private final ReplicationContext context;
  private final ReplicationGroup group;
  private final ShardLog log;
  private final StoreDriver store;
  private final RetryFilter retryFilter;
  private final MappingUpdater mappingUpdater;
  private final Deque<PendingWrite> queue = new ArrayDeque<>();

  /** The operations that the store has not applied, in order, and the latest one of each ID. */
  private final Deque<Operation> unappliedOperations = new ArrayDeque<>();

  private final Map<String, Operation> unappliedById = new HashMap<>();

  /** The memory of the documents that a batch rewrote, held until the store has {@code seqNo}. */
  private record RewrittenBatch(long seqNo, MemoryPool.Reservation reservation) {}

  private final Deque<RewrittenBatch> rewrittenBatches = new ArrayDeque<>();
  private long inFlightBytes;
  private boolean batchScheduled;
  private boolean resolving;
  private boolean awaitingCapacity;
  private boolean paused;

  WritePipeline(ReplicationContext context, ReplicationGroup group, StoreDriver store) {
    this.context = context;
    this.group = group;
    this.log = group.log;
    this.store = store;
    this.retryFilter = new RetryFilter(group.shardId, log);
    this.mappingUpdater = new MappingUpdater(context, group.shardId.index());
  }

  /** One shard gets at most half of the node's budget, so that a stalled one leaves room. */
  void submitWrite(PendingWrite write) {
    long limit = context.options.maxInFlightBytes();
    if (exceedsBudget(context.inFlightWriteBytes, write.bytes, limit)
        || exceedsBudget(inFlightBytes, write.bytes, limit / 2)) {
      context.rejectedWriteCount++;
      retryFilter.recordAnswer(write);
      write.completeWrite(
          new WriteResponse.NotExecuted(
              WulanException.createRejection(
                      "a write of "
                          + write.bytes
                          + " bytes was rejected: the shard has "
                          + inFlightBytes
                          + " bytes in flight, and the node "
                          + context.inFlightWriteBytes
                          + " of at most "
                          + limit)
                  .getFailure()));
      return;
    }
    addInFlightBytes(write.bytes);
    context.pacer.recordArrival();
    queue.add(write);
    if (write.bytes > MAX_SHARED_TASK_BYTES) {
      resolveNextBatch();
    } else {
      scheduleNextBatch();
    }
  }

  /** Returns the latest operation on {@code id}, committed or not, unless the store has it. */
  @Nullable Operation findUnapplied(String id) {
    return unappliedById.get(id);
  }

  /** Stops or resumes the execution of queued writes. */
  void setPaused(boolean newPaused) {
    paused = newPaused;
    resolveNextBatch();
  }

  boolean isDrained() {
    return !resolving && log.getCommitPoint() == log.getLastSeqNo();
  }

  void handleStoreProgress() {
    releaseRewrittenBatches(store.getAppliedSeqNo());
    while (!unappliedOperations.isEmpty()
        && unappliedOperations.getFirst().seqNo() <= store.getAppliedSeqNo()) {
      Operation operation = unappliedOperations.removeFirst();
      if (unappliedById.get(operation.id()) == operation) {
        unappliedById.remove(operation.id());
      }
    }
  }

  /** Releases the memory of the batches up to {@code seqNo}. */
  void releaseRewrittenBatches(long seqNo) {
    while (!rewrittenBatches.isEmpty() && rewrittenBatches.getFirst().seqNo() <= seqNo) {
      rewrittenBatches.removeFirst().reservation().close();
    }
  }

  /** Refuses the queued writes whose deadline is at or before {@code nowNanos}. */
  void refuseExpired(long nowNanos, String reason) {
    if (queue.isEmpty()) {
      return;
    }
    List<PendingWrite> expired =
        queue.stream().filter(write -> write.deadlineNanos <= nowNanos).toList();
    queue.removeIf(write -> write.deadlineNanos <= nowNanos);
    expired.forEach(
        write -> refuseWrite(write, ShardFailures.createNotPrimary(group.shardId, reason)));
  }

  private boolean hasCapacity() {
    long backlogBytes = log.getCachedBytes();
    return group.isActive()
        && (backlogBytes == 0
            || (backlogBytes < context.options.maxBacklogBytes() / 4 && !context.isBacklogFull()))
        && !group.hasCongestedReplica();
  }

  private void scheduleNextBatch() {
    if (!batchScheduled) {
      batchScheduled = true;
      context.pacer.scheduleTask(
          () -> {
            batchScheduled = false;
            resolveNextBatch();
          });
    }
  }

  private void resolveNextBatch() {
    if (resolving || awaitingCapacity || paused || queue.isEmpty() || group.isClosed()) {
      return;
    }
    if (!hasCapacity()) {
      awaitCapacity();
      return;
    }
    resolving = true;
    List<PendingWrite> batch = takeBatch();
    long bytes = 0;
    Map<String, Operation> unapplied = new HashMap<>();
    for (PendingWrite write : batch) {
      bytes += write.bytes;
      for (WriteItem item : write.request.items()) {
        Operation operation = unappliedById.get(item.id());
        if (operation != null) {
          unapplied.put(item.id(), operation);
        }
      }
    }
    IndexMetadata index = store.getIndex();
    MemoryPool.Reservation rewrittenBytes = MemoryPool.UPDATES.createReservation();
    WriteResolver resolver =
        new WriteResolver(
            context.documents,
            index,
            group.shardId,
            group.primaryTerm,
            log.getLastSeqNo() + 1,
            context.scheduler.getWallMillis(),
            context.options.maxInFlightBytes() / 4,
            rewrittenBytes,
            unapplied);
    store.runTask(
        bytes <= MAX_SHARED_TASK_BYTES ? context.lookupExecutor : context.writeExecutor,
        shardStore -> {
          List<WriteResolver.Resolution> resolutions = new ArrayList<>(batch.size());
          for (PendingWrite write : batch) {
            resolutions.add(
                resolver.resolveRequest(
                    shardStore,
                    write.requestId,
                    write.request.items(),
                    write.knownResults,
                    write.responseBudget));
          }
          return resolutions;
        },
        Callback.createCallback(
            resolutions -> {
              finishBatch(batch, resolutions, index.mapping().version());
              holdUntilApplied(rewrittenBytes);
            },
            failure -> {
              rewrittenBytes.close();
              refuseBatch(batch, failure.getFailure());
            }));
  }

  private void holdUntilApplied(MemoryPool.Reservation reservation) {
    if (reservation.isPooled()
        && !group.isClosed()
        && store.getAppliedSeqNo() < log.getLastSeqNo()) {
      rewrittenBatches.add(new RewrittenBatch(log.getLastSeqNo(), reservation));
      store.requestApply(log.getLastSeqNo());
    } else {
      reservation.close();
    }
  }

  private void awaitCapacity() {
    awaitingCapacity = true;
    store.requestApply(log.getLastSeqNo());
    group.awaitCondition(
        () -> queue.isEmpty() || hasCapacity(),
        Long.MAX_VALUE,
        Callback.createCallback(
            _ -> {
              awaitingCapacity = false;
              resolveNextBatch();
            },
            _ -> {})); // The term has ended, which refuses the queue.
  }

  /**
   * Two attempts of one request are never in one batch, so the second finds the first's entries.
   */
  private List<PendingWrite> takeBatch() {
    List<PendingWrite> batch = new ArrayList<>();
    Set<Long> requestIds = new HashSet<>();
    long nowNanos = context.scheduler.getNanos();
    long bytes = 0;
    while (!queue.isEmpty()
        && bytes < ShardLog.BATCH_BYTES
        && requestIds.add(queue.getFirst().requestId)) {
      PendingWrite write = queue.removeFirst();
      WriteResponse.Outcome outcome = retryFilter.filterAttempt(write, nowNanos);
      if (outcome != null) {
        completeWrite(write, outcome);
      } else if (write.deadlineNanos <= nowNanos) {
        refuseWrite(
            write, ShardFailures.createNotPrimary(group.shardId, "timed out in the write queue"));
      } else {
        batch.add(write);
        bytes += write.bytes;
      }
    }
    return batch;
  }

  private void refuseBatch(List<PendingWrite> batch, Failure failure) {
    resolving = false;
    for (PendingWrite write : batch) {
      refuseWrite(
          write,
          group.isClosed()
              ? ShardFailures.createNotPrimary(group.shardId, failure.reason())
              : failure);
    }
    resolveNextBatch();
  }

  private void finishBatch(
      List<PendingWrite> batch, List<WriteResolver.Resolution> resolutions, long mappingVersion) {
    if (group.isClosed()) {
      refuseBatch(
          batch, ShardFailures.createNotPrimary(group.shardId, "the term has ended on this node"));
      return;
    }
    List<LogEntry> entries = new ArrayList<>();
    for (WriteResolver.Resolution resolution : resolutions) {
      if (resolution instanceof WriteResolver.Resolved resolved) {
        entries.addAll(resolved.entries());
      }
    }
    for (LogEntry entry : entries) {
      unappliedOperations.add(entry.operation());
      unappliedById.put(entry.operation().id(), entry.operation());
    }
    if (!entries.isEmpty()) {
      context.writtenOperationCount += entries.size();
      group.appendEntries(entries);
    }
    for (int i = 0; i < batch.size(); i++) {
      switch (resolutions.get(i)) {
        case WriteResolver.Resolved resolved ->
            awaitCommit(batch.get(i), resolved, entries.isEmpty());
        case WriteResolver.MappingNeeded needed ->
            updateMapping(batch.get(i), needed, mappingVersion);
      }
    }
    resolving = false;
    if (!batchScheduled || (!queue.isEmpty() && queue.getFirst().bytes > MAX_SHARED_TASK_BYTES)) {
      resolveNextBatch();
    }
  }

  private void updateMapping(
      PendingWrite write, WriteResolver.MappingNeeded needed, long mappingVersion) {
    mappingUpdater.updateMapping(
        write,
        needed,
        mappingVersion,
        Callback.createCallback(
            _ -> {
              if (group.isClosed()) {
                refuseWrite(
                    write,
                    ShardFailures.createNotPrimary(
                        group.shardId, "the term has ended on this node"));
              } else {
                queue.addFirst(write);
                resolveNextBatch();
              }
            },
            failure -> refuseWrite(write, failure.getFailure())));
  }

  /**
   * The results were resolved against uncommitted operations, so they wait for all of them. The
   * commit of a new operation also confirms the term; a batch without one needs a barrier.
   */
  private void awaitCommit(
      PendingWrite write, WriteResolver.Resolved resolved, boolean needsBarrier) {
    if (resolved.entries().size() < resolved.results().length || write.request.retry()) {
      retryFilter.recordAnswer(write);
    }
    long seqNo = log.getLastSeqNo();
    long stamp = needsBarrier ? group.startBarrier() : 0;
    group.awaitCondition(
        () -> group.isAcknowledged(seqNo) && (stamp == 0 || group.isConfirmed(stamp)),
        write.deadlineNanos,
        Callback.createCallback(
            _ -> awaitRefresh(write, createCompleted(resolved.results()), seqNo),
            failure -> completeAsUnknown(write, failure)));
  }

  /** A {@code wait_for} that reaches its deadline, as with refreshes disabled, forces a refresh. */
  private void awaitRefresh(PendingWrite write, WriteResponse.Completed outcome, long seqNo) {
    if (write.refresh == RefreshPolicy.NONE) {
      completeWrite(write, outcome);
      return;
    }
    // The wait can take seconds, in which only the results take memory.
    addInFlightBytes(-write.releaseItems());
    Runnable forceRefresh =
        () ->
            group.awaitRefresh(
                seqNo,
                true,
                Long.MAX_VALUE,
                Callback.createCallback(
                    _ -> completeWrite(write, outcome),
                    failure -> completeAsUnknown(write, failure)));
    if (write.refresh == RefreshPolicy.IMMEDIATE) {
      forceRefresh.run();
      return;
    }
    long nowNanos = context.scheduler.getNanos();
    group.awaitRefresh(
        seqNo,
        false,
        nowNanos + (write.deadlineNanos - nowNanos) * 9 / 10,
        Callback.createCallback(_ -> completeWrite(write, outcome), _ -> forceRefresh.run()));
  }

  private WriteResponse.Completed createCompleted(WriteResult[] results) {
    int successfulCount = group.inSync.countInSyncCopies();
    int totalCount = Math.max(successfulCount, store.getIndex().replicaCount() + 1);
    for (int i = 0; i < results.length; i++) {
      if (results[i] instanceof WriteResult.Success result
          && result.kind() != WriteResult.Kind.NOOP) {
        results[i] =
            new WriteResult.Success(
                result.kind(),
                result.version(),
                result.seqNo(),
                result.primaryTerm(),
                totalCount,
                successfulCount,
                result.source());
      }
    }
    return new WriteResponse.Completed(Arrays.asList(results));
  }

  private void completeAsUnknown(PendingWrite write, WulanException cause) {
    completeWrite(
        write,
        new WriteResponse.Unknown(
            ShardFailures.createUnknownOutcome(group.shardId, cause.getFailure().reason())));
  }

  /**
   * An attempt that the log already has, because the network repeated it, is not "not executed".
   */
  private void refuseWrite(PendingWrite write, Failure failure) {
    retryFilter.recordAnswer(write);
    if (log.getRequests().findMatches(write.requestId).isEmpty()) {
      completeWrite(write, new WriteResponse.NotExecuted(failure));
    } else {
      completeAsUnknown(write, failure.toException());
    }
  }

  private void completeWrite(PendingWrite write, WriteResponse.Outcome outcome) {
    addInFlightBytes(-write.bytes);
    context.pacer.recordCompletion();
    write.completeWrite(outcome);
  }

  private void addInFlightBytes(long bytes) {
    inFlightBytes += bytes;
    context.inFlightWriteBytes += bytes;
  }

  private static boolean exceedsBudget(long usedBytes, long requestedBytes, long limit) {
    return usedBytes > 0 && usedBytes + requestedBytes > limit;
  }
}
