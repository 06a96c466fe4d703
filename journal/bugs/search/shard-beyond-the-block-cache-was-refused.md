# A search of a shard beyond the block cache was a 400, and a merge kept all its blocks

**Found by** the review of the fix for [fetches](block-cache-refused-fetches.md). Release 0.4.0 answered such a search, with unbounded memory.

**How it showed.** With a cache of 32 MB, an update by query whose filter read 30 columns of one shard of 2 GB failed with a `circuit_breaking_exception`.

**Cause.** The memory of a section was valid until its task ended. A task could free it only by starting again, and one shard cannot be split.

**Fix.** That memory is valid only until the thread's next read of a section. When the cache is overfull, a read first releases the task's evicted images. The repetitions, the batches and the 400 are deleted.
[The decision](../../decisions/block-cache-release.md) has the options, the figures and the cost.

**Tests.** `BlockFileTest.boundsTheMemoryOfATaskThatReadsManyTimesTheCapacity` and `evictsMoreWhileBlockedTasksKeepEvictedMemory`, and `BlockReleaseTest` for the readers.
