package wulan.replication.recovery;

import java.io.IOException;
import java.util.List;
import wulan.engineapi.store.Operation;
import wulan.engineapi.store.ShardStore;
import wulan.engineapi.store.ShardStore.OperationReader;
import wulan.engineapi.store.StoreRefusedException;
import wulan.replication.ReplicationContext;
import wulan.replication.group.ReplicationGroup;
import wulan.replication.log.ShardLog;
import wulan.replication.recovery.RecoveryMessages.ChangeBatch;
import wulan.replication.recovery.RecoveryMessages.ChangeRange;
import wulan.replication.store.StoreDriver;
import wulan.runtime.Callback;
import wulan.runtime.Cancellable;
import wulan.runtime.ShardId;

/**
 * Serves the changes of a primary's store after one sequence number to one copy, once it is
 * admitted. It has one batch on the heap at a time. Data loop only.
 */
final class CatchUpSource implements RecoverySource.Transfer {
  /** Indexing more new documents than this costs more than copying the files. */
  private static final long MAX_MOSTLY_NEW_DOCUMENT_COUNT = 10_000;

  private static final ChangeBatch EMPTY_BATCH = new ChangeBatch(List.of(), 0, 0);

  final long afterSeqNo;

  private final ReplicationContext context;
  private final ShardId shardId;
  private final ShardLog log;
  private final StoreDriver store;
  private final boolean prefersFiles;
  private final WriteCredit credit;
  private final TransferResource<OperationReader> reader;

  /** The store must have applied this before it is read, so that the copy gains on the log. */
  private final long minSeqNo;

  private final Cancellable slot;

  private boolean admitted;
  private boolean opening;
  private ChangeBatch batch = EMPTY_BATCH;

  /** The index of {@link #batch}, and of the batch that was last requested from the store. */
  private long batchIndex = -1;

  private long readBatchIndex = -1;
  private long sentSeqNo = -1;

  /**
   * @param prefersFiles whether to refuse a copy that lacks most of a large shard
   */
  CatchUpSource(
      ReplicationContext context,
      ReplicationGroup group,
      StoreDriver store,
      long afterSeqNo,
      boolean prefersFiles,
      WriteCredit credit) {
    this.context = context;
    this.shardId = group.shardId;
    this.log = group.log;
    this.store = store;
    this.afterSeqNo = afterSeqNo;
    this.prefersFiles = prefersFiles;
    this.credit = credit;
    this.reader = new TransferResource<>(context, shardId);
    this.minSeqNo = Math.max(afterSeqNo, log.getCommitPoint());
    store.requestApply(minSeqNo);
    slot =
        context.fileCopies.outgoingCatchUps.requestSlot(
            () -> {
              admitted = true;
              openIfApplied();
            });
  }

  /** Returns the last operation of the last batch, or -1 if it has none. */
  long getSentSeqNo() {
    return sentSeqNo;
  }

  void describeChanges(Callback<ChangeRange> reply) {
    context.fileCopies.admitWaiting();
    openIfApplied();
    reader.awaitResource(
        () -> true,
        reply.onResult(
            opened ->
                reply.onSuccess(
                    new ChangeRange(
                        opened.getLastSeqNo(),
                        log.getTerms().truncateAfter(opened.getLastSeqNo()),
                        context.clusterView.getState().version()))));
  }

  void readBatch(long requestedIndex, Callback<ChangeBatch> reply) {
    if (requestedIndex < readBatchIndex || requestedIndex > batchIndex + 1) {
      throw TransferResource.createEndedFailure(shardId);
    }
    reader.awaitResource(
        () -> true,
        reply.onResult(
            opened -> {
              if (requestedIndex > readBatchIndex) {
                readBatchIndex = requestedIndex;
                batch = EMPTY_BATCH; // The target has it, and the next one needs its heap.
                readNextBatch(opened);
              }
              reader.awaitResource(
                  () -> batchIndex == requestedIndex, reply.onResult(_ -> reply.onSuccess(batch)));
            }));
  }

  @Override
  public void handleTick() {
    openIfApplied();
    reader.handleTick();
    if (reader.isEnded()) {
      slot.cancelTask();
    }
  }

  @Override
  public void close() {
    slot.cancelTask();
    reader.close();
  }

  private void openIfApplied() {
    if (admitted && !opening && store.getAppliedSeqNo() >= minSeqNo) {
      opening = true;
      store.runTask(context.backgroundExecutor, this::openOperations, reader);
    }
  }

  /** Runs in a pool. */
  private OperationReader openOperations(ShardStore shardStore) throws IOException {
    if (prefersFiles) {
      long documentCount = shardStore.getStats().documentCount();
      if (documentCount > MAX_MOSTLY_NEW_DOCUMENT_COUNT && afterSeqNo < documentCount / 2) {
        throw new StoreRefusedException(
            "a copy at seqNo %d lacks most of the %d documents"
                .formatted(afterSeqNo, documentCount));
      }
    }
    return shardStore.openOperations(afterSeqNo);
  }

  private void readNextBatch(OperationReader opened) {
    store.runTask(
        context.backgroundExecutor,
        _ -> opened.readOperations(ShardLog.BATCH_BYTES),
        reader.trackTask(reader.onResult(this::throttleBatch)));
  }

  private void throttleBatch(List<Operation> operations) {
    long bytes = operations.stream().mapToLong(Operation::estimateBytes).sum();
    ChangeBatch next = new ChangeBatch(operations, bytes, credit.computeThrottledBytes(bytes));
    context.throttle.awaitSendPermit(
        shardId,
        bytes,
        next.throttledBytes(),
        () -> {
          batch = next;
          batchIndex++;
          sentSeqNo = operations.isEmpty() ? -1 : operations.getLast().seqNo();
          if (operations.isEmpty()) {
            slot.cancelTask();
            context.fileCopies.outgoingCatchUps.admitWaiting();
          }
          reader.updateProgress();
        });
  }
}
