# One search kept every block that it had read (L3)

**Found by** a test of the limits of a node.

**How it showed.** With a block cache of 32 MB, one exact search of 940 MB of vectors took the node's anonymous memory to 1.4 to 1.6 GB.

**Cause.** A task keeps a reference to each section that it has read until it ends, also after the section's eviction, and one section can exceed the whole cache.

**Fix.** `Section.readSlice` copies a vector from a buffer of one block once the cache is three quarters full, and the task has loaded 1/64 of it or other tasks keep evicted memory. That covers
searches, merges and the building of clusters. Cursors keep the memory of columns and postings, so those cannot be copied. A search releases them between indices instead. If the cache holds
half more than its capacity, a search that has loaded 16 MiB starts again with one shard at a time, and gets a 429 if one shard is still too much.

**Options.** Evicting single blocks under a running task would make it read zeros. Mapping the file would lose the guarantee that a block is verified when it is read. Letting a load wait
blocks on the waiting tasks' own memory, as in [the earlier design](../../decisions/block-cache-references.md).

**Measured.** The same search now succeeds with 298 MiB of anonymous memory, heap included.

**Cost.** A copied vector reads and verifies a block of 64 KiB unless it follows the previous one. Not measured. A merge still keeps the columns and postings of its inputs.

**Tests.** `BlockFileTest.scanOfSlicesReadsPastAFullCache`, `stopsATaskThatKeepsFarMoreThanTheCapacityUntilItRestarts`.
