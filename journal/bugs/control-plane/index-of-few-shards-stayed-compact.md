# An index of few shards stayed compact at any size

**Found by** an independent tester, on real processes. Five indices of 20 shards stayed on four nodes each, with groups of 26 MB against a limit of 20 MB.

**Cause.** An index counted as outgrown only if two nodes shared over 10 shards, or if it was mirrored and had 100 shards, because the merges of a grid produce neither shape.
That missed every index of up to 20 shards, and split ones of up to 99.

**Fix.** An index with replicas is outgrown if it has several mirrored groups, whatever its shard count.
That alone made the merges of a searched grid and the regrouper undo each other: 221 moves for 160 copies in the model. So a merge no longer forms a group that equals another node's, unless it has all shards.

**Cost.** Some grids of few large shards keep one more group than before. If an earlier release has merged one into mirrored groups, it is spread once.

**Open.** A new master cannot tell a partly moved index of few shards from a merged grid, and does not finish the move (`newMasterFinishesTheMoveOfFewShardsToAGrid`).
Two fixes were considered, and not built. A lower bound on the shards that two nodes share would have to bind merges too, and raise the fan-out of every small grid. Otherwise the cluster state must record the move, which changes its format.

**Test.** `CompactLayoutTest.grownIndicesOfFewShardsMoveToAGrid`, `splitIndexOfFewShardsMovesToAGrid` and `mergedGroupsOfLargeShardsAreNotSpreadAgain`.
