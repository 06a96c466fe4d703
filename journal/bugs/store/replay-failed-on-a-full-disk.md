# A node that restarted on a full disk could not replay its WAL

**Found by** an independent test of 0.4.0 (D7).

**How it showed.** Half of 24 shards were red until space was freed, and their stores failed over 700 times in 90 s.

**Cause.** Opening a store deletes its uncommitted segments, and another program took that space. The replay then exceeded the budget of the tails, and the refused flush failed the store. Each promotion reset the backoff.

**Fix.** A tail that the disk refuses becomes a segment on the heap, which the next commit writes. Unwritten values count against the same budget. Keeping the space of the uncommitted files was rejected, because the directories that 0.4.0 left no longer have it. The backoff is reset only after the replay.

**Cost.** Up to three eighths of the heap while the disk is full. A replay that needs more [uses the memory of the block cache](replay-exceeded-the-heap.md).

**Tests.** `FullDiskReplayTest`.
