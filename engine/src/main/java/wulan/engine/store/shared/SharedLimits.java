package wulan.engine.store.shared;

/**
 * The sizes and times at which a node builds, flushes and merges its shared indexes.
 *
 * @param mergeHeapBytes the heap of the largest merge or import, which bounds a segment's size
 * @param tailBudgetBytes the heap for the tails and buffered writes of all shared indexes
 * @param tailDocCount the size at which a tail is flushed
 * @param minSearchCount the fewest searches that start a build
 * @param writeBytesPerSearch the parsed writes that cost a shared index as much as it saves one
 *     search on one shard
 * @param tickMillis the interval at which builds are started and dropped
 * @param retryTickCount the first delay before a dropped index or a shard that left is tried again
 * @param dormantTickCount how long the documents of a shard that left, or that has not opened since
 *     the node's start, are kept for its return
 */
public record SharedLimits(
    long mergeHeapBytes,
    long tailBudgetBytes,
    int tailDocCount,
    long minSearchCount,
    long writeBytesPerSearch,
    long tickMillis,
    int retryTickCount,
    int dormantTickCount) {
  /** {@code tailBudgetBytes} is that of the shards' own tails. */
  public static SharedLimits createDefault(long heapBytes, long tailBudgetBytes) {
    return new SharedLimits(heapBytes / 16, tailBudgetBytes / 2, 4096, 64, 1024, 500, 20, 1200);
  }
}
