# A partial snapshot named one missing shard of each index (TO6)

**Found by** an independent test of 0.4.0 during this round. It reported 4 failed shards and one entry.

**Cause.** The root stored only the first, to stay small.

**Fix.** It stores each failed shard, and a repeated reason once.

**Cost.** About 12 bytes in the root for each failed shard.

**Test.** `ClosedIndexRestoreTest.namesEveryShardThatAPartialSnapshotLacks`.
