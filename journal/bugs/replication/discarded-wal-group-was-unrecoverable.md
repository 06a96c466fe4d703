# An acknowledged WAL group was unrecoverable after one checksum error

**Finder.** A code review of the fix for [revived groups](revived-wal-group.md), which caused it.

**Symptom.** The last group of a sole copy failed its checksum during one start. The witnesses made the shard red, which is correct. After the node had
appended any other record, `accept-data-loss` returned the shard without that group's acknowledged writes, although they were readable again.

**Cause.** The replay skipped a discarded group for all shards.

**Fix.** The replay keeps such entries beside each shard's log, until a later record appends to that log, truncates it or resets it. A copy that an operator
promotes appends them again. Replaying them at every start was rejected, because a copy that has served without them must not change by itself.

**Test.** `DiscardedWalGroupTest.acceptDataLossRestoresTheGroupUnlessTheShardHasALaterWrite`.

**Cost.** A start reads one more header in each segment. The group is gone once the WAL has released its segment, as before.
