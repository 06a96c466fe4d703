package wulan.replication.write;

import org.jspecify.annotations.Nullable;
import wulan.engineapi.store.Operation;
import wulan.runtime.Limit;
import wulan.runtime.memory.MemoryBudget;

/** Counts the work of one batch of a {@link WriteResolver}, which ends at the first limit. */
final class BatchBudget {
  /** The scripts of a batch take about 20 ms at most, beside the last one. */
  private static final long MAX_SCRIPT_STEP_COUNT = 1_000_000;

  private final long maxBytes;

  /** The size of the documents that this batch has updated, which its requests' size omits. */
  private final MemoryBudget.Reservation rewrittenBytes;

  /** The size of the items that were resolved, and of the stored sources that were read. */
  private long processedBytes;

  private long indexingBytes;
  private long scriptStepCount;
  private @Nullable Deferral deferral;

  BatchBudget(long maxBytes, MemoryBudget.Reservation rewrittenBytes) {
    this.maxBytes = maxBytes;
    this.rewrittenBytes = rewrittenBytes;
  }

  boolean hasRoom() {
    return deferral == null
        && scriptStepCount < MAX_SCRIPT_STEP_COUNT
        && processedBytes < maxBytes
        && indexingBytes < UnappliedOperations.MAX_INDEXING_BYTES;
  }

  void addProcessedBytes(long byteCount) {
    processedBytes += byteCount;
  }

  void addScriptSteps(long stepCount) {
    scriptStepCount += stepCount;
  }

  /** Ends the batch before the current item. */
  void deferItem(Deferral reason) {
    deferral = reason;
  }

  void addReadSource(@Nullable Operation operation) {
    byte[] source = operation == null ? null : operation.source();
    processedBytes += source == null ? 0 : source.length;
  }

  void addIndexingBytes(long byteCount) {
    indexingBytes += Math.min(byteCount, UnappliedOperations.MAX_INDEXING_BYTES);
  }

  /**
   * Returns false, and ends the batch, if the node's update memory has no room for {@code
   * sourceLength} bytes. The size is capped, so that every stored document can be updated by
   * itself.
   */
  boolean tryReserveUpdate(long sourceLength) {
    boolean reserved =
        rewrittenBytes.tryReserveBytes(Math.min(sourceLength, Limit.UPDATE_MEMORY.getValue()));
    if (!reserved) {
      deferItem(new Deferral.MemoryExhausted(rewrittenBytes.getRefusedBytes()));
    }
    return reserved;
  }

  long getIndexingBytes() {
    return indexingBytes;
  }

  @Nullable Deferral getDeferral() {
    return deferral;
  }
}
