package wulan.replication.write;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import wulan.replication.ReplicationContext;
import wulan.replication.group.ReplicationGroup;
import wulan.replication.store.StoreDriver;
import wulan.runtime.Callback;
import wulan.runtime.Cancellable;

/**
 * Queues the writes of one primary, and decides when the next batch starts and from which queue.
 * Small writes start at once, and imports with a part of its {@link ImportWindow}. Data loop only.
 *
 * <p>Invariant: at most one batch runs, from {@link BatchRunner#startBatch} until {@link
 * #completeBatch}. None starts while the scheduler is paused, a swap holds the index's writes, or
 * the log, the store or a replica has too long a backlog.
 */
final class WriteScheduler {
  /** Larger writes share no pool task with other shards. */
  static final long MAX_SMALL_BATCH_BYTES = 16 << 10;

  /** Executes the batches. */
  @FunctionalInterface
  interface BatchRunner {
    /**
     * Executes the first writes of {@code queue}, and calls {@link #completeBatch} afterwards.
     *
     * @param part the share of the import window, which the runner releases; null for small writes
     */
    void startBatch(WriteQueue queue, ImportWindow.@Nullable Part part);
  }

  private final ReplicationContext context;
  private final ReplicationGroup group;
  private final StoreDriver store;
  private final UnappliedOperations unapplied;
  private final WriteGuard guard;
  private final BatchRunner runner;
  private final WriteQueue smallWrites;
  private final WriteQueue imports;
  private final ImportParts importParts;

  /** The writes that {@link #suspendWrite} keeps out of their queues, with their wake-ups. */
  private final Map<PendingWrite, List<Cancellable>> suspendedWrites = new LinkedHashMap<>();

  private boolean batchRunning;
  private boolean awaitingCapacity;
  private boolean paused;
  private boolean completingRequests;

  WriteScheduler(
      ReplicationContext context,
      ReplicationGroup group,
      StoreDriver store,
      UnappliedOperations unapplied,
      WriteGuard guard,
      BatchRunner runner) {
    this.context = context;
    this.group = group;
    this.store = store;
    this.unapplied = unapplied;
    this.guard = guard;
    this.runner = runner;
    long nowNanos = context.scheduler.getNanos();
    smallWrites = new WriteQueue(group.log, WriteQueue.SMALL_WRITE_DELAY_FACTOR, nowNanos);
    imports = new WriteQueue(group.log, 1, nowNanos);
    importParts = new ImportParts(context, group, store, this::startNextBatch);
  }

  /** Queues a write that has just arrived. */
  void addWrite(PendingWrite write) {
    write.arrivalNanos = context.scheduler.getNanos();
    getQueue(write).addLast(write);
    if (!write.call.imported || store.applier.isRecentlySearched()) {
      context.importWindow.recordInteractiveRequest();
    }
    startNextBatch();
  }

  /** Puts {@code write}, whose batch has not executed it, at the head of its queue. */
  void returnWrite(PendingWrite write) {
    getQueue(write).addFirst(write);
  }

  /** Queues the next part of {@code write}. */
  void continueWrite(PendingWrite write) {
    if (completingRequests) {
      getQueue(write).addFirst(write);
    } else {
      getQueue(write).addLast(write);
    }
  }

  /**
   * Queues the next part of {@code write} after an event, or when it is too late for a further
   * part. Other writes run meanwhile.
   *
   * @param subscriber receives a thread-safe action, and has it run at the event
   */
  void suspendWrite(PendingWrite write, Function<Runnable, Cancellable> subscriber) {
    Runnable resume =
        () -> {
          if (removeSuspendedWrite(write)) {
            continueWrite(write);
            startNextBatch();
          }
        };
    suspendedWrites.put(
        write,
        List.of(
            subscriber.apply(() -> context.scheduler.executeTask(resume)),
            context.scheduler.scheduleTask(
                write.call.lastPartNanos - context.scheduler.getNanos(), resume)));
  }

  /** Returns the suspended writes that {@code selector} accepts to their queues. */
  void resumeWrites(Predicate<PendingWrite> selector) {
    for (PendingWrite write : suspendedWrites.keySet().stream().filter(selector).toList()) {
      removeSuspendedWrite(write);
      continueWrite(write);
    }
  }

  private boolean removeSuspendedWrite(PendingWrite write) {
    List<Cancellable> wakeUps = suspendedWrites.remove(write);
    if (wakeUps != null) {
      wakeUps.forEach(Cancellable::cancelTask);
    }
    return wakeUps != null;
  }

  /** Removes the queued writes whose deadline is at or before {@code nowNanos}. */
  void removeExpired(long nowNanos, Consumer<PendingWrite> onExpired) {
    context.importWindow.releaseExpiredParts();
    if (isIdle() && suspendedWrites.isEmpty()) {
      return;
    }
    for (WriteQueue queue : List.of(smallWrites, imports)) {
      queue.removeMatching(write -> write.call.deadlineNanos <= nowNanos).forEach(onExpired);
    }
    for (PendingWrite write : List.copyOf(suspendedWrites.keySet())) {
      if (write.call.deadlineNanos <= nowNanos && removeSuspendedWrite(write)) {
        onExpired.accept(write);
      }
    }
  }

  void setPaused(boolean newPaused) {
    paused = newPaused;
    startNextBatch();
  }

  /** While set, a request runs all of its parts before the next one of its queue starts. */
  void setCompletingRequests(boolean newCompletingRequests) {
    completingRequests = newCompletingRequests;
  }

  boolean isBatchRunning() {
    return batchRunning;
  }

  /** Keeps {@code part} until the {@code byteCount} bytes that it has appended are indexed. */
  void holdPartUntilIndexed(ImportWindow.Part part, long byteCount) {
    importParts.holdUntilIndexed(part, byteCount);
  }

  void completeBatch() {
    batchRunning = false;
    startNextBatch();
  }

  /**
   * Starts a batch if one can start. An import goes first if it has a part, because the window
   * already limits its share.
   */
  void startNextBatch() {
    if (batchRunning) {
      return;
    }
    ImportWindow.Part part = importParts.takePart();
    boolean runnable =
        !awaitingCapacity && !paused && !guard.holdsWrites() && !isIdle() && !group.isClosed();
    if (runnable && !hasCapacity()) {
      runnable = false;
      awaitCapacity();
    }
    if (part != null && runnable && !imports.isEmpty()) {
      startBatch(imports, part);
      return;
    }
    if (runnable && !smallWrites.isEmpty()) {
      startBatch(smallWrites, null);
    }
    if (part != null) {
      part.releasePart();
    } else if (runnable && !imports.isEmpty()) {
      importParts.requestPart();
    }
  }

  private void startBatch(WriteQueue queue, ImportWindow.@Nullable Part part) {
    batchRunning = true;
    runner.startBatch(queue, part);
  }

  private boolean hasCapacity() {
    long backlogBytes = group.log.getCachedBytes();
    return group.isActive()
        && (backlogBytes == 0
            || (backlogBytes < context.options.maxBacklogBytes() / 4 && !context.isBacklogFull()))
        && !unapplied.isIndexingCostAtLimit()
        && !group.hasCongestedReplica()
        && !(group.writeLimiter.delaysWrites(group.log.getLastSeqNo(), context.scheduler.getNanos())
            && guard.isFollowedBySwap());
  }

  private void awaitCapacity() {
    awaitingCapacity = true;
    store.requestApply(group.log.getLastSeqNo());
    group.awaitCondition(
        () -> isIdle() || hasCapacity(),
        Long.MAX_VALUE,
        // A failure means that the term has ended, which refuses the queued writes.
        Callback.createCallback(_ -> resumeWithCapacity(), _ -> {}));
  }

  private void resumeWithCapacity() {
    awaitingCapacity = false;
    startNextBatch();
  }

  private WriteQueue getQueue(PendingWrite write) {
    return write.call.imported ? imports : smallWrites;
  }

  private boolean isIdle() {
    return smallWrites.isEmpty() && imports.isEmpty();
  }
}
