# A replay on a full disk failed beyond three eighths of the heap (D7)

- **Found by:** the author of the [first fix](replay-failed-on-a-full-disk.md), as its limit.
- **How it showed:** Only in a test with a heap of 1 MiB, where the store failed although the block cache had room. On real processes, heaps of 192 and 256 MB did not reach the limit with 330,000 and 300,000 short documents.
- **Cause:** The files that the disk refuses had only a budget on the heap.
- **Fix:** `OverflowBudget` continues in memory outside the heap, up to half of the block cache, which evicts as much. It now holds the chunks itself, so `StoreState` no longer counts the unwritten values.
- **Rejected:** Committing whenever the uncommitted files approach the budget adds commits to ordinary loads, and helps neither a directory of an earlier release nor a restart with less memory.
- **Cost:** Searches have as little as half of the block cache while the disk stays full. The memory returns after a garbage collection. An ordinary write wraps each large value in a buffer. Not measured.
- **Left:** A node with neither disk space nor memory for the replayed files cannot serve them. `FullDiskReplayTest.replaysMoreThanTheMemoryHasRoomFor` shows that.
- **Test:** `FullDiskReplayTest.replaysMoreThanTheHeapHasRoomFor`.
