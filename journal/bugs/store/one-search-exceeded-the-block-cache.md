# One search kept every block that it had read (L3)

**Found by** a test of the limits of a node.

**How it showed.** With a block cache of 32 MB, one exact search of 940 MB of vectors took the node's anonymous memory to 1.4 to 1.6 GB.

**Cause.** A task keeps a reference to each section that it has read until it ends, also after the section's eviction, and one section can exceed the whole cache.

**Fix.** `Section.readSlice` copies a vector from a buffer of one block once the cache is three quarters full, and the task has loaded 1/64 of it or other tasks keep evicted memory. That covers
searches, merges and the building of clusters. Cursors keep the memory of columns and postings, so those cannot be copied. A search releases them between indices instead. If the cache holds
half more than its capacity, a search that has loaded 16 MiB starts again. The node then searches one such shard at a time, and gives a 429 only if that shard alone is too much.

**Wrong guess.** Without that exclusion, the parallel tasks of one aggregation over 290 MB of columns stopped each other, and it got a 429 in 2 of 3 runs.

**Options.** Evicting single blocks under a running task would make it read zeros. Mapping the file would lose the guarantee that a block is verified when it is read. Letting a load wait
blocks on the waiting tasks' own memory, as in [the earlier design](../../decisions/block-cache-references.md).

**Measured.** The same search now succeeds with 298 MiB of anonymous memory, heap included. That aggregation succeeded in 3 of 3 runs with at most 370 MiB, and took 1,098 MiB with a cache of 2 GB.
Neither ran under a memory limit of the kernel.

**Cost.** A copied vector reads and verifies a block of 64 KiB unless it follows the previous one. Not measured.

**Test.** `BlockFileTest.scanOfSlicesReadsPastAFullCache`. [Releases inside a task](../../decisions/block-cache-release.md) have since replaced the repetition of searches.
