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
import wulan.runtime.ShardId;

/**
 * Serves the changes of a primary's store after one sequence number to one copy. Data loop only.
 */
final class CatchUpSource implements RecoverySource.Transfer {
  /** Indexing more new documents than this costs more than copying the files. */
  private static final long MAX_MOSTLY_NEW_DOCUMENT_COUNT = 10_000;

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

  private boolean opening;
  private ChangeBatch batch = new ChangeBatch(List.of(), 0, 0);

  /** The index of {@link #batch}, and of the batch that was last requested from the store. */
  private long batchIndex = -1;

  private long readBatchIndex = -1;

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
  }

  /** Returns the last operation of the current batch, or -1 if it has none. */
  long getSentSeqNo() {
    return batch.operations().isEmpty() ? -1 : batch.operations().getLast().seqNo();
  }

  void describeChanges(Callback<ChangeRange> reply) {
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
    if (requestedIndex != batchIndex && requestedIndex != batchIndex + 1) {
      throw TransferResource.createEndedFailure(shardId);
    }
    reader.awaitResource(
        () -> true,
        reply.onResult(
            opened -> {
              if (requestedIndex > readBatchIndex) {
                readBatchIndex = requestedIndex;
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
  }

  @Override
  public void close() {
    reader.close();
  }

  private void openIfApplied() {
    if (!opening && store.getAppliedSeqNo() >= minSeqNo) {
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
          reader.updateProgress();
        });
  }
}
