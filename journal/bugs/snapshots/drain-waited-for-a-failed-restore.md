# A drain waited for a failed restore

**Found by** an independent test of the operator's tools. `wulan admin drain` never returned while the index of a failed restore existed, also a hidden `.restore-ID`.

**Cause.** It waited for every shard without a primary, because its last copy could be on the drained node. A shard that was never restored has no copy.

**Fix.** Such a shard has the unassigned reason `NEW_INDEX_RESTORED`, and the drain ignores it. After `force-master` it can have files, so the drain still waits.

**Cost.** None.

**Test.** `DrainCommandTest.ignoresTheShardsOfAFailedRestore`.
