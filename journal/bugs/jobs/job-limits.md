# `_delete_by_query` exceeded `max_docs` after a failover

An independent test of jobs found this.

**How it showed.** After the primary was killed during a batch, up to 11,095 documents were deleted with `max_docs: 10000`. With `sort`,
hundreds of them were not among the first. Without any fault, a sorted job of over 200,000 documents stopped early on an index with a `refresh_interval`.

**Cause.** A new search selected "the first N" again, with an N from the owner's counts. But what a search finds depends on the job's own
writes: those of a lost batch, which the owner has not counted, and those that no refresh has shown yet.

**Fix.** A job writes in the order of IDs. So the selected documents that remain are the first `quota - processed` matches with an ID above
the shard's cursor, whether or not the written ones still match. The node that searches reads the cursor before and after its search,
discards the list if a late batch has moved it, and returns the cursor to an owner that is behind it. No message has changed.

**Cost.** Two calls to the primary for each search of a write by query with `max_docs`.

**Test.** `JobScenarioTest.deleteStopsAtItsLimitAfterAFailoverLosesTheResultOfABatch`.
