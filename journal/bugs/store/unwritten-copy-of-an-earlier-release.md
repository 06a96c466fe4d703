# An unwritten copy of release 0.3.0 was reported as corrupt after the upgrade

**How it showed.** Once, after a rolling upgrade. Nothing was lost. The cause was found by reading, and the original run was not repeated.

**Cause.** The master marks the copies of a new shard as in sync before they have a store. A [missing store](missing-file-counted-as-new.md) counts as empty only if `wal/boots` lists the process that received the copy,
and 0.3.0 does not write that file. So a node that stopped directly after an index was created reported a missing store. Without another copy, the shard stayed red until `accept-data-loss --empty`.

| option | verdict |
|---|---|
| Trust every intact WAL without a record of the shard | 0.2.0 logged nothing for a restored or recovered store, and 0.3.0 reported a restore before its record was durable. Such a shard would answer as empty on a missing mount. |
| Check whether the `shards` directory has other stores | It proves nothing about one missing store, and a new node has none. |
| **Trust it for an index of format version 3 that was not restored, on a disk that is not old, until the finalization** | Chosen. Such an index was never written by 0.2.0, and a restore starts above term 1,000,000. Requiring term 1 failed in the simulator, because a failover raises the term of a shard without a store too. |

**Left.** 0.3.0 also summarizes a log without a store when it releases a WAL segment. A copy whose store it could not create by then still counts as written, which is safe.

**Tests.** `NewShardScenarioTest.shardStartsAfterAllItsNodesFailBeforeTheyCreateAStore`, and `DataDirectoryFixtureTest.detectsTheMissingStoreOfAShardThatRelease030HasWritten` for the limits of the rule.
