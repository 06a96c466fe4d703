package wulan.engine.store;

import wulan.runtime.memory.NodeMemory;

/**
 * The sizes at which the stores of a node flush, start a value file and evict blocks.
 *
 * @param heapBytes the heap of the node, which bounds the size of a merge
 * @param tailBudgetBytes the heap for all tails of the node
 * @param searchedDocCount the largest tail of a shard that is searched more than it is written
 * @param idleDocCount the smallest tail that is flushed because writes have stopped
 * @param blockCacheBytes the private memory for the verified blocks of all stores
 * @param minValueFileBytes the size of a small shard's value files
 */
record StoreLimits(
    long heapBytes,
    long tailBudgetBytes,
    int searchedDocCount,
    int idleDocCount,
    long blockCacheBytes,
    long minValueFileBytes) {
  /** The garbage collection needs many files to choose from, but each one is an open file. */
  private static final int VALUE_FILES_PER_STORE = 32;

  private static final int MAX_VALUE_FILE_FACTOR = 32;

  static StoreLimits createDefault(NodeMemory memory) {
    return new StoreLimits(
        memory.heapBytes(), memory.getTailBytes(), 2048, 256, memory.blockCacheBytes(), 8 << 20);
  }

  /**
   * Returns the most bytes of one document's head and new values that a catch-up reads. It has a
   * fixed maximum, because the receiver can have a smaller heap.
   */
  long getMaxCatchUpValueBytes() {
    return Math.min(32 << 20, heapBytes / 16);
  }

  /** Returns the heap for the segments and values that a full disk has refused. */
  long getOverflowBytes() {
    return heapBytes / 8 * 3;
  }

  long getMaxValueFileBytes() {
    return MAX_VALUE_FILE_FACTOR * minValueFileBytes;
  }

  /** Returns the size of a new value file in a store that has {@code valueBytes} in such files. */
  long computeValueFileBytes(long valueBytes) {
    return Math.clamp(
        valueBytes / VALUE_FILES_PER_STORE, minValueFileBytes, getMaxValueFileBytes());
  }

  /** Returns the garbage below which a store is not worth a collection. */
  long getMinGarbageBytes() {
    return minValueFileBytes / 8;
  }

  /** Returns how much a store of any size can have in replaced files before it needs a commit. */
  long getMinReplacedBytes() {
    return minValueFileBytes / 4;
  }
}
