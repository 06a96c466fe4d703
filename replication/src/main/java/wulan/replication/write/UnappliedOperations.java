package wulan.replication.write;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import wulan.api.write.WriteItem;
import wulan.engineapi.store.JobRecordIds;
import wulan.engineapi.store.Operation;
import wulan.runtime.memory.MemoryBudget;

/** The operations of a primary that its store has not applied, and their memory. Data loop only. */
final class UnappliedOperations {
  /**
   * The estimated indexing cost at which a batch ends and the next one waits. A store indexes that
   * much in a few seconds, whereas analysis can make sources of equal size differ a hundredfold.
   */
  static final long MAX_INDEXING_BYTES = 2L << 30;

  /** The estimated indexing cost of the batch that ends at {@code seqNo}. */
  private record BatchCost(long seqNo, long indexingBytes) {}

  /** The memory of the documents that a batch rewrote, held until the store has {@code seqNo}. */
  private record HeldMemory(long seqNo, MemoryBudget.Reservation reservation) {}

  private final Deque<Operation> operations = new ArrayDeque<>();
  private final Map<String, Operation> latestById = new HashMap<>();

  /** The part of {@link #latestById} that a job reads without naming it in an item. */
  private final Map<String, Operation> jobRecordsById = new HashMap<>();

  private final Deque<HeldMemory> heldMemory = new ArrayDeque<>();
  private final Deque<BatchCost> batchCosts = new ArrayDeque<>();
  private long indexingBytes;

  /** Counts {@code batchIndexingBytes} until the operation {@code seqNo} is removed. */
  void addIndexingCost(long seqNo, long batchIndexingBytes) {
    batchCosts.add(new BatchCost(seqNo, batchIndexingBytes));
    indexingBytes += batchIndexingBytes;
  }

  boolean isIndexingCostAtLimit() {
    return indexingBytes >= MAX_INDEXING_BYTES;
  }

  void addOperation(Operation operation) {
    operations.add(operation);
    latestById.put(operation.id(), operation);
    if (JobRecordIds.isRecordId(operation.id())) {
      jobRecordsById.put(operation.id(), operation);
    }
  }

  /** Closes {@code reservation} once the operation {@code seqNo} is removed. */
  void holdMemory(long seqNo, MemoryBudget.Reservation reservation) {
    heldMemory.add(new HeldMemory(seqNo, reservation));
  }

  @Nullable Operation findLatest(String id) {
    return latestById.get(id);
  }

  /**
   * Adds to {@code target} at least the latest operation of each ID in {@code items} and of each
   * record of a job.
   */
  void copyLatest(List<WriteItem> items, Map<String, Operation> target) {
    if (latestById.size() < items.size()) {
      target.putAll(latestById);
      return;
    }
    target.putAll(jobRecordsById);
    for (WriteItem item : items) {
      Operation operation = latestById.get(item.id());
      if (operation != null) {
        target.put(item.id(), operation);
      }
    }
  }

  /** Removes the operations up to {@code seqNo}. */
  void removeThrough(long seqNo) {
    releaseMemory(seqNo);
    while (!batchCosts.isEmpty() && batchCosts.getFirst().seqNo() <= seqNo) {
      indexingBytes -= batchCosts.removeFirst().indexingBytes();
    }
    while (!operations.isEmpty() && operations.getFirst().seqNo() <= seqNo) {
      Operation operation = operations.removeFirst();
      if (latestById.get(operation.id()) == operation) {
        latestById.remove(operation.id());
        jobRecordsById.remove(operation.id());
      }
    }
  }

  /** Closes the reservations of the operations up to {@code seqNo}. */
  void releaseMemory(long seqNo) {
    while (!heldMemory.isEmpty() && heldMemory.getFirst().seqNo() <= seqNo) {
      heldMemory.removeFirst().reservation().close();
    }
  }
}
