# A red index blocked all splits, and an election left one unfinished

**Found by** a code review, and confirmed in the model of the allocator.

**Symptom.** While one unrelated shard had no primary, an overloaded compact index kept 2 groups instead of 8. After an election late in a split, the index had 10 sets of nodes instead of 8.

**Cause.** The rebalancer neither planned nor started any move on a red cluster, which can last until an operator acts.
A new master has no pending moves. It planned a split again only if a group was 1.2 times too large, and a merge only if the index had surplus nodes.

**Fix.** Splits run on a red cluster. They still need all shards of their own index to be settled, and all other moves still wait.
A searched compact index that has the right number of nodes, but no mirrored groups, is aligned by the rule for merges.

**Cost.** Each round of planning reads the shards of every searched compact index. That was not measured.

**Test.** `CompactLayoutTest.splitDoesNotWaitForARedIndex` and `newMasterFinishesASplit`.
