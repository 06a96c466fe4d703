# Java clients could not read some failures

**Found by** an independent test of clients under faults.

**How it showed.** The high-level REST client threw `NullPointerException` when it printed the 503 of an unavailable shard, so a `BulkProcessor` listener skipped the
remaining items. `opensearch-java` 3.5 threw for every search with a failed shard, and lost the hits of the healthy ones.

**Cause.** The first client needs `index_uuid` wherever an error has `index`. The second requires `primary` in a shard failure, which OpenSearch omits
too, but OpenSearch lists no failure for an unassigned shard.

**Fix.** `FailureWriter` adds `index_uuid` as `_na_` where it is missing, and shard failures have `primary`.

**Cost.** None.

**Tests.** `HighLevelClientTest.printsAFailureThatNamesAnIndex` and `JavaClientTest.readsTheFailureOfAnUnassignedShard`.
