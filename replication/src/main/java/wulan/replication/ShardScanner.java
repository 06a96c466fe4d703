package wulan.replication;

import java.io.IOException;
import java.util.List;
import wulan.replication.protocol.ScanRequest;
import wulan.replication.protocol.ScanResponse;
import wulan.runtime.Callback;
import wulan.state.IndexMetadata;

/** Serves the {@link ScanRequest}s of one primary. Data loop only. */
record ShardScanner(ReplicationContext context, ReplicationGroup group, StoreDriver store) {
  private static final int MAX_BATCH_BYTES = 1 << 20;

  /** The barrier shows that no later term has acknowledged a write that this primary lacks. */
  void scanShard(ScanRequest request, long deadlineNanos, Callback<ScanResponse> callback) {
    long barrier = group.startBarrier();
    long seqNo = group.log.getLastSeqNo();
    store.requestApply(seqNo);
    group.awaitCondition(
        () -> group.isActive() && group.isConfirmed(barrier) && store.getAppliedSeqNo() >= seqNo,
        deadlineNanos,
        callback.onResult(
            _ -> {
              IndexMetadata index = store.getIndex();
              store.runTask(
                  context.backgroundExecutor,
                  shardStore -> readBatch(shardStore, index, request),
                  callback);
            }));
  }

  private static ScanResponse readBatch(ShardStore store, IndexMetadata index, ScanRequest request)
      throws IOException {
    long expiryMillis = ShardClock.computeExpiryMillis(index, store.getElapsedMillis());
    ScanRequest.Tombstones selection = (ScanRequest.Tombstones) request.selection();
    try (ShardStore.OperationReader reader = store.openScan(selection.afterSeqNo(), true)) {
      List<Operation> operations = reader.readOperations(MAX_BATCH_BYTES);
      operations = operations.subList(0, Math.min(operations.size(), request.maxCount()));
      return new ScanResponse(
          operations.stream().filter(delete -> delete.elapsedMillis() >= expiryMillis).toList(),
          operations.isEmpty() ? reader.getLastSeqNo() : operations.getLast().seqNo(),
          reader.getLastSeqNo(),
          reader.getDroppedSeqNo());
    }
  }
}
