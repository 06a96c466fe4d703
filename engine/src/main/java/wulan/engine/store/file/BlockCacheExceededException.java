package wulan.engine.store.file;

import wulan.runtime.WulanException;

/** The 429 for a task that keeps too many blocks that the {@link BlockCache} has evicted. */
public final class BlockCacheExceededException extends WulanException {
  private static final long serialVersionUID = 1;

  BlockCacheExceededException(long loadedBytes, BlockCache cache) {
    super(
        429,
        "circuit_breaking_exception",
        "the search has loaded [%d] bytes of index blocks, and this node holds [%d] with a [--block-cache-size] of [%d]"
            .formatted(loadedBytes, cache.getHeldBytes(), cache.getCapacityBytes()));
  }
}
