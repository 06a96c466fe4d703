package wulan.engine.store.file;

import wulan.runtime.WulanException;

/**
 * Stops a task that keeps too many blocks that the {@link BlockCache} has evicted. It is a 429, or
 * a 400 if the task's own blocks are too many, because a retry needs them again.
 */
public final class BlockCacheExceededException extends WulanException {
  private static final long serialVersionUID = 1;

  BlockCacheExceededException(long loadedBytes, BlockCache cache, boolean isExclusive) {
    super(
        isExclusive ? 400 : 429,
        "circuit_breaking_exception",
        "the search has loaded [%d] bytes of index blocks, and this node holds [%d] with a [--block-cache-size] of [%d]"
            .formatted(loadedBytes, cache.getHeldBytes(), cache.getCapacityBytes()));
  }
}
