# Jobs reported wrong counts, answered late, or lost their outcome

Independent tests of jobs, clients and operators' tools found these on real processes.

| how it showed | cause | fix | test in `JobScenarioTest` |
|---|---|---|---|
| After the owner was killed, `deleted` was up to 4,381 too low. | The new owner read the cursors once, while the old owner's batches still ran. | After a lost batch, each pass ends with another read. | `countsIncludeALateBatchOfTheFormerOwner` |
| 50 of 150 waiting clients got a 404 for a job that had succeeded. | More jobs ended in one state version than the state retains. | A waiter takes its outcome from the change that records it. After a snapshot of the state that lacks it, the error is an unknown outcome. | `everyWaitingClientGetsItsOutcomeIfAllJobsEndInOneVersion` |
| With `timeout=2s` and an unavailable shard, a reindex failed after 51 s with `created: 0`. | Calls had fixed timeouts, and one shard's failure discarded the other shards' cursors. | The job's timeout bounds the wait for a primary, and each cursor counts when it arrives. | `reindexIntoAnUnavailableShardFailsAtItsTimeoutWithTheOtherShardsCounts` |
| After a swap, a new owner held all writes for 30 s. | It waited for the cursors of an unavailable shard. | It waits 1 s, and the counts then lack that shard. | `newOwnerOpensTheDestinationAlthoughOneOfItsShardsIsUnavailable` |

A reindex also went on writing to an index that its destination alias had left, and reported success. It now fails with a 409
(`WriteByQueryTest.reindexFailsIfItsDestinationAliasLeavesTheIndex`). OpenSearch follows the alias, which splits one copy between two
indices, and the cursors that make a job exact are in the first one.

The cost is one more read of the cursors for each pass of a job that has lost a batch.
