# A delete by query with `knn` deleted more than its matches (F1, O2)

**Found by** two independent tests of 0.4.0. With `k: 200`, the job deleted 263 documents after a failover, and up to 342 with `slices`.

**Cause.** Each stream, and each stream whose list was lost, searched again. By then the job had deleted neighbors, and the next ones had taken their ranks.

**Fix.** Such a job has one stream for each shard, and one list that is never shortened or evicted. See [the decision](../../decisions/single-selection-of-matches.md).
`WriteFilter.isDecidable` now lists the types that depend on one document, so a new type is selected once by default.

**Cost.** The job ends with a 409 if a primary moves or restarts, or if the matches of one shard exceed a fifth of the heap.

**Test.** `SingleSelectionJobTest`.
