# A lost write had an unknown outcome after an import

**Found by** an independent test of the fix for [late attempts](late-write-attempts.md). A write that never reached its primary was not retried, but got
`unknown_write_outcome_exception`, if another node had just begun an import.

**Cause.** A node uses the commit point of a quiet shard for 10 s. The import had evicted the operations after that point from the request table.

**Fix.** A copy keeps the request IDs of evicted operations for the rest of their 60 s, one entry for each run of a request and at most 65,536. A retry whose ID
is not among them has no evicted operation, and is executed. Refreshing commit points every 250 ms would instead add a round trip to most writes of a quiet shard.

**Cost.** 24 bytes for each entry, on shards with over 16,384 operations a minute.

**Test.** `RetryAfterImportTest`.
