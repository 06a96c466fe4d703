# After a live reindex, `deletes: apply` had a false conflict (R108)

**Found by** an independent test of 0.4.0. The job ended with a 409 about format version 3, and dropped a tombstone. No node had run an earlier release.

**Cause.** Every index that a live reindex had filled was taken for one with records of format version 3.

**Fix.** An index states that it has none. A new index does, and a live reindex passes that on from its source.

An index that release 0.4.0 has filled by a live reindex records no origin. The job now also asks the source: one that cannot have such records lists every routing that it has deleted, so no document of the destination is its orphan.

**Cost.** None. If a live reindex of 0.4.0 or a restore has filled both indices, either can descend from 0.3.0, so the conflict stays, and names its remedy.

**Test.** `LiveReindexTest.takesTheDeleteOfAnotherRoutingAfterASwap` and `LiveReindexFixtureTest.SwappedAlias`.
