package wulan.engine.store;

import java.io.IOException;
import java.util.List;
import wulan.engine.document.IndexSchema;
import wulan.engine.store.file.SyncSchedule;
import wulan.engineapi.store.Operation;

/** Applies operations to a store in chunks of a bounded size. Used by one thread at a time. */
record StoreWriter(
    StoreState state, TailUsage usage, ShardMaintenance maintenance, StoreCommitter committer) {
  /** These bound how far a tail overshoots its limits, and how long the state's monitor is held. */
  private static final int MAX_CHUNK_OPERATION_COUNT = 128;

  private static final long MAX_CHUNK_BYTES = 256 << 10;
  private static final long MAX_CHUNK_INDEXING_BYTES = 8 << 20;

  void applyInChunks(IndexSchema schema, List<Operation> operations, boolean isCatchUp)
      throws IOException {
    for (int from = 0, to = 0; from < operations.size(); from = to) {
      long byteCount = 0;
      double indexingBytes = 0;
      while (to < operations.size()
          && to - from < MAX_CHUNK_OPERATION_COUNT
          && byteCount < MAX_CHUNK_BYTES
          && indexingBytes < MAX_CHUNK_INDEXING_BYTES) {
        Operation operation = operations.get(to++);
        byteCount += operation.isDelete() ? 0 : operation.getPartialSource().computeWholeLength();
        indexingBytes += schema.estimateIndexingBytes(operation);
      }
      List<Operation> chunk = operations.subList(from, to);
      maintenance.runWrite(
          chunk.size(),
          byteCount > 2 * MAX_CHUNK_BYTES || indexingBytes > 2 * MAX_CHUNK_INDEXING_BYTES,
          () -> state.applyOperations(chunk, isCatchUp, schema, usage));
      if (state.getUncommittedValueBytes() >= SyncSchedule.FIRST_SYNC_BYTES) {
        committer.syncValueFile();
      }
    }
  }
}
