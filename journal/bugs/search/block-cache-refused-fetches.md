# A fetch beyond the block cache got a 429 on every attempt

**Found by** the test of the fixes of 0.5.0 (UM3).

**How it showed.** 500 hits with `docvalue_fields` from 8 shards of 18 MB failed with a cache of 32 MB.

**Cause.** Every task was stopped beyond the tolerance of the cache, but only the query phase started again.

**Fix.** `BlockCacheBatches` repeats fetches, top hits and statistics in halved batches, and suggestions once, and releases the blocks in between. A shard that alone needs too much still fails, now with a documented 400. Undoing the bound would let the kernel end the node instead.

**Cost.** A split fetch reads blocks several times (not measured).

**Later.** [Tasks now release blocks while they run](../../decisions/block-cache-release.md), which replaced the batches, the 400 and their tests.
