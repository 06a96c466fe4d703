# A write by query kept the former filter of its alias

**Found by** a code review. A running `_delete_by_query` deleted documents that its alias no longer selected, and reported success.

**Cause.** The job's plan holds the alias's filter and the shards of its routing. A new state was checked only for an alias that had left the index.

**Fix.** `JobScope` also requires that the job's names still have the planned filters and shards, and otherwise fails the job with a 409. A removed filter
or a further alias only selects more, so the job continues. Applying the new filter was rejected, because the passed documents would not get it.

**Cost.** The job must be started again. The batches that are running during the change are completed.

**Test.** `WriteByQueryTest.failsIfItsAliasGetsAnotherFilter` and the two tests after it.
